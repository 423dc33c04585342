package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/testkit"
)

// docs/guarantees.md: unless most clocks agree on a wrong time for 30 s, a cell expires early by 2 s, or by a tenth of the time for which they are wrong.
func TestBugClocksThatAreWrongForASecondAtAFailoverExpireCells(t *testing.T) {
	if testkit.KnownBug(t, 113) {
		return
	}
	j := resume(registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}, Agreed: true}, clock.Uptime{Boot: "second"})
	wrong := start + (4 * time.Minute).Microseconds()
	j.weigh(votes{heard: []int64{start, wrong, wrong}, machines: 3}, time.Second)
	j.raiseWatermark()
	if early := time.Duration(j.Watermark-start) * time.Microsecond; early > clock.MaxOffset {
		t.Errorf("cells expire %v early", early)
	}
}
