// Package keys is the arithmetic of row keys and of ranges of them.
package keys

import (
	"bytes"
	"slices"
	"sort"
)

// Range holds the keys k with Start <= k < End. No row has the empty key, so an
// empty End stands for "no end", and the zero Range holds every key.
//
// Ranges share their slices freely: nobody writes to the bytes of a key.
type Range struct {
	_     struct{} `cbor:",toarray"`
	Start []byte
	End   []byte
}

// After returns the smallest key that is greater than key.
func After(key []byte) []byte {
	after := make([]byte, len(key)+1) // Appending would double its size, and every slice of a tablet keeps one.
	copy(after, key)
	return after
}

// Single returns the range that holds only key.
func Single(key []byte) Range { return Range{Start: key, End: After(key)} }

// Prefix returns the range of the keys that begin with prefix.
func Prefix(prefix []byte) Range {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return Range{Start: prefix, End: append(prefix[:i:i], b+1)}
		}
	}
	return Range{Start: prefix}
}

// Below reports whether key comes before the end of a range.
func Below(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// CompareEnds orders the ends of two ranges.
func CompareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return min(len(b), 1) - min(len(a), 1)
	}
	return bytes.Compare(a, b)
}

// Empty reports whether r holds no key.
func (r Range) Empty() bool { return !Below(r.Start, r.End) }

// IsSingle reports whether r holds Start and nothing else.
func (r Range) IsSingle() bool {
	n := len(r.Start)
	return len(r.End) == n+1 && r.End[n] == 0 && bytes.Equal(r.End[:n], r.Start)
}

// Equal reports whether r and o have the same bounds.
func (r Range) Equal(o Range) bool { return bytes.Equal(r.Start, o.Start) && bytes.Equal(r.End, o.End) }

// Contains reports whether key lies in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && Below(key, r.End)
}

// Covers reports whether o lies within r.
func (r Range) Covers(o Range) bool {
	return bytes.Compare(r.Start, o.Start) <= 0 && CompareEnds(o.End, r.End) <= 0
}

// Overlaps reports whether some key lies in both r and o.
func (r Range) Overlaps(o Range) bool { return !r.Intersect(o).Empty() }

// Intersect returns the keys in both r and o. The result may be Empty.
func (r Range) Intersect(o Range) Range {
	if bytes.Compare(o.Start, r.Start) > 0 {
		r.Start = o.Start
	}
	if CompareEnds(o.End, r.End) < 0 {
		r.End = o.End
	}
	return r
}

// String shows the bounds as the command line reads them.
func (r Range) String() string { return "[" + Quote(r.Start) + ", " + Quote(r.End) + ")" }

// Set is a list of ranges that are in order, disjoint and not empty. A Set with
// no ranges holds no keys: it never stands for a whole table.
type Set []Range

// NewSet returns the union of ranges. Those that only touch stay apart, so a list of prefixes is still one.
func NewSet(ranges ...Range) Set {
	sorted := slices.DeleteFunc(slices.Clone(ranges), Range.Empty)
	slices.SortFunc(sorted, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	set := sorted[:0]
	for _, r := range sorted {
		if len(set) == 0 || !Below(r.Start, set[len(set)-1].End) {
			set = append(set, r)
		} else if last := &set[len(set)-1]; CompareEnds(r.End, last.End) > 0 {
			last.End = r.End
		}
	}
	return set
}

// Contains reports whether a key is in the set.
func (s Set) Contains(key []byte) bool {
	after := sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Start, key) > 0 })
	return after > 0 && s[after-1].Contains(key)
}

// Overlapping returns the ranges of s that have keys in r, uncut, as a subslice of s.
func (s Set) Overlapping(r Range) Set {
	if r.Empty() {
		return nil
	}
	s = s[sort.Search(len(s), func(i int) bool { return Below(r.Start, s[i].End) }):]
	return s[:sort.Search(len(s), func(i int) bool { return !Below(s[i].Start, r.End) })]
}

// Intersect returns the part of s that lies in r.
func (s Set) Intersect(r Range) Set {
	var out Set
	for _, have := range s.Overlapping(r) {
		out = append(out, have.Intersect(r))
	}
	return out
}

// Overlaps reports whether s has some key of r.
func (s Set) Overlaps(r Range) bool { return len(s.Overlapping(r)) > 0 }

// Hull returns the least range that covers a set which is not empty.
func (s Set) Hull() Range { return Range{Start: s[0].Start, End: s[len(s)-1].End} }

// Bytes is the length of all its bounds.
func (s Set) Bytes() (total int) {
	for _, r := range s {
		total += len(r.Start) + len(r.End)
	}
	return total
}

// Clone returns a copy that shares no memory with s.
func (s Set) Clone() Set {
	clone := make(Set, len(s))
	for i, r := range s {
		clone[i] = Range{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
	}
	return clone
}

// Without returns the keys of s that are in none of the holes.
func (s Set) Without(holes ...Range) (rest Set) {
	all := NewSet(holes...)
	for _, r := range s {
		open := true
		for _, hole := range all.Overlapping(r) {
			if bytes.Compare(r.Start, hole.Start) < 0 {
				rest = append(rest, Range{Start: r.Start, End: hole.Start})
			}
			r.Start, open = hole.End, len(hole.End) > 0
		}
		if open && !r.Empty() {
			rest = append(rest, r)
		}
	}
	return rest
}
