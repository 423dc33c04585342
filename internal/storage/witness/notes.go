// Package witness is how a node bears witness to a log of which it has no copy. A note says how much of a segment its holders
// had synced, at a time when the writer could not tell the registry. The node keeps it until it has done so itself.
package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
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
	noteFormat = "witness.%d.%d.%d.%s"
	// handInEvery spares a registry that is slow, which is why there are notes.
	handInEvery = time.Second
	// handInTimeout keeps one call that is lost from holding up the next.
	handInTimeout = 5 * time.Second
)

// note is kept as the name of an empty file.
type note struct {
	segment storefmt.Name
	synced  [registry.Copies]int64
}

func (n note) name() string {
	return fmt.Sprintf(noteFormat, n.synced[0], n.synced[1], n.synced[2], n.segment.String())
}

func parseNote(name string) (n note, ok bool) {
	var segment string
	_, _ = fmt.Sscanf(name, noteFormat, &n.synced[0], &n.synced[1], &n.synced[2], &segment)
	n.segment, ok = storefmt.ParseName(segment)
	return n, ok && n.segment.Segment && n.name() == name
}

// supersedes reports whether n says all that another note does, and more.
func (n note) supersedes(other note) bool {
	for i := range n.synced {
		if n.synced[i] < other.synced[i] {
			return false
		}
	}
	return n.segment == other.segment && n != other
}

// Book is the notes in one folder. It is safe for concurrent use.
type Book struct {
	folder   disk.FS
	registry *registry.Registry
	failed   func(what any, failures ...error) error
	noting   *semaphore.Weighted
	noted    notify.Signal // There are notes to hand in.

	mu    sync.Mutex    // Never held across I/O.
	notes map[note]bool // Those on the disk.
}

// New returns a book that writes up to atOnce notes at a time. The results of the disk's calls pass through failed, nil ones too.
func New(folder disk.FS, reg *registry.Registry, atOnce int64, failed func(what any, failures ...error) error) *Book {
	return &Book{folder: folder, registry: reg, failed: failed, noting: semaphore.NewWeighted(atOnce), noted: notify.NewSignal(), notes: map[note]bool{}}
}

// Load finds the notes of earlier runs among the folder's entries.
func (b *Book) Load(entries []disk.Entry) {
	for _, e := range entries {
		if n, ok := parseNote(e.Name); ok {
			b.add(n)
		}
	}
}

func (b *Book) add(n note) {
	b.mu.Lock()
	b.notes[n] = true
	b.mu.Unlock()
	b.noted.Raise()
}

// Keep returns once a note is durable.
func (b *Book) Keep(ctx context.Context, segment storefmt.Name, synced [registry.Copies]int64) error {
	if !segment.Segment {
		return errs.New(errs.Invalid, "%v is no segment of a log", segment)
	}
	if err := b.noting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.noting.Release(1)
	n := note{segment, synced}
	f, err := b.folder.Edit(n.name())
	if err != nil {
		return b.failed(n.name(), err)
	}
	err = b.failed(n.name(), f.Close(), b.folder.SyncNames())
	if b.add(n); err != nil {
		return err
	}
	for _, other := range b.held() {
		if n.supersedes(other) {
			b.drop(other)
		}
	}
	return nil
}

// Of returns what the notes say of a segment. One that is no longer kept has reached the registry.
func (b *Book) Of(segment storefmt.Name) (synced [registry.Copies]int64) {
	for _, n := range b.held() {
		if n.segment == segment {
			for i := range synced {
				synced[i] = max(synced[i], n.synced[i])
			}
		}
	}
	return synced
}

func (b *Book) held() []note {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.notes))
}

// drop leaves what it fails to remove to the next start.
func (b *Book) drop(n note) {
	b.mu.Lock()
	delete(b.notes, n)
	b.mu.Unlock()
	if err := b.folder.Remove(n.name()); !errors.Is(err, fs.ErrNotExist) {
		_ = b.failed(n.name(), err)
	}
}

// HandIn tells the registry of all notes.
func (b *Book) HandIn(ctx context.Context) error {
	for _, n := range b.held() {
		attempt, cancel := context.WithTimeout(ctx, handInTimeout)
		err := backoff.While(attempt, func(err error) bool { return errs.Is(err, errs.Busy) }, func() error {
			_, err := b.registry.AddProgress(attempt, registry.Segment{File: n.segment.File, Lane: n.segment.Lane}, registry.Progress{Synced: n.synced})
			return err
		})
		if cancel(); err != nil {
			return err
		}
		b.drop(n)
	}
	return nil
}

// KeepHandingIn calls HandIn whenever there are notes, until ctx ends.
func (b *Book) KeepHandingIn(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-b.noted:
		case <-ctx.Done():
			return
		}
		if b.HandIn(ctx) != nil {
			b.noted.Raise()
		}
		_ = backoff.Sleep(ctx, handInEvery)
	}
}
