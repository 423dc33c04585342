package compaction

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/lsm/tablet"
)

// A table that is tiered by age has its old windows in the bucket, which may be down. So its
// work is planned twice. Pick and Depth see only the slices that are newer than all those in the
// bucket: flushes add to them, and writers wait for nothing else. PlanTiering sees all slices,
// and its work is done on the side.

// localPart returns the slices that Pick and Depth see, and the index of the first.
func localPart(c tablet.Contents) (part tablet.Contents, first int) {
	if !c.Tiered() {
		return c, 0
	}
	for i := range c.Slices {
		// To retire a rule version, a merge must start at the oldest slice.
		if s := &c.Slices[i]; s.InBucket() || first > 0 && s.RuleVersion != c.RuleVersion {
			first = i + 1
		}
	}
	if first > 0 {
		c.Slices, c.Retired, c.Drops = c.Slices[first:], nil, nil
	}
	return c, first
}

// pickLocal is pickAny for the local part. Whether dead cells are worth reclaiming
// cannot be judged from a part: its deletes would never go away.
func pickLocal(c tablet.Contents, horizon, budget int64) (Plan, bool) {
	part, first := localPart(c)
	plan, ok := pickAny(part, horizon, budget)
	if first == 0 {
		return plan, ok
	}
	if !ok || plan.reclaims {
		return Plan{}, false
	}
	plan.From += first
	plan.To += first
	for i := range plan.Skip {
		plan.Skip[i] += first
	}
	return plan, true
}

// Tiering is the work that a tiered tablet needs beside what Pick returns.
type Tiering struct {
	// Upload and Download have the indexes of the slices to be copied to the bucket and from it.
	Upload, Download []int
	// Merge, unless it is nil, is a compaction that Pick leaves out. Its output goes to the storage nodes.
	Merge *tablet.Job
}

// PlanTiering takes the tablet's horizon and the cluster time. Like Pick, it can come to have work as time passes.
// A slice's place goes by the time: it deletes nothing, and a lag of expiry would fill the storage nodes.
func PlanTiering(c tablet.Contents, horizon, now int64) (t Tiering) {
	if !c.Tiered() {
		return t
	}
	cutoff := now - c.TierAfter
	for i := range c.Slices {
		if c.Slices[i].InBucket() && !skippedSince(c.Slices, i, cutoff) {
			t.Download = append(t.Download, i)
		}
	}
	local, hasLocal := Pick(c, horizon)
	whole, hasWhole := pickAny(c, horizon, noBudget)
	if _, first := localPart(c); hasWhole && (whole.From < first || !hasLocal) {
		t.Merge = &whole.Job
	}
	w, _ := windowsOf(c)
	if !w.timeInKeys { // Even a read of a wide row's newest cell needs all its windows.
		return t
	}
	if whole.Score > 1 { // An upload takes slices out of Depth, so it must wait while reads are slow.
		return t
	}
	unsettled := w.unsettled(horizon, now)
	for i := range c.Slices {
		stays := c.Slices[i].InBucket() || slices.Contains(unsettled, i) || local.Takes(i) || whole.Takes(i)
		if !stays && skippedSince(c.Slices, i, cutoff) && !surroundsRecentKeys(c.Slices, i, cutoff) {
			t.Upload = append(t.Upload, i)
		}
	}
	return t
}

// skippedSince reports whether scans of the time from cutoff on pass over list[i] by
// its catalog entry alone, whether they name that time in their keys or in a filter.
// Copying a slice leaves this true, so no slice goes back and forth.
func skippedSince(list []tablet.Slice, i int, cutoff int64) bool {
	s := &list[i]
	if s.Suffix == nil || s.MaxTimestamp >= cutoff {
		return false
	}
	if s.Deletes == 0 {
		return true
	}
	// A delete has no timestamp. It is needed by any scan that reads an older slice.
	return s.Written < cutoff && !slices.ContainsFunc(list[:i], func(older tablet.Slice) bool {
		return older.MaxTimestamp >= cutoff && older.Range.Overlaps(s.Range)
	})
}

// surroundsRecentKeys reports whether the times in the keys of list[i] take in all those of
// a recent slice. That happens if a device's clock is ahead, and the server chooses the timestamps.
func surroundsRecentKeys(list []tablet.Slice, i int, cutoff int64) bool {
	outer := list[i].Suffix
	return outer.Anchor != 0 && slices.ContainsFunc(list, func(recent tablet.Slice) bool {
		inner := recent.Suffix
		return recent.MaxTimestamp >= cutoff && inner != nil && inner.Anchor == outer.Anchor &&
			bytes.Compare(outer.Least, inner.Least) <= 0 && bytes.Compare(inner.Most, outer.Most) <= 0
	})
}

// unsettled returns the slices on the storage nodes that are likely to be merged or cut soon.
func (w windows) unsettled(horizon, now int64) []int {
	groups := w.group()
	unsettled := groups.backfill
	for window, members := range groups.byWindow {
		local := slices.DeleteFunc(members, func(i int) bool { return w.Slices[i].InBucket() })
		_, written := w.measure(local)
		ended := now-(window+1)*w.width > w.recentSpan
		whole := len(local) == 1 && window != groups.newest
		quiet := horizon-written > w.recentSpan
		if window == groups.newest && len(local) > 1 {
			quiet = horizon-written > w.width // It is closed only then.
		}
		if !ended || !whole && !quiet {
			unsettled = append(unsettled, local...)
		}
	}
	return unsettled
}

// HeldBack returns the bytes of a tiered tablet that are old enough for the bucket, and stay out of it for times in the future.
func HeldBack(c tablet.Contents, now int64) (bytes int64) {
	cutoff := now - c.TierAfter
	for i := range c.Slices {
		s := &c.Slices[i]
		if !c.Tiered() || s.InBucket() || s.Suffix == nil {
			continue
		}
		stampedAhead := s.MaxTimestamp > now+clock.MaxOffset.Microseconds() && min(s.MedianTimestamp, s.Written) < cutoff
		if stampedAhead || skippedSince(c.Slices, i, cutoff) && surroundsRecentKeys(c.Slices, i, cutoff) {
			bytes += s.Bytes
		}
	}
	return bytes
}
