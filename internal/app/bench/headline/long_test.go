package headline

import (
	"testing"

	"github.com/terntables/tern/internal/app/bench/report"
)

func TestLevellingOff(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(i int) int
		want bool
	}{
		"even growth":            {func(i int) int { return i }, false},
		"growth from a high one": {func(i int) int { return 100 + i }, false},
		"a plateau":              {func(i int) int { return min(i, 60) }, true},
		"a saw-tooth":            {func(i int) int { return min(i, 60) + i%30 }, true},
	} {
		series := make([]longSample, longSamples)
		for i := range series {
			series[i].DiskBytes = report.Figure(c.at(i))
		}
		if got := levelledOff(series, 0, func(s longSample) report.Figure { return s.DiskBytes }); *got != c.want {
			t.Errorf("%s: got %v", name, *got)
		}
	}
	unknown := []longSample{{}, {}, {}, {MemoryBytes: report.Unmeasured}}
	if levelledOff(unknown, 0, func(s longSample) report.Figure { return s.MemoryBytes }) != nil {
		t.Error("what was not measured was judged")
	}
}
