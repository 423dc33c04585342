package freespace

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// Of returns the bytes that a program may still write to a file system. Linux counts blocks in Frsize.
// Bsize is only the best size of a transfer, and is 256 times that in the shared folders of some virtual machines.
func Of(stat *unix.Statfs_t) int64 {
	return int64(stat.Bavail) * int64(cmp.Or(stat.Frsize, stat.Bsize)) //nolint:unconvert // The type differs between machines.
}
