package compaction

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/lsm/tablet"
)

// The examples are for cells that are kept for 318 days. journal/360 has the alternatives.
const (
	// windowsPerRetention makes a window 5.3 days. At most one holds expired cells, which
	// is 2% of the space, and closing one rewrites no more than that.
	windowsPerRetention = 60
	// The slices with cells from the last 1/312 of the retention, just over a day, are recent. A scan of
	// the latest rows touches them all. They are left at maxRecent, so a flush makes it one more.
	recentPerRetention = 312
	maxRecent          = 7
	// The tablets close a window within a quarter of that time after its end: six hours.
	closingsPerRecent = 4
	// maxWindowedSlices bounds the size of a catalog row. It allows two slices for each
	// window, and those of the open one.
	maxWindowedSlices = 140
	// minLateShare is how much of a closed window must lie outside its largest slice
	// for that slice to be rewritten.
	minLateShare = 1.0 / 16
	// An imported flush that crosses a boundary is split if it spans over a quarter of a window.
	straddlesPerWindow = 4
	// maxBlockersPerByte bounds the other slices that are rewritten with a window's, to keep writes in order.
	maxBlockersPerByte = 4
	// lateAllowance is how many slices over one row do not count as depth. A few late rows make
	// a slice overlap those of the days before it, but a read seldom needs a block from it.
	lateAllowance = 4
	// maxCrowdWindows is how many windows may hold rows of one time before they are merged with
	// one another. More would leave too little of MaxDepth for the open window.
	maxCrowdWindows = 6
	// maxDepthAfterCuts leaves a few flushes of room before writes are refused.
	maxDepthAfterCuts = MaxDepth + 2
	// windowThrift is higher than tieredThrift, since a window is merged whole when it closes.
	windowThrift = 0.35
	// windowScore is below that of any plan that reads are waiting for.
	windowScore = 0.9
)

// windows is the time-window policy. Windows are cut from the cells' timestamps at
// multiples of their width, and a slice belongs to the one that holds its median
// timestamp. So a few late cells change nothing: they stay with the slice in which they
// arrived, and expire with it.
//
// Slices are merged within their window only. The open window is merged as far as
// reads need, and once more when it closes. That slice is then left alone until it
// has expired, and is dropped unread.
//
// This pays only if reads can pass over old windows. So the depth is counted from the
// slices' bounds, and windows are merged with one another where it would be too great.
type windows struct {
	tablet.Contents
	width, recentSpan int64 // In microseconds.
	timeInKeys        bool  // Otherwise the rows are wide.
}

// Windowed reports whether a tablet's slices are left alone until they expire.
func Windowed(c tablet.Contents) bool {
	_, windowed := windowsOf(c)
	return windowed
}

// windowsOf reports whether the policy applies: all cells expire by age, and
// most bytes have keys that follow their timestamps, or most are in wide rows.
func windowsOf(c tablet.Contents) (windows, bool) {
	width := c.Retention() / windowsPerRetention
	if width == 0 {
		return windows{}, false
	}
	var timed int64
	for i := range c.Slices {
		if s := &c.Slices[i]; s.Suffix != nil && !isSwept(s, c.Slices) {
			timed += s.Bytes
		}
	}
	w := windows{Contents: c, width: width, recentSpan: c.Retention() / recentPerRetention, timeInKeys: 2*timed > c.Bytes()}
	return w, w.timeInKeys || mostlyWideRows(c.Slices)
}

// isSwept reports whether the keys of s follow time only because rows are overwritten in key
// order. If the time were first in the key, slices of other times would have other keys.
func isSwept(s *tablet.Slice, list []tablet.Slice) bool {
	if s.Suffix.Anchor != 0 {
		return false
	}
	for i := range list {
		other := &list[i]
		otherTime := other.MaxTimestamp < s.MinTimestamp || s.MaxTimestamp < other.MinTimestamp
		if otherTime && hasPuts(other) && (other.Suffix == nil || other.Suffix.Anchor == 0) && other.Range.Overlaps(s.Range) {
			return true
		}
	}
	return false
}

