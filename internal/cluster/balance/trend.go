package balance

import (
	"math"
	"time"
)

// longestTrend outlasts the smoothing of a sudden change in load. It keeps a load that
// never holds still from never being balanced.
const longestTrend = 4 * time.Second

// Trend follows the load of a whole cluster. The zero value is ready.
type Trend struct {
	load  float64
	since time.Time // When it began to change quickly. Zero if it holds still.
}

// Misleads takes the sum of each round of reports, and says whether to do nothing by them.
//
// Reports differ in age. So while the load rises or falls everywhere, servers that are
// alike seem far apart, and moves to even them out would make them uneven.
func (t *Trend) Misleads(now time.Time, load float64) bool {
	change := math.Abs(load - t.load)
	if t.load = load; change <= max(tolerance/2*load, negligibleLoad) {
		t.since = time.Time{}
		return false
	}
	if t.since.IsZero() {
		t.since = now
	}
	return now.Sub(t.since) < longestTrend
}
