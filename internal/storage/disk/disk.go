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
	// WriteBack starts the bytes in [from, to) on their way to the device, and
	// waits for those before them. It makes nothing durable: it keeps a large
	// file from piling up in memory, and then in front of other files' syncs.
	WriteBack(from, to int64) error
}

// Entry describes a file.
type Entry struct {
	Name  string
	Bytes int64
}
