package tablet

import (
	"bytes"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/model/keys"
)

// Drop is a range tombstone. It hides its rows in the slices that were written before
// it, and is forgotten when the last of those has been rewritten or has expired.
type Drop struct {
	_ struct{} `cbor:",toarray"`
	// Invariant: Range lies inside the tablet, so a neighbour's slices that Join
	// brings in are not affected, whatever their numbers.
	Range  keys.Range
	Number int // From 1 up to Contents.LastDrop.
}

// Hides reports whether d applies to some keys of s.
func (d Drop) Hides(s *Slice) bool { return d.Number > s.LastDrop && d.Range.Overlaps(s.Range) }

// WithDropTime sets DroppedAt in the slices that some rows are about to be dropped from. The horizon is the tablet's own.
func (c Contents) WithDropTime(rows keys.Set, horizon int64) Contents {
	c.Slices = slices.Clone(c.Slices)
	for i := range c.Slices {
		if s := &c.Slices[i]; s.DroppedAt == 0 && rows.Overlaps(s.Range) {
			s.DroppedAt = max(horizon, 1)
		}
	}
	return c
}

// firstDrop returns the earliest DroppedAt of some slices, or zero.
func firstDrop(list []Slice) (first int64) {
	for i := range list {
		if at := list[i].DroppedAt; at != 0 && (first == 0 || at < first) {
			first = at
		}
	}
	return first
}

// Without returns the part of c that lies outside some ranges. The tablet must be stopped
// and flushed. Slices that they cover or cut short lose those keys. A range that has keys of
// a slice on both sides is recorded as a Drop. Env.Measure corrects the sizes.
func (c Contents) Without(ranges ...keys.Range) Contents {
	rows := keys.NewSet(ranges...)
	if len(rows) == 0 {
		return c
	}
	outside := keys.Set{{}}.Without(rows...)
	var kept []Slice
	for _, s := range c.Slices {
		if left := outside.Overlapping(s.Range); len(left) > 0 {
			kept = append(kept, cut([]Slice{s}, left.Hull())...)
		}
	}
	inside := slices.DeleteFunc(rows, func(r keys.Range) bool { return !overlaps(kept, r) })
	if len(inside) > 0 {
		c.LastDrop++
		c.Drops = slices.DeleteFunc(slices.Clone(c.Drops), func(d Drop) bool {
			later := inside.Overlapping(d.Range)
			return len(later) > 0 && later[0].Covers(d.Range)
		})
		for _, r := range inside {
			c.Drops = append(c.Drops, Drop{Range: r, Number: c.LastDrop})
		}
	}
	return c.withSlices(kept)
}

// dropsWithin returns the parts of the drops that lie in r.
func dropsWithin(drops []Drop, r keys.Range) (within []Drop) {
	for _, d := range drops {
		if d.Range = d.Range.Intersect(r); !d.Range.Empty() {
			within = append(within, d)
		}
	}
	return within
}

// dropIndex spares each read a look at every drop, of which a list of keys leaves thousands.
type dropIndex struct {
	byStart []Drop
	rows    keys.Set // Of them all.
}

func (c *pinnedContents) indexedDrops() dropIndex {
	if len(c.Drops) == 0 {
		return dropIndex{}
	} else if x := c.dropIndex.Load(); x != nil {
		return *x
	}
	byStart, ranges := slices.Clone(c.Drops), make([]keys.Range, len(c.Drops))
	slices.SortFunc(byStart, func(a, b Drop) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for i, d := range byStart {
		ranges[i] = d.Range
	}
	x := &dropIndex{byStart, keys.NewSet(ranges...)}
	c.dropIndex.Store(x)
	return *x
}

// dropsWithin is the function of that name for c.Drops, in any order.
func (c *pinnedContents) dropsWithin(r keys.Range) []Drop {
	x := c.indexedDrops()
	met := x.rows.Overlapping(r)
	if len(met) == 0 {
		return nil
	}
	near := x.byStart[sort.Search(len(x.byStart), func(i int) bool { return bytes.Compare(x.byStart[i].Range.Start, met[0].Start) >= 0 }):]
	return dropsWithin(near[:sort.Search(len(near), func(i int) bool { return !keys.Below(near[i].Range.Start, r.End) })], r)
}

// droppedAround returns the nearest stretches of dropped rows: the last that ends before a row, and the next, which may have it.
func (c *pinnedContents) droppedAround(row []byte) keys.Set {
	rows := c.indexedDrops().rows
	next := sort.Search(len(rows), func(i int) bool { return keys.Below(row, rows[i].End) })
	return rows[max(next-1, 0):min(next+1, len(rows))]
}

// dropsInUse returns the drops that hide something.
func dropsInUse(drops []Drop, list []Slice) (inUse []Drop) {
	for _, d := range drops {
		for i := range list {
			if d.Hides(&list[i]) {
				inUse = append(inUse, d)
				break
			}
		}
	}
	return inUse
}

// dropped returns the keys of s that the drops hide.
func (s *Slice) dropped(drops []Drop) keys.Set {
	var ranges []keys.Range
	for _, d := range drops {
		if d.Hides(s) {
			ranges = append(ranges, d.Range.Intersect(s.Range))
		}
	}
	return keys.NewSet(ranges...)
}
