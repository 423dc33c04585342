package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// freeStepBytes is how much of a removed file is freed at a time.
const freeStepBytes = 4 << 20

// folder is the real FS.
type folder struct {
	path string
	dir  *os.File // Holds the lock.
}

// Open locks a folder, which it creates if need be.
func Open(path string) (FS, error) {
	if err := makeDurably(filepath.Clean(path)); err != nil {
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
	return &folder{path, dir}, nil
}

// makeDurably is os.MkdirAll, but its folders survive a power cut.
func makeDurably(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (f *folder) Open(name string) (File, error) { return f.open(name, unix.O_RDONLY) }
func (f *folder) Edit(name string) (File, error) { return f.open(name, unix.O_RDWR|unix.O_CREAT) }

// open is on the path of every read. It avoids os.OpenFile, which spends several
// system calls on finding that a file cannot be polled.
func (f *folder) open(name string, flags int) (File, error) {
	for {
		fd, err := unix.Open(f.join(name), flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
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
func (f *folder) Close() error                 { return f.dir.Close() }

// Remove gives a large file's space back a piece at a time, and rests as long as
// each piece took. Where the file system discards blocks as it frees them, freeing
// them all at once holds up every sync on the device.
func (f *folder) Remove(name string) error {
	doomed, err := os.OpenFile(f.join(name), os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(f.join(name))
	}
	defer func() { _ = doomed.Close() }() // Frees whatever is left.
	if err := os.Remove(f.join(name)); err != nil {
		return err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(doomed.Fd()), &stat) == nil && stat.Nlink == 0 { // Or else it has another name.
		for size := stat.Size - freeStepBytes; size > 0; size -= freeStepBytes {
			began := time.Now()
			if doomed.Truncate(size) != nil {
				break
			}
			time.Sleep(time.Since(began))
		}
	}
	return nil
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
