// Package compaction decides which of a tablet's slices to merge next. It does
// no I/O, and is told the time.
//
// There are two reasons to merge. One is that reads touch too many slices; the
// other, that space is held by cells that no read can see.
//
// A tablet whose cells all expire by age, and whose keys hold the time or whose rows are time
// series (widerows.go), is kept in time windows that expire whole (windows.go). Any other is kept
// to a few slices of growing size (tiered.go).
// The choice is made from the slices, and needs no setting.
package compaction

import (
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// MaxDepth is the Depth that a tablet is left with. It is enough for over
	// sixty equal flushes to be held with each byte rewritten once.
	MaxDepth = 11
	// MaxDropBytes is the DropBytes that a tablet is left with: 512 ranges with keys of 8 bytes.
	MaxDropBytes = 16 << 10
	// dropOverheadBytes is what a dropped range counts for beside its keys.
	dropOverheadBytes = 16
	// sliceOverheadBytes stands for what a slice costs however little it holds.
	sliceOverheadBytes = 4 << 10

	noBudget = math.MaxInt64
)

// Plan is a proposal to compact some slices.
type Plan struct {
	tablet.Job
	// Score ranks the plans of different tablets: the highest goes first. Above
	// 1, reads are being slowed. Up to 1, only space is at stake.
	Score float64
	// Early says that it merges small slices ahead of need. That is of use only if it keeps up with the flushes.
	Early bool

	reclaims bool // No read is waiting for it.
}

// Pick returns the merge that the contents most need, if they need any. The
// horizon is the tablet's. Try Contents.WithoutExpired first: it costs no I/O.
// There is always a plan while Depth is over MaxDepth. For a table that is tiered by age
// it needs nothing from the bucket: see PlanTiering.
//
// Contents that do not change can still come to need a merge as time passes.
func Pick(c tablet.Contents, horizon int64) (Plan, bool) {
	return PickWithin(c, horizon, noBudget)
}

// PickWithin is Pick for a server that merges slowly. A tablet has one merge at a
// time, and its writers must make do with a few flushes for as long as that takes.
// So if reads need a merge, it is kept within budget bytes, or else to about the
// smallest that helps. The big one comes later, when it will be quick.
func PickWithin(c tablet.Contents, horizon, budget int64) (Plan, bool) {
	return pickLocal(c, horizon, budget)
}

// pickAny chooses among all the slices, wherever they are.
func pickAny(c tablet.Contents, horizon, budget int64) (plan Plan, ok bool) {
	if w, windowed := windowsOf(c); windowed {
		plan, ok = w.pick(horizon, budget)
	} else {
		plan, ok = pickTiered(c, horizon, budget)
	}
	if ok {
		return plan, true
	}
	return rewriteFuture(c, horizon)
}

// rewriteFuture rewrites an earlier version's slice that has a cell from the future, so that its FinerUntil becomes known.
// Until then every live write through the Bigtable API must read its row: see tablet.Tablet.NeedsAlign.
func rewriteFuture(c tablet.Contents, horizon int64) (Plan, bool) {
	for i := range c.Slices {
		if s := &c.Slices[i]; s.FinerUntil == 0 && horizon > 0 && s.MaxTimestamp > horizon+time.Minute.Microseconds() {
			return Plan{Job: tablet.Job{From: i, To: i + 1}, Score: 1, reclaims: true}, true
		}
	}
	return Plan{}, false
}

// Everything returns the job that rewrites all the slices, and leaves nothing dead in them.
func Everything(c tablet.Contents, horizon int64) tablet.Job {
	job, _ := Overlapping(c, keys.Set{{}}, horizon)
	return job
}

