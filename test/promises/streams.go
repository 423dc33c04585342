package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
)

// This file follows the change stream of the table of rows.go, and judges it by what that table's callers were told.

// An edit is a step of a row's changes, as the stream has it.
type edit struct {
	mutation
	stamp   tern.Timestamp
	arrived time.Duration
}

// follower is a reader that keeps breaking off, and resumes from the text of its bookmark.
type follower struct {
	bookmark []byte
	rows     map[string][]edit
}

// enableStreams comes before any write. The tables of series.go have streams too, so that batches mix and generations expire.
func enableStreams() {
	if *streams {
		must(271, "stream", "enable", rowsTable, "--keep", "4m")
		for _, table := range []string{tallTable, wideTable, metersTable} {
			must(271, "stream", "enable", table, "--keep", "1m")
		}
	}
}

// startStreams returns a function that judges what two readers have got by then.
func startStreams() (finish func()) {
	if !*streams {
		return func() {}
	}
	running, stop := context.WithCancel(context.Background())
	var reading sync.WaitGroup
	followers := []*follower{{rows: map[string][]edit{}}, {rows: map[string][]edit{}}}
	for i, f := range followers {
		reading.Go(func() {
			for rest(running, rand.N(time.Duration(1+5*i)*time.Second)) {
				_ = f.read(rand.N(10*time.Second), pick(2, 5, 1000)) // It has judged the error.
			}
		})
	}
	return func() {
		stop()
		reading.Wait()
		catchUp := func() {
			for _, f := range followers {
				insist("reading the stream", func() error { return f.read(patience, 1<<30, tern.UntilNow()) })
			}
		}
		catchUp()
		audit(rowsTable, "audit", 0, 0) // So this must see all that they have had.
		until := now()
		catchUp()
		history.Lock()
		all := maps.Clone(history.ops)
		history.Unlock()
		for row, ops := range all {
			for _, f := range followers {
				if err := judgeEdits(ops, f.rows[row], until); err != nil {
					broken(271, "the stream of row %s: %v", row, err)
				}
			}
			count("rows whose streams were judged", 271)
		}
	}
}

func (f *follower) read(limit time.Duration, pages int, options ...tern.ChangesOption) error {
	var from tern.Bookmark
	if f.bookmark != nil {
		if err := from.UnmarshalText(f.bookmark); err != nil {
			broken(271, "the bookmark %s: %v", f.bookmark, err)
		}
	}
	ctx, cancel := limited(limit)
	defer cancel()
	count("starts of the stream's readers")
	for page, err := range anyClient().Table(rowsTable).Changes(ctx, from, options...) {
		if blameless("a reader of the stream", err); errors.Is(err, tern.ErrChangesLost) {
			conclude()
		} else if err != nil {
			return err
		}
		for change := range page.All() {
			f.take(change)
		}
		if f.bookmark, _ = page.Bookmark.MarshalText(); pages == 0 { // It never fails.
			break
		}
		pages--
	}
	return nil
}

func (f *follower) take(change tern.RowChange) {
	millis := func(t tern.Timestamp) int64 { return int64(t/1000 + min(t%1000, 1)) }
	for _, e := range change.Edits {
		rows, m := []string{string(change.Key)}, mutation{Verb: "row"}
		switch e.Kind {
		case tern.EditPut:
			m = mutation{Verb: "put", cell: cellOf(e.Family, e.Qualifier, int64(e.Timestamp), e.Value)}
		case tern.EditDeleteVersions:
			m = mutation{"versions", cell{Family: e.Family, Column: string(e.Qualifier), Time: millis(e.Timestamp)}, millis(e.Until)}
		case tern.EditDeleteFamily:
			m = mutation{Verb: "family", cell: cell{Family: e.Family}}
		case tern.EditDropRows:
			rows = slices.DeleteFunc(slices.Collect(maps.Keys(f.rows)), func(row string) bool {
				return row < string(change.Key) || len(e.End) > 0 && row >= string(e.End)
			})
		}
		record("change", []any{rows, change.Stamp, m})
		count("edits read from the stream")
		for _, row := range rows {
			f.rows[row] = append(f.rows[row], edit{m, change.Stamp, now()})
		}
	}
}

// judgeEdits takes a row's calls, and a stream of it that has all which was acknowledged by some time.
// Puts are known by their values. All other edits show in the reads, each of which must have seen what some prefix of the stream leaves.
func judgeEdits(ops []*op, edits []edit, until time.Duration) error {
	places, states := map[string]int{}, [][]cell{nil} // states[i] is before edits[i].
	for i, e := range edits {
		if i > 0 && e.stamp < edits[i-1].stamp {
			return fmt.Errorf("the stamp %d follows %d", e.stamp, edits[i-1].stamp)
		}
		if e.Verb == "put" && (e.Family == "all" || e.Family == "few") {
			if _, twice := places[e.Value]; twice || !strings.HasPrefix(e.Value, "w") {
				return fmt.Errorf("%s is there twice, or was never written", e.Value)
			}
			places[e.Value] = i
		}
		states = append(states, e.apply(slices.Clone(states[i])))
	}
	first, last := map[*op]int{}, map[*op]int{} // The places of the puts of each write that is there.
	for _, o := range ops {
		var puts int
		var found []int
		for _, m := range o.Mutations {
			if m.Verb == "put" {
				puts++
				if at, there := places[m.Value]; there {
					found = append(found, at)
				}
			}
		}
		applied := o.Fate == acked && (o.Filter == nil || o.Matched)
		switch {
		case len(found) == 0 && (puts == 0 || !applied || o.Ended > until):
		case len(found) != puts || !slices.IsSorted(found) || !applied && o.Fate != unknown:
			return fmt.Errorf("write %d (%s, %s at %s) has %d puts, and they are at %v", o.ID, o.Via, o.Fate, clock(o.Ended), puts, found)
		default:
			first[o], last[o] = found[0], found[puts-1]
		}
	}
	for _, o := range ops {
		from, to := 0, len(edits) // It came after so many edits.
		for from < len(edits) && edits[from].arrived < o.Began {
			from++
		}
		for w := range first {
			if w.Fate == acked && w.Ended < o.Began || w.ID == o.After {
				from = max(from, last[w]+1)
			} else if w.Began > o.Ended {
				to = min(to, first[w])
			}
		}
		if at, there := first[o]; there && at < from {
			return fmt.Errorf("write %d (%s, from %s) is at %d, before an earlier one at %d", o.ID, o.Via, clock(o.Began), at, from-1)
		}
		saw := func(cells []cell) bool { return render(o.Filter.apply(cells)) == o.Saw }
		if o.Fate == pending && o.Ended <= until && (from > to || !slices.ContainsFunc(states[from:to+1], saw)) {
			return fmt.Errorf("call %d (%s, from %s) saw {%s}, which the first %d to %d edits do not leave: they begin with {%s}",
				o.ID, o.Via, clock(o.Began), o.Saw, from, to, render(states[from]))
		}
	}
	return nil
}
