package balance

import (
	"testing"
	"time"
)

func TestReportsMisleadOnlyWhileTheLoadChangesAndNotForLong(t *testing.T) {
	var trend Trend
	now := time.Now()
	for i, look := range []struct {
		load     float64
		misleads bool
	}{
		{1000, false}, {400e3, true}, {900e3, true}, {950e3, false}, {900e3, false}, // It rises, and holds.
		{500e3, true}, {900e3, true}, {500e3, true}, {900e3, true}, {500e3, false}, {900e3, false}, // It never holds.
		{900e3, false}, {100e3, true},
	} {
		if now = now.Add(longestTrend / 4); trend.Misleads(now, look.load) != look.misleads {
			t.Errorf("look %d, at a load of %.0f: want %v", i, look.load, look.misleads)
		}
	}
}
