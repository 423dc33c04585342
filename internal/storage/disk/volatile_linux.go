package disk

import "golang.org/x/sys/unix"

// Volatile reports whether a folder goes with its container or at a reboot, as far as the type of its file system tells.
func Volatile(path string) bool {
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) != nil {
		return false
	}
	kind := uint32(stat.Type)
	return kind == unix.OVERLAYFS_SUPER_MAGIC || kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}
