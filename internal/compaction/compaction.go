// Package compaction decides which of a tablet's slices to merge next. It does
// no I/O, and is told the time.
//
// There are two reasons to merge. One is that reads touch too many slices; the
// other, that space is held by cells that no read can see.
package compaction

import (
	"bytes"
	"math"
	"slices"

	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/tablet"
)

const (
	// MaxDepth is the Depth that a tablet is left with. It is enough for over
	// sixty equal flushes to be held with each byte rewritten once.
	MaxDepth = 11
	// maxSlices bounds the size of a catalog row when slices hardly overlap, as
	// when keys only ever grow.
	maxSlices = 32
	// sliceOverheadBytes stands for what a slice costs however little it holds.
	sliceOverheadBytes = 4 << 10
	// thrift leans towards small merges, without which big ones come too early.
	// In simulation, 0.1 to 0.15 rewrote least: see journal/018.
	thrift = 0.1
)

// Plan is a proposal to merge Slices[From:To].
type Plan struct {
	From, To int
	// Score ranks the plans of different tablets: the highest goes first. Above
	// 1, reads are being slowed. Up to 1, only space is at stake.
	Score float64
}

// Pick returns the merge that the contents most need, if they need any. The
// horizon is the tablet's. Try Contents.WithoutExpired first: it costs no I/O.
//
// Contents that do not change can still come to need a merge as time passes.
func Pick(c tablet.Contents, horizon int64) (Plan, bool) {
	depth := Depth(c)
	score := max(float64(depth)/MaxDepth, float64(len(c.Slices))/maxSlices)
	if score <= 1 {
		return reclaim(c, horizon)
	}
	useful := func(from, to int) bool { return depthAfter(c.Slices, from, to) <= max(depth-1, MaxDepth) }
	plan, ok := bestMerge(c.Slices, func(from, to int) bool {
		return !endsWithin(c, c.Slices[from], horizon, minLifeToMerge) && useful(from, to)
	})
	if !ok {
		plan, ok = bestMerge(c.Slices, useful) // Merging everything is always useful.
	}
	plan.Score = score
	return plan, ok
}

// Depth returns the most slices that a read of one row may have to touch.
func Depth(c tablet.Contents) int { return depth(rangesOf(c.Slices)) }

// bestMerge returns the legal, useful merge that does the most good for each
// byte that it rewrites.
//
// A byte that starts in a flush of size f and ends in a slice of size F has to
// grow by log(F/f) in all, so the fewest rewrites come from the merges in which
// the average byte grows most. That favours many slices of like size, and leaves
// a big old slice alone until it has peers, with no levels or sizes to tune.
func bestMerge(list []tablet.Slice, useful func(from, to int) bool) (best Plan, ok bool) {
	bestMerit := math.Inf(-1)
	for from := range list {
		var total, weightedLogs float64
		for to := from + 1; to <= len(list); to++ {
			if from > 0 && list[to-1].Era != list[from].Era {
				break
			}
			size := float64(list[to-1].Bytes + sliceOverheadBytes)
			total += size
			weightedLogs += size * math.Log(size)
			growth := math.Log(total) - weightedLogs/total
			if merit := growth / math.Pow(total, thrift); to-from > 1 && merit > bestMerit && useful(from, to) {
				best, bestMerit, ok = Plan{From: from, To: to}, merit, true
			}
		}
	}
	return best, ok
}

func depthAfter(list []tablet.Slice, from, to int) int {
	ranges := rangesOf(list)
	hull := ranges[from]
	for _, r := range ranges[from:to] {
		if bytes.Compare(r.Start, hull.Start) < 0 {
			hull.Start = r.Start
		}
		if keys.CompareEnds(r.End, hull.End) > 0 {
			hull.End = r.End
		}
	}
	return depth(slices.Replace(ranges, from, to, hull))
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
