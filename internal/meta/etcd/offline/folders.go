package offline

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Exists reports whether there is a file or a folder at a path.
func Exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// Discard removes a folder, if it exists. A crash leaves all of it under its name, or none. A mount point or a link is only emptied.
func Discard(dir string) error {
	trash := dir + ".trash"
	if err := os.RemoveAll(trash); err != nil || !Exists(dir) {
		return err
	}
	if moved, err := tryRename(dir, trash); err != nil {
		return err
	} else if !moved {
		return empty(dir)
	}
	return os.RemoveAll(trash)
}

// Move is Rename, except that a mount point or a link stays where it is, and is emptied once its copy is whole.
func Move(from, to string) error {
	if moved, err := tryRename(from, to); moved || err != nil {
		return err
	}
	if err := CopyFolder(from, to); err != nil {
		return err
	}
	return empty(from)
}

// tryRename reports false for a mount point or a link.
func tryRename(from, to string) (moved bool, _ error) {
	if _, err := os.Readlink(from); err == nil {
		return false, nil
	}
	if err := Rename(from, to); !errors.Is(err, syscall.EBUSY) {
		return err == nil, err
	}
	return false, nil
}

// empty durably removes what is in a member's folder. etcd's own data goes first, and at once.
func empty(dir string) error {
	if err := Discard(filepath.Join(dir, "member")); err != nil {
		return err
	}
	old, err := os.ReadDir(dir)
	for _, entry := range old {
		if path := filepath.Join(dir, entry.Name()); !entry.IsDir() {
			err = errors.Join(err, os.Remove(path))
		} else if entry.Name() != lostAndFound {
			err = errors.Join(err, Discard(path))
		}
	}
	return errors.Join(err, SyncPath(dir))
}

// Rename is durable.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(to))
}

// SyncPath syncs a file or a folder. It is a variable because a test cannot cut the power.
var SyncPath = func(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// CopyFolder makes a durable copy, which has its name only once it is whole.
func CopyFolder(from, to string) error {
	partial := to + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	var made []string
	err := filepath.WalkDir(from+"/", func(path string, entry fs.DirEntry, err error) error { // The slash follows a link.
		if path == filepath.Join(from, lostAndFound) {
			return fs.SkipDir
		}
		if err != nil || strings.HasSuffix(path, ".tmp") { // Such a file is only space for the next part of the log.
			return err
		}
		target := filepath.Join(partial, strings.TrimPrefix(path, from))
		made = append(made, target)
		if entry.IsDir() {
			return os.Mkdir(target, 0o700)
		}
		return copySparsely(path, target)
	})
	for _, path := range made {
		err = errors.Join(err, SyncPath(path))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	return Rename(partial, to)
}

// lostAndFound is at the top of a file system, and only root may read it.
const lostAndFound = "lost+found"

// Refill durably replaces what is in a folder by a copy of what is in another. If it is cut short, it must be repeated.
func Refill(dir, from string) error {
	if err := empty(dir); err != nil {
		return err
	}
	incoming := filepath.Join(dir, "incoming")
	if err := CopyFolder(from, incoming); err != nil {
		return err
	}
	entries, err := os.ReadDir(incoming)
	for _, entry := range entries {
		err = errors.Join(err, Rename(filepath.Join(incoming, entry.Name()), filepath.Join(dir, entry.Name())))
	}
	return errors.Join(err, os.Remove(incoming))
}

// copySparsely leaves holes for zeros. Most of a file of etcd's log is 64 MB of them.
func copySparsely(from, to string) (err error) {
	const chunkBytes = 256 << 10
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	chunk, zeros := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for offset := int64(0); ; {
		n, err := in.Read(chunk)
		if errors.Is(err, io.EOF) {
			return out.Truncate(offset)
		}
		if err == nil && !bytes.Equal(chunk[:n], zeros[:n]) {
			_, err = out.WriteAt(chunk[:n], offset)
		}
		if err != nil {
			return err
		}
		offset += int64(n)
	}
}
