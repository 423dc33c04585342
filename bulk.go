package tern

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// defaultBulkBytes leaves each of 600 servers a few hundred rows.
	defaultBulkBytes = 32 << 20
	// A batch is full at this size, or at a part of MaxBytes that lets one server have several in flight.
	maxBulkBatchBytes = 1 << 20
	minBulkBatches    = 16
	// minBulkWidth gives a stream to few servers the send delay of a write to this many, since no caller waits for each row.
	minBulkWidth = 20
	// rowOverheadBytes and batchOverheadBytes are about what it takes to keep track of each.
	rowOverheadBytes   = 96
	batchOverheadBytes = 1 << 10
	// maxResends bounds AtLeastOnce. Each resend waits for a live owner, so only
	// a write that keeps losing its server runs out of them.
	maxResends = 8
)

// BulkOptions adjusts a [BulkWriter]. The zero value is a sound choice.
type BulkOptions struct {
	// MaxBytes bounds the writes held, give or take the size of the largest few.
	// Zero means 32 MiB. One server's writes take at most half of what the others' leave.
	MaxBytes int
	// AtLeastOnce resends a write whose outcome is unknown, and the later writes to
	// its row. They may then be applied twice, which does no harm to puts that
	// carry their own timestamps, but makes an [Add] to a sum count twice.
	AtLeastOnce bool
	// OnFailure, if set, is told of each write that failed, one at a time. The key
	// is valid during the call, which must not use the writer.
	OnFailure func(row []byte, err error)
	// OnDone, if set, is told in the same way of every write, with a nil error if it was acknowledged. Writes
	// are numbered from 0, in the order in which Add took them. Those of one row are told of in that order,
	// unless no server was found for one. It lets a program record how far it has come, without a Flush.
	OnDone func(number int, err error)
}

// BulkWriter writes a stream of rows in the background, sending those for one
// server together. A slow server delays only its own rows. It is safe for concurrent use.
//
// Writes to one row are applied in the order in which they were added. One whose outcome
// is unknown may be missing, but never lands after a later one that was acknowledged.
type BulkWriter struct {
	table   *Table
	ctx     context.Context
	options BulkOptions
	seed    maphash.Seed

	mu      sync.Mutex // Guards the fields below, and those of the batches.
	room    sync.Cond  // Signalled when a batch is done, when writes are placed, and when the writer is closed.
	closed  bool
	taken   int                             // Writes, ever.
	bytes   int                             // Of all the batches, and of unplaced.
	batches map[*bulkBatch]struct{}         // Those that are not done.
	servers map[*locate.Server]*bulkBacklog // Those that have batches. Nil stands for rows whose server was not found.
	open    map[batchKey]*bulkBatch         // Those that take more writes.
	// latest has, by the hash of its key, each row with unfinished writes, and the batch with
	// the last of them. The row's next write joins that batch, or one that is sent when that is
	// done. This keeps a row's writes in order wherever its tablet goes. A collision only costs a wait.
	latest   rowIndex
	buffers  bufferPool
	unplaced unplaced

	reporting chan struct{} // A lock that may be held while OnFailure blocks.
	failed    int           // Guarded by reporting.
	example   error         // One of those: of unknown outcome, if any is.
}

// bulkBacklog is what the writer holds for one server.
type bulkBacklog struct {
	bytes, writes int
	sent          int // Batches that have been sent, and are not done.
}

// batchKey says which writes belong in one batch.
type batchKey struct {
	server *locate.Server // Where the rows were last known to be.
	after  *bulkBatch     // The batch that must be done first, if any.
	// failure, if it is not nil, is why the rows have no server. The batch only reports that.
	failure error
}

// bulkBatch is some writes for one server. It has a goroutine, which sends it and ends.
type bulkBatch struct {
	key      batchKey
	backlog  *bulkBacklog
	writes   *buffer
	numbers  []int // Of those, if there is an OnDone.
	bytes    int
	finished bool          // Whether done is closed.
	sealed   bool          // It takes no more writes.
	urgent   notify.Signal // Ends its send delay.
	done     chan struct{} // Closed when all its writes are acknowledged or have been reported.
}

// NewBulkWriter returns a writer, which must be closed. When ctx ends, the
// writes that it still holds fail.
func (t *Table) NewBulkWriter(ctx context.Context, options BulkOptions) *BulkWriter {
	if options.MaxBytes <= 0 {
		options.MaxBytes = defaultBulkBytes
	}
	w := &BulkWriter{
		table: t, ctx: ctx, options: options, seed: maphash.MakeSeed(), reporting: make(chan struct{}, 1),
		batches: map[*bulkBatch]struct{}{}, servers: map[*locate.Server]*bulkBacklog{},
		open: map[batchKey]*bulkBatch{},
	}
	w.buffers.room = options.MaxBytes / 4
	w.room.L = &w.mu
	return w
}

