// Package wal is a table server's log: a chain of segments, each on three storage
// nodes. It writes the log, seals it once its writer is dead, and reads it back.
// The format is in docs/formats/log.md.
package wal

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// defaultSegmentBytes keeps rolls, each an etcd transaction, rare, and segments
// small enough to be the units of a recovery.
const defaultSegmentBytes = 64 << 20

// ShortBytes is the length to keep a log to while the storage nodes are full. Its
// segments are then small enough for that.
const ShortBytes = 1 << 20

// Segment is the record of one stretch of a log.
type Segment = registry.Segment

// Config is what a Writer needs.
type Config struct {
	Log          ids.Log
	Files        *files.Client
	Creator      *files.Creator // That of Log.Writer.
	Registry     *registry.Registry
	SegmentBytes int64 // A segment is closed once it is this long. Zero is the default.
	Logger       *slog.Logger
	// Masters, unless it is nil, are witnesses of last resort.
	Masters *registry.Mirror[registry.Leader]
	// Filler is a payload that the log's readers pass over. Unless it is nil, it follows records that have zeros: see zeroed.
	Filler []byte
	// Prompt is for a log whose callers make long chains of writes, as the catalog's do. It never waits to share a sync.
	Prompt bool
	// Journals lets a quiet log share the storage nodes' journals.
	Journals bool
	// Group, unless it is nil, returns the server's group if it has one: see placement.
	Group func() (group int, ok bool)
}

// Writer appends to a log. It is safe for concurrent use.
//
// It never gives up on a record unless it gives up altogether, so positions have
// no gaps: while too few storage nodes run, callers simply wait.
type Writer struct {
	config     Config
	ctx        context.Context // Ends, with a cause, when the writer gives up.
	giveUp     context.CancelCauseFunc
	running    sync.WaitGroup
	review     notify.Signal // Asks the roller to look at the open segment.
	awake      notify.Signal // The roller has ended its rest.
	alarm      *time.Timer   // Rings when it is time to turn to a witness, or to release records.
	progressed notify.Signal // A node has synced more.

	copyTimes CopyTimes
	commits   commitTimer
	asked     atomic.Uint64 // Counts the calls of Confirm.

	// These change only under mu. Invariant: settled <= durable <= last.
	settled   atomic.Uint64 // Records up to this one may be acknowledged: see zeroed.
	durable   atomic.Uint64
	last      atomic.Uint64
	confirmed atomic.Uint64 // Confirmations up to this one are settled.

	moreDurable, moreConfirmed notify.Broadcast // Raised after each of those two.

	mu      sync.Mutex        // Guards the fields below, and those of the active segments. Never held across I/O.
	pending []storefmt.Record // Those after durable, in order.
	// The replicas have been given the first released of those. The others, of heldBytes, are held until releaseAt.
	released  int
	heldBytes int64
	releaseAt time.Time
	gatherer  gatherer
	heat      heat
	// sentSinceReview says that something has been sent since the roller last looked, and resting that it has no timer set.
	sentSinceReview, resting bool
	// open take every append, and each must have its quorum for anything to be
	// acknowledged or confirmed. There is one, or during a roll two: see switchTo.
	open    []*activeSegment
	closed  []closedSegment // Those not yet trimmed, in order.
	expired ids.Position    // See Expire.
	zeroed  []zeroed        // Those not yet settled, in order.
	// refusedSince is when a segment first lost its quorum for want of room. It is zero
	// if a record has become durable since.
	refusedSince time.Time
	alarmAt      time.Time // Zero unless the alarm is set.
}

// closedSegment is a segment with the surplus that it had as an active segment.
type closedSegment struct {
	Segment
	surplus int64
}

// Open begins a log that has never been written. It waits, for as long as ctx lasts,
// until the first segment is registered. The writer then lives until Close.
func Open(ctx context.Context, config Config) (*Writer, error) {
	if config.SegmentBytes <= 0 {
		config.SegmentBytes = defaultSegmentBytes
	}
	w := &Writer{config: config, review: notify.NewSignal(), progressed: notify.NewSignal(), alarm: time.NewTimer(math.MaxInt64)}
	w.ctx, w.giveUp = context.WithCancelCause(context.WithoutCancel(ctx))
	w.heat.since, w.awake = time.Now(), notify.NewSignal()
	detach := context.AfterFunc(ctx, func() { w.giveUp(ctx.Err()) })
	first := w.roll(nil)
	if !detach() || first == nil {
		w.Close()
		return nil, errs.New(errs.KindOf(w.Err()), "opening log %v, which needs the masters and two storage nodes: %w", config.Log, w.Err())
	}
	w.running.Go(func() { w.keepRolling(first) })
	w.running.Go(w.giveUpIfCutOff)
	w.running.Go(w.tellProgress)
	w.running.Go(w.answerAlarm)
	return w, nil
}

// Append copies the parts into the log as one record, and never blocks. The caller
// must bound the bytes that are not yet durable.
func (w *Writer) Append(parts ...[]byte) ids.Position { return w.AppendWith(Contents{}, parts...) }

// Contents is what the log needs to know of a record to choose its beat: see gatherer.
type Contents struct {
	Cells  int  // The measure of throughput. Bytes are none, since calls that are merged take fewer.
	Urgent bool // It waits no longer than a single row, however large.
	// Carriage, unless it is nil, offers a relay for the record.
	Carriage *Carriage
}

