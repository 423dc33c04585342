package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// B139. After a day's outage, a cell that was stamped just after the last publication is kept only if a server may have been paused.
func TestBugOnlyAServerThatWasPausedKeepsItsCells(t *testing.T) {
	const awake = 10 * time.Second
	for name, c := range map[string]struct {
		boot         string        // Only "w first" is a witness.
		wall, uptime time.Duration // The wall clock is from the last publication, when the witness had been up for an hour.
		store, kept  bool
	}{
		"a witness was paused":               {boot: "w first", wall: awake, uptime: hour + awake, kept: true},
		"and its clock was slow before":      {boot: "w first", wall: -hour, uptime: hour + awake, kept: true},
		"another server was paused":          {boot: "s first", wall: awake, uptime: hour, kept: true},
		"a storage node was paused":          {boot: "s first", wall: awake, uptime: hour, store: true},
		"a server was paused long before":    {boot: "s first", wall: -hour, uptime: hour},
		"a witness ran on with a slow clock": {boot: "w first", wall: awake, uptime: hour + day},
		"another server ran on":              {boot: "s first", wall: day, uptime: 2 * day},
		"a witness booted with a slow clock": {boot: "w second", wall: awake, uptime: time.Minute},
		"another booted with its saved time": {boot: "s second", wall: awake, uptime: awake},
	} {
		last := registry.Time{
			Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}, Agreed: true, Witnesses: map[string]int64{"w first": start - hour.Microseconds()},
		}
		right := func(addr string) reading { return reading{addr: addr, heard: true, origin: start + day.Microseconds()} }
		readings := []reading{right("a:1"), right("b:1"), {
			addr: c.boot[:1] + ":1", heard: true, server: !c.store, origin: start + c.wall.Microseconds(),
			uptime: uptimeRange{c.boot, c.uptime.Microseconds(), c.uptime.Microseconds()},
		}}
		j := resume(last, clock.Uptime{Boot: "second"})
		for range 40 {
			j.weigh(votesOf(readings, j), time.Second)
			j.raiseWatermark()
			j.advance(clock.Uptime{Boot: "second", Elapsed: j.At.Elapsed + time.Second})
		}
		cutoff := j.Leaps.Watermark(j.Watermark, []time.Duration{hour}) - hour.Microseconds()
		if kept := cutoff <= start; kept != c.kept || j.Watermark < start+day.Microseconds() {
			t.Errorf("%s: the watermark is %s, and cells from before %s have expired", name, utc(j.Watermark), utc(cutoff))
		}
	}
}
