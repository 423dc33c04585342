package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// These cases go from the nodes' readings to the watermark, so they cover the votes and the judge together.
func TestOneMachinesClockCannotMoveTheWatermark(t *testing.T) {
	const seconds = 100
	at := func(addr string, ahead time.Duration) reading {
		return reading{addr: addr, heard: true, origin: start + ahead.Microseconds()}
	}
	for name, readings := range map[string][]reading{
		"the master is ahead":              {at("a:1", year), at("b:2", 0)},
		"and the server beside it":         {at("a:1", year), at("a:2", year), at("b:2", 0)},
		"and no other has answered yet":    {at("a:1", year), at("a:2", year), {addr: "b:2"}},
		"many servers on the one machine":  {at("a:1", 0), at("b:2", year), at("b:3", year), at("b:4", year)},
		"one of three machines is behind":  {at("a:1", -year), at("a:2", -year), at("b:2", 0), at("c:2", 0)},
		"a master with no server":          {at("a:1", year)},
		"the whole cluster on one machine": {at("a:1", 0), at("a:2", 0), {addr: "a:3"}},
	} {
		for _, boot := range []string{"first", "second"} {
			last := registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}}
			j := resume(last, clock.Uptime{Boot: boot})
			for range seconds {
				j.advance(clock.Uptime{Boot: boot, Elapsed: j.At.Elapsed + time.Second})
				j.weigh(votesOf(readings, j), time.Second)
				j.raiseWatermark()
			}
			if want := start + (seconds * time.Second).Microseconds(); j.Watermark != want {
				t.Errorf("%s, in the %s boot: the watermark is %s, and should be %s", name, boot, utc(j.Watermark), utc(want))
			}
		}
	}
}
