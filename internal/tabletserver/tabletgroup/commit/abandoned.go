package commit

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

// Doubt is the changes to a read's rows whose callers may have returned without an outcome.
type Doubt struct {
	// Rows reaches from the first to the last of the read's rows that they change.
	Rows keys.Range

	table   ids.Table
	ranges  []keys.Range
	through ids.Position // Of the last of their records, or zero.
}

// Doubt comes before a client's read. It returns nil if the read need not wait.
// If many changes have been given up at once, and the table has any under way, it waits until they are indexed, and fails if that takes longer than timeout.
func (p *Pipeline) Doubt(ctx context.Context, table ids.Table, ranges []keys.Range, timeout time.Duration) (*Doubt, error) {
	in := &p.inFlight
	in.mu.Lock()
	in.awaitPlacing()
	in.index()
	if caughtUp := in.caughtUp; caughtUp != nil && in.ofTable[table] > 0 {
		in.mu.Unlock()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		select {
		case <-caughtUp:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		in.mu.Lock()
	}
	defer in.mu.Unlock()
	return in.doubt(table, ranges), nil
}

// doubt needs in.mu.
func (in *inFlight) doubt(table ids.Table, ranges []keys.Range) (d *Doubt) {
	drops, durable := in.drops[table], in.log.Durable()
	if in.rows.forget(durable); in.rows.root == nil && len(drops) == 0 {
		return nil
	}
	add := func(rows keys.Range, position ids.Position) {
		if d == nil {
			d = &Doubt{Rows: rows, table: table, ranges: ranges}
		}
		d.Rows, d.through = hull(d.Rows, rows), max(d.through, position)
	}
	for _, r := range ranges {
		if rows, latest := in.rows.find(table, r, durable); latest != 0 {
			add(rows, latest)
		}
		if from, to := overlapping(drops, r); from < to {
			add(hull(drops[from].Range, drops[to-1].Range).Intersect(r), 0)
		}
	}
	return d
}

// hull returns the least range that covers two which are not empty.
func hull(a, b keys.Range) keys.Range {
	set := keys.NewSet(a, b)
	return keys.Range{Start: set[0].Start, End: set[len(set)-1].End}
}

// overlapping returns the indexes of the drops that have keys in r, or twice the index at which r belongs.
func overlapping(drops []droppedRange, r keys.Range) (from, to int) {
	if r.Empty() {
		return 0, 0
	}
	from = sort.Search(len(drops), func(i int) bool { return keys.Below(r.Start, drops[i].End) })
	return from, sort.Search(len(drops), func(i int) bool { return !keys.Below(drops[i].Start, r.End) })
}

// Resolve waits until the changes in doubt have their outcomes.
func (p *Pipeline) Resolve(ctx context.Context, d *Doubt) error {
	if err := p.cfg.Log.Wait(ctx, d.through); err != nil {
		return err
	}
	for _, r := range d.ranges {
		for ended := p.inFlight.dropOf(d.table, r); ended != nil; ended = p.inFlight.dropOf(d.table, r) {
			select {
			case <-ended:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// dropOf returns the end of some drop in a range that has been given up, or nil.
func (in *inFlight) dropOf(table ids.Table, r keys.Range) <-chan struct{} {
	in.mu.Lock()
	defer in.mu.Unlock()
	if from, to := overlapping(in.drops[table], r); from < to {
		return in.drops[table][from].ended
	}
	return nil
}

// Drop is a client's drop of rows. It is committed to the catalog and not to the log, but reads wait for it as they do for a record.
type Drop struct {
	Table    ids.Table
	Rows     keys.Range
	Validity *late.Validity // May be nil.
}

// BeginDrops comes before the last check of the terms of some drops that share a commit. Call end, once, when reads
// see the outcome. Until then, no other call may be given any of their rows.
func (p *Pipeline) BeginDrops(drops []Drop) (end func()) {
	in, ended := &p.inFlight, make(chan struct{})
	var flights []*flight
	tables := map[ids.Table]bool{}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, d := range drops {
		if d.Validity != nil && !d.Rows.Empty() {
			f := &flight{table: d.Table, validity: d.Validity, drop: &droppedRange{d.Rows, ended}, ends: d.Validity.EarliestEnd()}
			in.add(f, in.guard.Cancellations())
			flights, tables[d.Table] = append(flights, f), true
		}
	}
	return func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		for _, f := range flights {
			in.remove(f)
		}
		for table := range tables {
			in.drops[table] = slices.DeleteFunc(in.drops[table], func(d droppedRange) bool { return d.ended == ended })
			if len(in.drops[table]) == 0 {
				delete(in.drops, table)
			}
		}
		close(ended)
	}
}
