package compaction

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	megabyte = 1 << 20
	minute   = int64(time.Minute / time.Microsecond)
	week     = 7 * 24 * 60 * minute
)

// simulation is a tablet that has sizes and no data. A cell is a byte.
type simulation struct {
	t   *testing.T
	c   tablet.Contents
	now int64

	flushed, rewritten int64
	flushes, depths    int
}

func simulate(t *testing.T, rule schema.Rule) *simulation {
	return &simulation{t: t, now: 100 * week, c: tablet.Contents{Families: schema.Families{{Name: "f", Rule: rule}}}}
}

func span(from, to int) keys.Range {
	return keys.Range{Start: fmt.Appendf(nil, "%06d", from), End: fmt.Appendf(nil, "%06d", to)}
}

// flush adds a slice stamped with the last ten seconds, and lets merging finish.
func (s *simulation) flush(size int64, r keys.Range, changes ...func(*tablet.Slice)) {
	slice := tablet.Slice{Range: r, Bytes: size, Cells: size, Families: []string{"f"}, MinTimestamp: s.now + 1}
	s.now += minute / 6
	slice.Section.Length, slice.MaxTimestamp, slice.Written = size, s.now, s.now
	for _, change := range changes {
		change(&slice)
	}
	s.c, s.flushed = s.c.WithFlushed(slice), s.flushed+size
	s.settle()
	s.flushes, s.depths = s.flushes+1, s.depths+Depth(s.c)
}

func (s *simulation) wait(d int64) {
	for end := s.now + d; s.now < end; s.now += max(minute, d/1000) {
		s.settle()
	}
}

func (s *simulation) settle() {
	s.c, _ = s.c.WithoutExpired(s.now)
	for range 20 {
		plan, ok := Pick(s.c, s.now)
		if !ok {
			if Depth(s.c) > MaxDepth || len(s.c.Slices) > maxTieredSlices {
				s.t.Fatalf("at rest with %d slices, %d deep", len(s.c.Slices), Depth(s.c))
			}
			return
		}
		s.merge(plan)
	}
	s.t.Fatal("merging does not come to rest")
}

func (s *simulation) merge(p Plan) {
	inputs := s.c.Slices[p.From:p.To]
	out := inputs[0]
	if p.From > 0 && out.RuleVersion != inputs[len(inputs)-1].RuleVersion {
		s.t.Fatalf("%+v spans eras", p)
	}
	out.Bytes, out.Deletes, out.Written = 0, 0, s.now
	cutoff := max(0, mergeiter.Cutoff(&s.c.Families[0].Rule, 0, s.now))
	for _, in := range inputs {
		live := min(1, max(0, float64(in.MaxTimestamp+1-cutoff)/float64(in.MaxTimestamp+1-in.MinTimestamp)))
		out.Bytes += int64(live * float64(in.Bytes))
		out.Deletes += in.Deletes
		out.MinTimestamp, out.MaxTimestamp = max(cutoff, min(out.MinTimestamp, in.MinTimestamp)), max(out.MaxTimestamp, in.MaxTimestamp)
		out.Range.Start = slices.MinFunc([][]byte{out.Range.Start, in.Range.Start}, bytes.Compare)
		out.Range.End = slices.MaxFunc([][]byte{out.Range.End, in.Range.End}, bytes.Compare)
	}
	if p.From == 0 {
		out.Bytes, out.Deletes, out.RuleVersion = max(1, out.Bytes-2*out.Deletes), 0, s.c.RuleVersion
		if p.To < len(s.c.Slices) {
			out.RuleVersion = s.c.Slices[p.To].RuleVersion
		}
	}
	out.Cells, out.Section.Length = out.Bytes, out.Bytes
	s.rewritten += out.Bytes
	s.c.Slices = slices.Concat(s.c.Slices[:p.From], []tablet.Slice{out}, s.c.Slices[p.To:])
	s.c = s.c.Restrict(keys.Range{}) // Forgets retired rule versions.
}

func (s *simulation) expectRewrites(most float64) {
	s.t.Helper()
	rewrites := float64(s.rewritten) / float64(s.flushed)
	s.t.Logf("%d flushes: %.2f rewrites of each byte, mean depth %.1f", s.flushes, rewrites, float64(s.depths)/float64(s.flushes))
	if rewrites > most {
		s.t.Errorf("want at most %.2f rewrites", most)
	}
}

func TestFewRewritesWhateverTheFlushes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name        string
		flush       func(i int) (int64, keys.Range)
		early, late float64
	}{
		{"even", func(int) (int64, keys.Range) { return megabyte, span(0, 9) }, 1.2, 3.5},
		{"uneven", func(int) (int64, keys.Range) { return int64(math.Pow(10, 3+5*rng.Float64())), span(0, 9) }, 1.5, 3.5},
		{"dwindling", func(i int) (int64, keys.Range) { return 1 + int64(1e9*math.Pow(0.7, float64(i))), span(0, 9) }, 1.5, 3.5},
		{"rising keys", func(i int) (int64, keys.Range) { return megabyte, span(i, i+1) }, 1.2, 2.5},
		{"scattered", func(int) (int64, keys.Range) { at := rng.IntN(100); return megabyte, span(at, at+1+rng.IntN(50)) }, 1.5, 3.5},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := simulate(t, schema.Rule{MaxVersions: 1})
			for i := range 1000 {
				if s.flush(c.flush(i)); i+1 == 60 {
					s.expectRewrites(c.early)
				}
			}
			s.expectRewrites(c.late)
		})
	}
}

