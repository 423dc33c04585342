package tabletgroup

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

// A write that has its place in the log cannot be cancelled, and is not seen until it is durable. Its caller may give it up and
// return before that, and from then on its rows must not change. So a read of those rows waits for the write's outcome.

// flight is a client's write or drop of rows, from before its terms are checked until it is refused or durable.
type flight struct {
	table ids.Table
	rows  iter.Seq[[]byte]
	terms iter.Seq[*late.Validity]

	// The terms stand until runsOut, unless the guard has counted more cancellations.
	runsOut       time.Duration
	cancellations uint64

	last ids.Position // Of its records, if it has any. Guarded by Group.mu.

	drop *waitingDrop // Unless it is nil, it takes the place of rows and last.
}

type flights struct {
	mu  sync.RWMutex // While it is held, the rows of all stay valid.
	all map[*flight]struct{}
}

// termsOf yields those of a request, if it has any.
func termsOf(validity *late.Validity) iter.Seq[*late.Validity] {
	return func(yield func(*late.Validity) bool) { _ = validity != nil && yield(validity) }
}

// beginFlight begins that of a write, which endFlight must end.
func (tg *Group) beginFlight(table ids.Table, rows iter.Seq[[]byte], terms iter.Seq[*late.Validity]) *flight {
	return tg.addFlight(&flight{table: table, rows: rows, terms: terms})
}

func (tg *Group) addFlight(f *flight) *flight {
	f.cancellations = tg.Late.Cancellations()
	for validity := range f.terms {
		if end := validity.EarliestEnd(); f.runsOut == 0 || end < f.runsOut {
			f.runsOut = end
		}
	}
	tg.flights.mu.Lock()
	defer tg.flights.mu.Unlock()
	if tg.flights.all == nil {
		tg.flights.all = map[*flight]struct{}{}
	}
	tg.flights.all[f] = struct{}{}
	return f
}

// endFlight is called when a write's call ends. It reports whether the flight has ended too, so that its rows' memory may be used again.
func (tg *Group) endFlight(f *flight) bool {
	end := func() {
		tg.flights.mu.Lock()
		defer tg.flights.mu.Unlock()
		delete(tg.flights.all, f)
	}
	if f == nil || f.last <= tg.Log.Durable() {
		end()
		return true
	}
	go func() {
		if tg.Log.Wait(context.Background(), f.last) == nil { // Or else the log has ended, and only a recovery can tell.
			end()
		}
	}()
	return false
}

// AwaitAbandoned comes before a client's read. It waits for the writes to its rows whose callers may have returned without an outcome.
func (tg *Group) AwaitAbandoned(ctx context.Context, table ids.Table, ranges []keys.Range) error {
	abandoned, _ := tg.abandoned(table, ranges)
	if len(abandoned) == 0 {
		return nil
	}
	var last ids.Position
	tg.mu.Lock() // One whose terms have passed their check has its place by now.
	for _, f := range abandoned {
		last = max(last, f.last)
	}
	tg.mu.Unlock()
	drops := slices.DeleteFunc(abandoned, func(f *flight) bool { return f.drop == nil })
	if last <= tg.Log.Durable() && len(drops) == 0 {
		return nil
	}
	defer tg.waitingReads.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, maxReadWait)
	defer cancel()
	if tg.waitingReads.Add(1) > maxWaitingReads || tg.Log.Wait(ctx, last) != nil || awaitDrops(ctx, drops) != nil {
		return errs.New(errs.NotServing, "%s waits for an earlier change to these rows to be stored", tg.Owner.Name)
	}
	return nil
}

// BeforeAbandoned returns the keys that a scan passes before the first row for which AwaitAbandoned may wait.
// It reports false if there is no such row, or the scan begins there.
func (tg *Group) BeforeAbandoned(table ids.Table, ranges keys.Set, reverse bool) (before keys.Range, _ bool) {
	_, doubtful := tg.abandoned(table, ranges)
	if len(doubtful) == 0 {
		return before, false
	}
	if reverse {
		before.Start = doubtful[len(doubtful)-1].End
	} else {
		before.End = doubtful[0].Start
	}
	return before, len(before.Start)+len(before.End) > 0 && len(ranges.Overlapping(before)) > 0
}

func awaitDrops(ctx context.Context, drops []*flight) error {
	for _, f := range drops {
		select {
		case <-f.drop.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// abandoned also returns ranges that cover the rows in doubt.
func (tg *Group) abandoned(table ids.Table, ranges []keys.Range) (found []*flight, doubtful keys.Set) {
	now, cancellations := tg.Late.Elapsed(), tg.Late.Cancellations()
	tg.flights.mu.RLock()
	defer tg.flights.mu.RUnlock()
	var rows keys.Set
	for f := range tg.flights.all {
		if f.table != table || now < f.runsOut && cancellations == f.cancellations || !f.givenUp(tg.Late) {
			continue
		}
		if rows == nil {
			rows = keys.NewSet(ranges...)
		}
		if touched, touches := f.touches(rows); touches {
			found, doubtful = append(found, f), append(doubtful, touched)
		}
	}
	return found, keys.NewSet(doubtful...)
}

func (f *flight) givenUp(guard *late.Guard) bool {
	for validity := range f.terms {
		if guard.Check(validity, 0) != nil {
			return true
		}
	}
	return false
}

// touches returns a range that covers what the flight changes of some rows, if anything.
func (f *flight) touches(rows keys.Set) (keys.Range, bool) {
	if f.drop != nil {
		dropped := f.drop.rows.Intersect(f.drop.at.Keys)
		return dropped, len(rows.Overlapping(dropped)) > 0
	}
	var first, last []byte
	found := false
	for row := range f.rows {
		if !rows.Contains(row) {
			continue
		}
		if !found || bytes.Compare(row, first) < 0 {
			first = row
		}
		if found = true; bytes.Compare(row, last) > 0 {
			last = row
		}
	}
	return keys.Range{Start: bytes.Clone(first), End: keys.After(last)}, found
}
