package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// How long, and how often, an append tries for room.
const (
	roomTimeout = 10 * time.Second
	roomRetry   = 100 * time.Millisecond
	// logRoomTimeout is less than a writer waits for an answer, so that it hears the refusal.
	logRoomTimeout = time.Second
)

// appender serves a segment's stream. It writes in one goroutine, and offers the bytes to the journal. Another goroutine syncs
// the segment's own file when that is asked for, so that each sync covers whatever came during the one before.
type appender struct {
	*store
	name    storefmt.Name
	segment *segment
	file    disk.File
	mark    mark
	peer    *rpc.Peer
	quiet   bool // The log writes little, so the node's journal may sync its appends: see storerpc.WriteRequest.

	turn             notify.Signal    // Whoever writes to the file takes this first, and then raises it.
	moreAcknowledged notify.Broadcast // Raised after segment.acknowledged, and after ended.

	written   atomic.Int64
	complete  atomic.Bool      // written will rise no further.
	more      notify.Signal    // Asks for a sync of all that is written.
	saved     atomic.Int64     // The bytes that the segment's own file and mark have synced.
	ended     atomic.Bool      // saved will rise no further.
	moreSaved notify.Broadcast // Raised after each of those two.

	journaling sync.WaitGroup // Counts the batches that have yet to answer for it.

	// Guarded by groupCommit.mu.
	batch   *batch // The latest that it has a span in, and the index of that.
	span    int
	batches int // Those of its batches that are not yet committed.

	// Guarded by store.mu.
	streamed  int64 // How far the writer's own stream has come. It is told nothing unless it waits for some of that.
	told      int64 // The most that has been sent to the writer, or is being.
	telling   bool
	hangingUp bool
}

func (a *appender) run(ctx context.Context) error {
	stopped := make(chan error, 1)
	go func() {
		err := a.syncAll()
		a.ended.Store(true)
		a.moreSaved.Raise()
		a.moreAcknowledged.Raise()
		if err != nil {
			a.hangUp()
		}
		stopped <- err
	}()
	stop := a.admitRelays()
	err := a.writeAll(ctx)
	stop()
	a.journaling.Wait()
	a.complete.Store(true)
	a.more.Raise() // A segment whose stream has ended needs no journal.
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
		switch {
		case !a.quiet || len(data) == 0:
			err = a.take(ctx, data, false)
		case data[0] == storerpc.SkipTo:
			err = a.skipTo(data[1:])
		default:
			err = a.take(ctx, data[1:], data[0] == storerpc.OnTheBeat)
		}
		if err != nil {
			return err
		}
	}
}

// take appends the next bytes of the stream.
func (a *appender) take(ctx context.Context, data []byte, onBeat bool) error {
	if err := a.arrive(); err != nil {
		return err
	}
	<-a.turn
	fresh, err := a.skipCarried(data)
	if offset := a.written.Load(); len(fresh) > 0 {
		if err = a.write(ctx, fresh); err == nil {
			a.makeDurable(journal.Record{Offset: offset, Data: fresh}, onBeat)
		}
	}
	if a.turn.Raise(); err == nil && len(fresh) < len(data) {
		return a.retell()
	}
	return err
}

// arrive checks the fence, and notes that the writer was heard from. It must succeed before bytes are written.
func (a *appender) arrive() error {
	if err := a.fences.check(a.name.File.Writer); err != nil {
		return err
	}
	a.Working()
	a.arrivals.note(a.name.File.Writer)
	return nil
}

// makeDurable asks for a sync of bytes that have just been written, and does not wait for it. acknowledge follows the sync.
func (a *appender) makeDurable(r journal.Record, onBeat bool) {
	if !a.quiet || a.ended.Load() || !a.offer(a, r, onBeat) {
		a.more.Raise()
	}
}

// write soon refuses a table's log that the node could not flush, and its writer may then end it.
// If there is no room at all, no recovery could run either, so the writer must keep its log: the refusal is then not
// errs.Busy. It also comes later, since it takes the segment's pings down, and so holds up reads until the next roll.
func (a *appender) write(ctx context.Context, data []byte) error {
	priority := tableLog
	if a.name.Group == ids.CatalogGroup {
		priority = storerpc.SystemPriority
	}
	for began := time.Now(); ; {
		err := a.tryWrite(priority, data)
		if !errs.Is(err, errs.Busy) {
			return err
		}
		timeout := roomTimeout
		if a.space().exhausted() {
			err = errs.New(errs.NotServing, "%w, and has no room even for a recovery", err)
		} else if priority == tableLog {
			timeout = logRoomTimeout
		}
		if time.Since(began) > timeout || backoff.Sleep(ctx, roomRetry) != nil {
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
	for last := false; !last; {
		<-a.more
		last = a.complete.Load()
		written := a.written.Load()
		if written == a.saved.Load() {
			continue
		}
		began := time.Now()
		if err := a.diskFailed(a.name, a.file.Sync(), a.otherSyncError()); err != nil {
			return err
		}
		if err := a.diskFailed(a.name, a.mark.raise(written)); err != nil {
			return err
		}
		a.syncs.Observe(time.Since(began).Seconds())
		a.saved.Store(written)
		a.moreSaved.Raise()
		if err := a.acknowledge(written); err != nil {
			return err
		}
	}
	return nil
}

func (a *appender) otherSyncError() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.segment.failed
}

// save has so many bytes synced in the segment's own file, and reports whether they were.
func (a *appender) save(bytes int64) bool {
	for {
		next, ended := a.moreSaved.Next(), a.ended.Load()
		if saved := a.saved.Load() >= bytes; saved || ended {
			return saved
		}
		a.more.Raise()
		<-next
	}
}

// acknowledge tells the writer that the segment's first bytes are synced, in its own file or in the journal.
// A write is durable once two nodes have got past the check of the fence here. That is under the lock that store.fence
// takes after raising the fence, so either the fence's reply counts these bytes or they are refused.
func (a *appender) acknowledge(bytes int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.segment.synced = max(a.segment.synced, bytes)
	if err := a.fences.check(a.name.File.Writer); err != nil {
		return err
	}
	a.segment.acknowledged = max(a.segment.acknowledged, bytes)
	a.appended.Store(true)
	a.moreAcknowledged.Raise()
	return a.tell()
}

// hangUp sends an empty message. The handler is waiting for the writer, which must not wait for it in turn.
func (a *appender) hangUp() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hangingUp = true
	_ = a.tell()
}

// tell sends the writer what it has yet to hear, unless another goroutine is doing so. It needs a.mu, and releases it meanwhile.
func (a *appender) tell() (err error) {
	owed := func() bool { return a.told < min(a.segment.acknowledged, a.streamed) }
	for err == nil && !a.telling && (owed() || a.hangingUp) {
		var message []byte
		if owed() {
			a.told, message = a.segment.acknowledged, storerpc.Number(a.segment.acknowledged)
		} else {
			a.hangingUp = false
		}
		a.telling = true
		a.mu.Unlock()
		err = a.peer.Send(message)
		a.mu.Lock()
		a.telling = false
	}
	return err
}