func (w windows) pick(horizon, budget int64) (Plan, bool) {
	groups := w.group()
	depth, crowd := w.deepest()
	if depth > MaxDepth {
		if len(crowd) <= maxWindowedSlices && groups.spanned(crowd) > maxCrowdWindows {
			groups = grouping{} // Reads cannot pass over these windows.
		}
		plan, ok := w.thin(groups, crowd, horizon, budget)
		plan.Score = float64(depth) / MaxDepth
		return plan, ok
	}
	if job, ok := w.closeWindow(groups, horizon); ok {
		return Plan{Job: job, Score: windowScore}, true
	}
	if len(w.Slices) > maxWindowedSlices {
		plan, ok := w.thin(groups, allOf(w.Slices), horizon, budget)
		plan.Score = 1
		return plan, ok
	}
	if recent := w.recent(); len(recent) > maxRecent {
		if plan, ok := w.mergeRecent(groups, recent); ok {
			plan.Score = 1
			return plan, true
		}
	}
	if job, ok := w.splitBackfill(groups.backfill, horizon); ok {
		return Plan{Job: job, Score: windowScore}, true
	}
	plan, ok := reclaim(w.Contents, horizon, w.deleted())
	if ok {
		plan.Job = w.cut(plan.Job, horizon)
	}
	return plan, ok
}

// mergeRecent merges the newest slices that have been rewritten least. With room for seven,
// that makes one slice of some 25 flushes with two rewrites. Such slices soon cease to be
// recent, and are then left alone until the window closes.
func (w windows) mergeRecent(groups grouping, recent []int) (Plan, bool) {
	open := groups.byWindow[groups.newest]
	var rewrites int32
	for first := len(open) - 1; first >= 0 && slices.Contains(recent, open[first]); first-- {
		rewrites = max(rewrites, w.Slices[open[first]].Rewrites)
		whole := first == 0 || !slices.Contains(recent, open[first-1]) || w.Slices[open[first-1]].Rewrites > rewrites
		if job := jobOf(open[first:]); whole && first < len(open)-1 && len(job.Blockers(w.Slices)) == 0 {
			return Plan{Job: job}, true
		}
	}
	return w.within(groups).bestMerge(takesTwoOf(recent))
}

func (w windows) within(groups grouping) candidates {
	return candidates{w.Slices, groups.all(), windowThrift}
}

// thin merges two or more of a crowd of slices, within a window if it can.
func (w windows) thin(groups grouping, crowd []int, horizon, budget int64) (Plan, bool) {
	among, useful := w.within(groups), takesTwoOf(crowd)
	inCrowd := func(job tablet.Job) bool { return slices.Contains(crowd, job.From) && useful(job) }
	// A merge of several days could fall on the day on which the window closes, and add to that.
	plan, ok := among.bestMerge(func(job tablet.Job) bool {
		return inCrowd(job) && w.Slices[job.To-1].MaxTimestamp-middle(&w.Slices[job.From]) <= w.recentSpan
	})
	if !ok {
		plan, ok = among.bestMerge(inCrowd)
	}
	if !ok {
		among = neighbours(w.Slices)
		plan, ok = mergeNeighbours(w.Contents, horizon, useful)
	}
	if plan.Bytes(w.Slices) > budget {
		return among.smallMerge(budget, useful)
	}
	return plan, ok
}

func takesTwoOf(indexes []int) func(tablet.Job) bool {
	return func(job tablet.Job) bool {
		taken := 0
		for _, i := range indexes {
			if job.Takes(i) {
				taken++
			}
		}
		return taken >= 2
	}
}

// deleted lets deletes wait for their rows to expire, unless they hide much. To apply
// them, every older window would have to be rewritten.
func (w windows) deleted() garbage {
	if g := deleted(w.Slices); g.share >= largeShare {
		return g
	}
	return garbage{}
}

// grouping holds indexes of slices, ascending.
type grouping struct {
	byWindow map[int64][]int
	backfill []int // They were imported, span several windows, and have yet to be split.
	newest   int64 // The window of the newest slice.
}

