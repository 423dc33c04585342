package compaction

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	day      = 24 * 60 * minute
	keptDays = 318
)

var keptRule = schema.Rule{MaxAge: keptDays * 24 * time.Hour}

// history is a fleet's tablet that has sizes and no data. Its readings arrive at a
// steady rate, so a slice's size follows from the time over which it was written.
type history struct {
	flushesPerDay, lateness int64
	timeInKeys              bool
}

type historyCosts struct {
	rewrites, peak, worstDay    float64
	lastDayFiles, depth, slices int
}

func suffix(from, to int64) *sstable.TimeSuffix {
	return &sstable.TimeSuffix{Anchor: 8, Least: binary.BigEndian.AppendUint64(nil, uint64(from)), Most: binary.BigEndian.AppendUint64(nil, uint64(to))}
}

func (h history) run(t *testing.T) (costs historyCosts) {
	const days, dayBytes, start = 400, 2400 << 10, 3000 * week
	c := tablet.Contents{Families: schema.Families{{Name: "f", Rule: keptRule}}}
	var id, now int64
	slice := func(from, to int64) tablet.Slice {
		id++
		s := tablet.Slice{
			Range: span(0, 9), Bytes: int64(float64(to-from) / float64(day) * dayBytes), Families: []string{"f"},
			MinTimestamp: max(from-h.lateness, now-keptDays*day), MedianTimestamp: (from + to) / 2, MaxTimestamp: to,
			Written: now, Retention: c.Retention(),
		}
		s.Cells, s.Section.Length, s.Section.Offset = s.Bytes, s.Bytes, id
		if h.timeInKeys {
			s.Suffix = suffix(s.MinTimestamp, to)
		}
		return s
	}
	rewritten := []float64{0} // By the end of each flush.
	for flush := range days * h.flushesPerDay {
		now = start + (flush+1)*day/h.flushesPerDay
		c = c.WithFlushed(slice(now-day/h.flushesPerDay, now))
		lastDay := indexesWhere(c.Slices, func(s *tablet.Slice) bool { return s.MaxTimestamp > now-day })
		costs.lastDayFiles, costs.depth = max(costs.lastDayFiles, len(lastDay)), max(costs.depth, Depth(c))
		costs.slices = max(costs.slices, len(c.Slices))
		if now > start+keptDays*day {
			costs.peak = max(costs.peak, float64(c.Bytes())/dayBytes/keptDays)
		}
		c, _ = c.WithoutExpired(now)
		total := rewritten[flush]
		for plan, ok := Pick(c, now); ok; plan, ok = Pick(c, now) {
			inputs := plan.Inputs(c.Slices)
			from := max(2*inputs[0].MedianTimestamp-inputs[0].MaxTimestamp, now-keptDays*day)
			out := slice(from, inputs[len(inputs)-1].MaxTimestamp)
			for _, in := range inputs {
				out.Rewrites = max(out.Rewrites, in.Rewrites+1)
			}
			if c, ok = c.WithCompacted(span(0, 9), tablet.Compacted{Inputs: inputs, Outputs: []tablet.Slice{out}}); !ok || len(plan.Skip) > 0 {
				t.Fatalf("%+v is not for a tablet that is written in order", plan)
			}
			total += float64(out.Bytes) / dayBytes
		}
		rewritten = append(rewritten, total)
		costs.worstDay = max(costs.worstDay, total-rewritten[max(0, flush+1-h.flushesPerDay)])
	}
	costs.rewrites = slices.Max(rewritten) / days
	t.Logf("%+v: %.2f rewrites, peak %.3f, worst day %.1f, %d files in the last day, depth %d, %d slices",
		h, costs.rewrites, costs.peak, costs.worstDay, costs.lastDayFiles, costs.depth, costs.slices)
	return costs
}

func TestAYearOfHistoryIsCheapToKeep(t *testing.T) {
	t.Parallel()
	for _, h := range []history{{47, 3 * day, true}, {3, 0, true}} {
		if c := h.run(t); c.rewrites > 3.5 || c.peak > 1.1 || c.worstDay > 10 || c.lastDayFiles > 8 || c.depth > MaxDepth+1 {
			t.Errorf("%+v costs too much", h)
		}
	}
}

// With such keys or such late rows, windows would make a read of one row touch them all.
func TestRowsThatReadsCannotPassOverAreKeptShallow(t *testing.T) {
	t.Parallel()
	tiered := history{12, 3 * day, false}.run(t)
	if tiered.slices > MaxDepth+1 {
		t.Error("keys without a time were kept in windows")
	}
	for _, lateness := range []int64{30 * day, 100 * day, keptDays * day} {
		if c := (history{12, lateness, true}).run(t); c.depth > MaxDepth+1 || c.rewrites > 1.25*tiered.rewrites {
			t.Errorf("rows that are %d days late cost too much", lateness/day)
		}
	}
}
