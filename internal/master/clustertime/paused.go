package clustertime

// A server whose machine was paused, with its clock and its uptime, wakes believing that no time has passed. If the masters were down
// meanwhile, nobody has fenced it, and it stamps cells before any leader can tell it the time. So a leader looks back for such timestamps.

import (
	"strings"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// serverClock is what a table server's machine said, as of judge.At.
type serverClock struct {
	wall   int64
	uptime uptimeRange
}

// lastPublished returns a time that was proven when the leaders last had the servers in hand.
func lastPublished(last registry.Time) int64 {
	if last.Uncounted.From != 0 {
		return min(last.Proven, last.Uncounted.From)
	}
	return last.Proven
}

// ranOn returns the time by a server's machine, if that has gone on from the last publication without a reboot.
func (j *judge) ranOn(s serverClock) (micros int64, ok bool) {
	host, _, _ := strings.Cut(s.uptime.boot, " ")
	for boot := range j.lastWitnesses {
		if boot != s.uptime.boot && strings.HasPrefix(boot, host+" ") {
			return 0, false
		}
	}
	if booted, known := j.lastWitnesses[s.uptime.boot]; known {
		micros = max(s.wall, booted+s.uptime.most)
	} else if s.wall-s.uptime.least < j.lastProven-maxOffset { // The record has room for only a few witnesses.
		micros = s.wall
	}
	return micros, micros != 0 && micros >= j.lastProven-suspectLeap // One that was paused much earlier has been fenced.
}

// suspectPaused covers the timestamps since the last term, if a server has missed much of the time since.
func (j *judge) suspectPaused(v votes, first bool) {
	if !first && !j.Gap { // The watermark has passed those cells, and none may come back.
		return
	}
	earliest := v.latest
	for _, s := range v.servers {
		if micros, ok := j.ranOn(s); ok {
			earliest = min(earliest, micros)
		}
	}
	if v.latest-earliest <= suspectLeap {
		return
	}
	from := j.lastProven - newsDelay // It may have been paused before that publication, by as long as its lease lasts.
	// An uptime may have proved the outage before this term's first publication.
	if ignoring := max(earliest, j.Watermark); first && j.Proven-ignoring > suspectLeap {
		j.addLeap(clock.Leap{From: from, To: ignoring + newsDelay, By: j.Proven - ignoring})
	}
	if j.Gap && v.latest-j.Proven > suspectLeap {
		cover(&j.Suspicion, registry.Suspicion{From: from})
	}
}
