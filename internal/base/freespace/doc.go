// Package freespace reads how much room a file system has, which each kernel counts in its own way.
package freespace
