package tablet

// A client of the Bigtable API names a version by its millisecond, even if it was shown a finer timestamp. So its put must replace
// the version that lies in that millisecond. That takes a read, which a tablet avoids by knowing its latest finer timestamp.

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// NeedsAlign reports whether a mutation whose timestamp is a whole millisecond must go through View.Align.
// It asks the Env first, whose number stays in the processor's cache.
func (t *Tablet) NeedsAlign(c *cell.Cell) bool {
	return c.Timestamp < t.env.latestFiner.Load() && c.Timestamp < t.latestFiner.Load() && namesVersion(c)
}

func namesVersion(c *cell.Cell) bool {
	return (c.Kind == cell.Put || c.Kind == cell.Add) && c.Timestamp >= 0
}

// noteFiner needs t.mu.
func (t *Tablet) noteFiner(b *block.Block, cells []int32) {
	for _, i := range cells {
		if ts := b.Timestamp(int(i)); ts%cell.Millisecond != 0 && ts > t.appliedFiner {
			t.appliedFiner = ts
			t.setFiner(max(ts, t.latestFiner.Load()))
		}
	}
}

// measureFiner follows a change of the slices. It needs t.mu, unless t is new.
func (t *Tablet) measureFiner() {
	latest := t.appliedFiner
	for i := range t.edition.Slices {
		if s := &t.edition.Slices[i]; s.FinerUntil == 0 {
			latest = max(latest, s.MaxTimestamp)
		} else {
			latest = max(latest, s.FinerUntil-1)
		}
	}
	t.setFiner(latest)
}

func (t *Tablet) setFiner(latest int64) {
	t.latestFiner.Store(latest)
	for all := &t.env.latestFiner; ; {
		if old := all.Load(); old >= latest || all.CompareAndSwap(old, latest) {
			return
		}
	}
}

// AmbiguousError is the refusal of a mutation whose millisecond has several versions. It wraps an errs.Precondition.
type AmbiguousError struct {
	Mutation int // Its index.
	refusal  error
}

func (e *AmbiguousError) Error() string { return e.refusal.Error() }
func (e *AmbiguousError) Unwrap() error { return e.refusal }

// Align gives each put or addition of one row's write the timestamp of the live version that lies in its millisecond, if there is one.
// If there are several, it cannot tell which is meant, and returns an AmbiguousError. The view is as for Prepare.
func (v *View) Align(ctx context.Context, mutations []cell.Cell) error {
	if !slices.ContainsFunc(mutations, func(m cell.Cell) bool { return v.t.NeedsAlign(&m) }) {
		return nil
	}
	columns, from, until := newColumns(), cell.Forever, int64(0)
	for i := range mutations {
		if m := &mutations[i]; namesVersion(m) {
			columns.add(m, nil)
			from, until = min(from, m.Timestamp), max(until, endOfMillisecond(m.Timestamp))
		}
	}
	if err := v.readColumns(ctx, mutations[0].Row, columns, from, until, v.horizon); err != nil {
		return err
	}
	for i := range mutations {
		if err := ctx.Err(); err != nil { // Each may move all the versions of a long column.
			return err
		}
		m := &mutations[i]
		if namesVersion(m) {
			col := columns.find(m)
			within := col.versions[col.below(endOfMillisecond(m.Timestamp)):col.below(m.Timestamp)]
			if len(within) > 1 {
				return &AmbiguousError{i, errs.New(errs.Precondition,
					"column %s:%s of row %s has %d versions in the millisecond from %d, and the write could mean any of them: "+
						"delete that millisecond first, or name the version's microsecond through Tern's own API",
					m.Family, keys.Quote(m.Qualifier), keys.Quote(m.Row), len(within), m.Timestamp)}
			} else if len(within) == 1 {
				m.Timestamp = within[0]
			}
		}
		columns.apply(m)
	}
	return nil
}

func endOfMillisecond(start int64) int64 { return start + min(cell.Millisecond, cell.Forever-start) }
