package streams

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/stream"
)

func startsOf(tablets int) (starts [][]byte) {
	for i := 1; i < tablets; i++ {
		starts = appendStart(starts, fmt.Appendf(nil, "%05d", i))
	}
	return starts
}

func TestPartitionsFollowTabletsAndLoad(t *testing.T) {
	first := &stream.Generation{Cuts: recut(new(stream.Generation), nil, startsOf(12), 3)}
	testkit.Equal(t, "the first cuts", fmt.Sprintf("%s", first.Cuts), "[00004 00008]")
	testkit.Equal(t, "the cuts when nothing has changed", fmt.Sprintf("%s", recut(first, nil, startsOf(12), 3)), "[00004 00008]")
	split := &stream.Generation{Cuts: recut(first, []float64{0, 2 * usualRate, 0}, startsOf(12), 3)}
	testkit.Equal(t, "the cuts after an overload", fmt.Sprintf("%s", split.Cuts), "[00004 00006 00008]")
	testkit.Equal(t, "the cuts while it lasts", fmt.Sprintf("%s", recut(split, []float64{0, usualRate, usualRate, 0}, startsOf(12), 3)), "[00004 00006 00008]")
	testkit.Equal(t, "the cuts after it", fmt.Sprintf("%s", recut(split, nil, startsOf(12), 3)), "[00004 00008]")
	testkit.Equal(t, "the cuts of one tablet", len(recut(new(stream.Generation), []float64{100 * usualRate}, nil, 64)), 0)
}

// Google's API can tell of nothing else.
func TestEachPartitionIsOnlySplitOrMergedWhole(t *testing.T) {
	r := testkit.Rand(t)
	last := new(stream.Generation)
	for range 500 {
		var rates []float64
		for range last.Partitions() {
			rates = append(rates, float64(r.IntN(2)*r.IntN(2))*r.ExpFloat64()*4*usualRate)
		}
		starts := slices.DeleteFunc(startsOf(2000), func([]byte) bool { return r.IntN(3) == 0 })
		next := &stream.Generation{Cuts: recut(last, rates, starts[:r.IntN(len(starts))], 1+r.IntN(100))}
		if next.Partitions() > stream.MaxPartitions {
			t.Fatalf("there are %d partitions", next.Partitions())
		}
		for p := range next.Partitions() {
			rows := next.Range(p)
			had := func(cut []byte) bool {
				return len(cut) == 0 || slices.ContainsFunc(last.Cuts, func(old []byte) bool { return bytes.Equal(old, cut) })
			}
			if rows.Empty() || !last.Range(last.PartitionOf(rows.Start)).Covers(rows) && (!had(rows.Start) || !had(rows.End)) {
				t.Fatalf("%v does not come of the cuts %s", rows, last.Cuts)
			}
		}
		last = next
	}
}

func TestLongKeysMakeShortCuts(t *testing.T) {
	long := bytes.Repeat([]byte("k"), 4000)
	starts := appendStart(appendStart(appendStart(nil, nil), long), append(long, 'a'))
	testkit.Equal(t, "the starts", fmt.Sprintf("%s", starts), fmt.Sprintf("[%s]", long[:maxCutBytes]))
}

func TestRatesAreThoseOfTheLastWholeMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l load
		l.follow([]stream.Layout{{Generations: []stream.Generation{{Table: 6}, {Table: 7, Cuts: startsOf(2)}}}})
		l.add(map[ids.Table][]int64{6: {1}, 7: {60, 120}})
		testkit.Equal(t, "the first rates", fmt.Sprint(l.rates(7)), "[] false")
		time.Sleep(measureFor)
		testkit.Equal(t, "the rates", fmt.Sprint(l.rates(7)), "[1 2] true")
		testkit.Equal(t, "the rates again", fmt.Sprint(l.rates(7)), "[1 2] false")
	})
}

func TestRetentionCountsFromWhenTheWatermarkHasPassed(t *testing.T) {
	kept := []registry.Generation{{Generation: stream.Generation{From: 10}}, {Generation: stream.Generation{From: 20}}}
	for _, step := range []struct {
		watermark stream.Stamp
		run       int64
		want      int
	}{{18, 1e9, 2}, {19, 2e9, 2}, {99, 3e9 - 1, 2}, {99, 3e9, 1}, {999, 9e9, 1}} {
		kept, _ = retained(kept, step.watermark, step.run, 1000*time.Second)
		testkit.Equal(t, fmt.Sprintf("the generations at %+v", step), len(kept), step.want)
	}
}

func TestTheWatermarkIsTheLastRoundThatAllHaveAnswered(t *testing.T) {
	var p progress
	expect := func(when string, want stream.Stamp) { testkit.Equal(t, "the watermark "+when, p.watermark.stamp, want) }
	p.list(mark{stamp: 20}, 10, map[ids.Incarnation]bool{1: false, 2: false})
	p.hear(p.logs[1], mark{stamp: 20}, 20, false)
	expect("of a new leader", 10)
	p.list(mark{stamp: 30}, 10, map[ids.Incarnation]bool{1: false, 2: false, 3: false})
	p.hear(p.logs[1], mark{stamp: 30}, 30, false)
	p.hear(p.logs[2], mark{stamp: 20}, 20, false)
	expect("after a slow answer", 20)
	p.list(mark{stamp: 40}, 20, map[ids.Incarnation]bool{1: false, 2: true, 3: false})
	p.hear(p.logs[2], mark{stamp: 30}, 25, true)
	expect("while a new server has not answered", 20)
	p.hear(p.logs[3], mark{stamp: 40}, 40, false)
	p.hear(p.logs[1], mark{stamp: 40}, 40, false)
	expect("after a drain", 40)
}
