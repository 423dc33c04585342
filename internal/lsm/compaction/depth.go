package compaction

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/keys"
)

// Depth returns the read amplification: the most slices that a read of one row may have
// to touch or, in a tablet with windows, a scan of the latest rows if that is more.
// For wide rows the read is taken to be of one timestamp.
// For a table that is tiered by age it counts the slices that are newer than those in the bucket.
func Depth(c tablet.Contents) int {
	c, _ = localPart(c)
	if w, ok := windowsOf(c); ok {
		depth, _ := w.deepest()
		return depth
	}
	depth, _ := deepestRow(c.Slices)
	return depth
}

// deepestRow returns the most slices that may hold one row, and those that may hold its time.
//
// Time suffixes count only in slices that were written under an age rule. Others were
// not kept apart by time, and a scan may need them all. But the windows of a tablet that has
// just lost its rule go on counting as few, or backpressure would stop its writers.
func deepestRow(list []tablet.Slice) (int, []int) {
	var crowd, wide []int
	byAnchor := map[uint16][]int{} // Bounds after different anchors cannot be compared.
	for i := range list {
		switch s := &list[i]; {
		case s.Suffix != nil && s.Suffix.Anchor != 0 && s.Retention != 0:
			byAnchor[s.Suffix.Anchor] = append(byAnchor[s.Suffix.Anchor], i)
		case hasWideRows(s):
			wide = append(wide, i)
		default:
			crowd = append(crowd, i)
		}
	}
	for _, members := range byAnchor {
		crowd = append(crowd, busiestTime(list, members, holdsLeastSuffix)...)
	}
	crowd = append(crowd, busiestTime(list, wide, holdsLeastTimestamp)...)
	return depthOf(list, crowd), crowd
}

func holdsLeastSuffix(s, of *tablet.Slice) bool {
	return bytes.Compare(s.Suffix.Least, of.Suffix.Least) <= 0 && bytes.Compare(of.Suffix.Least, s.Suffix.Most) <= 0
}

func holdsLeastTimestamp(s, of *tablet.Slice) bool {
	return s.MinTimestamp <= of.MinTimestamp && of.MinTimestamp <= s.MaxTimestamp
}

// busiestTime returns the members that share the time at which they are deepest.
func busiestTime(list []tablet.Slice, members []int, holdsLeast func(s, of *tablet.Slice) bool) (busiest []int) {
	var holders []int
	deepest := 0
	for _, m := range members {
		holders = holders[:0]
		for _, i := range members {
			if holdsLeast(&list[i], &list[m]) {
				holders = append(holders, i)
			}
		}
		if len(holders) <= deepest {
			continue
		}
		if n := depthOf(list, holders); n > deepest {
			deepest, busiest = n, slices.Clone(holders)
		}
	}
	return busiest
}

func depthOf(list []tablet.Slice, indexes []int) int {
	ranges := make([]keys.Range, len(indexes))
	for n, i := range indexes {
		ranges[n] = list[i].Range
	}
	return depth(ranges)
}

func rangesOf(list []tablet.Slice) []keys.Range {
	ranges := make([]keys.Range, len(list))
	for i := range list {
		ranges[i] = list[i].Range
	}
	return ranges
}

// depth returns the most ranges that share a key. It reorders them.
func depth(ranges []keys.Range) (deepest int) {
	ends := make([][]byte, len(ranges))
	for i, r := range ranges {
		ends[i] = r.End
	}
	slices.SortFunc(ends, keys.CompareEnds)
	slices.SortFunc(ranges, func(a, b keys.Range) int { return bytes.Compare(a.Start, b.Start) })
	ended := 0
	for started, r := range ranges {
		for ended < started && !keys.Below(r.Start, ends[ended]) {
			ended++
		}
		deepest = max(deepest, started+1-ended)
	}
	return deepest
}

// MayJoin reports whether neighbours have few enough slices together that their number adds no depth. Two at rest always do.
func MayJoin(left, right tablet.Contents) bool {
	left, _ = localPart(left)
	right, _ = localPart(right)
	return len(left.Slices)+len(right.Slices) <= 2*maxWindowedSlices
}
