package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/disk"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	noteFormat = "witness.%d.%d.%d.%s"
	// maxNoting bounds the threads that a disk which hangs can hold.
	maxNoting = 32
	// handInEvery spares a registry that is slow, which is why there are notes.
	handInEvery = time.Second
	// handInTimeout keeps one call that is lost from holding up the next.
	handInTimeout = 5 * time.Second
)

// note says how much of a segment its holders had synced, at a time when the writer could not tell the registry.
// The node keeps it until it has done so itself, and after a restart does that before it answers any call. Until then
// a fence reports it. Like the identity, a note is the name of an empty file.
type note struct {
	segment stored.Name
	synced  [registry.Copies]int64
}

func (n note) name() string {
	return fmt.Sprintf(noteFormat, n.synced[0], n.synced[1], n.synced[2], n.segment.String())
}

func parseNote(name string) (n note, ok bool) {
	var segment string
	_, _ = fmt.Sscanf(name, noteFormat, &n.synced[0], &n.synced[1], &n.synced[2], &segment)
	n.segment, ok = stored.ParseName(segment)
	return n, ok && n.segment.Segment && n.name() == name
}

func (n note) progress() (registry.Segment, registry.Progress) {
	return registry.Segment{File: n.segment.File, Lane: n.segment.Lane}, registry.Progress{Synced: n.synced}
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

func (s *store) witness(ctx context.Context, r *storerpc.WitnessRequest) (*rpc.None, error) {
	n := note{r.Name, r.Synced}
	if !r.Name.Segment {
		return nil, errs.New(errs.Invalid, "%v is no segment of a log", r.Name)
	}
	if !r.Keep {
		seg, progress := n.progress()
		return nil, s.Registry.Witness(ctx, seg, progress)
	}
	if err := s.noting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.noting.Release(1)
	f, err := s.FS.Edit(n.name())
	if err != nil {
		return nil, s.diskFailed(n.name(), err)
	}
	err = s.diskFailed(n.name(), f.Close(), s.FS.SyncNames())
	s.mu.Lock()
	s.notes[n] = true
	s.mu.Unlock()
	s.noted.Raise()
	if err != nil {
		return nil, err
	}
	for _, other := range s.heldNotes() {
		if n.supersedes(other) {
			s.dropNote(other)
		}
	}
	if s.fences.dead(r.Name.File.Writer) {
		return nil, fenced(r.Name.File.Writer) // The note may come too late for the seal.
	}
	return nil, nil
}

func (s *store) heldNotes() []note {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.notes))
}

// dropNote leaves what it fails to remove to the next start.
func (s *store) dropNote(n note) {
	s.mu.Lock()
	delete(s.notes, n)
	s.mu.Unlock()
	if err := s.FS.Remove(n.name()); !errors.Is(err, fs.ErrNotExist) {
		_ = s.diskFailed(n.name(), err)
	}
}

// handIn tells the registry of all notes.
func (s *store) handIn(ctx context.Context) error {
	for _, n := range s.heldNotes() {
		attempt, cancel := context.WithTimeout(ctx, handInTimeout)
		seg, progress := n.progress()
		err := backoff.While(attempt, func(err error) bool { return errs.Is(err, errs.Busy) }, func() error {
			_, err := s.Registry.AddProgress(attempt, seg, progress)
			return err
		})
		if cancel(); err != nil {
			return err
		}
		s.dropNote(n)
	}
	return nil
}

func (s *store) handInOldNotes(ctx context.Context, entries []disk.Entry) error {
	for _, e := range entries {
		if n, ok := parseNote(e.Name); ok {
			s.notes[n] = true
		}
	}
	return s.insist(ctx, func() error { return s.handIn(ctx) })
}

func (s *store) keepHandingIn(ctx context.Context) {
	for {
		select {
		case <-s.noted:
		case <-ctx.Done():
			return
		}
		if s.handIn(ctx) != nil {
			s.noted.Raise()
		}
		_ = backoff.Sleep(ctx, handInEvery)
	}
}
