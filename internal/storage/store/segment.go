package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// How long, and how often, an append tries for room.
const (
	roomPatience = 10 * time.Second
	roomRetry    = 100 * time.Millisecond
	// logRoomPatience is less than a writer waits for an answer, so that it hears the refusal.
	logRoomPatience = time.Second
)

// segment is what this run knows of its copy of a log segment. It is this, and
// not what the disk holds, that makes the node a witness.
type segment struct {
	appending    bool
	acknowledged int64 // The most that the writer has been told is durable.
	synced       int64 // Bytes beyond this prove nothing, even if they can be read.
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
	seg := &segment{appending: true}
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
		seg.appending = false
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
	if err := a.acknowledge(0); err != nil {
		return err
	}
	err = a.run(ctx)
	if r.LeavesOut {
		a.mark.finish()
	}
	return err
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

// appender writes in one goroutine and syncs in another, so that each sync covers
// whatever came during the one before, and nothing waits for company.
type appender struct {
	*store
	name    storefmt.Name
	segment *segment
	file    disk.File
	mark    mark
	peer    *rpc.Peer
	written atomic.Int64
	more    notify.Signal // Says that written has grown.
}

func (a *appender) run(ctx context.Context) error {
	stopped := make(chan error, 1)
	go func() {
		err := a.syncAll()
		if err != nil {
			// The handler is waiting for the writer, which must not wait for it in
			// turn. An empty message tells it to hang up.
			_ = a.peer.Send()
		}
		stopped <- err
	}()
	err := a.writeAll(ctx)
	close(a.more)
	if syncErr := <-stopped; syncErr != nil {
		return syncErr
	}
	return err
}

func (a *appender) writeAll(ctx context.Context) error {
	for {
		data, err := a.peer.Recv()
		if err != nil {
			return err
		}
		if err := a.fences.check(a.name.File.Writer); err != nil {
			return err
		}
		a.arrivals.note(a.name.File.Writer)
		if err := a.write(ctx, data); err != nil {
			return err
		}
		a.more.Raise()
	}
}

// write soon refuses a table's log that the node could not flush, and its writer may then end it.
// If there is no room at all, no recovery could run either, so the writer must keep its log: the refusal is then not
// errs.Busy. It also comes later, since it takes the segment's pings down, and so holds up reads until the next roll.
func (a *appender) write(ctx context.Context, data []byte) error {
	priority := tableLog
	if a.name.Lane == ids.CatalogLane {
		priority = storerpc.Vital
	}
	for began := time.Now(); ; {
		err := a.tryWrite(priority, data)
		if !errs.Is(err, errs.Busy) {
			return err
		}
		patience := roomPatience
		if a.space().exhausted() {
			err = errs.New(errs.NotServing, "%w, and has no room even for a recovery", err)
		} else if priority == tableLog {
			patience = logRoomPatience
		}
		if time.Since(began) > patience || backoff.Sleep(ctx, roomRetry) != nil {
			return err
		}
	}
}

func (a *appender) tryWrite(priority storerpc.Priority, data []byte) error {
	if err := a.claimRoom(priority, len(data)); err != nil {
		return err
	}
	defer a.inventory.borrow(-int64(len(data)))
	if _, err := a.file.WriteAt(data, a.written.Load()); err != nil {
		a.failedAt.Store(a.written.Load() + int64(len(data)))
		return a.diskFailed(a.name, err)
	}
	a.inventory.extend(a.name, a.written.Add(int64(len(data))))
	return nil
}

func (a *appender) syncAll() error {
	var synced int64
	for range a.more {
		written := a.written.Load()
		if written == synced {
			continue
		}
		began := time.Now()
		if err := a.diskFailed(a.name, a.file.Sync()); err != nil {
			return err
		}
		if err := a.diskFailed(a.name, a.mark.raise(written)); err != nil {
			return err
		}
		a.syncs.Observe(time.Since(began).Seconds())
		if err := a.acknowledge(written); err != nil {
			return err
		}
		synced = written
	}
	return nil
}

// acknowledge checks the fence under the lock that store.fence takes after
// raising it, so either the fence's reply counts these bytes or they are refused.
func (a *appender) acknowledge(bytes int64) error {
	a.mu.Lock()
	a.segment.synced = max(a.segment.synced, bytes)
	err := a.fences.check(a.name.File.Writer)
	if err == nil {
		a.segment.acknowledged = bytes
	}
	a.mu.Unlock()
	if err != nil {
		return err
	}
	a.appended.Store(true)
	return a.peer.Send(storerpc.Number(bytes))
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
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sealing[r.Name] == nil {
		s.sealing[r.Name] = new(readWatch)
	}
	unreadable := s.hung.Load() || s.sealing[r.Name].unreadable()
	reply := &storerpc.FenceReply{Run: s.self.Run, IntactSince: s.self.IntactSince, Unreadable: unreadable, Missing: !s.inventory.has(r.Name)}
	reply.Marked, reply.Final, reply.Noted = s.marks[r.Name].bytes, s.marks[r.Name].final, s.notes.Of(r.Name)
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
	if err := s.claimRoom(r.Priority, 0); err != nil {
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
	whole := false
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
	merge := storefmt.NewMerge(r.Name.Log(), r.First, limit, copies...)
	end, err := merge.Run(func(record storefmt.Record, end storefmt.End, from int) error {
		if from == 0 && end.Bytes <= synced {
			return nil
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
	if err := s.diskFailed(r.Name, out.flush(), out.sync(), s.FS.SyncNames()); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.synced, whole = max(seg.synced, end.Bytes), end.Bytes == r.Limit
	return &end, nil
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
