package monitor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B1116.
func TestBugAnOldViewSaysThatAllIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(Config{Events: new(event.Log)})
		w.sight.Store(&sight{at: time.Now(), status: new(wire.Status)})
		for _, needs := range []int{0, 1, 1} {
			overview, err := w.Overview(t.Context(), new(Query))
			testkit.Check(t, err)
			testkit.Equal(t, "the needs in the console", len(overview.Needs), needs)
			measured := map[string]float64{}
			w.Measure(func(name, _ string, value float64, _ ...string) { measured[name] = value })
			testkit.Equal(t, "the needs in the metrics", measured["tern_cluster_needs"], float64(needs))
			time.Sleep(time.Minute)
		}
	})
}
