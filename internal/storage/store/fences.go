package store

import (
	"context"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

// fences says which incarnations may write.
//
// Nothing about fences is kept on the disk, which could come back empty or old.
// An incarnation is declared dead in the registry before any node is told to
// fence it. So one that the registry has called Alive at any time during this
// run, and that this run has not been told to fence, was never fenced here.
type fences struct {
	registry *registry.Registry
	fates    *registry.Mirror[registry.Incarnation] // First read during this run.
	raised   sync.Map                               // Its keys are the fenced incarnations.
}

func learnFences(ctx context.Context, r *registry.Registry) (*fences, error) {
	fates, err := r.MirrorIncarnations(ctx)
	return &fences{registry: r, fates: fates}, err
}

// admit must succeed before a stream from the writer is served.
func (f *fences) admit(ctx context.Context, writer ids.Incarnation) error {
	fate, known := f.fateOf(writer)
	if !known {
		var err error
		if fate, err = f.registry.Fate(ctx, writer); err != nil {
			return errs.New(errs.Busy, "cannot tell whether incarnation %d is alive: %w", writer, err)
		}
	}
	if fate != registry.Alive {
		return fenced(writer)
	}
	return f.check(writer)
}

// check must succeed before each answer to a writer that has been admitted.
func (f *fences) check(writer ids.Incarnation) error {
	if _, raised := f.raised.Load(writer); raised {
		return fenced(writer)
	}
	return nil
}

// dead reports whether the node has heard in any way that a writer is. A seal needs only
// two nodes, so the third may never be told to fence it.
func (f *fences) dead(writer ids.Incarnation) bool {
	fate, known := f.fateOf(writer)
	return known && fate != registry.Alive || f.check(writer) != nil
}

// atDeath calls do once the registry has an admitted writer as dead, or has forgotten it. It never does after stop has returned.
func (f *fences) atDeath(ctx context.Context, writer ids.Incarnation, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for ctx.Err() == nil {
			_, changed := f.fates.Get()
			unsure := func(err error) bool { return errs.Is(err, errs.Busy) }
			if errs.Is(backoff.While(ctx, unsure, func() error { return f.admit(ctx, writer) }), errs.Fenced) {
				do()
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// fateOf returns what the registry was last heard to say.
func (f *fences) fateOf(writer ids.Incarnation) (_ registry.Fate, known bool) {
	all := f.fates.All()
	if i := slices.IndexFunc(all, func(in registry.Incarnation) bool { return in.ID == writer }); i >= 0 {
		return all[i].Fate, true
	}
	return "", false
}

func (f *fences) raise(writer ids.Incarnation) { f.raised.Store(writer, nil) }

func fenced(writer ids.Incarnation) error {
	return errs.New(errs.Fenced, "incarnation %d has been fenced", writer)
}