func (g grouping) all() (groups [][]int) {
	for _, window := range slices.Sorted(maps.Keys(g.byWindow)) {
		groups = append(groups, g.byWindow[window])
	}
	return append(groups, g.backfill)
}

// spanned returns how many groups the slices are in. One that is in none counts by itself.
func (g grouping) spanned(indexes []int) int {
	n := len(indexes)
	for _, group := range g.all() {
		members := 0
		for _, i := range group {
			if slices.Contains(indexes, i) {
				members++
			}
		}
		n -= max(members-1, 0)
	}
	return n
}

func (w windows) group() grouping {
	g := grouping{byWindow: map[int64][]int{}}
	retention := w.Retention()
	for i := range w.Slices {
		s := &w.Slices[i]
		switch {
		case s.RuleVersion != w.RuleVersion:
		case s.Backfill > w.width/straddlesPerWindow && s.MinTimestamp/w.width != s.MaxTimestamp/w.width:
			g.backfill = append(g.backfill, i)
		case s.Retention != retention && isWholeWindow(s):
			// A change of rule has moved the boundaries, which is no reason to rewrite it.
		default:
			if hasPuts(s) { // Deletes alone go with the slice before them.
				g.newest = middle(s) / w.width
			}
			g.byWindow[g.newest] = append(g.byWindow[g.newest], i)
		}
	}
	return g
}

func hasPuts(s *tablet.Slice) bool { return s.Cells > s.Deletes }

// middle returns the median timestamp of a slice with puts. Its sample may have missed them all.
func middle(s *tablet.Slice) int64 { return max(s.MedianTimestamp, s.MinTimestamp) }

// isWholeWindow reports whether s spans half or more of a window of the time when it was written.
func isWholeWindow(s *tablet.Slice) bool {
	return hasPuts(s) && s.MaxTimestamp-middle(s) >= s.Retention/windowsPerRetention/4
}

// closeWindow returns the job that makes one slice of a window which is no longer written.
func (w windows) closeWindow(groups grouping, horizon int64) (tablet.Job, bool) {
	for _, window := range slices.Backward(slices.Sorted(maps.Keys(groups.byWindow))) {
		members := groups.byWindow[window]
		if len(members) < 2 {
			continue
		}
		largest := slices.MaxFunc(members, func(a, b int) int { return cmp.Compare(w.Slices[a].Bytes, w.Slices[b].Bytes) })
		bytes, written := w.measure(members)
		late := garbage{share: 1 - float64(w.Slices[largest].Bytes)/float64(bytes+1), since: written}
		if late.share < minLateShare {
			members = slices.DeleteFunc(slices.Clone(members), func(i int) bool { return i == largest })
			late.share = minLateShare
		}
		closed := late.due(horizon)
		switch window {
		case groups.newest - 1:
			closed = max(horizon, w.latest()) >= groups.newest*w.width+w.closingDelay(&w.Slices[largest])
		case groups.newest:
			closed = horizon/w.width > window && horizon-written > w.width
		}
		if closed && len(members) > 1 {
			if job, ok := w.gather(members, horizon); ok {
				return job, true
			}
		}
	}
	return tablet.Job{}, false
}

// closingDelay is how long after its end a window is closed, given its largest slice. It differs from tablet to tablet,
// or all of a cluster would be at once.
func (w windows) closingDelay(s *tablet.Slice) int64 {
	return int64(xxhash.Sum64(s.Range.Start) % uint64(1+w.recentSpan/closingsPerRecent))
}

// splitBackfill cuts imported slices into windows, once the import has paused. The smaller their
// share of the tablet the longer it waits, since each split adds a slice to every window.
func (w windows) splitBackfill(backfill []int, horizon int64) (tablet.Job, bool) {
	bytes, written := w.measure(backfill)
	if !(garbage{share: float64(bytes) / float64(w.Bytes()), since: written}).due(horizon) {
		return tablet.Job{}, false
	}
	job, ok := w.gather(backfill, horizon)
	if !ok {
		job = jobOf(backfill[:1])
	}
	return w.cut(job, horizon), true
}

