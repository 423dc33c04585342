package tables

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
)

// tickets keeps one leader's tickets rising, even if etcd's revision goes back under it.
type tickets struct {
	mu      sync.Mutex
	id      uint64
	highest ids.Ticket // Issued or accepted.
}

// series is for control.Order.Series.
func (ts *tickets) series() uint64 {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.id == 0 {
		ts.id = rand.Uint64()
	}
	return ts.id
}

// note returns the highest ticket so far, this one included.
func (ts *tickets) note(ticket ids.Ticket) ids.Ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.highest = max(ts.highest, ticket)
	return ts.highest
}

// issue returns a ticket above all that were noted before the call.
func (ts *tickets) issue(ctx context.Context, next func(context.Context) (ids.Ticket, error)) (ticket ids.Ticket, err error) {
	for floor := ts.note(0); ticket <= floor; {
		if ticket, err = next(ctx); err != nil {
			return 0, err
		}
	}
	ts.note(ticket)
	return ticket, nil
}
