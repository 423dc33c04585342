// Package witness is how a node bears witness to a log of which it has no copy. A note says how much of a segment its holders
// had synced, at a time when one of them lagged. The node keeps it until the registry has had it for a while.
package witness

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// notes says, for some segments, how many bytes each holder has synced.
type notes map[storefmt.Name][registry.Copies]int64

func (n notes) add(segment storefmt.Name, synced [registry.Copies]int64) {
	for i, known := range n[segment] {
		synced[i] = max(synced[i], known)
	}
	n[segment] = synced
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
	unread  error      // Why held may lack notes of earlier runs.

	receipts map[storefmt.Name]receipt // Of notes that are held. Only HandIn uses it.
	doubted  map[ids.Log][]uint64      // As in unreadMayMatter, which alone uses it.
}

// New returns an empty book. It hands a note in again after linger, in case the registry has lost it, and only then drops it.
// The results of the disk's calls pass through failed, nil ones too.
func New(folder disk.FS, reg *registry.Registry, linger time.Duration, failed func(what any, failures ...error) error) *Book {
	return &Book{
		registry: reg, linger: linger, noted: notify.NewSignal(), turn: semaphore.NewWeighted(1),
		journal: journal{folder: folder, failed: failed}, held: notes{}, unsaved: notes{}, receipts: map[storefmt.Name]receipt{},
	}
}

// Load reads the notes of earlier runs. It comes before any other call. After an error the book
// has those that could be read, and KeepHandingIn tries the others again.
func (b *Book) Load(ctx context.Context) error {
	defer b.noted.Raise()
	return b.load(ctx, false)
}

func (b *Book) load(ctx context.Context, giveUp bool) error {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	found := notes{}
	err := b.journal.load(found, giveUp)
	b.mu.Lock()
	defer b.mu.Unlock()
	for segment, synced := range found {
		b.held.add(segment, synced)
	}
	b.unread = err
	return err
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
	if b.unsaved = (notes{}); !b.journal.takes(batch) {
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
// An error says that there may be more, in notes that cannot be read.
func (b *Book) Of(segment storefmt.Name) ([registry.Copies]int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held[segment], b.unread
}

// Damaged reports whether some notes of earlier runs cannot be read. They are given up once every log has rolled twice.
func (b *Book) Damaged() bool {
	_, unread := b.outstanding()
	return unread
}

// Scrub reads back the file that is being written. If that is damaged, it is replaced from memory.
func (b *Book) Scrub(ctx context.Context) error {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	if b.journal.sound() {
		return nil
	}
	b.mu.Lock()
	all := maps.Clone(b.held)
	b.mu.Unlock()
	return b.journal.replace(all)
}
