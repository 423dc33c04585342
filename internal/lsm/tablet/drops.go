package tablet

import (
	"slices"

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

// WithDropTime sets DroppedAt in the slices that r is about to be dropped from. The horizon is the tablet's own.
func (c Contents) WithDropTime(r keys.Range, horizon int64) Contents {
	c.Slices = slices.Clone(c.Slices)
	for i := range c.Slices {
		if s := &c.Slices[i]; s.DroppedAt == 0 && s.Range.Overlaps(r) {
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

// Without returns the part of c that lies outside r. The tablet must be stopped
// and flushed. Slices that r covers or cuts short lose those keys. For slices with
// keys on both sides of r it is recorded as a Drop. Env.Measure corrects their sizes.
func (c Contents) Without(r keys.Range) Contents {
	if r.Empty() {
		return c
	}
	outside := keys.Set{{}}.Without(r)
	var kept []Slice
	inside := false
	for _, s := range c.Slices {
		if parts := cut([]Slice{s}, outside...); len(parts) > 1 {
			kept, inside = append(kept, s), true
		} else {
			kept = append(kept, parts...)
		}
	}
	if inside {
		c.LastDrop++
		earlier := slices.DeleteFunc(slices.Clone(c.Drops), func(d Drop) bool { return r.Covers(d.Range) })
		c.Drops = append(earlier, Drop{Range: r, Number: c.LastDrop})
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
