package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

const memoryFreeBytes = 1 << 40

var errCrashed = errors.New("the disk has lost power")

// Memory is a disk for tests, which can lose power, fail and rot.
type Memory struct {
	mu      sync.Mutex // Guards everything, the inodes too.
	boot    int        // Mounts from earlier boots fail.
	names   map[string]*inode
	durable map[string]*inode // What names would be after a crash.
	failure error
	full    bool
	stall   chan struct{} // Unless nil, syncs wait until it is closed.
}

type inode struct {
	cached  []byte
	durable []byte
	dirty   []span // Where cached has been written since the last sync.
}

type span struct{ from, to int }

func (n *inode) persist(s span) {
	n.durable = extend(n.durable, s.to)
	copy(n.durable[s.from:s.to], n.cached[s.from:])
}

func extend(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

// NewMemory returns an empty disk.
func NewMemory() *Memory { return &Memory{names: map[string]*inode{}, durable: map[string]*inode{}} }

// Mount returns the disk's folder, which works until the next Crash.
func (m *Memory) Mount() FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return mount{m, m.boot}
}

// Crash cuts the power. With nil luck, all that was not synced is lost. Otherwise
// some of those writes survive, whole or torn, in no particular order.
func (m *Memory) Crash(luck *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	m.names = maps.Clone(m.durable)
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		n := m.names[name]
		for _, s := range n.dirty {
			if luck != nil && luck.IntN(2) == 0 {
				n.persist(span{s.from, min(s.to, s.from+luck.IntN(2*(s.to-s.from)+1))})
			}
		}
		n.cached, n.dirty = slices.Clone(n.durable), nil
	}
}

// Fail makes syncs fail with err, or work again if it is nil. As on Linux, the
// bytes of a failed sync can still be read, but no later sync will save them.
func (m *Memory) Fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failure = err
}

// SetFull makes the disk say that it has no room, as if another program had taken it all, or undoes that.
func (m *Memory) SetFull(full bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.full = full
}

// Stall makes syncs wait until resume is called.
func (m *Memory) Stall() (resume func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	stall := make(chan struct{})
	m.stall = stall
	return sync.OnceFunc(func() { close(stall) })
}

// Damage replaces the bytes of every file with what change makes of them.
func (m *Memory) Damage(change func(name string, data []byte) []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, n := range m.names {
		if changed := change(name, slices.Clone(n.cached)); !slices.Equal(changed, n.cached) {
			n.cached, n.durable, n.dirty = changed, slices.Clone(changed), nil
		}
	}
}

// Clone returns a disk that holds what this one would after Crash(nil).
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMemory()
	for name, n := range m.durable {
		clone.names[name] = &inode{cached: slices.Clone(n.durable), durable: slices.Clone(n.durable)}
	}
	clone.durable = maps.Clone(clone.names)
	return clone
}

type mount struct {
	disk *Memory
	boot int
}

// do runs f under the lock, unless the disk has crashed since it was mounted.
func (m mount) do(f func() error) error {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.boot != m.disk.boot {
		return errCrashed
	}
	return f()
}

func (m mount) sync(f func() error) error {
	m.disk.mu.Lock()
	stall := m.disk.stall
	m.disk.mu.Unlock()
	if stall != nil {
		<-stall
	}
	return m.do(f)
}

func (m mount) with(name string, f func(*inode)) error {
	return m.do(func() error {
		n := m.disk.names[name]
		if n == nil {
			return &fs.PathError{Op: "find", Path: name, Err: fs.ErrNotExist}
		}
		f(n)
		return nil
	})
}

func (m mount) Open(name string) (f File, err error) {
	err = m.with(name, func(n *inode) { f = memoryFile{m, n} })
	return f, err
}

func (m mount) Edit(name string) (f File, err error) {
	err = m.do(func() error {
		if m.disk.names[name] == nil {
			m.disk.names[name] = new(inode)
		}
		f = memoryFile{m, m.disk.names[name]}
		return nil
	})
	return f, err
}

func (m mount) Rename(from, to string) error {
	return m.with(from, func(n *inode) {
		delete(m.disk.names, from)
		m.disk.names[to] = n
	})
}

func (m mount) Remove(name string) error {
	return m.with(name, func(*inode) { delete(m.disk.names, name) })
}

func (m mount) SyncNames() error {
	return m.sync(func() error {
		if m.disk.failure == nil {
			m.disk.durable = maps.Clone(m.disk.names)
		}
		return m.disk.failure
	})
}

func (m mount) List() (entries []Entry, err error) {
	err = m.do(func() error {
		for _, name := range slices.Sorted(maps.Keys(m.disk.names)) {
			entries = append(entries, Entry{name, int64(len(m.disk.names[name].cached))})
		}
		return nil
	})
	return entries, err
}

func (m mount) FreeBytes() (int64, error) {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.disk.full {
		return 0, nil
	}
	return memoryFreeBytes, nil
}

func (m mount) Close() error { return nil }

type memoryFile struct {
	mount mount
	*inode
}

func (f memoryFile) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.mount.do(func() error {
		if n = copy(p, f.cached[min(off, int64(len(f.cached))):]); n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f memoryFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.mount.do(func() error {
		s := span{int(off), int(off) + len(p)}
		f.cached, f.dirty = extend(f.cached, s.to), append(f.dirty, s)
		n = copy(f.cached[off:], p)
		return nil
	})
	return n, err
}

func (f memoryFile) Size() (size int64, err error) {
	err = f.mount.do(func() error {
		size = int64(len(f.cached))
		return nil
	})
	return size, err
}

func (f memoryFile) Sync() error {
	return f.mount.sync(func() error {
		if f.mount.disk.failure == nil {
			for _, s := range f.dirty {
				f.persist(s)
			}
		}
		f.dirty = nil
		return f.mount.disk.failure
	})
}

func (f memoryFile) WriteBack(_, _ int64) error { return nil }
func (f memoryFile) Close() error               { return nil }
