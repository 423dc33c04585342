package store

import (
	"cmp"
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// Sorted files go to the device in pieces of writeBackBytes. A log's sync queues behind at most maxWriteBacks
// of them, however many files are arriving: a recovery sends dozens at once.
const (
	writeBackBytes = 1 << 20
	maxWriteBacks  = 2
)

// origin is where a sorted file is coming from.
type origin int

const (
	fromWriter origin = iota
	fromPeer          // A repair may fail, so until it ends the copy is as bad as it was.
)

func (s *store) put(ctx context.Context, r *storerpc.WriteRequest, peer *rpc.Peer) error {
	if r.Name.Segment {
		return errs.New(errs.Invalid, "%v is not a sorted file", r.Name)
	}
	if err := s.fences.admit(ctx, r.Name.File.Writer); err != nil {
		return err
	}
	defer s.fences.atDeath(ctx, r.Name.File.Writer, peer.HangUp)() // It may be frozen, and its upload would keep a repair out.
	return s.install(r.Name, fromWriter, r.Priority, func(w io.Writer) error {
		for {
			data, err := peer.Recv()
			if err != nil {
				return err
			}
			if err := s.fences.check(r.Name.File.Writer); err != nil || len(data) == 0 {
				return err
			}
			if _, err := w.Write(data); err != nil {
				return err
			}
		}
	})
}

// install gives a sorted file its name only once it is whole and durable.
func (s *store) install(name storefmt.Name, from origin, priority storerpc.Priority, fill func(io.Writer) error) error {
	if err := s.claimRoom(priority, 0); err != nil {
		return err
	}
	s.mu.Lock()
	_, taken := s.arriving[name]
	if !taken {
		s.arriving[name] = from
	}
	s.mu.Unlock()
	if taken {
		return errs.New(errs.Busy, "storage node %q is already receiving %v", s.Name, name)
	}
	partial := name.String() + partialSuffix
	w := &pacedWriter{store: s, name: name, priority: priority}
	defer func() {
		_ = s.FS.Remove(partial) // It is gone if all went well, and otherwise at the next start.
		s.inventory.borrow(-w.size)
		w.countFlushed(-w.size)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.arriving, name)
	}()

	f, err := s.FS.Edit(partial)
	if err != nil {
		return s.diskFailed(name, err)
	}
	defer func() { _ = f.Close() }()
	w.file = f
	err = fill(w)
	if err := cmp.Or(s.diskFailed(name, w.writingBack.Wait()), err); err != nil {
		return err
	}
	if err := s.diskFailed(name, f.Sync()); err != nil {
		return err
	}
	if err := s.diskFailed(name, s.FS.Rename(partial, name.String())); err != nil {
		return err
	}
	s.openFiles.drop(name)
	s.inventory.put(name, w.size)
	s.inventory.borrow(-w.size)
	w.size = 0
	s.appended.Store(true)
	return s.diskFailed(name, s.FS.SyncNames())
}

type pacedWriter struct {
	store    *store
	name     storefmt.Name
	priority storerpc.Priority
	file     disk.File
	size     int64
	started  int64 // The bytes before this are on their way to the device.

	writingBack errgroup.Group // The file is sound only if all of them succeed.
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	if err := w.store.claimRoom(w.priority, len(p)); err != nil {
		return 0, err
	}
	n, err := w.file.WriteAt(p, w.size)
	w.store.inventory.borrow(int64(n - len(p)))
	w.countFlushed(int64(n))
	w.size += int64(n)
	// Whole pieces only, or the page at the cut would be written twice.
	if whole := w.size - w.size%writeBackBytes; err == nil && whole > w.started {
		w.writeBack(w.started, whole)
		w.started = whole
	}
	if err != nil {
		w.store.failedAt.Store(w.size + int64(len(p)-n))
	}
	return n, w.store.diskFailed(w.name, err)
}

// writeBack waits for its turn, but not for the device.
func (w *pacedWriter) writeBack(from, to int64) {
	w.store.writeBacks <- struct{}{}
	w.writingBack.Go(func() error {
		defer func() { <-w.store.writeBacks }()
		err := w.file.WriteBack(from, to)
		if err != nil {
			w.store.failedAt.Store(to)
		}
		return err
	})
}

func (w *pacedWriter) countFlushed(bytes int64) {
	if w.priority == storerpc.Urgent {
		w.store.inventory.countFlushed(bytes)
	}
}

func (s *store) mendSorted(ctx context.Context, r *storerpc.CopyRequest) error {
	failures := s.verifyCopy(ctx, r, nil)
	if failures == nil {
		return nil
	}
	for _, node := range r.Sources {
		err := s.install(r.Name, fromPeer, r.Priority, func(w io.Writer) error {
			return storefmt.CopySorted(w, paced(ctx, storerpc.Reader(ctx, s.Pool, node, r.Name), s.repairPace), r.Name.File)
		})
		if err == nil || errs.Is(err, errs.Busy) {
			return err
		}
		failures = errors.Join(failures, errs.New(errs.KindOf(err), "from %q: %w", node.Name, err))
	}
	if s.failing() == nil && len(r.Sources) > 0 {
		err := s.pieceSorted(ctx, r)
		if err == nil || errs.Is(err, errs.Busy) {
			return err
		}
		failures = errors.Join(failures, errs.New(errs.KindOf(err), "from all of them together: %w", err))
	}
	return errs.New(errs.Unreachable, "no sound copy of %v is within reach: %w", r.Name, failures)
}

// pieceSorted mends a file of which every copy is damaged. This node's own is one of them.
func (s *store) pieceSorted(ctx context.Context, r *storerpc.CopyRequest) error {
	var copies []io.ReaderAt
	if own, err := s.open(r.Name); err == nil {
		defer func() { _ = own.Close() }()
		copies = append(copies, own)
	}
	for _, node := range r.Sources {
		copies = append(copies, paced(ctx, storerpc.Reader(ctx, s.Pool, node, r.Name), s.repairPace))
	}
	whole, err := storefmt.PieceSorted(copies, r.Name.File)
	if err != nil {
		return err
	}
	return s.install(r.Name, fromPeer, r.Priority, func(w io.Writer) error { return storefmt.CopySorted(w, whole, r.Name.File) })
}
