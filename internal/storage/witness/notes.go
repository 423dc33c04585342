// Package witness is how a node bears witness to a log of which it has no copy. A note says how much of a segment its holders
// had synced, at a time when one of them lagged. The node keeps it until the registry has had it for a while.
package witness

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// handInEvery spares the registry. A seal counts on it being short, when it passes over a silent witness that has its lease.
	handInEvery = time.Second
	// handInTimeout keeps one call that is lost from holding up the next.
	handInTimeout = 5 * time.Second
)

// notes says, for some segments, how many bytes each holder has synced.
type notes map[storefmt.Name][registry.Copies]int64

func (n notes) add(segment storefmt.Name, synced [registry.Copies]int64) {
	for i, known := range n[segment] {
		synced[i] = max(synced[i], known)
	}
	n[segment] = synced
}

// receipt says that the registry has been told of a note.
type receipt struct {
	synced [registry.Copies]int64
	at     time.Time
}

// Book is the notes in one folder. It is safe for concurrent use.
type Book struct {
	registry *registry.Registry
	linger   time.Duration
	noted    notify.Signal // There are notes to hand in.

	// turn guards the two fields below, and is held across I/O. So a disk that hangs holds up one thread.
	turn    *semaphore.Weighted
	journal journal
	saved   uint64 // The calls of Keep up to this one are durable.

	mu      sync.Mutex // Guards the fields below. Never held across I/O.
	held    notes      // Those that the registry may lack, or lose.
	unsaved notes      // Those that the journal lacks.
	asked   uint64     // Counts the calls of Keep.

	receipts map[storefmt.Name]receipt // Of notes that are held. Only HandIn uses it.
}

// New returns an empty book. It hands a note in again after linger, in case the registry has lost it, and only then drops it.
// The results of the disk's calls pass through failed, nil ones too.
func New(folder disk.FS, reg *registry.Registry, linger time.Duration, failed func(what any, failures ...error) error) *Book {
	return &Book{
		registry: reg, linger: linger, noted: notify.NewSignal(), turn: semaphore.NewWeighted(1),
		journal: journal{folder: folder, failed: failed}, held: notes{}, unsaved: notes{}, receipts: map[storefmt.Name]receipt{},
	}
}

// Load reads the notes of earlier runs among the folder's entries. It comes before any other call.
// After an error the book has those that could be read.
func (b *Book) Load(entries []disk.Entry) error {
	defer b.noted.Raise()
	return b.journal.load(entries, b.held)
}

// Keep returns once a note is durable. All that come during one sync share the next.
func (b *Book) Keep(ctx context.Context, segment storefmt.Name, synced [registry.Copies]int64) error {
	if !segment.Segment {
		return errs.New(errs.Invalid, "%v is no segment of a log", segment)
	}
	b.mu.Lock()
	b.held.add(segment, synced)
	b.unsaved.add(segment, synced)
	b.asked++
	mine := b.asked
	b.mu.Unlock()
	defer b.noted.Raise()

	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	if b.saved >= mine {
		return nil
	}
	b.mu.Lock()
	batch, upTo, save := b.unsaved, b.asked, b.journal.append
	if b.unsaved = (notes{}); !b.journal.takesMore(len(b.held)) {
		batch, save = maps.Clone(b.held), b.journal.replace
	}
	b.mu.Unlock()
	err := save(batch)
	if err == nil {
		b.saved = upTo
	}
	return err
}

// Of returns what the notes say of a segment. One that is no longer kept has reached the registry.
func (b *Book) Of(segment storefmt.Name) [registry.Copies]int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held[segment]
}

// HandIn sees to it that the registry has been told of all notes, and removes the journal once none is held. Calls must not overlap.
func (b *Book) HandIn(ctx context.Context) error {
	b.mu.Lock()
	due := maps.Clone(b.held)
	b.mu.Unlock()
	for segment, synced := range due {
		last := b.receipts[segment]
		again := !last.at.IsZero() && last.synced == synced
		if again && time.Since(last.at) < b.linger {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, handInTimeout)
		err := backoff.While(attempt, func(err error) bool { return errs.Is(err, errs.Busy) }, func() error {
			_, err := b.registry.AddProgress(attempt, registry.Segment{File: segment.File, Group: segment.Group}, registry.Progress{Synced: synced})
			return err
		})
		if cancel(); err != nil {
			return err
		}
		b.receipts[segment] = receipt{synced, time.Now()}
		b.mu.Lock()
		if again && b.held[segment] == synced {
			delete(b.held, segment)
			delete(b.receipts, segment)
		}
		b.mu.Unlock()
	}
	if !b.turn.TryAcquire(1) { // That call of Keep asks for another round.
		return nil
	}
	defer b.turn.Release(1)
	if b.empty() {
		b.journal.clear()
	}
	return nil
}

func (b *Book) empty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.held) == 0
}

// KeepHandingIn calls HandIn whenever there are notes, until ctx ends.
func (b *Book) KeepHandingIn(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-b.noted:
		case <-ctx.Done():
			return
		}
		if b.HandIn(ctx) != nil || !b.empty() {
			b.noted.Raise()
		}
		_ = backoff.Sleep(ctx, handInEvery)
	}
}
