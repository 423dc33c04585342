package scenario

import (
	"math"
	"testing"

	dto "github.com/prometheus/client_model/go"
)

func TestSyncsAreThoseOfNodesThatRanThroughout(t *testing.T) {
	of := func(seconds float64, quick, all uint64) *dto.Histogram {
		return &dto.Histogram{SampleSum: &seconds, SampleCount: &all, Bucket: []*dto.Bucket{
			{UpperBound: new(0.001), CumulativeCount: &quick},
			{UpperBound: new(0.1), CumulativeCount: &all},
			{UpperBound: new(math.Inf(1)), CumulativeCount: &all},
		}}
	}
	before := SyncsByNode{"a": of(1, 10, 20), "b": of(0, 0, 0), "restarted": of(9, 0, 900), "gone": of(1, 1, 1)}
	now := SyncsByNode{"a": of(1.25, 109, 120), "b": of(0.25, 100, 100), "restarted": of(1, 0, 10), "new": of(5, 0, 50)}
	s := now.Since(before)
	if got, want := [...]float64{s.Count(), s.Mean(), s.Within(0.99), s.Within(1)}, [...]float64{200, 0.0025, 0.001, 0.1}; got != want {
		t.Errorf("count, mean, p99 and worst are %v, not %v", got, want)
	}
	if none := now.Since(now); !math.IsNaN(none.Within(1)) || !math.IsNaN(none.Mean()) {
		t.Errorf("no syncs took %v s on average, and at most %v", none.Mean(), none.Within(1))
	}
}
