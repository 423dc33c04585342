package tables

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/model/keys"
)

// turnTimeout bounds how long a drop waits for others, which may be stuck on a part of the catalog that is not its own.
const turnTimeout = 3 * time.Second

// A dropQueue has the ranges of the catalog that wait to be dropped. A tablet rests after each drop, and the order that has been
// refused for longest asks least often. So they take turns here, and whoever has the turn takes along all that wait.
type dropQueue struct {
	turn chan struct{} // Held by sending.

	mu      sync.Mutex
	waiting []*queuedDrop
}

type queuedDrop struct {
	rows keys.Range
	done chan struct{} // Closed if another's order has dropped them.
}

func newDropQueue() *dropQueue { return &dropQueue{turn: make(chan struct{}, 1)} }

// run returns nil once some call of drop that began after it has succeeded for the rows. Others may drop them later too, so they must never be used again.
func (q *dropQueue) run(ctx context.Context, rows keys.Range, drop func(context.Context, keys.Set) error) error {
	own := &queuedDrop{rows, make(chan struct{})}
	q.mu.Lock()
	q.waiting = append(q.waiting, own)
	q.mu.Unlock()
	defer q.leave(own)

	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
		q.dropTogether(ctx, drop)
	case <-own.done:
	case <-time.After(turnTimeout):
	case <-ctx.Done():
		return ctx.Err()
	}
	if !q.leave(own) {
		return nil
	}
	return drop(ctx, keys.Set{rows})
}

// leave reports whether a drop was still waiting.
func (q *dropQueue) leave(d *queuedDrop) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := slices.Index(q.waiting, d)
	if at >= 0 {
		q.waiting = slices.Delete(q.waiting, at, at+1)
	}
	return at >= 0
}

// dropTogether needs the turn. If it fails, each goes by itself, and gets an error of its own.
func (q *dropQueue) dropTogether(ctx context.Context, drop func(context.Context, keys.Set) error) {
	q.mu.Lock()
	all := slices.Clone(q.waiting)
	q.mu.Unlock()
	if len(all) < 2 {
		return
	}
	ranges := make([]keys.Range, len(all))
	for i, d := range all {
		ranges[i] = d.rows
	}
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	if drop(ctx, keys.NewSet(ranges...)) != nil {
		return
	}
	for _, d := range all {
		if q.leave(d) {
			close(d.done)
		}
	}
}
