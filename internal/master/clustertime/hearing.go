package clustertime

// A server whose machine was paused wakes with its lease, and until it is polled or fenced it chooses timestamps as if
// no time had passed. So expiry stops at the last timestamp for which each server has vouched. A server vouches by showing
// a leader that it has the time, and by telling of any pause that it has found. One that has died was behind by at most
// the time from its last word to its last write. Whatever clock.Margin does not cover goes into the record as a step.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// machineWait is how long a fenced server may take to start again, and so to let its machine be read.
	machineWait = 15 * second
	// tolerance is how far a server may be behind and still vouch.
	tolerance = int64(clock.MinPause / time.Microsecond)
	// covered is how far a server may have been behind with no step. Timestamps are rounded down to the millisecond.
	covered = int64((clock.Margin - time.Millisecond) / time.Microsecond)
)

// pace is how a server reckons the run count: by adding lead to the uptime of a boot.
// So any node on its machine can show that it was not paused, even once it has died.
type pace struct {
	boot string
	lead int64

	awaitedUntil int64 // Zero, or an uptime of the leader's: see awaitsMachine.
}

// hear notes which servers have the time, and settles the silences of those that are gone.
func (j *judge) hear(round round, first, waited bool) {
	newcomer := j.weighed
	if first {
		newcomer = j.inherited
	}
	j.expect(round.unfenced, newcomer)
	j.hearServers(round.readings)

	gone := maps.Clone(j.heard)
	for _, id := range round.unfenced {
		delete(gone, id)
	}
	j.allowForPause(newcomer, j.lastWriteOfStrangers(round.readings))
	if j.Gap && (first || waited) { // The outage may yet count as running, and so as a part of their silences.
		return
	}
	for id, heard := range gone {
		wrote := j.lastWrite(round, id)
		if wrote > heard+covered && j.awaitsMachine(round.readings, id) {
			continue
		}
		j.allowForPause(heard, wrote)
		delete(j.heard, id)
		delete(j.paces, id)
		delete(j.doubts, id)
	}
}

// expect has expiry wait for the servers that are new to this leader, from a run count on.
func (j *judge) expect(servers []ids.Incarnation, since int64) {
	for _, id := range servers {
		if _, known := j.heard[id]; !known {
			j.heard[id] = since
		}
	}
}

// allowForPause is for a server that vouched up to one run count, and may have been paused from then until it wrote at another.
func (j *judge) allowForPause(heard, wrote int64) {
	if wrote > heard+covered {
		j.noteLapse(clock.Lapse{From: heard - covered, To: wrote, By: wrote - heard - covered})
	}
}

func (j *judge) noteLapse(l clock.Lapse) {
	if l.From < j.began && !j.published.Covers(l) {
		l.From = min(l.From, j.inherited)
	}
	if l.To <= j.run && !slices.Contains(j.lapses, l) {
		j.lapses = append(j.lapses, l)
	}
}

// vouch takes a server's run count from between two of the leader's, unless it is too far from them.
// If it is ahead, the leader may have been paused, together with a server that agrees with it.
func (j *judge) vouch(id ids.Incarnation, its clock.Standing, asked, answered int64) bool {
	run := its.Vouched()
	if run < asked-tolerance || run > answered+tolerance {
		return false
	}
	if until := min(run, asked); until > j.heard[id] {
		if !j.allowForDelay(id, its, answered) {
			return false
		}
		j.heard[id] = until
	}
	return true
}

// vouchIn is vouch for a standing at some moment of a reading.
func (j *judge) vouchIn(r reading, id ids.Incarnation, its clock.Standing) bool {
	its.Ahead = its.Run - j.runWhenAsked(r)
	return j.vouch(id, its, j.runWhenAsked(r), j.runWhenAnswered(r))
}

// awaitsMachine reports whether the machine of a server that is gone may yet answer, and show that it was not paused.
func (j *judge) awaitsMachine(readings []reading, id ids.Incarnation) bool {
	p, known := j.paces[id]
	host, _, _ := strings.Cut(p.boot, " ")
	if !known || slices.ContainsFunc(readings, func(r reading) bool { return r.heard && registry.HostOf(r.addr) == host }) {
		return false
	}
	if p.awaitedUntil == 0 {
		p.awaitedUntil = j.uptime + machineWait
		j.paces[id] = p
	}
	return j.uptime < p.awaitedUntil
}

