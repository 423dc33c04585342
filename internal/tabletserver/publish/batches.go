package publish

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/stream"
)

// batchBytes of cells, before compression, close a batch. It is the unit of a publisher's work and memory.
const batchBytes = 4 << 20

// Batches stamps the streamed records of one log, and remembers which of them are not published yet. The zero value has none.
//
// Stamp, Logged and Arrive need the log's commit lock, so that stamps rise with positions. The other methods need no lock.
type Batches struct {
	counter atomic.Int64 // No stamp so far is higher, and all later ones will be. It rises only under the commit lock.
	backlog atomic.Int64 // The sum of the held batches' logged.

	mu   sync.Mutex
	held []batch // In order. Invariant: the log is not trimmed beyond the record before the first.
	open bool    // The last of them may take more records.
}

type batch struct {
	name        stream.Stamp
	first, last ids.Position // Others' records may lie between its own.
	cells       int64        // In bytes, before compression.
	logged      int64        // The same, after it.
}

// Counter returns a stamp that is no lower than any so far.
func (b *Batches) Counter() stream.Stamp { return stream.Stamp(b.counter.Load()) }

// Backlog returns the bytes of the records that are not published. It is zero only if there are none.
func (b *Batches) Backlog() int64 { return b.backlog.Load() }

// Stamp marks the next record of a stream. The caller appends that to the log and calls Logged, before it lets go of the commit lock.
func (b *Batches) Stamp(id ids.Stream, now int64) stream.Mark {
	stamp := max(stream.Stamp(now), b.Counter()+1)
	b.counter.Store(int64(stamp))
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.held); b.open && stamp-b.held[n-1].name < stream.BatchSpan && b.held[n-1].cells < batchBytes {
		return stream.Mark{Stream: id, Stamp: stamp, Batch: b.held[n-1].name}
	}
	return stream.Mark{Stream: id, Stamp: stamp, Batch: stamp}
}

// Logged takes the record that was last stamped, with its bytes before compression and after it.
func (b *Batches) Logged(mark stream.Mark, position ids.Position, cells, logged int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if mark.BeginsBatch() {
		b.held, b.open = append(b.held, batch{name: mark.Batch, first: position}), true
	}
	last := &b.held[len(b.held)-1]
	last.last, last.cells, last.logged = position, last.cells+int64(cells), last.logged+int64(logged)
	b.backlog.Add(int64(logged))
}

// Arrive has every later record go into a batch that is named after a stamp from elsewhere: that of a tablet's last owner, or of a round.
// It closes the open batch even if the counter is high enough, since a reader takes batches in the order of their names.
func (b *Batches) Arrive(stamp stream.Stamp) {
	b.counter.Store(int64(max(b.Counter(), stamp)))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = false
}

// Trimmable returns how far the log may be trimmed, if no tablet needs it up to a position that was read under the commit lock.
func (b *Batches) Trimmable(flushed ids.Position) ids.Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.held) == 0 {
		return flushed
	}
	return min(flushed, b.held[0].first-1)
}

// upTo returns the held batches that are named up to a stamp which has arrived. They are closed.
func (b *Batches) upTo(through stream.Stamp) []batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.held[:b.count(through)])
}

// release lets go of the batches up to one, which are all published.
func (b *Batches) release(through stream.Stamp) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.count(through)
	for _, published := range b.held[:n] {
		b.backlog.Add(-published.logged)
	}
	b.held = slices.Delete(b.held, 0, n)
}

func (b *Batches) count(through stream.Stamp) (n int) {
	for n < len(b.held) && b.held[n].name <= through {
		n++
	}
	return n
}