// Add copies a write to one row, first waiting for room if need be. An error
// means that the writer did not take it. What becomes of a write that it did
// take is told by [BulkWriter.Flush].
func (w *BulkWriter) Add(row []byte, mutations ...Mutation) error {
	if len(mutations) == 0 {
		return invalid("the write to row %s has no mutations", keys.Quote(row))
	}
	hash, server := maphash.Bytes(w.seed, row), w.table.inner.ServerOf(row)
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.hasRoom(server, hash) && !w.closed {
		w.room.Wait()
		server = w.table.inner.ServerOf(row)
	}
	if w.closed {
		return classified(errs.New(errs.Precondition, "the bulk writer is closed"))
	}
	if err := w.ctx.Err(); err != nil {
		return classified(errs.New(errs.Unreachable, "the bulk writer has stopped: %w", err))
	}

	w.taken++
	if server == nil || w.unplaced.rows[hash] > 0 {
		w.hold(hash, row, mutations)
	} else {
		w.addTo(w.batchFor(hash, batchKey{server: server}), w.taken, func(b *buffer) { b.Add(row, mutations...) })
	}
	return nil
}

// batchFor returns the batch for a row's next write. It needs w.mu.
func (w *BulkWriter) batchFor(hash uint64, key batchKey) *bulkBatch {
	slot := w.latest.claim(hash)
	switch last := slot.batch; {
	case last == nil || last.finished:
		slot.batch = w.openBatch(key)
	case last.sealed:
		key.after = last
		slot.batch = w.openBatch(key)
	}
	return slot.batch
}

// addTo accounts for the one write that add adds, which was the nth to be taken. It needs w.mu.
func (w *BulkWriter) addTo(b *bulkBatch, nth int, add func(*buffer)) {
	before := b.writes.Size()
	if add(b.writes); w.options.OnDone != nil {
		b.numbers = append(b.numbers, nth-1)
	}
	b.backlog.writes++
	w.charge(b, b.writes.Size()-before+rowOverheadBytes)
	if b.bytes >= min(w.options.MaxBytes/minBulkBatches, maxBulkBatchBytes) {
		w.seal(b)
		b.urgent.Raise()
	}
}

// hasRoom lets a server have as many bytes as are left free. So however many servers are
// slow, some room remains for the rest.
func (w *BulkWriter) hasRoom(server *locate.Server, row uint64) bool {
	held := 0
	if backlog := w.servers[server]; backlog != nil {
		held = backlog.bytes
	}
	if server == nil || w.unplaced.rows[row] > 0 {
		held += w.unplaced.bytes
	}
	return held < w.options.MaxBytes-w.bytes
}

func (w *BulkWriter) charge(b *bulkBatch, bytes int) {
	b.bytes += bytes
	b.backlog.bytes += bytes
	w.bytes += bytes
}

// openBatch returns the open batch with a key, beginning one if there is none.
func (w *BulkWriter) openBatch(key batchKey) *bulkBatch {
	if b := w.open[key]; b != nil {
		return b
	}
	backlog := w.servers[key.server]
	if backlog == nil {
		backlog = new(bulkBacklog)
		w.servers[key.server] = backlog
	}
	b := &bulkBatch{key: key, backlog: backlog, writes: w.buffers.get(), urgent: notify.NewSignal(), done: make(chan struct{})}
	w.open[key], w.batches[b] = b, struct{}{}
	w.charge(b, batchOverheadBytes)
	go w.run(b, key.after)
	return b
}

func (w *BulkWriter) seal(b *bulkBatch) {
	if !b.sealed {
		delete(w.open, b.key)
		b.sealed = true
		b.key.after = nil // Otherwise a row that is written all the time would keep all its batches alive.
	}
}

