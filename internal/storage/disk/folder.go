package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/freespace"
)

// folder is the real FS. It finds files from the open directory and never by its path, at which
// another disk may be mounted while the node runs.
type folder struct {
	path string   // Only for messages.
	dir  *os.File // Holds the lock.

	countsLinks bool // Some file systems say that a directory has none.

	deleter     pacedDeleter
	stopDeleter func()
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
	f := &folder{path: path, dir: dir, countsLinks: linked(dir)}
	f.stopDeleter = f.deleter.start(f.FreeBytes)
	return f, nil
}

func (f *folder) Open(name string) (File, error) { return f.open(name, unix.O_RDONLY) }
func (f *folder) Edit(name string) (File, error) { return f.open(name, unix.O_RDWR|unix.O_CREAT) }

// open is on the path of every read. It avoids os.OpenFile, which spends several
// system calls on finding that a file cannot be polled.
func (f *folder) open(name string, flags int) (File, error) {
	opened, err := f.openAt(name, flags)
	if err != nil {
		return nil, err
	}
	disableReadAhead(int(opened.Fd()))
	return file{opened}, nil
}

func (f *folder) openAt(name string, flags int) (*os.File, error) {
	var fd int
	err := f.at("open", name, func(dir int) (err error) {
		fd, err = unix.Openat(dir, name, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// at makes a system call with the directory's descriptor, which stays open meanwhile.
func (f *folder) at(op, name string, call func(dir int) error) error {
	raw, err := f.dir.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(dir uintptr) { err = uninterrupted(func() error { return call(int(dir)) }) })
	if err = cmp.Or(closed, err); err != nil {
		return &fs.PathError{Op: op, Path: filepath.Join(f.path, name), Err: err}
	}
	return nil
}

// uninterrupted makes a system call again if a signal has ended it. Some file systems let that happen in spite of SA_RESTART.
// After any other error a sync must not be repeated: the kernel may have dropped the pages.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (f *folder) Rename(from, to string) error {
	return f.at("rename", from, func(dir int) error { return unix.Renameat(dir, from, dir, to) })
}

func (f *folder) SyncNames() error { return f.dir.Sync() }

func (f *folder) Close() error {
	f.stopDeleter()
	return f.dir.Close()
}

// Remove leaves a large file's space to the rate-limited deleter.
func (f *folder) Remove(name string) error {
	held, _ := f.openAt(name, unix.O_WRONLY)
	err := f.at("remove", name, func(dir int) error { return unix.Unlinkat(dir, name, 0) })
	if held == nil {
		return err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(held.Fd()), &stat) == nil && stat.Nlink == 0 && stat.Size > freeStepBytes { // With a link, it has another name.
		f.deleter.add(unlinkedFile{held, stat.Size})
	} else {
		_ = held.Close()
	}
	return err
}

func (f *folder) List() ([]Entry, error) {
	dir, err := f.openAt(".", unix.O_RDONLY|unix.O_DIRECTORY) // With a position of its own.
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	entries := make([]Entry, 0, len(names))
	for _, name := range names {
		var stat unix.Stat_t
		switch err := f.at("stat", name, func(dir int) error { return unix.Fstatat(dir, name, &stat, unix.AT_SYMLINK_NOFOLLOW) }); {
		case errors.Is(err, fs.ErrNotExist): // Removed meanwhile.
		case err != nil:
			return nil, err
		case stat.Mode&unix.S_IFMT != unix.S_IFDIR:
			entries = append(entries, Entry{name, stat.Size})
		}
	}
	return entries, nil
}

func (f *folder) FreeBytes() (int64, error) {
	var stat unix.Statfs_t
	err := f.at("statfs", ".", func(dir int) error {
		if err := unix.Fstatfs(dir, &stat); err != nil {
			return err
		}
		if f.countsLinks && !linked(f.dir) {
			return unix.ENOENT // The folder has been deleted, which an idle node has no other way to learn.
		}
		return nil
	})
	return freespace.Of(&stat), err
}

func linked(dir *os.File) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(dir.Fd()), &stat) == nil && stat.Nlink > 0
}

type file struct{ *os.File }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
