package clustertime

// A server whose machine was paused wakes with its lease, and until it is polled or fenced it chooses timestamps as if
// no time had passed. So expiry stops at the last moment at which each server is known to have had the time. This file
// finds those moments, and decides which silences go into the record because they may have hidden a pause.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

// machineWait is how long a fenced server may take to start again, and so to let its machine be read.
const machineWait = 15 * second

// pace is how a server reckons the run count: by adding lead to the uptime of a boot.
// So any node on its machine can show that it was not paused, even once it has died.
type pace struct {
	boot string
	lead int64

	awaitedUntil int64 // Zero, or an uptime of the leader's: see awaitsMachine.
}

// hear notes which servers have the time, and settles the silences of those that are gone.
func (j *judge) hear(round round, first, trustNTP bool) {
	newcomer := j.weighed
	if first {
		newcomer = j.published.Heard
	}
	for _, id := range round.unfenced {
		if _, known := j.heard[id]; !known {
			j.heard[id] = newcomer
		}
	}
	j.hearServers(round.readings)

	gone := maps.Clone(j.heard)
	for _, id := range round.unfenced {
		delete(gone, id)
	}
	if j.strangerWrote(round.readings, newcomer) {
		j.silenceAt = j.run
	}
	if trustNTP && j.Gap && j.Synced { // The outage may yet count as running, and so as a part of their silences.
		return
	}
	for id := range gone {
		if j.mayHaveWrittenUnheard(round, id) {
			if j.awaitsMachine(round.readings, id) {
				continue
			}
			j.silenceAt = j.run
		}
		delete(j.heard, id)
		delete(j.slips, id)
		delete(j.ended, id)
		delete(j.paces, id)
	}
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
	had := func(id ids.Incarnation, r reading, run int64) bool {
		if run < j.runWhenAsked(r)-maxOffset {
			return false
		}
		delete(j.ended, id)
		j.heard[id] = max(j.heard[id], min(run, j.runWhenAsked(r)))
		return true
	}
	machines := map[string]reading{}
	for _, r := range readings {
		if !r.heard {
			continue
		}
		machines[r.boot()] = r
		if _, awaited := j.heard[r.incarnation]; !awaited {
			continue
		}
		j.noteSlip(r.incarnation, r.Server)
		if r.Server.Published >= lastMove && had(r.incarnation, r, r.Server.Run) {
			j.paces[r.incarnation] = pace{boot: r.boot(), lead: r.Server.Run - r.Uptime.Elapsed.Microseconds()}
		}
	}
	if lastMove > j.published.Last(clock.Known) { // Only a server can say that it has heard of a move.
		return
	}
	for id := range j.heard {
		if r, runs := machines[j.paces[id].boot]; runs {
			had(id, r, j.paces[id].lead+r.Uptime.Elapsed.Microseconds())
		}
	}
}

func (j *judge) noteSlip(id ids.Incarnation, its clock.Standing) {
	if its.Slipped > max(j.slips[id], j.published.Heard) {
		j.slips[id], j.silenceAt = its.Slipped, j.run
	}
	if l := its.Lapse; l != nil && j.strict && l.To <= j.run && !slices.Contains(j.lapses, *l) {
		j.lapses = append(j.lapses, *l)
	}
}

// hearPoll takes a server's word between two readings of its clocks, unless the time itself is in doubt or about to move.
func (j *judge) hearPoll(id ids.Incarnation, its clock.Standing) {
	heard, awaited := j.heard[id]
	if !awaited || j.Gap || j.offset != j.published.Offset() {
		return
	}
	if j.noteSlip(id, its); its.Published >= j.published.Last(clock.Move) && its.Run >= j.run-maxOffset {
		delete(j.ended, id)
		j.heard[id] = max(heard, min(its.Run, j.run))
	}
}

func (j *judge) runWhenAsked(r reading) int64 { return j.run - (j.uptime - r.asked) }

func (j *judge) runWhenAnswered(r reading) int64 { return j.run - (j.uptime - r.answered) }

// strangerWrote reports whether a server that has come and gone since a run count, and so was never heard, wrote well after that.
func (j *judge) strangerWrote(readings []reading, since int64) bool {
	for _, r := range readings {
		for id, ago := range r.Arrivals.Ago {
			if _, known := j.heard[id]; !known && j.runWhenAnswered(r)-ago.Microseconds() > since+maxOffset {
				return true
			}
		}
	}
	return false
}

// mayHaveWrittenUnheard reports whether a server that is gone may have logged a record well after it was last heard.
// An acknowledged record is on two nodes of a volume, so it takes two that are silent or have restarted to hide one.
func (j *judge) mayHaveWrittenUnheard(round round, id ids.Incarnation) bool {
	heard := j.heard[id]
	if j.run <= heard+maxOffset {
		return false
	}
	if j.ended[id] { // Every storage node has started since the outage, and takes records only for a segment that has begun since.
		return slices.Contains(round.rolled, id) ||
			slices.ContainsFunc(round.readings, func(r reading) bool { _, wrote := r.Arrivals.Ago[id]; return wrote })
	}
	// The run count stands still in an outage, so a node that started during one knows of less than its span suggests.
	if outage := j.Gap || j.offset != j.published.Offset() || j.published.Last(clock.Move) > heard; outage && j.began > heard+maxOffset {
		return true
	}
	knows := map[string]bool{}
	for _, r := range round.readings {
		before := func(ago time.Duration) bool { return j.runWhenAnswered(r)-ago.Microseconds() <= heard+maxOffset }
		ago, wrote := r.Arrivals.Ago[id]
		if wrote && !before(ago) {
			return true
		}
		if wrote || r.Arrivals.Span > 0 && before(r.Arrivals.Span) {
			knows[r.node] = true
		}
	}
	return slices.ContainsFunc(round.volumes, func(nodes []string) bool {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return knows[node] })) >= 2
	})
}

// silent lists the servers whose silence the next leader must settle, even if this one has fenced them by then.
func (j *judge) silent() (servers []ids.Incarnation) {
	for id, heard := range j.heard {
		if j.run-heard > maxOffset {
			servers = append(servers, id)
		}
	}
	slices.Sort(servers)
	return servers
}

// excuseServers follows an outage that has been counted. A server that has started since has chosen no timestamp.
// Any other may have slept through it, or be about to end its wait for the time. So it must answer for itself, or be fenced.
func (j *judge) excuseServers(readings []reading, first bool) {
	for id := range j.heard {
		i := slices.IndexFunc(readings, func(r reading) bool { return r.incarnation == id && r.Server.Run != 0 })
		if i < 0 {
			j.ended[id] = true
		} else if first && !readings[i].Server.Polled {
			j.heard[id] = j.run
		}
	}
}
