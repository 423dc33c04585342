package compaction

import (
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/tablet"
)

// How long dead cells may hold their space. The smaller the share of the rewrite
// that they are thought to be, the longer it is put off: see due.
const (
	minTimeout = time.Minute
	maxTimeout = 7*24*time.Hour - time.Hour // One delete may be of a huge row. It may have waited an hour for its flush.
	// A large share is worth a rewrite whenever it is found. It waits only
	// largeTimeout, for a burst of deletes to end.
	largeShare   = 1.0 / 3
	largeTimeout = 30 * time.Second

	// minExpiredShare is how much of a slice must have aged out before it is
	// rewritten for that alone. At a half, all such rewrites add up to one.
	minExpiredShare = 0.5
	// A slice that will soon expire whole is better left to do so. It needs this
	// share of its lifetime left to be merged with others, or trimmed by itself.
	minLifeToMerge = 0.75
	minLifeToTrim  = 0.25
	// If the aged cells are a large share of the tablet, only its last moments spare it.
	lastMoments = time.Minute
	// ruleVersionShare is the guess for a change of rule or a dropped family.
	ruleVersionShare = 0.5
	// maxRaisedRuleVersions is how many raises of an age the slices from before them may outlive unrewritten.
	maxRaisedRuleVersions = 8

	// Without windows, a slice is rewritten at most dropTimeout after it lost rows to a drop. That is for the catalog: the master has
	// other tables erased much sooner. Each newer slice is due dropStagger sooner, down to half of that time.
	dropTimeout = 28 * 24 * time.Hour
	dropStagger = 24 * time.Hour
	dropScore   = 0.5
)

// garbage is a guess at what a merge would free.
type garbage struct {
	from, to int
	share    float64 // Of the bytes merged.
	since    int64   // The horizon from which it has been waiting.
}

// due reports whether g has waited long enough: a hundred minutes if it is a
// tenth of the bytes, and a week if a hundredth or less.
func (g garbage) due(horizon int64) bool {
	timeout := min(float64(minTimeout.Microseconds())/(g.share*g.share), float64(maxTimeout.Microseconds()))
	if g.share >= largeShare {
		timeout = float64(largeTimeout.Microseconds())
	}
	return g.share > 0 && float64(horizon-g.since) >= timeout
}

// reclaim returns the merge that is due to free the largest share of its bytes.
// The policy adds guesses of its own. Each guess is zero once its merge is done, so an
// idle tablet comes to rest.
func reclaim(c tablet.Contents, horizon int64, guesses ...garbage) (best Plan, ok bool) {
	if DropBytes(c) > MaxDropBytes {
		hidden := indexesWhere(c.Slices, c.Drops[0].Hides)
		return Plan{Job: jobOf(hidden[:1]), Score: 1}, true
	}
	consider := func(g garbage) {
		if g.share = min(g.share, 1); g.due(horizon) && g.share > best.Score {
			best, ok = Plan{Job: tablet.Job{From: g.from, To: g.to}, Score: g.share, reclaims: true}, true
		}
	}
	if len(c.Retired) > maxRaisedRuleVersions || slices.ContainsFunc(c.Retired, func(e tablet.RuleVersion) bool { return !e.Raised }) {
		consider(retired(c))
	}
	for _, g := range slices.Concat(guesses, aged(c, horizon)) {
		consider(g)
	}
	return best, ok
}

// purgeDropped rewrites one slice that has held dropped rows for long enough.
func purgeDropped(c tablet.Contents, horizon int64) (Plan, bool) {
	for i := range slices.Backward(c.Slices) {
		timeout := max(dropTimeout-time.Duration(i)*dropStagger, dropTimeout/2)
		if at := c.Slices[i].DroppedAt; at != 0 && horizon-at >= timeout.Microseconds() {
			return Plan{Job: tablet.Job{From: i, To: i + 1}, Score: dropScore, reclaims: true}, true
		}
	}
	return Plan{}, false
}

// DropBytes returns about what the dropped ranges add to the tablet's catalog row.
func DropBytes(c tablet.Contents) (total int) {
	for _, d := range c.Drops {
		total += len(d.Range.Start) + len(d.Range.End) + dropOverheadBytes
	}
	return total
}

// aged is the slices that are worth trimming of what has aged out.
func aged(c tablet.Contents, horizon int64) (found []garbage) {
	var deadBytes float64
	for i, s := range c.Slices {
		share := agedShare(c, s, horizon)
		deadBytes += share * float64(s.Bytes)
		if share >= minExpiredShare {
			found = append(found, garbage{from: i, to: i + 1, share: share, since: s.Written})
		}
	}
	found = slices.DeleteFunc(found, func(g garbage) bool {
		if deadBytes >= largeShare*float64(c.Bytes()) {
			return endsWithin(c, c.Slices[g.from], horizon+lastMoments.Microseconds(), 0)
		}
		return endsWithin(c, c.Slices[g.from], horizon, minLifeToTrim)
	})
	for i, g := range found {
		if c.Slices[g.from].RuleVersion < c.RuleVersion { // The present rules apply only once its rule version is retired.
			found[i].from, found[i].to = 0, retired(c).to
		}
	}
	return found
}