// Flush waits until every write added before it has been acknowledged or has
// failed. It returns an error if any write has ever failed, so that no failure is
// lost to a concurrent Flush. That error is [ErrUnknown] if any outcome was, and
// [ErrRefused] only if every write that the writer has taken was refused.
func (w *BulkWriter) Flush() error {
	w.mu.Lock()
	for u, added := &w.unplaced, w.taken; len(u.numbers) > 0 && u.numbers[0] <= added; {
		w.room.Wait()
	}
	batches := slices.Collect(maps.Keys(w.batches))
	w.mu.Unlock()
	for _, b := range batches {
		b.urgent.Raise()
	}
	for _, b := range batches {
		<-b.done
	}
	w.reporting <- struct{}{}
	failed, example := w.failed, w.example
	<-w.reporting
	if failed == 0 {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return &bulkError{failed: failed, all: failed == w.taken, example: example}
}

// bulkError is like the error of one failed write, except that the others may have been applied.
// So it has no Unwrap, which would make it ErrRefused whenever that one is.
type bulkError struct {
	failed  int
	all     bool
	example error
}

func (e *bulkError) Error() string {
	return fmt.Sprintf("%d writes failed, such as that to %v", e.failed, e.example)
}

func (e *bulkError) Is(target error) bool {
	return (target != ErrRefused || e.all) && errors.Is(e.example, target)
}

func (e *bulkError) As(target any) bool { return errors.As(e.example, target) }

// Close flushes the writer and stops it.
func (w *BulkWriter) Close() error {
	w.mu.Lock()
	w.closed = true
	w.room.Broadcast()
	w.mu.Unlock()
	return w.Flush()
}

// run takes a batch from its first write to its end.
func (w *BulkWriter) run(b, after *bulkBatch) {
	if after != nil {
		<-after.done
	}
	w.mu.Lock()
	width := len(w.servers)
	load := client.Load{Full: b.sealed, Width: max(width, minBulkWidth), Calls: b.backlog.sent, Unanswered: b.backlog.writes}
	if delay := load.SendDelay(); delay > 0 {
		w.mu.Unlock()
		select {
		case <-time.After(delay):
		case <-b.urgent:
		}
		w.mu.Lock()
	}
	w.seal(b)
	b.writes = w.buffers.trim(b.writes)
	b.backlog.sent++
	w.mu.Unlock()

	if b.key.failure != nil {
		w.report(b, slices.Repeat([]error{b.key.failure}, b.writes.Len()))
	} else {
		w.report(b, w.send(&b.writes.Batch, width))
	}
	w.finish(b)
}

func (w *BulkWriter) finish(b *bulkBatch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b.finished = true
	b.backlog.writes -= b.writes.Len()
	w.buffers.put(b.writes)
	b.writes, b.numbers = nil, nil
	b.backlog.sent--
	w.charge(b, -b.bytes)
	if b.backlog.bytes == 0 {
		delete(w.servers, b.key.server)
	}
	delete(w.batches, b)
	close(b.done)
	w.room.Broadcast()
}

func (w *BulkWriter) send(b *Batch, width int) []error {
	failures := w.table.inner.WriteWith(w.ctx, &b.cells, b.entries, client.WriteOptions{Patient: true, Batched: true, Width: width, Made: b.made})
	if failures != nil && w.options.AtLeastOnce {
		w.resend(b.spans(), b.made, failures)
	}
	return failures
}

// report takes nil failures if all were acknowledged.
func (w *BulkWriter) report(b *bulkBatch, failures []error) {
	if failures == nil && b.numbers == nil {
		return
	}
	var writes []block.Span
	if failures != nil {
		writes = b.writes.spans()
	}
	w.reporting <- struct{}{}
	defer func() { <-w.reporting }()
	for i := range b.writes.Len() {
		var err error
		if failures != nil && failures[i] != nil {
			err = classifiedWrite(failures[i])
			w.noteFailure(b.writes.cells.Row(writes[i].From), err)
		}
		if b.numbers != nil {
			w.options.OnDone(b.numbers[i], err)
		}
	}
}

// noteFailure needs w.reporting.
func (w *BulkWriter) noteFailure(row []byte, err error) {
	if w.failed++; w.example == nil || errors.Is(err, ErrUnknown) && !errors.Is(w.example, ErrUnknown) {
		w.example = fmt.Errorf("row %s: %w", keys.Quote(row), err)
	}
	if w.options.OnFailure != nil {
		w.options.OnFailure(row, err)
	}
}

// resend sends again each write of unknown outcome and, so that the last write to
// its row stays last, the acknowledged ones after it. A write whose resend fails
// is left unknown, even if it was refused: an earlier copy may have been applied.
func (w *BulkWriter) resend(writes []block.Span, made []client.Moment, failures []error) {
	var pause backoff.Backoff
	for range maxResends {
		var again Batch
		var indexes []int
		doubtful := map[string]bool{}
		for i, write := range writes {
			row := write.Block.Row(write.From)
			if failures[i] != nil && !errs.KindOf(failures[i]).Refused() {
				doubtful[string(row)] = true
			} else if failures[i] != nil || !doubtful[string(row)] {
				continue
			}
			again.addSpan(write, made, i)
			indexes = append(indexes, i)
		}
		if len(indexes) == 0 || pause.Wait(w.ctx) != nil {
			return
		}
		results, hopeless := w.table.inner.WriteWith(w.ctx, &again.cells, again.entries, client.WriteOptions{Patient: true, Made: again.made}), false
		for j, i := range indexes {
			if failures[i] = nil; results != nil && results[j] != nil {
				failures[i] = errs.New(errs.Unknown, "sent again, and failed: %w", results[j])
				hopeless = hopeless || errs.KindOf(results[j]).Retryable() // Write has waited its fill.
			}
		}
		if hopeless {
			return
		}
	}
}
