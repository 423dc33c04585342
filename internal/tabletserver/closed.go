package tabletserver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
)

// While a table is closed, etcd is asked what has become of its drop: soon at first, since most are decided at once.
const firstClosedCheck, lastClosedCheck = 50 * time.Millisecond, time.Second

// closedTables is the tables and families that are being dropped, and take no writes: see master/tables/closing.go.
// The master tells an incarnation of each drop before it commits that, unless the incarnation has yet to join or is unused.
// So it reads all tables when it has joined, and when it is first used.
type closedTables struct {
	registry *registry.Registry
	reading  chan struct{} // Held, by sending, so that no reading replaces a later one.
	now      atomic.Pointer[map[ids.Table]*registry.Closed]
	told     notify.Signal
}

func newClosedTables(r *registry.Registry) *closedTables {
	c := &closedTables{registry: r, reading: make(chan struct{}, 1), told: notify.NewSignal()}
	c.now.Store(new(map[ids.Table]*registry.Closed))
	return c
}

var errClosed = errs.New(errs.Busy, "the table or the family is about to be dropped: try again")

// of is like tabletgroup.Config.Closed.
func (c *closedTables) of(table ids.Table) func(*schema.Family) error {
	closed := (*c.now.Load())[table]
	if closed == nil {
		return nil
	}
	return func(f *schema.Family) error {
		if closed.Takes(f) {
			return errClosed
		}
		return nil
	}
}

// learn returns once every drop that has been prepared keeps writes out. With all, so does every drop that is unfinished.
func (c *closedTables) learn(ctx context.Context, all bool) error {
	defer c.told.Raise()
	return c.read(ctx, all)
}

func (c *closedTables) read(ctx context.Context, all bool) error {
	select {
	case c.reading <- struct{}{}:
		defer func() { <-c.reading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	before := *c.now.Load()
	if all {
		before = nil
	}
	closed, err := c.registry.ClosedTables(ctx, before)
	if err != nil {
		return errs.New(errs.Busy, "etcd cannot be asked which tables are being dropped: %w", err)
	}
	c.now.Store(&closed)
	return nil
}

// follow opens the tables whose drops are over or have been given up, until ctx ends.
func (c *closedTables) follow(ctx context.Context) {
	for pause := firstClosedCheck; ; {
		var due <-chan time.Time
		if len(*c.now.Load()) > 0 {
			due = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-c.told:
			pause = firstClosedCheck
		case <-due:
			_ = c.read(ctx, false) // They stay closed until it succeeds.
			pause = min(pause+pause/4, lastClosedCheck)
		}
	}
}
