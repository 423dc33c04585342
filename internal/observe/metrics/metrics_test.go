package metrics

import (
	"math"
	"testing"
	"time"
)

func TestQuantilesOfWhatHasHappenedSince(t *testing.T) {
	c := NewCalls(nil, "call")
	c.ObserveNative("write", time.Hour, nil)
	before := c.Times("write")
	for i := range 1000 {
		c.ObserveNative("write", time.Duration(i+1)*20*time.Microsecond, nil)
		c.ObserveNative("read", time.Minute, nil)
	}
	var none, since Times
	since.AddChange(before, c.Times("write"))
	if p50, p70 := since.Quantile(.5), since.Quantile(.7); math.Abs(p50-.010) > 1e-4 || math.Abs(p70-.014) > 1e-4 {
		t.Errorf("of times spread evenly up to 20 ms, p50 is %v and p70 is %v", p50, p70)
	}
	if none.Quantile(.99) != 0 || before.Quantile(.99) != 60 {
		t.Errorf("no calls give %v, and one of an hour %v", none.Quantile(.99), before.Quantile(.99))
	}
}

// BenchmarkObserve is all that metrics add to a call.
func BenchmarkObserve(b *testing.B) {
	c := NewCalls(nil, "call")
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			began := time.Now()
			c.ObserveNative("write", time.Since(began), nil)
		}
	})
}
