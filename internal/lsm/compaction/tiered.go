package compaction

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// maxTieredSlices bounds the size of a catalog row when slices hardly overlap, as
	// when keys only ever grow.
	maxTieredSlices = 32
	// In simulation, a thrift of 0.1 to 0.15 rewrote least: see journal/018.
	tieredThrift = 0.1

	// A cold read asks a storage node once for each slice, and a request takes as much CPU
	// time as merging 16 KiB. So a few reads repay the merge of a slice of smallSliceBytes.
	// Below leastSmallBytes a tablet has so little that the cache will keep it.
	smallSliceBytes = 256 << 10
	leastSmallBytes = 128 << 10
	smallFanIn      = 4
	// smallScore ranks these merges with those for space. They hold back no writer.
	smallScore = 0.5
)

func neighbours(list []tablet.Slice) candidates {
	return candidates{list, [][]int{allOf(list)}, tieredThrift}
}

// pickTiered merges neighbours when more than MaxDepth of them overlap.
func pickTiered(c tablet.Contents, horizon, budget int64) (Plan, bool) {
	depth := depth(rangesOf(c.Slices))
	score := max(float64(depth)/MaxDepth, float64(len(c.Slices))/maxTieredSlices)
	if score <= 1 {
		if plan, ok := purgeDropped(c, horizon); ok {
			return plan, true
		}
		if plan, ok := reclaim(c, horizon, deleted(c.Slices), superseded(c)); ok {
			return plan, true
		}
		return mergeSmall(c, horizon, depth)
	}
	plan, ok := mergeNeighbours(c, horizon, func(job tablet.Job) bool { return depthAfter(c.Slices, job) <= max(depth-1, MaxDepth) })
	if depth > MaxDepth && plan.Bytes(c.Slices) > budget {
		helps := func(job tablet.Job) bool { return depthAfter(c.Slices, job) < depth }
		plan, ok = neighbours(c.Slices).smallMerge(budget, helps)
	}
	plan.Score = score
	return plan, ok
}

// mergeSmall merges small overlapping slices of like size before there are MaxDepth of them.
// A server with thousands of tablets flushes nothing else. From leastSmallBytes, which the inputs
// must have together, to smallSliceBytes is one or two such merges for each byte.
func mergeSmall(c tablet.Contents, horizon int64, depth int) (Plan, bool) {
	if depth < smallFanIn {
		return Plan{}, false
	}
	plan, ok := neighbours(c.Slices).bestMerge(func(job tablet.Job) bool {
		inputs, bytes := c.Slices[job.From:job.To], job.Bytes(c.Slices)
		tooLarge := func(s tablet.Slice) bool { return s.Bytes > min(smallSliceBytes, bytes/2) }
		return len(inputs) >= smallFanIn && bytes >= leastSmallBytes && !slices.ContainsFunc(inputs, tooLarge) &&
			!endsWithin(c, inputs[0], horizon, minLifeToMerge) && depthAfter(c.Slices, job) <= depth-(smallFanIn-1)
	})
	plan.Score, plan.Early = smallScore, true
	return plan, ok
}

// mergeNeighbours spares the slices that will soon expire, if it can. Merging everything must be useful.
func mergeNeighbours(c tablet.Contents, horizon int64, useful func(tablet.Job) bool) (Plan, bool) {
	all := neighbours(c.Slices)
	plan, ok := all.bestMerge(func(job tablet.Job) bool {
		return !endsWithin(c, c.Slices[job.From], horizon, minLifeToMerge) && useful(job)
	})
	if ok {
		return plan, true
	}
	return all.bestMerge(useful)
}

func depthAfter(list []tablet.Slice, job tablet.Job) int {
	ranges := rangesOf(list)
	hull := ranges[job.From]
	for _, r := range ranges[job.From:job.To] {
		if bytes.Compare(r.Start, hull.Start) < 0 {
			hull.Start = r.Start
		}
		if keys.CompareEnds(r.End, hull.End) > 0 {
			hull.End = r.End
		}
	}
	return depth(slices.Replace(ranges, job.From, job.To, hull))
}
