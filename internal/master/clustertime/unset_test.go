package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// B25. A cluster is founded, and finds its clock a day later after a reboot.
func TestBugAClusterThatIsFoundedOnAClockWithNoSourceLosesWrites(t *testing.T) {
	for _, unset := range []bool{false, true} {
		at := func(now int64, unset bool) votes {
			return votes{heard: []int64{now}, machines: 1, latest: now, own: now, unset: unset}
		}
		j := resume(registry.Time{}, clock.Uptime{Boot: "first"})
		j.weigh(at(start, unset), 0)
		j.advance(clock.Uptime{Boot: "first", Elapsed: time.Minute})
		j.raiseWatermark()

		j = resume(j.Time, clock.Uptime{Boot: "second"})
		later := at(start+day.Microseconds(), false)
		j.weigh(later, 0)
		j.confirm(later, later.own)
		j.raiseWatermark()
		if kept := j.Leaps.Watermark(j.Watermark, []time.Duration{time.Hour})-time.Hour.Microseconds() <= start; kept != unset {
			t.Errorf("with Unset %v, the first cell is kept: %v", unset, kept)
		}
	}
}
