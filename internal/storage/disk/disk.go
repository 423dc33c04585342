// Package disk is the one seam to the disk: a flat folder of files, real or in
// memory.
package disk

import "io"

// FS is a folder that one process has to itself. It is safe for concurrent use.
// A missing file gives an error that matches fs.ErrNotExist.
//
// A crash may undo any write that File.Sync has not covered, and any creation,
// renaming or removal that SyncNames has not.
type FS interface {
	// Open opens a file for reading.
	Open(name string) (File, error)
	// Edit opens a file for reading and writing, and creates it if it is missing.
	Edit(name string) (File, error)
	Rename(from, to string) error
	// Remove may also cut the file short for those who have it open. While there
	// is room, its space may take some seconds to come back.
	Remove(name string) error
	SyncNames() error
	List() ([]Entry, error)
	FreeBytes() (int64, error)
	// Close lets another process have the folder.
	Close() error
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Sync makes earlier writes durable. After an error they may be lost for
	// good, even though they can still be read and a later Sync succeeds.
	Sync() error
	// WriteBack waits until the device has taken the bytes in [from, to). It makes nothing durable: it keeps
	// a large file from piling up in memory, and then in front of other files' syncs. Sync may not repeat its error.
	WriteBack(from, to int64) error
}

// TryRead reports whether it filled p without waiting. If not, the device may have been started on it, so that
// several reads can be under way before any is waited for.
func TryRead(f File, p []byte, off int64) bool {
	cached, ok := f.(interface{ readCached([]byte, int64) bool })
	return ok && cached.readCached(p, off)
}

// Entry describes a file.
type Entry struct {
	Name  string
	Bytes int64
}