// endsWithin reports whether all of s will have expired, and can be dropped
// unread, within the given share of its families' lifetimes.
func endsWithin(c tablet.Contents, s tablet.Slice, horizon int64, life float64) bool {
	return s.Deletes == 0 && !slices.ContainsFunc(s.Families, func(name string) bool {
		f := c.Families.Find([]byte(name))
		if f == nil {
			return false
		}
		cutoff := mergeiter.Cutoff(&f.Rule, 0, horizon)
		return cutoff == math.MinInt64 || s.MaxTimestamp >= cutoff+int64(life*float64(horizon-cutoff))
	})
}

// retired is the slices of earlier rule versions.
func retired(c tablet.Contents) (g garbage) {
	for ; g.to < len(c.Slices) && c.Slices[g.to].RuleVersion < c.RuleVersion; g.to++ {
		g.share, g.since = ruleVersionShare, c.Retired[0].Horizon
	}
	return g
}

// deleted is the deletes and what they hide, taken to be one put each, or an
// average row if the delete is of a row or a family.
func deleted(list []tablet.Slice) (g garbage) {
	var cells, puts, dead float64 // Of the slices so far.
	// Slices may share rows or not, so the rows with puts number between these two.
	var fewestRows, mostRows float64
	wide := mostlyWideRows(list)
	first, last := int64(math.MaxInt64), int64(0)
	for i, s := range list {
		part := float64(s.Bytes+1) / float64(s.Section.Length+1)
		cells += part * float64(s.Cells)
		if s.Deletes > 0 {
			width := max(1, puts/max(math.Sqrt(fewestRows*mostRows), 1))
			dead += part * (2*float64(s.Deletes) + (width-1)*float64(s.RowDeletes))
			g.to, g.share, first, last = i+1, dead/cells, min(first, s.Written), max(last, s.LastDelete())
		}
		if s.Rows > 0 {
			puts += part * float64(s.Cells-s.Deletes)
			rows := part * float64(s.Rows) * float64(s.Cells-s.Deletes) / float64(s.Cells)
			fewestRows = max(fewestRows, rows)
			if wide && continuesRows(&s, list[:i]) {
				mostRows = max(mostRows, rows)
			} else {
				mostRows += rows
			}
		}
	}
	// A small share waits for the deletes to stop. A trickle would otherwise have all
	// history rewritten every few hours.
	if g.since = last; g.share >= largeShare {
		g.since = first
	}
	return g
}

// superseded is the puts that newer slices may have overwritten or pushed out.
// Nothing tells those from new rows, so the guess is cautious and waits for the
// tablet to fall idle; while it is written, ordinary merges find them.
func superseded(c tablet.Contents) garbage {
	const caution = 0.1
	g := garbage{to: len(c.Slices)}
	var rivals int64
	for i, s := range c.Slices {
		g.since = max(g.since, s.Written)
		ranked := slices.ContainsFunc(s.Families, func(name string) bool {
			f := c.Families.Find([]byte(name))
			return f != nil && f.Rule.CountsVersions()
		})
		if slices.ContainsFunc(c.Slices[:i], func(old tablet.Slice) bool {
			sameTimes := old.MinTimestamp <= s.MaxTimestamp && s.MinTimestamp <= old.MaxTimestamp
			return (ranked || sameTimes) && old.Range.Overlaps(s.Range)
		}) {
			rivals += s.Bytes + 1
		}
	}
	g.share = caution * float64(rivals) / float64(c.Bytes()+1)
	return g
}

// agedShare guesses how much of s has aged out since it was written, by how far
// the cutoff has come through its timestamps. It goes by the family that ages most.
func agedShare(c tablet.Contents, s tablet.Slice, horizon int64) (share float64) {
	ranks := []int{0}
	if s.Versions {
		ranks = append(ranks, math.MaxInt)
	}
	for _, name := range s.Families {
		f := c.Families.Find([]byte(name))
		if f == nil || s.Cells == s.Deletes {
			continue
		}
		for _, rank := range ranks {
			then, now := mergeiter.Cutoff(&f.Rule, rank, s.Written), mergeiter.Cutoff(&f.Rule, rank, horizon)
			switch from := max(then, s.MinTimestamp); {
			case from > s.MaxTimestamp || now <= from:
			case now > s.MaxTimestamp: // This is the last chance.
				share = 1
			default:
				share = max(share, shareBefore(s, now)-shareBefore(s, from))
			}
		}
	}
	return share
}

// shareBefore guesses how many of the puts of s are older than a time within their
// span, as if they were evenly spread on either side of their median.
func shareBefore(s tablet.Slice, t int64) float64 {
	least, median, most, at := float64(s.MinTimestamp), float64(s.MedianTimestamp), float64(s.MaxTimestamp), float64(t)
	switch {
	case at <= least:
		return 0
	case median < least || median > most: // It is not known.
		return (at - least) / (most - least)
	case at <= median:
		return (at - least) / (median - least) / 2
	}
	return (1 + (at-median)/(most-median)) / 2
}
