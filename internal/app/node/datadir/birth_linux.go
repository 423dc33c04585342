package datadir

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made, if the file system knows. Numbers of inodes are used again.
func birth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprint(stat.Btime.Sec, stat.Btime.Nsec)
}
