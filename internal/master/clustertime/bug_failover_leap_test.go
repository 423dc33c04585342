package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// docs/design/guarantees.md: unless most clocks agree on a wrong time for 30 s, a cell expires early by 2 s, or by a tenth of the time for which they are wrong.
func TestBugClocksThatAreWrongForASecondAtAFailoverExpireCells(t *testing.T) {
	j := resume(registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}, Agreed: true}, clock.Uptime{Boot: "second"})
	wrong := start + (4 * time.Minute).Microseconds()
	j.weigh(votes{heard: []int64{start, wrong, wrong}, machines: 3}, time.Second)
	j.raiseWatermark()
	if early := time.Duration(j.Watermark-start) * time.Microsecond; early > clock.MaxOffset {
		t.Errorf("cells expire %v early", early)
	}
}

// The 30 s for which clocks have agreed on one time are no proof of another.
func TestBugAgreementOnOneTimeProvesNoOther(t *testing.T) {
	j := resume(registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}, Agreed: true}, clock.Uptime{Boot: "second"})
	j.hearFor(30, day, day, day)
	j.hearFor(2, year, year, year)
	if early := time.Duration(j.Watermark-start)*time.Microsecond - j.At.Elapsed - day; early > 0 {
		t.Errorf("cells expire %v early", early)
	}
}
