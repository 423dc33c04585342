package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// shortReadBytes is the most memory that a read takes without first asking whether the file has that much.
const shortReadBytes = 128 << 10

func (s *store) open(name storefmt.Name) (disk.File, error) {
	f, err := s.FS.Open(name.String())
	if errors.Is(err, fs.ErrNotExist) {
		err = errs.New(errs.NotFound, "storage node %q has no copy of %v", s.Name, name)
	}
	return f, err
}

func (s *store) read(_ context.Context, r *storerpc.ReadRequest, peer *rpc.Peer) error {
	if r.Offset < 0 || r.Bytes < 0 || r.Bytes > rpc.MaxFrameBytes {
		return errs.New(errs.Invalid, "cannot read %d bytes at offset %d", r.Bytes, r.Offset)
	}
	if err := s.checkReplayed(r.Name); err != nil {
		return err
	}
	s.Working()
	if len(r.More) > 0 {
		return s.readSeveral(r, peer)
	}
	done := s.watchRead(r.Name)
	data, err := s.readRange(r, peer)
	done(err)
	s.readFailed(err)
	if err == nil {
		peer.SendLast(data)
	} else {
		s.openFiles.drop(r.Name)
	}
	return err
}

func (s *store) readRange(r *storerpc.ReadRequest, peer *rpc.Peer) ([]byte, error) {
	f, err := s.openFiles.get(r.Name, s.open)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	length := int64(r.Bytes)
	if length > shortReadBytes {
		size, err := f.Size()
		if err != nil {
			return nil, err
		}
		length = max(0, min(length, size-r.Offset))
	}
	data := peer.Buffer(int(length))
	n, err := f.ReadAt(data, r.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:n], nil
}

// readSeveral has the device work on all the ranges at once.
func (s *store) readSeveral(r *storerpc.ReadRequest, peer *rpc.Peer) error {
	extents, total := append([]storerpc.SortedRange{{File: r.Name.File, Offset: r.Offset, Bytes: r.Bytes}}, r.More...), 0
	for _, e := range extents {
		if r.Name.Segment || len(extents) > storerpc.MaxSharedReads || e.Offset < 0 || e.Bytes < 0 || e.Bytes > storerpc.MaxSharedBytes-total {
			return errs.New(errs.Invalid, "one call reads at most %d ranges of sorted files, and %d bytes", storerpc.MaxSharedReads, storerpc.MaxSharedBytes)
		}
		total += e.Bytes
	}
	data := peer.Buffer(total)
	var filled [storerpc.MaxSharedReads]bool
	for _, wait := range [...]bool{false, true} {
		rest := data
		for i, e := range extents {
			if !filled[i] {
				var err error
				if filled[i], err = s.readExtent(e, rest[:e.Bytes], wait); err != nil {
					s.readFailed(err)
					s.openFiles.drop(storefmt.Sorted(e.File))
					return err
				}
			}
			rest = rest[e.Bytes:]
		}
	}
	peer.SendLast(data)
	return nil
}

func (s *store) readExtent(e storerpc.SortedRange, p []byte, wait bool) (filled bool, _ error) {
	f, err := s.openFiles.get(storefmt.Sorted(e.File), s.open)
	if err != nil {
		return false, err
	}
	defer func() { _ = f.Close() }()
	if !wait {
		return disk.TryRead(f.File, p, e.Offset), nil
	}
	if n, err := f.ReadAt(p, e.Offset); errors.Is(err, io.EOF) && n < len(p) {
		return false, errs.New(errs.Corrupt, "the copy of %v on storage node %q ends before byte %d", e.File, s.Name, e.Offset+int64(e.Bytes))
	} else if n < len(p) {
		return false, err
	}
	return true, nil
}