// AppendWith is Append for a record of clients' cells.
func (w *Writer) AppendWith(contents Contents, parts ...[]byte) ids.Position {
	record := storefmt.NewRecord(parts...)
	if size := len(record.Payload()); size > storefmt.MaxPayloadBytes {
		w.giveUp(errs.New(errs.Unknown, "a record of %d bytes is too large for log %v", size, w.config.Log))
	}
	hasZeros := w.config.Filler != nil && record.HasZeros()
	w.mu.Lock()
	defer w.mu.Unlock()
	position := w.enqueue(contents, record)
	if hasZeros {
		w.zeroed = append(w.zeroed, zeroed{position: position})
	}
	return position
}

// enqueue needs w.mu.
func (w *Writer) enqueue(contents Contents, record storefmt.Record) ids.Position {
	position := ids.Position(w.last.Add(1))
	if w.ctx.Err() == nil {
		record.Stamp(w.config.Log, position, w.synced())
		w.pending = append(w.pending, record)
		now := time.Now()
		if w.handOver(contents.Carriage, record, now) {
			w.commits.began(uint64(position), now)
		} else {
			w.gather(now, len(record), contents)
		}
		if w.heat.add(now, len(record)) {
			w.review.Raise()
		}
	}
	return position
}

// Weigh makes the latest record count for so many more bytes than it has, towards the length of
// its segment and of the log. It is for a record that takes longer to replay than its size tells.
func (w *Writer) Weigh(surplus int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open[len(w.open)-1].surplus += surplus
}

// Durable returns the position up to which records may be acknowledged, and so read.
func (w *Writer) Durable() ids.Position { return ids.Position(w.settled.Load()) }

// synced returns the position up to which records are synced on two nodes.
func (w *Writer) synced() ids.Position { return ids.Position(w.durable.Load()) }

// Last returns the position of the latest Append.
func (w *Writer) Last() ids.Position { return ids.Position(w.last.Load()) }

// Wait returns once the records up to position are durable, and may be acknowledged. After an error they may or
// may not be in the log.
func (w *Writer) Wait(ctx context.Context, position ids.Position) error {
	return w.await(ctx, &w.settled, uint64(position), &w.moreDurable)
}

// await waits for a counter to reach a goal.
func (w *Writer) await(ctx context.Context, counter *atomic.Uint64, goal uint64, risen *notify.Broadcast) error {
	for counter.Load() < goal && w.ctx.Err() == nil {
		next := risen.Next()
		if counter.Load() >= goal {
			break
		}
		select {
		case <-next:
		case <-w.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return w.Err()
}

// least returns the lowest value that the open segments have.
func (w *Writer) least(value func(*activeSegment) int64) int64 {
	lowest := int64(math.MaxInt64)
	for _, l := range w.open {
		lowest = min(lowest, value(l))
	}
	return lowest
}

// acknowledge makes durable the pending records that two copies have synced, and that need no further witness.
func (w *Writer) acknowledge() {
	synced := w.least(func(open *activeSegment) int64 {
		return w.witnessed(open) - open.durableBytes
	})
	count, bytes := 0, int64(0)
	for count < w.released && bytes+int64(len(w.pending[count])) <= synced {
		bytes += int64(len(w.pending[count]))
		count++
	}
	if count == 0 {
		return
	}
	for _, l := range w.open {
		l.durableBytes += bytes
	}
	w.pending, w.released = slices.Delete(w.pending, 0, count), w.released-count
	w.commits.ended(w.durable.Add(uint64(count)))
	w.silence()
	w.settleRecords()
	w.refusedSince = time.Time{}
	w.moreDurable.Raise()
	if w.open[0].durableBytes+w.open[0].surplus >= w.config.SegmentBytes {
		w.review.Raise()
	}
}

// BytesAfter returns the size of the segments that hold records after position.
func (w *Writer) BytesAfter(position ids.Position) int64 {
	bytes, _ := w.after(position)
	return bytes
}

// WeightAfter is BytesAfter, and what Weigh has added.
func (w *Writer) WeightAfter(position ids.Position) int64 {
	bytes, surplus := w.after(position)
	return bytes + surplus
}

func (w *Writer) after(position ids.Position) (bytes, surplus int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, seg := range slices.Backward(w.closed) {
		if seg.Last <= position {
			break
		}
		bytes, surplus = bytes+seg.Bytes, surplus+seg.surplus
	}
	if w.Last() > position {
		bytes, surplus = bytes+w.open[0].queuedBytes+w.heldBytes, surplus+w.open[0].surplus
	}
	return bytes, surplus
}

// OutOfRoom reports whether the storage nodes are full. The log goes on, in their
// reserves, but should be given only what helps to make room.
func (w *Writer) OutOfRoom() bool { return w.config.Files.View().Full }

// MaxWrite returns about how many more bytes the storage nodes could take and flush, or
// zero if they have ample room. A writer that is given more may have to give up.
func (w *Writer) MaxWrite() int64 { return w.config.Files.View().MaxWrite }

// Spare returns about how many bytes the log could still take while it is OutOfRoom.
func (w *Writer) Spare() int64 { return w.config.Files.View().Spare }

// Done is closed once the writer has given up for good: it was fenced, cut off
// from the storage nodes, refused room for its records, or closed.
func (w *Writer) Done() <-chan struct{} { return w.ctx.Done() }

// Err says why Done is closed, or is nil. Its kind is never a refusal.
func (w *Writer) Err() error { return context.Cause(w.ctx) }

// Close stops the writer without waiting for pending records. The log stays open
// until it is sealed.
func (w *Writer) Close() {
	w.giveUp(errs.New(errs.Unknown, "log %v has been closed", w.config.Log))
	w.running.Wait()
}
