package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// B25. By its clock, a minute has passed since the last publication.
func TestWhichUptimesShowThatAClockBootedSlow(t *testing.T) {
	for name, c := range map[string]struct {
		boot   string
		uptime time.Duration
		slow   bool
	}{
		"a reboot":                        {"host second", 40 * time.Second, false},
		"an instant reboot, a second off": {"host second", 61 * time.Second, false},
		"a boot before the publication":   {"host second", 70 * time.Second, true},
		"an old machine at that address":  {"host second", day, false},
		"a machine at another address":    {"other second", 70 * time.Second, false},
	} {
		last := registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "host first"}}
		j, now := resume(last, clock.Uptime{Boot: c.boot, Elapsed: c.uptime}), start+time.Minute.Microseconds()
		j.weigh(votes{heard: []int64{now}, machines: 1, latest: now, own: now, uptimes: []uptimeRange{{c.boot, c.uptime.Microseconds(), c.uptime.Microseconds()}}}, 0)
		if j.Slow != c.slow {
			t.Errorf("after %s, Slow is %v", name, j.Slow)
		}
	}
}

// B139. Only the last leader's machine can show it, and that answers after the others.
func TestBugAMachineThatAnswersLateShowsNoSlowBoot(t *testing.T) {
	last := registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "host first"}}
	uptime, now := 70*time.Second, start+time.Minute.Microseconds()
	j := resume(last, clock.Uptime{Boot: "other second", Elapsed: uptime})
	v := votes{heard: []int64{now, now}, machines: 3, latest: now, own: now}
	j.weigh(v, 0)
	v.heard, v.uptimes = append(v.heard, now), []uptimeRange{{"host second", uptime.Microseconds(), uptime.Microseconds()}}
	if j.weigh(v, 0); !j.Slow {
		t.Error("the clocks are not taken to be slow")
	}
}

// B139. Cells are stamped by the leader's slow clock. Then a machine that has never stopped proves that a day has passed.
func TestBugAWitnessThatAnswersLateExpiresWritesBeforeTheVotes(t *testing.T) {
	outage := (24 * time.Hour).Microseconds()
	last := registry.Time{Watermark: start, Proven: start, Agreed: true, At: clock.Uptime{Boot: "host first"}, Witnesses: map[string]int64{"other first": start}}
	slow, right := start+time.Minute.Microseconds(), start+outage
	for _, who := range []string{"the same leader", "the next"} {
		j := resume(last, clock.Uptime{Boot: "host second", Elapsed: time.Minute})
		j.weigh(votes{heard: []int64{slow}, machines: 3, latest: slow, own: slow}, 0)
		if who == "the next" {
			j = resume(j.record(), clock.Uptime{Boot: "third second", Elapsed: time.Minute})
		}
		j.weigh(votes{heard: []int64{slow, right, right}, machines: 3, latest: right, own: slow, uptimes: []uptimeRange{{"other first", outage, outage}}}, 0)
		if j.Proven != right {
			t.Fatalf("%s has not followed the witness", who)
		}
		if watermark := j.Leaps.Watermark(j.Proven, []time.Duration{time.Hour}); watermark-slow >= time.Hour.Microseconds() {
			t.Errorf("for %s, a cell that was stamped just now has outlived an hour", who)
		}
	}
}

// B139. The leader restarts, with no reboot, before it has counted the votes.
func TestBugALeaderThatRestartsForgetsTheWritesBeforeTheVotes(t *testing.T) {
	last := registry.Time{Watermark: start, Proven: start, Agreed: true, At: clock.Uptime{Boot: "host first"}}
	at, stamped := clock.Uptime{Boot: "host second", Elapsed: time.Minute}, start+(10*time.Minute).Microseconds()
	for _, slowBy := range []time.Duration{0, day} {
		record := last
		for range 2 {
			j := resume(record, at)
			j.weigh(votes{heard: []int64{stamped}, machines: 3, latest: stamped, own: stamped}, 0)
			record = j.record()
		}
		j, right := resume(record, at), stamped+slowBy.Microseconds()
		for range 2 {
			j.weigh(votes{heard: []int64{right, right, right}, machines: 3, latest: right, own: right}, agreeFor)
		}
		if j.Proven != right || j.Uncounted.From != 0 || (len(j.Leaps) > 0) != (slowBy > 0) {
			t.Errorf("after clocks that were slow by %v, the record is %+v", slowBy, j.record())
		}
		if watermark := j.Leaps.Watermark(j.Proven, []time.Duration{time.Hour}); watermark-stamped >= time.Hour.Microseconds() {
			t.Errorf("after clocks that were slow by %v, a cell that was stamped just now has outlived an hour", slowBy)
		}
	}
}
