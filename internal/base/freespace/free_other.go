//go:build !linux

package freespace

import "golang.org/x/sys/unix"

// Of returns the bytes that a program may still write to a file system.
func Of(stat *unix.Statfs_t) int64 { return int64(stat.Bavail) * int64(stat.Bsize) }
