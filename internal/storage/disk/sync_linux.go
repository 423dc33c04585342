package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (f file) Sync() error {
	return os.NewSyscallError("fdatasync", uninterrupted(func() error { return unix.Fdatasync(int(f.Fd())) }))
}

func (f file) WriteBack(from, to int64) error {
	err := uninterrupted(func() error {
		return unix.SyncFileRange(int(f.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	})
	if errors.Is(err, unix.ENOSYS) { // As in some sandboxes.
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