// hearServers takes each server's own word, or else its machine's.
func (j *judge) hearServers(readings []reading) {
	lastMove := j.published.Last(clock.Move)
	machines := map[string]reading{}
	for _, r := range readings {
		if !r.heard {
			continue
		}
		machines[r.boot()] = r
		if _, awaited := j.heard[r.incarnation]; !awaited {
			continue
		}
		j.noteSlip(r.Server)
		if r.Server.Published >= lastMove && j.vouchIn(r, r.incarnation, r.Server) {
			j.paces[r.incarnation] = pace{boot: r.boot(), lead: r.Server.Vouched() - r.Uptime.Elapsed.Microseconds()}
		}
	}
	if lastMove > j.published.Last(clock.Known) { // Only a server can say that it has heard of a move.
		return
	}
	for id := range j.heard {
		if r, runs := machines[j.paces[id].boot]; runs {
			j.vouchIn(r, id, clock.Standing{Run: j.paces[id].lead + r.Uptime.Elapsed.Microseconds()})
		}
	}
}

func (j *judge) noteSlip(its clock.Standing) {
	if its.Lapse != nil {
		j.noteLapse(*its.Lapse)
	}
}

// hearPoll takes a server's word between two readings of its clocks.
func (j *judge) hearPoll(id ids.Incarnation, its clock.Standing) {
	if j.admit(id, its) {
		j.vouch(id, its, j.run, j.run)
	}
}

// hearSlow takes a server's word from a reading that is too slow for a round.
func (j *judge) hearSlow(r reading) {
	if r.heard && j.admit(r.incarnation, r.Server) {
		j.vouchIn(r, r.incarnation, r.Server)
	}
}

// admit notes a word from outside a round, and reports whether it may vouch. None does while the time itself is in doubt or about to move.
func (j *judge) admit(id ids.Incarnation, its clock.Standing) bool {
	if _, awaited := j.heard[id]; !awaited || j.Gap || j.offset != j.published.Offset() {
		return false
	}
	j.noteSlip(its)
	return its.Published >= j.published.Last(clock.Move)
}

func (j *judge) runWhenAsked(r reading) int64 { return j.run - (j.uptime - r.asked) }

func (j *judge) runWhenAnswered(r reading) int64 { return j.run - (j.uptime - r.answered) }

// lastWriteOfStrangers returns the run count of the last record of any server that has come and gone with no word to this leader.
func (j *judge) lastWriteOfStrangers(readings []reading) (last int64) {
	for _, r := range readings {
		for id, ago := range r.Arrivals.Ago {
			if _, known := j.heard[id]; !known {
				last = max(last, j.runWhenAnswered(r)-ago.Microseconds())
			}
		}
	}
	return last
}

// lastWrite returns the latest run count at which a server that is gone may have logged a record.
// An acknowledged record is on two nodes of a volume, so it takes two that are silent or have restarted to hide one.
func (j *judge) lastWrite(round round, id ids.Incarnation) (last int64) {
	// The run count stands still in an outage, so a node that started during one knows of less than its span suggests.
	if j.Gap || j.offset != j.published.Offset() {
		last = j.Resumed
	} else if moved := j.published.Last(clock.Move); moved > j.heard[id] {
		last = min(j.Resumed, moved)
	}
	noneAfter := map[string]int64{}
	for _, r := range round.readings {
		if ago, wrote := r.Arrivals.Ago[id]; wrote {
			noneAfter[r.node] = j.runWhenAnswered(r) - ago.Microseconds()
			last = max(last, noneAfter[r.node])
		} else if r.Arrivals.Span > 0 {
			noneAfter[r.node] = j.runWhenAnswered(r) - r.Arrivals.Span.Microseconds()
		}
	}
	for _, nodes := range round.volumes {
		var highest int64
		for _, node := range nodes {
			bound := cmp.Or(noneAfter[node], j.run)
			last, highest = max(last, min(bound, highest)), max(bound, highest)
		}
	}
	return min(last, j.run)
}

// silent lists the servers whose silence the next leader must settle, even if this one has fenced them by then.
// In a large cluster most have been silent for a moment, so those are listed only around a fence.
func (j *judge) silent() (servers []ids.Incarnation) {
	for id, heard := range j.heard {
		if j.run-heard > maxOffset || heard < j.fencing {
			servers = append(servers, id)
		}
	}
	slices.Sort(servers)
	return servers
}