func TestOldHistoryIsLeftAlone(t *testing.T) {
	s := simulate(t, schema.Rule{})
	s.flush(10_000*megabyte, span(0, 9))
	for range 1000 {
		s.flush(megabyte, span(0, 9))
	}
	if s.wait(2 * week); s.c.Slices[0].Bytes != 10_000*megabyte {
		t.Fatal("the old slice was rewritten")
	}
}

func TestJoinedAndCutTabletsComeToRest(t *testing.T) {
	left, right := simulate(t, schema.Rule{}), simulate(t, schema.Rule{})
	for range MaxDepth {
		left.flush(megabyte, span(0, 500))
		right.flush(megabyte, span(500, 1000))
	}
	left.c, _ = tablet.Join(left.c, right.c)
	if plan, ok := Pick(left.c, left.now); ok {
		t.Fatalf("%+v, though no read got deeper", plan)
	}
	for i := range 50 {
		left.c = left.c.Without(span(20*i, 20*i+1))
		left.flush(megabyte, span(0, 1000))
	}
}

func TestExpiringTableLevelsOff(t *testing.T) {
	const live = 60 // Flushes.
	for _, late := range []int64{0, 180 * minute} {
		s, most := simulate(t, schema.Rule{MaxAge: 10 * time.Minute}), int64(0)
		for range 1000 {
			s.flush(megabyte, span(0, 9), func(slice *tablet.Slice) { slice.MinTimestamp = max(slice.MinTimestamp-late, s.now-10*minute) })
			most = max(most, s.c.Bytes())
		}
		s.expectRewrites(2)
		t.Logf("at most %d MB for %d MB of live cells", most/megabyte, live)
		if s.wait(12 * minute); most > 2*live*megabyte || len(s.c.Slices) > 0 {
			t.Errorf("it grew to %d MB, and ended with %d slices", most/megabyte, len(s.c.Slices))
		}
	}
}

func TestIdleTabletGivesSpaceBack(t *testing.T) {
	deletes := func(n int64) func(*simulation) {
		return func(s *simulation) { s.flush(n, span(0, 9), func(slice *tablet.Slice) { slice.Deletes = n }) }
	}
	for name, c := range map[string]struct {
		rule          schema.Rule
		change        func(*simulation)
		after, before int64
	}{
		"many deletes": {schema.Rule{}, deletes(megabyte / 2), 0, 10 * minute},
		"one delete":   {schema.Rule{}, deletes(1), week / 2, week},
		"new versions": {schema.Rule{MaxVersions: 1}, func(s *simulation) { s.flush(megabyte, span(0, 9)) }, 60 * minute, week / 7},
		"new rule": {schema.Rule{}, func(s *simulation) {
			s.c = s.c.WithFamilies(schema.Families{{Name: "f", Rule: schema.Rule{MaxVersions: 1}}}, s.now)
		}, 0, 10 * minute},
		"half expired": {schema.Rule{MaxAge: 2 * time.Hour}, func(s *simulation) { s.c.Slices[0].MinTimestamp -= 100 * minute }, 60 * minute, 20 * minute},
	} {
		s := simulate(t, c.rule)
		s.flush(megabyte, span(0, 9))
		c.change(s)
		if s.wait(c.after); s.rewritten > 0 {
			t.Errorf("%s: merged too soon", name)
		}
		if s.wait(c.before); s.rewritten == 0 || len(s.c.Slices) != 1 || len(s.c.Retired) > 0 {
			t.Errorf("%s: not merged", name)
		}
		if s.wait(10 * week); s.rewritten > 2*megabyte {
			t.Errorf("%s: merged again and again", name)
		}
	}
}

func TestATrickleOfDeletesRewritesHistorySeldom(t *testing.T) {
	const history = 750 * megabyte
	s := simulate(t, schema.Rule{})
	s.flush(history, span(0, 9))
	for range 100 {
		s.flush(megabyte, span(0, 9), func(slice *tablet.Slice) { slice.Deletes = megabyte })
		s.wait(30 * minute)
	}
	if t.Logf("%d MB rewritten", s.rewritten/megabyte); s.rewritten > 3*history/2 {
		t.Error("history was rewritten again and again")
	}
}

// deepTablet has so many slices over the same keys.
func deepTablet(n int) tablet.Contents {
	c := tablet.Contents{Families: schema.Families{{Name: "f"}}}
	for i := range int64(n) {
		c.Slices = append(c.Slices, tablet.Slice{Range: span(0, 100), Bytes: 20_000 + i%7, Cells: 100, Families: []string{"f"}, MaxTimestamp: i})
	}
	return c
}

// B1131
func TestBugADeepTabletHasAMergeTriedForEveryPairOfSlices(t *testing.T) {
	c, tried, whole := deepTablet(1500), 0, false
	neighbours(c.Slices).bestMerge(func(job tablet.Job) bool {
		tried, whole = tried+1, whole || job.From == 0 && job.To == len(c.Slices)
		return false
	})
	if tried > 4000 || !whole {
		t.Errorf("%d merges were tried, and that of all slices was among them: %v", tried, whole)
	}
	s := simulate(t, schema.Rule{})
	s.c = c
	if s.settle(); Depth(s.c) > MaxDepth {
		t.Errorf("it has come to rest at a depth of %d", Depth(s.c))
	}
}

func BenchmarkPlanningADeepTablet(b *testing.B) {
	for name, age := range map[string]time.Duration{"plain": 0, "windows": 300 * 24 * time.Hour} {
		c := deepTablet(1500)
		c.Families[0].Rule.MaxAge = age
		for i := range c.Slices {
			s, at := &c.Slices[i], int64(i%5)*50*day+int64(i)
			s.MinTimestamp, s.MaxTimestamp, s.Written, s.Retention, s.Suffix = at, at, 250*day, c.Retention(), suffix(at-int64(i), at)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				PickWithin(c, 250*day, 1000)
			}
		})
	}
}
