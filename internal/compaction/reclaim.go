package compaction

import (
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/merge"
	"github.com/terntables/tern/internal/tablet"
)

// How long dead cells may hold their space. The smaller the share of the rewrite
// that they are thought to be, the longer it is put off: see due.
const (
	minPatience = time.Minute
	maxPatience = 7 * 24 * time.Hour // One delete may be of a huge row.

	// minExpiredShare is how much of a slice must have aged out before it is
	// rewritten for that alone. At a half, all such rewrites add up to one.
	minExpiredShare = 0.5
	// A slice that will soon expire whole is better left to do so. It needs this
	// share of its lifetime left to be merged with others, or trimmed by itself.
	minLifeToMerge = 0.75
	minLifeToTrim  = 0.25
	// eraShare is the guess for a change of rule or a dropped family.
	eraShare = 0.5
)

// garbage is a guess at what a merge would free.
type garbage struct {
	from, to int
	share    float64 // Of the bytes merged.
	since    int64   // The horizon from which it has been waiting.
}

// due reports whether g has waited long enough: four minutes if it is half of
// the bytes, a hundred if a tenth, and a week if a hundredth or less.
func (g garbage) due(horizon int64) bool {
	patience := min(float64(minPatience.Microseconds())/(g.share*g.share), float64(maxPatience.Microseconds()))
	return g.share > 0 && float64(horizon-g.since) >= patience
}

// reclaim returns the merge that is due to free the largest share of its bytes.
// Each guess is zero once its merge is done, so an idle tablet comes to rest.
func reclaim(c tablet.Contents, horizon int64) (best Plan, ok bool) {
	consider := func(g garbage) {
		if g.share = min(g.share, 1); g.due(horizon) && g.share > best.Score {
			best, ok = Plan{From: g.from, To: g.to, Score: g.share}, true
		}
	}
	consider(retired(c))
	consider(deleted(c.Slices))
	consider(superseded(c))
	for i, s := range c.Slices {
		if share := agedShare(c, s, horizon); s.Era == c.Era && share >= minExpiredShare && !endsWithin(c, s, horizon, minLifeToTrim) {
			consider(garbage{from: i, to: i + 1, share: share, since: s.Written})
		}
	}
	return best, ok
}

// endsWithin reports whether all of s will have expired, and can be dropped
// unread, within the given share of its families' lifetimes.
func endsWithin(c tablet.Contents, s tablet.Slice, horizon int64, life float64) bool {
	return s.Deletes == 0 && !slices.ContainsFunc(s.Families, func(name string) bool {
		f := c.Families.Find([]byte(name))
		if f == nil {
			return false
		}
		cutoff := merge.Cutoff(&f.Rule, 0, horizon)
		return cutoff == math.MinInt64 || s.MaxTimestamp >= cutoff+int64(life*float64(horizon-cutoff))
	})
}

// retired is the slices of earlier eras.
func retired(c tablet.Contents) (g garbage) {
	for ; g.to < len(c.Slices) && c.Slices[g.to].Era < c.Era; g.to++ {
		g.share, g.since = eraShare, c.Retired[0].Horizon
	}
	return g
}

// deleted is the deletes and what they hide, taken to be one put each.
func deleted(list []tablet.Slice) garbage {
	g := garbage{since: math.MaxInt64}
	var cells, deletes float64
	for i, s := range list {
		part := float64(s.Bytes+1) / float64(s.Section.Length+1)
		cells += part * float64(s.Cells)
		if s.Deletes > 0 {
			deletes += part * float64(s.Deletes)
			g.to, g.share, g.since = i+1, 2*deletes/cells, min(g.since, s.Written)
		}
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

// agedShare guesses how much of s has aged out since it was written, as if its
// timestamps were evenly spread. It goes by the family that ages most.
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
			then, now := merge.Cutoff(&f.Rule, rank, s.Written), merge.Cutoff(&f.Rule, rank, horizon)
			switch from := max(then, s.MinTimestamp); {
			case from > s.MaxTimestamp || now <= from:
			case now > s.MaxTimestamp: // This is the last chance.
				share = 1
			default:
				share = max(share, float64(now-from)/float64(s.MaxTimestamp-s.MinTimestamp))
			}
		}
	}
	return share
}
