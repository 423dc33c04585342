package monitor

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/event"
)

// saveEvery bounds what events cost etcd: one transaction for each kind that has news.
const saveEvery = time.Second

// keepEvents takes in the events that earlier leaders stored, and from then on makes
// what is stored equal to what is kept in memory.
func (w *Watcher) keepEvents(ctx context.Context, note func(string, error)) {
	stored := map[string][]event.Event{} // By kind, newest first.
	_ = backoff.Until(ctx, func() error {
		earlier, err := w.Term.Events(ctx)
		w.Events.Add(earlier...)
		for _, e := range slices.Backward(earlier) {
			stored[e.Kind] = append(stored[e.Kind], e)
		}
		note("storing events", err)
		return err
	})
	for backoff.Sleep(ctx, saveEvery) == nil {
		for kind := range w.Events.Counts() {
			var err error
			stored[kind], err = w.save(ctx, stored[kind], w.Events.Latest(kind, math.MaxInt64, event.KeptOfEachKind))
			if note("storing events", err); err != nil {
				break
			}
		}
	}
}

// save takes one step from stored towards kept, and returns what is then stored.
func (w *Watcher) save(ctx context.Context, stored, kept []event.Event) ([]event.Event, error) {
	add, drop := without(kept, stored), without(stored, kept)
	add, drop = add[:min(len(add), registry.MaxEventChanges)], drop[:min(len(drop), registry.MaxEventChanges)]
	if len(add)+len(drop) == 0 {
		return stored, nil
	}
	if err := w.Term.ChangeEvents(ctx, add, drop); err != nil {
		return stored, err // If it was made all the same, the next leader trims what is left over.
	}
	stored = append(without(stored, drop), add...)
	slices.SortFunc(stored, newestFirst)
	return stored, nil
}

func newestFirst(a, b event.Event) int { return event.Compare(b, a) }

// without returns those of some events that are not among others, which are newest first.
func without(some, others []event.Event) (rest []event.Event) {
	for _, e := range some {
		if _, found := slices.BinarySearchFunc(others, e, newestFirst); !found {
			rest = append(rest, e)
		}
	}
	return rest
}