func (s *store) list(_ context.Context, r *storerpc.ListRequest) (*storerpc.ListReply, error) {
	// What is being written is noted first, so that a file that is finished
	// meanwhile shows up one way or the other.
	writing, synced := s.inProgress(r)
	reply := new(storerpc.ListReply)
	if r.Sums {
		reply.Sums = s.inventory.sums(r.Volume, writing)
	}
	maps.DeleteFunc(writing, func(name storefmt.Name, _ bool) bool {
		return !name.Segment && !slices.Contains(r.Pages, storerpc.PageOf(name.File))
	})
	for _, e := range s.inventory.list(r) {
		if bytes, known := synced[e.Name]; known {
			e.Bytes = min(e.Bytes, bytes)
		}
		e.Writing = writing[e.Name]
		delete(writing, e.Name)
		reply.Entries = append(reply.Entries, e)
	}
	for name := range writing {
		reply.Entries = append(reply.Entries, storerpc.Entry{Name: name, Writing: true})
	}
	if r.InParts && len(reply.Entries) > storerpc.PartEntries {
		parts := slices.Collect(slices.Chunk(reply.Entries, storerpc.PartEntries))
		reply.Entries, reply.More = parts[0], parts[1:]
	}
	return reply, nil
}

// inProgress leaves out what may never end, since no repair of a file begins before it has:
// the files of dead writers, which may be frozen and never hang up, and all on a disk that hangs.
func (s *store) inProgress(r *storerpc.ListRequest) (writing map[storefmt.Name]bool, synced map[storefmt.Name]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	writing, synced = map[storefmt.Name]bool{}, map[storefmt.Name]int64{}
	willEnd := func(name storefmt.Name) bool { return !s.fences.dead(name.File.Writer) && !s.hung.Load() }
	for name, from := range s.arriving {
		if r.Covers(name) && from == fromWriter && willEnd(name) {
			writing[name] = true
		}
	}
	for name, seg := range s.segments {
		if !r.Covers(name) {
			continue
		}
		if synced[name] = seg.synced; seg.hangUp != nil && willEnd(name) {
			writing[name] = true
		}
	}
	return writing, synced
}

func (s *store) usage(context.Context, *storerpc.To) (*storerpc.UsageReply, error) {
	now := s.space()
	return &storerpc.UsageReply{UsedBytes: now.used, FreeBytes: now.free(), Holdings: s.inventory.holdings()}, nil
}

// delete does not sync as a rule: a file that a crash brings back is deleted again. But that takes
// a running cluster. So a node that is short of room syncs before it gives the room to other files.
func (s *store) delete(ctx context.Context, r *storerpc.DeleteRequest) (*rpc.None, error) {
	// A machine that is resumed from a snapshot runs on in the same timeline, with records that have gone back.
	if err := s.Registry.CheckMasters(ctx); err != nil {
		return nil, err
	}
	if was := r.SpareIn; was != nil {
		if now, err := s.Registry.Volume(ctx, was.ID); err != nil {
			return nil, err
		} else if now.Stores != was.Stores {
			return nil, errs.New(errs.Precondition, "volume %d has moved since these copies were found to be spare", was.ID)
		}
	}
	defer s.changed.Raise()
	var freed int64
	defer func() { s.inventory.borrow(-freed) }()
	var failure error
	for _, name := range r.Names {
		listed := s.inventory.has(name)
		bytes := s.inventory.remove(name) // First, or a check in progress would take this for damage.
		freed += bytes
		err := s.FS.Remove(name.String())
		if s.openFiles.drop(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			if failure = s.diskFailed(name, err); listed && s.mayHave(name) {
				s.inventory.put(name, bytes) // So it is deleted again, or counts if its volume returns.
			}
			continue
		}
		s.removeMark(name)
		s.commits.noteDeleted(name)
		s.mu.Lock()
		delete(s.segments, name)
		delete(s.sealing, name)
		s.mu.Unlock()
	}
	if s.space().logRoom() < ampleBytes {
		return nil, cmp.Or(failure, s.diskFailed("its folder", s.FS.SyncNames()))
	}
	return nil, failure
}

// mayHave reports false only if the folder is known to lack a file.
func (s *store) mayHave(name storefmt.Name) bool {
	f, err := s.FS.Open(name.String())
	if err == nil {
		_ = f.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}