// Overlapping returns the job that leaves nothing dead among some rows, if any slice has their keys.
// It takes the slices from the first of those to the last.
func Overlapping(c tablet.Contents, rows keys.Set, horizon int64) (tablet.Job, bool) {
	found := indexesWhere(c.Slices, func(s *tablet.Slice) bool { return rows.Overlaps(s.Range) })
	if len(found) == 0 {
		return tablet.Job{}, false
	}
	job := tablet.Job{From: found[0], To: found[len(found)-1] + 1, Thorough: true}
	// Only a job that starts at the oldest slice can leave out the deletes themselves, or retire a rule version.
	if slices.ContainsFunc(job.Inputs(c.Slices), func(s tablet.Slice) bool { return s.Deletes > 0 || s.RuleVersion < c.RuleVersion }) {
		job.From, job.To = 0, max(job.To, retired(c).to)
	}
	if w, ok := windowsOf(c); ok {
		job = w.cut(job, horizon)
	}
	return job, true
}

// candidates are the merges of consecutive members of a group.
type candidates struct {
	slices []tablet.Slice
	groups [][]int // Of ascending indexes.
	thrift float64 // Leans towards small merges, without which big ones come too early.
}

// bestMerge returns the legal, useful merge that does the most good for each byte that
// it rewrites.
//
// A byte that starts in a flush of size f and ends in a slice of size F has to
// grow by log(F/f) in all, so the fewest rewrites come from the merges in which
// the average byte grows most. That favours many slices of like size, and leaves
// a big old slice alone until it has peers, with no levels or sizes to tune.
func (m candidates) bestMerge(useful func(tablet.Job) bool) (best Plan, ok bool) {
	list, bestMerit := m.slices, math.Inf(-1)
	for _, group := range m.groups {
		for first, from := range group {
			if !isBound(first, len(group)) {
				continue
			}
			var total, weightedLogs float64
			for n, i := range group[first:] {
				if from > 0 && list[i].RuleVersion != list[from].RuleVersion {
					break
				}
				size := float64(list[i].Bytes + sliceOverheadBytes)
				total += size
				weightedLogs += size * math.Log(size)
				if n == 0 || !isBound(first+n+1, len(group)) {
					continue
				}
				growth := math.Log(total) - weightedLogs/total
				merit := growth / math.Pow(total, m.thrift)
				if merit <= bestMerit {
					continue
				}
				if job := jobOf(group[first : first+n+1]); useful(job) && len(job.Blockers(list)) == 0 {
					best, bestMerit, ok = Plan{Job: job}, merit, true
				}
			}
		}
	}
	return best, ok
}

// isBound reports whether a merge may begin or end before a member of a group. It may anywhere among the newest, which as a
// rule are all, and at a few of the others. To try every pair of bounds would take time of the third power of their number.
func isBound(member, members int) bool {
	const newest, others = 64, 16
	return members-member <= newest || member%(members/others) == 0
}

// smallMerge is bestMerge among those within the budget, or within twice the smallest.
func (m candidates) smallMerge(budget int64, useful func(tablet.Job) bool) (Plan, bool) {
	list, least := m.slices, int64(math.MaxInt64/2)
	m.bestMerge(func(job tablet.Job) bool { // Accepting none, it is shown all.
		if n := job.Bytes(list); n < least && useful(job) && len(job.Blockers(list)) == 0 {
			least = n
		}
		return false
	})
	return m.bestMerge(func(job tablet.Job) bool { return job.Bytes(list) <= max(budget, 2*least) && useful(job) })
}

// jobOf takes ascending indexes.
func jobOf(inputs []int) tablet.Job {
	job := tablet.Job{From: inputs[0], To: inputs[len(inputs)-1] + 1}
	for n := 1; n < len(inputs); n++ {
		for i := inputs[n-1] + 1; i < inputs[n]; i++ {
			job.Skip = append(job.Skip, i)
		}
	}
	return job
}

// indexesWhere returns those of the slices that pass a test.
func indexesWhere(list []tablet.Slice, test func(*tablet.Slice) bool) (indexes []int) {
	for i := range list {
		if test(&list[i]) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func allOf(list []tablet.Slice) []int {
	return indexesWhere(list, func(*tablet.Slice) bool { return true })
}
