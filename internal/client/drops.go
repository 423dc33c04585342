package client

import (
	"bytes"
	"context"
	"sort"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxUnresolvedDrops bounds the ranges of one table. More are joined into one, since cancelling too much loses nothing.
	maxUnresolvedDrops = 1024
	// doubtLife is how long a table's doubts are kept at least. No server's clock stands still for so long within its lease.
	doubtLife = time.Hour
)

// unresolvedDrops holds the drops of rows that have ended as unknown, and have run out but not been cancelled. One may yet land
// if a server's clock has stood still, so it is cancelled before any of its rows is written.
type unresolvedDrops struct {
	mu      sync.Mutex // Is held to change byTable.
	byTable sync.Map   // From ids.Table to doubt.
}

type unresolvedDrop struct {
	rows   keys.Set
	ticket ids.Ticket // The highest of those drops'.
	added  time.Time  // When the latest of them was.
}

func (d unresolvedDrop) coversAny(n int, row func(int) []byte) bool {
	for i := 0; i < n && len(d.rows) > 0; i++ {
		key := row(i)
		at := sort.Search(len(d.rows), func(j int) bool { return keys.Below(key, d.rows[j].End) })
		if at < len(d.rows) && d.rows[at].Contains(key) {
			return true
		}
	}
	return false
}

func (ds *unresolvedDrops) of(table ids.Table) unresolvedDrop {
	found, _ := ds.byTable.Load(table)
	d, _ := found.(unresolvedDrop)
	return d
}

func (ds *unresolvedDrops) add(table ids.Table, ticket ids.Ticket, ranges ...keys.Range) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for other, d := range ds.byTable.Range {
		if time.Since(d.(unresolvedDrop).added) > doubtLife {
			ds.byTable.Delete(other)
		}
	}
	d := ds.of(table)
	rows := keys.NewSet(append(keys.Set(ranges).Clone(), d.rows...)...)
	if len(rows) > maxUnresolvedDrops {
		rows = keys.Set{rows.Hull()}
	}
	ds.byTable.Store(table, unresolvedDrop{rows, max(d.ticket, ticket), time.Now()})
}

// settle notes that no drop with a ticket up to this one can land in some ranges any more.
func (ds *unresolvedDrops) settle(table ids.Table, ticket ids.Ticket, ranges ...keys.Range) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.of(table)
	if d.ticket > ticket || len(d.rows) == 0 {
		return
	}
	left := d.rows.Without(keys.Set(ranges).Clone()...)
	if len(left) == 0 {
		ds.byTable.Delete(table)
	} else {
		ds.byTable.Store(table, unresolvedDrop{left, d.ticket, d.added})
	}
}

// cancelDrops returns nil once no drop that this client has given up can take any of n rows. Its errors are refusals.
// It leaves out the tablets before the first such row and after the last, since their servers may be down.
func (t *Table) cancelDrops(ctx context.Context, m *locate.Map, n int, row func(int) []byte) error {
	c := t.client
	d := c.unresolvedDrops.of(m.Table())
	if !d.coversAny(n, row) {
		return nil
	}
	for _, r := range d.rows {
		var first, last []byte
		for i := range n {
			if key := row(i); r.Contains(key) {
				if first == nil || bytes.Compare(key, first) < 0 {
					first = key
				}
				if bytes.Compare(key, last) > 0 {
					last = key
				}
			}
		}
		if first == nil {
			continue
		}
		// A tablet that is not cached is found by the master, and the doubt about its other rows stays.
		within := keys.Range{Start: first, End: keys.After(last)}
		if tablet, _ := m.Cached(locate.Place{Key: first}); tablet.Server != nil && tablet.Range.Contains(first) {
			within.Start = tablet.Range.Start
		}
		if tablet, _ := m.Cached(locate.Place{Key: last}); tablet.Server != nil && tablet.Range.Contains(last) {
			within.End = tablet.Range.End
		}
		if len(c.unresolvedDrops.of(m.Table()).rows) >= maxUnresolvedDrops { // Settling a part of r would make two ranges of it.
			within = r
		}
		cancelled := keys.Set{within.Intersect(r)}.Clone()
		_, err := toLeader(ctx, c, wire.CancelDrops, &wire.DropRowsRequest{Name: t.name, ID: m.Table(), Rows: cancelled, Ticket: d.ticket}, repeatable)
		if errs.Is(err, errs.NotFound) { // The write finds out for itself.
			cancelled = keys.Set{{}}
		} else if errs.Is(err, errs.Precondition) { // The master has given up waiting, which says nothing against the write.
			return errs.New(errs.Unreachable, "%w: %v", errWaitedOut, err)
		} else if err != nil {
			return err
		}
		c.unresolvedDrops.settle(m.Table(), d.ticket, cancelled...)
	}
	return nil
}
