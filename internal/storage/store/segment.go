package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// segment is what this run knows of its copy of a log segment. It is this, and
// not what the disk holds, that makes the node a witness.
type segment struct {
	hangUp       func()    // Ends the writer's stream, and does not wait. Nil unless that is open.
	open         *appender // Nil unless relays may append.
	acknowledged int64     // The most that the writer or a relay may have been told is durable.
	synced       int64     // Bytes beyond this prove nothing, even if they can be read.
	// failed is the error of a sync of the file that was not its appender's. The bytes that it dropped may have been the appender's.
	failed error
}

// segment needs s.mu.
func (s *store) segment(name storefmt.Name) *segment {
	if s.segments[name] == nil {
		s.segments[name] = new(segment)
	}
	return s.segments[name]
}

// append serves the only stream that a segment ever has. If that breaks, or a
// sync fails, the copy gets no more from its writer.
func (s *store) append(ctx context.Context, r *storerpc.WriteRequest, peer *rpc.Peer) error {
	if err := s.admitToSegment(ctx, r); err != nil {
		return err
	}
	gone, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	defer context.AfterFunc(gone, peer.HangUp)()
	seg := &segment{hangUp: hangUp}
	s.mu.Lock()
	_, exists := s.segments[r.Name]
	if !exists {
		s.segments[r.Name] = seg
	}
	s.mu.Unlock()
	if exists {
		return errs.New(errs.Exists, "segment %v has been written before", r.Name)
	}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		seg.hangUp = nil
	}()

	f, err := s.FS.Edit(r.Name.String())
	if err != nil {
		return s.diskFailed(r.Name, err)
	}
	defer func() { _ = f.Close() }()
	s.inventory.extend(r.Name, 0)
	markFile, err := s.FS.Edit(markName(r.Name))
	if err != nil {
		return s.diskFailed(r.Name, err)
	}
	defer func() { _ = markFile.Close() }()
	if err := s.diskFailed(r.Name, s.FS.SyncNames()); err != nil {
		return err
	}
	a := &appender{store: s, name: r.Name, segment: seg, file: f, mark: mark{file: markFile}, peer: peer, more: notify.NewSignal()}
	a.quiet, a.told, a.turn = r.Quiet, -1, notify.NewSignal()
	if err := a.acknowledge(0); err != nil {
		return err
	}
	err = a.run(ctx)
	s.mu.Lock()
	acknowledged := seg.acknowledged
	s.mu.Unlock()
	if r.FinalMark && a.saved.Load() >= acknowledged {
		a.mark.finish()
	}
	return err
}

// endAppends ends the stream of a segment whose file is gone, if it has one. Its log then rolls, and a repair follows.
func (s *store) endAppends(name storefmt.Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segments[name]; seg != nil && seg.hangUp != nil {
		seg.hangUp()
	}
}

func (s *store) admitToSegment(ctx context.Context, r *storerpc.WriteRequest) error {
	if err := s.fences.admit(ctx, r.Name.File.Writer); err != nil {
		return err
	}
	if !r.Name.Segment || r.Run != s.self.Run {
		return errs.New(errs.NotServing, "storage node %q has restarted since it was chosen for %v", s.Name, r.Name)
	}
	return nil
}

func (s *store) ping(ctx context.Context, r *storerpc.WriteRequest, peer *rpc.Peer) error {
	if err := s.admitToSegment(ctx, r); err != nil {
		return err
	}
	for {
		message, err := peer.Recv()
		if err != nil {
			return err
		}
		if err := s.fences.check(r.Name.File.Writer); err != nil {
			return err
		}
		if err := peer.Send(message); err != nil {
			return err
		}
	}
}

// fence waits for no I/O, so it works on a node whose disk hangs.
func (s *store) fence(_ context.Context, r *storerpc.FenceRequest) (*storerpc.FenceReply, error) {
	s.fences.raise(r.Name.File.Writer)
	replayed := s.checkReplayed(r.Name) == nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sealing[r.Name] == nil {
		s.sealing[r.Name] = new(readWatch)
	}
	unreadable := !replayed || s.hung.Load() || s.sealing[r.Name].unreadable()
	reply := &storerpc.FenceReply{Run: s.self.Run, IntactSince: s.self.IntactSince, Unreadable: unreadable, Missing: !s.inventory.has(r.Name)}
	reply.Seen = s.Registry.LastStamp()
	noted, unread := s.notes.Of(r.Name)
	reply.Marked, reply.Final, reply.Noted = s.marks[r.Name].most(), s.marks[r.Name].final, noted
	if unread != nil {
		reply.Unread = unread.Error()
	}
	if seg := s.segments[r.Name]; seg != nil {
		reply.Acknowledged = seg.acknowledged
	}
	return reply, nil
}

func (s *store) hasWritten(name storefmt.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments[name] != nil
}

// limit returns how far into a segment a request goes. For an open one, that may be
// in the middle of a record.
func (s *store) limit(r *storerpc.CopyRequest) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segments[r.Name]; seg != nil && r.Limit == storerpc.AsSynced {
		return seg.synced
	}
	return max(r.Limit, 0)
}

