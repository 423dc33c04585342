package keys

import (
	"bytes"
	"slices"
	"testing"
)

// strs returns every string of up to n bytes over an alphabet with both extremes.
func strs(n int) [][]byte {
	all := [][]byte{{}}
	for i := 0; len(all[i]) < n; i++ {
		for _, b := range []byte{0, 1, 0xff} {
			all = append(all, append(slices.Clone(all[i]), b))
		}
	}
	return all
}

func ranges(n int) (all []Range) {
	for _, start := range strs(n) {
		for _, end := range strs(n) {
			all = append(all, Range{Start: start, End: end})
		}
	}
	return all
}

func holds(r Range, key []byte) bool {
	return string(r.Start) <= string(key) && (len(r.End) == 0 || string(key) < string(r.End))
}

func TestRangesBehaveAsSetsOfKeys(t *testing.T) {
	universe := strs(3)
	for _, a := range ranges(2) {
		for _, b := range ranges(2) {
			union := NewSet(a, b)
			overlaps, covers := false, true
			for _, key := range universe {
				inA, inB := holds(a, key), holds(b, key)
				overlaps, covers = overlaps || inA && inB, covers && (inA || !inB)
				in := func(r Range) bool { return holds(r, key) }
				if a.Contains(key) != inA || in(a.Intersect(b)) != (inA && inB) ||
					slices.ContainsFunc(union, in) != (inA || inB) || slices.ContainsFunc(union.Intersect(b), in) != inB {
					t.Fatalf("%v and %v are wrong about %q", a, b, key)
				}
			}
			if a.Overlaps(b) != overlaps || !b.Empty() && a.Covers(b) != covers {
				t.Fatalf("%v and %v: overlaps %t, covers %t", a, b, a.Overlaps(b), a.Covers(b))
			}
			if slices.ContainsFunc(union, Range.Empty) || len(union) == 2 && Below(union[1].Start, union[0].End) {
				t.Fatalf("the union of %v and %v is %v", a, b, union)
			}
		}
	}
}

func TestRangesMadeFromOneKey(t *testing.T) {
	for _, key := range strs(3) {
		roomy := append(slices.Clone(key), 7)
		prefix, single := Prefix(roomy[:len(key)]), Single(roomy[:len(key)])
		if roomy[len(key)] != 7 || !bytes.HasPrefix(roomy, key) || !single.IsSingle() {
			t.Fatalf("%q became %q, and %v", key, roomy, single)
		}
		for _, other := range strs(4) {
			if prefix.Contains(other) != bytes.HasPrefix(other, key) || single.Contains(other) != bytes.Equal(other, key) {
				t.Fatalf("%v or %v is wrong about %q", prefix, single, other)
			}
			if after := single.Beyond(false); after.Contains(other) != (string(other) > string(key)) {
				t.Fatalf("%v is wrong about %q", after, other)
			}
		}
	}
}

func TestShared(t *testing.T) {
	a := bytes.Repeat([]byte{'k'}, 20)
	for n := range a {
		b := slices.Clone(a)
		if b[n]++; Shared(a, b) != n || Shared(a, a[:n]) != n {
			t.Errorf("wrong at %d", n)
		}
	}
}
