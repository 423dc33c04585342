package split

import (
	"math"
	"testing"
	"time"
)

// B891.
func TestBugSlightLoadsAddUpHoweverOftenTheyAreMeasured(t *testing.T) {
	for _, period := range []time.Duration{Period, time.Second, 4 * time.Second} {
		meters := make([]Meter, 2000)
		written := 0
		for range 30 {
			for range int(3000 * period.Seconds()) {
				meters[written%len(meters)].Wrote(1, 1, nil)
				written++
			}
			for i := range meters {
				meters[i].EndPeriod(period)
			}
		}
		var sum float64
		for i := range meters {
			sum += meters[i].Expected()
		}
		if math.Abs(sum-3000) > 30 {
			t.Errorf("measured every %v, 3,000 writes a second are a load of %.0f", period, sum)
		}
	}
}
