package world

import (
	"syscall"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/storage/disk"
)

// folder is one process's way to its host's disk.
type folder struct {
	disk.FS
	process *Process
}

// Folder returns the host's disk, which works while the process lives.
func (p *Process) Folder() disk.FS { return folder{p.host.Disk().Mount(), p} }

// do makes one call to the disk a step. Only syncs take time.
func (f folder) do(what, name string, call func() error) error {
	p, w := f.process, f.process.host.world
	fate := p.step(Step{Host: p.host, What: what, On: name})
	if what == "sync" || fate == Late {
		w.mu.Lock()
		delay := w.delay(fate, p.host.slowDisk)
		w.mu.Unlock()
		_ = backoff.Sleep(p.ctx, delay) // The wait below fails if this does.
	}
	if !w.await(p.ctx, p.host.awake) || fate == Lose {
		return syscall.EIO
	}
	return call()
}

func (f folder) open(what, name string, open func(string) (disk.File, error)) (opened disk.File, err error) {
	err = f.do(what, name, func() error { opened, err = open(name); return err })
	if err != nil {
		return nil, err
	}
	return file{opened, f, name}, nil
}

func (f folder) Open(name string) (disk.File, error) { return f.open("open", name, f.FS.Open) }
func (f folder) Edit(name string) (disk.File, error) { return f.open("edit", name, f.FS.Edit) }
func (f folder) SyncNames() error                    { return f.do("sync", "", f.FS.SyncNames) }

func (f folder) Rename(from, to string) error {
	return f.do("rename", from, func() error { return f.FS.Rename(from, to) })
}

func (f folder) Remove(name string) error {
	return f.do("remove", name, func() error { return f.FS.Remove(name) })
}

type file struct {
	disk.File
	folder folder
	name   string
}

func (f file) Sync() error { return f.folder.do("sync", f.name, f.File.Sync) }

func (f file) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.folder.do("pread", f.name, func() error { n, err = f.File.ReadAt(p, off); return err })
	return n, err
}

func (f file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.folder.do("pwrite", f.name, func() error { n, err = f.File.WriteAt(p, off); return err })
	return n, err
}