func (s *store) verifySegment(r *storerpc.CopyRequest, f io.ReaderAt) error {
	limit := s.limit(r)
	end, err := storefmt.NewMerge(r.Name.Log(), r.First, limit, f).Run(func(storefmt.Record, storefmt.End, int) error { return nil })
	if err != nil || end.Bytes == limit || r.Limit == storerpc.AsSynced && end.Next > limit {
		return err
	}
	return errs.New(errs.Corrupt, "%v is damaged or cut short at offset %d of %d", r.Name, end.Bytes, limit)
}

// mendSegment works in place. It only ever writes the bytes that belong at an
// offset, so neither a crash nor another mend, nor a late append, can do harm.
func (s *store) mendSegment(ctx context.Context, r *storerpc.CopyRequest, pace *rate.Limiter) (*storefmt.End, error) {
	if err := cmp.Or(s.checkReplayed(r.Name), s.claimRoom(r.Priority, 0)); err != nil {
		return nil, err
	}
	s.mu.Lock()
	seg := s.segment(r.Name)
	synced := seg.synced
	s.mu.Unlock()

	out := patcher{folder: s.FS, name: r.Name.String()}
	own, err := out.openExisting()
	if err != nil {
		return nil, s.diskFailed(r.Name, err)
	}
	whole, room := false, growth{store: s, priority: r.Priority, size: s.inventory.size(r.Name)}
	defer room.release()
	defer func() {
		if out.file != nil {
			s.restock(r.Name, out.file, whole)
			_ = out.file.Close()
		}
	}()
	copies := []io.ReaderAt{own}
	for _, node := range r.Sources {
		copies = append(copies, paced(ctx, storerpc.Reader(ctx, s.Pool, node, r.Name), pace))
	}
	limit := s.limit(r)
	if limit != storefmt.NoLimit { // A part of a copy would only take room.
		if err := room.claimUpTo(limit); err != nil {
			return nil, err
		}
	}
	merge := storefmt.NewMerge(r.Name.Log(), r.First, limit, copies...)
	end, err := merge.Run(func(record storefmt.Record, end storefmt.End, from int) error {
		if from == 0 && end.Bytes <= synced {
			return nil
		}
		if err := room.claimUpTo(end.Bytes); err != nil {
			return err
		}
		// Even bytes that read well are written again unless this run synced them:
		// a failed sync leaves pages in memory that no later sync would save.
		return s.diskFailed(r.Name, out.patch(record, end.Bytes-int64(len(record))))
	})
	if err == nil && end.Next <= limit {
		end.Damaged = merge.DamagedTails()
		err = merge.CheckTail()
	}
	if err != nil {
		return nil, err
	}
	if err := s.diskFailed(r.Name, out.flush(), s.syncedBeside(r.Name, out.sync()), s.FS.SyncNames()); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.synced, whole = max(seg.synced, end.Bytes), end.Bytes == r.Limit
	return &end, nil
}

// syncedBeside passes on the result of a sync of a segment that may have an appender.
func (s *store) syncedBeside(name storefmt.Name, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segments[name]; seg != nil && err != nil {
		seg.failed = err
	}
	return err
}

// restock brings the inventory up to date with a segment that a mend has worked on.
func (s *store) restock(name storefmt.Name, f disk.File, whole bool) {
	if size, err := f.Size(); err == nil && whole {
		s.inventory.put(name, size)
	} else if err == nil {
		s.inventory.extend(name, size)
	}
}

// patcher joins writes that follow one another. It creates the file only when it has a record
// to write, since a seal takes an empty file for an empty log, and a missing one for a loss.
type patcher struct {
	folder disk.FS
	name   string
	file   disk.File // Nil while there is none.
	at     int64
	data   []byte
}

// openExisting returns what the file holds, which is nothing if it is missing.
func (p *patcher) openExisting() (io.ReaderAt, error) {
	f, err := p.folder.Open(p.name)
	if errors.Is(err, fs.ErrNotExist) {
		return strings.NewReader(""), nil
	} else if err != nil {
		return nil, err
	}
	_ = f.Close()
	err = p.open()
	return p.file, err
}

func (p *patcher) open() error {
	if p.file != nil {
		return nil
	}
	f, err := p.folder.Edit(p.name)
	if err == nil {
		p.file = f
	}
	return err
}

func (p *patcher) sync() error {
	if p.file == nil {
		return nil
	}
	return p.file.Sync()
}

func (p *patcher) patch(data []byte, at int64) (err error) {
	if at != p.at+int64(len(p.data)) || len(p.data) >= writeBackBytes {
		err = p.flush()
		p.at = at
	}
	p.data = append(p.data, data...)
	return err
}

func (p *patcher) flush() error {
	if len(p.data) == 0 {
		return nil
	}
	if err := p.open(); err != nil {
		return err
	}
	_, err := p.file.WriteAt(p.data, p.at)
	p.data = p.data[:0]
	return err
}
