package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/atomicfile"
)

// folder is the real FS.
type folder struct {
	path string
	dir  *os.File // Holds the lock.

	shredder     shredder
	stopShredder func()
}

// Open locks a folder, which it creates if need be.
func Open(path string) (FS, error) {
	if err := atomicfile.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = dir.Close()
		return nil, fmt.Errorf("cannot lock %s (%w): stop the process that is using it, or choose another folder", path, err)
	}
	f := &folder{path: path, dir: dir}
	f.stopShredder = f.shredder.start(f.FreeBytes)
	return f, nil
}

func (f *folder) Open(name string) (File, error) { return f.open(name, unix.O_RDONLY) }
func (f *folder) Edit(name string) (File, error) { return f.open(name, unix.O_RDWR|unix.O_CREAT) }

// open is on the path of every read. It avoids os.OpenFile, which spends several
// system calls on finding that a file cannot be polled.
func (f *folder) open(name string, flags int) (File, error) {
	for {
		fd, err := unix.Open(f.join(name), flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			disableReadAhead(fd)
			return file{os.NewFile(uintptr(fd), name)}, nil
		}
		if err != unix.EINTR {
			return nil, &fs.PathError{Op: "open", Path: f.join(name), Err: err}
		}
	}
}

func (f *folder) join(name string) string      { return filepath.Join(f.path, name) }
func (f *folder) Rename(from, to string) error { return os.Rename(f.join(from), f.join(to)) }
func (f *folder) SyncNames() error             { return f.dir.Sync() }

func (f *folder) Close() error {
	f.stopShredder()
	return f.dir.Close()
}

// Remove leaves a large file's space to the shredder.
func (f *folder) Remove(name string) error {
	held, err := os.OpenFile(f.join(name), os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(f.join(name))
	}
	err = os.Remove(f.join(name))
	var stat unix.Stat_t
	if unix.Fstat(int(held.Fd()), &stat) == nil && stat.Nlink == 0 && stat.Size > freeStepBytes { // With a link, it has another name.
		f.shredder.add(doomed{held, stat.Size})
	} else {
		_ = held.Close()
	}
	return err
}

func (f *folder) List() ([]Entry, error) {
	found, err := os.ReadDir(f.path)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(found))
	for _, e := range found {
		switch info, err := e.Info(); {
		case errors.Is(err, fs.ErrNotExist): // Removed meanwhile.
		case err != nil:
			return nil, err
		case !info.IsDir():
			entries = append(entries, Entry{e.Name(), info.Size()})
		}
	}
	return entries, nil
}

func (f *folder) FreeBytes() (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(f.path, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), err //nolint:unconvert // The type differs between systems.
}

type file struct{ *os.File }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
