package client

import (
	"bytes"
	"context"
	"sort"
	"sync"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/locate"
	"github.com/terntables/tern/internal/wire"
)

// doubts holds the drops of rows that have ended as unknown. Each may yet land, so it is called off before any of its rows is written.
type doubts struct {
	mu      sync.Mutex // Is held to change byTable.
	byTable sync.Map   // From ids.Table to doubt.
}

type doubt struct {
	rows   keys.Set
	ticket ids.Ticket // The highest of those drops'.
}

func (d doubt) coversAny(n int, row func(int) []byte) bool {
	for i := 0; i < n && len(d.rows) > 0; i++ {
		key := row(i)
		at := sort.Search(len(d.rows), func(j int) bool { return keys.Below(key, d.rows[j].End) })
		if at < len(d.rows) && d.rows[at].Contains(key) {
			return true
		}
	}
	return false
}

func (ds *doubts) of(table ids.Table) doubt {
	found, _ := ds.byTable.Load(table)
	d, _ := found.(doubt)
	return d
}

func (ds *doubts) add(table ids.Table, r keys.Range, ticket ids.Ticket) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.of(table)
	ds.byTable.Store(table, doubt{keys.NewSet(append([]keys.Range{cloneRange(r)}, d.rows...)...), max(d.ticket, ticket)})
}

// settle notes that no drop with a ticket up to this one can land in r any more.
func (ds *doubts) settle(table ids.Table, r keys.Range, ticket ids.Ticket) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.of(table)
	if d.ticket > ticket {
		return
	}
	var left keys.Set
	if r = cloneRange(r); len(r.Start) > 0 {
		left = append(left, d.rows.Intersect(keys.Range{End: r.Start})...)
	}
	if len(r.End) > 0 {
		left = append(left, d.rows.Intersect(keys.Range{Start: r.End})...)
	}
	if len(left) == 0 {
		ds.byTable.Delete(table)
	} else {
		ds.byTable.Store(table, doubt{left, d.ticket})
	}
}

func cloneRange(r keys.Range) keys.Range {
	return keys.Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
}

// callOffDrops returns nil once no drop that this client has given up can take any of n rows. Its errors are refusals.
// It leaves out the tablets before the first such row and after the last, since their servers may be down.
func (t *Table) callOffDrops(ctx context.Context, m *locate.Map, n int, row func(int) []byte) error {
	c := t.client
	d := c.doubts.of(m.Table())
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
		within = cloneRange(within.Intersect(r))
		_, err := toLeader(ctx, c, wire.CallOffDrops, &wire.DropRowsRequest{Name: t.name, ID: m.Table(), Range: within, Ticket: d.ticket}, repeatable)
		if errs.Is(err, errs.NotFound) { // The write finds out for itself.
			within = keys.Range{}
		} else if err != nil && !errs.Is(err, errs.Unimplemented) { // In a rolling upgrade some nodes cannot.
			return err
		}
		c.doubts.settle(m.Table(), within, d.ticket)
	}
	return nil
}
