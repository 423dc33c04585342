package store

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// maxOpenFiles leaves most of a process's descriptors to its connections.
var maxOpenFiles = func() int {
	const share, most = 8, 1 << 15
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If that fails, one file is kept.
	return int(min(limit.Cur/share, most))
}()

// openFiles keeps sorted files open between reads, since opening and closing one costs more than a read from the page cache.
// The zero value is ready, and it is safe for concurrent use.
type openFiles struct {
	mu    sync.Mutex // Guards the fields below. Never held across I/O.
	files map[storefmt.Name]*sharedFile
	drops uint64 // Counts the calls of drop.
}

// sharedFile is closed by its last user. openFiles counts as one.
type sharedFile struct {
	disk.File
	users atomic.Int32
}

func (f *sharedFile) Close() error {
	if f != nil && f.users.Add(-1) == 0 {
		return f.File.Close()
	}
	return nil
}

// get returns a file that the caller must close.
func (o *openFiles) get(name storefmt.Name, open func(storefmt.Name) (disk.File, error)) (*sharedFile, error) {
	o.mu.Lock()
	shared, drops := o.files[name], o.drops
	if shared != nil {
		shared.users.Add(1)
	}
	o.mu.Unlock()
	if shared != nil {
		return shared, nil
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	shared = &sharedFile{File: f}
	if shared.users.Store(1); !name.Segment {
		shared.users.Add(1)
		_ = o.add(name, shared, drops).Close()
	}
	return shared, nil
}

// add returns the file that is not kept, if any. That is the new one if its name may have gone to another since it was opened.
func (o *openFiles) add(name storefmt.Name, f *sharedFile, drops uint64) (spare *sharedFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.drops != drops || o.files[name] != nil {
		return f
	}
	if o.files == nil {
		o.files = map[storefmt.Name]*sharedFile{}
	}
	if len(o.files) >= maxOpenFiles {
		for other, file := range o.files { // One at random.
			delete(o.files, other)
			spare = file
			break
		}
	}
	o.files[name] = f
	return spare
}

// drop follows a file's removal or replacement, or a sign that somebody else has done either.
func (o *openFiles) drop(name storefmt.Name) {
	o.mu.Lock()
	f := o.files[name]
	delete(o.files, name)
	o.drops++
	o.mu.Unlock()
	_ = f.Close()
}

func (o *openFiles) dropAll() {
	o.mu.Lock()
	all := o.files
	o.files = nil
	o.mu.Unlock()
	for _, f := range all {
		_ = f.Close()
	}
}
