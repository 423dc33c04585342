package compaction

import (
	"math"

	"github.com/terntables/tern/internal/tablet"
)

// PickWithin is Pick for a server that merges slowly. A tablet has one merge at a
// time, and its writers must make do with a few flushes for as long as that takes.
// So if reads need a merge, it is kept within budget bytes, or else to about the
// smallest that helps. The big one comes later, when it will be quick.
func PickWithin(c tablet.Contents, horizon, budget int64) (Plan, bool) {
	plan, ok := Pick(c, horizon)
	size := func(from, to int) int64 { return tablet.Contents{Slices: c.Slices[from:to]}.Bytes() }
	depth := Depth(c)
	if !ok || depth <= MaxDepth || size(plan.From, plan.To) <= budget {
		return plan, ok
	}
	helps := func(from, to int) bool { return depthAfter(c.Slices, from, to) < depth }
	least := int64(math.MaxInt64)
	bestMerge(c.Slices, func(from, to int) bool { // Accepting none, it is shown all.
		if n := size(from, to); n < least && helps(from, to) {
			least = n
		}
		return false
	})
	small, ok := bestMerge(c.Slices, func(from, to int) bool { return size(from, to) <= max(budget, 2*least) && helps(from, to) })
	small.Score = plan.Score
	return small, ok
}
