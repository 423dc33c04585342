// Package atomicfile replaces a small file of this machine at a stroke.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Write is os.WriteFile, except that a reader, even after a crash, finds either all the
// old content or all the new, and the new once Write has succeeded. A path must have one writer at a time.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteKnowing(path, func(string) []byte { return data }, mode)
}

// WriteKnowing is Write for content that tells of its own file. That exists, under another name in the same folder, when content is called.
func WriteKnowing(path string, content func(draft string) []byte, mode fs.FileMode) error {
	draft := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".draft")
	_ = os.Remove(draft) // One that a crash has left may have another mode. If it stays, the next step says so.
	if err := writeDraft(draft, content, mode); err != nil {
		return err
	}
	return Rename(draft, path)
}

// WriteShared is Write for a path that several processes may write at once. One that is killed leaves a hidden draft behind.
func WriteShared(path string, data []byte, mode fs.FileMode) error {
	return throughOwnDraft(path, data, mode, os.Rename)
}

// WriteNew is WriteShared, except that it leaves a file that exists as it is, and then fails with fs.ErrExist.
func WriteNew(path string, data []byte, mode fs.FileMode) error {
	return throughOwnDraft(path, data, mode, func(draft, path string) error {
		err := os.Link(draft, path)
		if err != nil && !errors.Is(err, fs.ErrExist) { // The file system has no links, so an empty file holds the name for a moment.
			if err = writeDraft(path, func(string) []byte { return nil }, mode); err == nil {
				err = os.Rename(draft, path)
			}
		}
		return err
	})
}

func throughOwnDraft(path string, data []byte, mode fs.FileMode, publish func(draft, path string) error) error {
	draft := filepath.Join(filepath.Dir(path), "."+rand.Text()+".draft")
	defer func() { _ = os.Remove(draft) }()
	if err := writeDraft(draft, func(string) []byte { return data }, mode); err != nil {
		return err
	}
	if err := publish(draft, path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func writeDraft(draft string, content func(draft string) []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(content(draft))
	return errors.Join(err, sync(f), f.Close())
}

// Rename is os.Rename within one folder, except that the new name survives a power cut.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(to))
}

// MkdirAll is os.MkdirAll, except that the folders that it makes survive a power cut.
func MkdirAll(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, mode) // Which says what is in the way, if anything is.
	}
	if parent := filepath.Dir(path); parent != path {
		if err := MkdirAll(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// sync is a variable because a test cannot cut the power.
var sync = (*os.File).Sync

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = sync(folder); errors.Is(err, syscall.EINVAL) { // Some shared file systems have no such call.
		err = nil
	}
	return errors.Join(err, folder.Close())
}