// measure returns the size of some slices, and when the last was written.
func (w windows) measure(indexes []int) (bytes, written int64) {
	for _, i := range indexes {
		bytes += w.Slices[i].Bytes
		written = max(written, w.Slices[i].Written)
	}
	return bytes, written
}

// gather returns a job that merges the slices. If others lie between them that the order of
// writes keeps there, it takes those too and cuts the result into windows, unless they are too large.
func (w windows) gather(inputs []int, horizon int64) (tablet.Job, bool) {
	job := jobOf(inputs)
	blockers := job.Blockers(w.Slices)
	if len(blockers) == 0 {
		return job, true
	}
	job.Skip = slices.DeleteFunc(job.Skip, func(i int) bool { return slices.Contains(blockers, i) })
	job = w.cut(job, horizon)
	wanted, _ := w.measure(inputs)
	extra, _ := w.measure(blockers)
	return job, extra <= maxBlockersPerByte*wanted
}

// cut has a job divide its output into windows, if reads can then pass over them.
func (w windows) cut(job tablet.Job, horizon int64) tablet.Job {
	job.Cuts, job.Check = w.cuts(job, horizon), depthCheck{}
	return job
}

// depthCheck refuses windows whose keys have wild times, which only writing them shows. They would stop the tablet's writers until they were merged again.
type depthCheck struct{}

func (depthCheck) Accepts(before, after tablet.Contents) bool {
	return Depth(after) <= max(Depth(before), maxDepthAfterCuts)
}

// cuts returns the starts of the windows that a job's output may have, and one at least. What
// has expired or lies far in the future gets no windows of its own.
func (w windows) cuts(job tablet.Job, horizon int64) []int64 {
	oldest, newest := int64(math.MaxInt64), int64(0)
	for _, s := range job.Inputs(w.Slices) {
		oldest, newest = min(oldest, s.MinTimestamp), max(newest, s.MaxTimestamp)
	}
	newest = min(newest, horizon+w.width)
	oldest = max(min(oldest, newest), horizon-w.Retention(), 0)
	cuts := []int64{(oldest/w.width + 1) * w.width}
	for at := cuts[0] + w.width; at <= newest; at += w.width {
		cuts = append(cuts, at)
	}
	return cuts
}

// latest returns the time of the newest slice.
func (w windows) latest() (now int64) {
	for i := range w.Slices {
		if s := &w.Slices[i]; hasPuts(s) {
			now = middle(s)
		}
	}
	return now
}

// recent returns the slices that a scan of the latest rows touches. The newest slice says
// which rows those are, so that the answer holds for a fleet that is catching up.
func (w windows) recent() []int {
	now := w.latest()
	return indexesWhere(w.Slices, func(s *tablet.Slice) bool {
		if s.Retention == 0 {
			return false // The tiered policy may have left dozens, and a first age limit would stop the writers.
		}
		// Otherwise all the windows of a short age limit would be recent once it is raised.
		width, span := min(w.width, s.Retention/windowsPerRetention), min(w.recentSpan, s.Retention/recentPerRetention)
		// Old windows are left out even if a wrong clock has put a cell of the future in each.
		near := max(middle(s)-now, now-middle(s)) <= width
		return !hasPuts(s) && s.Written >= now-span || near && s.MaxTimestamp >= now-span && s.MinTimestamp <= now+span
	})
}

// deepest returns the Depth, and slices of which two must be merged to lessen it.
// Slices far beyond maxWindowedSlices count as depth too, so that backpressure bounds them.
func (w windows) deepest() (int, []int) {
	depth, crowd := deepestRow(w.Slices)
	depth = max(depth-lateAllowance, min(depth, 1))
	recent := w.recent()
	if overlapping := depthOf(w.Slices, recent); overlapping > depth {
		depth, crowd = overlapping, recent
	}
	if excess := len(w.Slices) - 2*maxWindowedSlices; excess > 0 && MaxDepth+excess > depth {
		depth, crowd = MaxDepth+excess, allOf(w.Slices)
	}
	return depth, crowd
}
