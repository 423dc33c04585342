package clustertime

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

// These are in microseconds, like every time of day and run count.
const (
	second    = int64(time.Second / time.Microsecond)
	maxOffset = int64(clock.MaxOffset / time.Microsecond)
	// maxSilence is clock.MaxSilence.
	maxSilence = int64(clock.MaxSilence / time.Microsecond)
	// agreeWithin is how near their median most clocks must be for it to count.
	agreeWithin = 5 * 60 * second
	// agreeFor is how long they must be ahead of a running cluster. A timestamp that followed them in error would outrank later cells.
	agreeFor = 30 * second
	// leastMove is the least difference that is worth a step. A smaller one is drift, and the run count takes it up.
	leastMove = second / 4
	// driftDivisor bounds that to 200 parts in a million, twice the error of a poor crystal.
	driftDivisor = 5000
	// longestMove is the furthest that the time goes from where it has been, without a person. It is less than the error of a mistyped year.
	longestMove = 180 * 24 * 3600 * second
	// After an outage, timestamps wait votesWait for the clocks to be read, and for NTP until a machine has been up for ntpWithin.
	// Among several machines the wait for NTP ends after agreeFor.
	votesWait = 10 * second
	ntpWithin = 60 * second
	// confirmWithin is how exactly a person must give the time.
	confirmWithin = 10 * 60 * second
)

// maxWitnesses bounds a record that is written twice a second. The masters' machines come first.
// Servers' machines leave room for storeWitnesses: a leader waits for a silent storage node, and not for a server that has lost its lease.
const maxWitnesses, storeWitnesses = 16, 4

// judge keeps the run count, and decides what to publish. It does no I/O.
type judge struct {
	unwitnessed bool // No machine could say how long ago the last term ended.

	registry.Time
	published clock.Record      // The latest that etcd is known to have.
	sighting  registry.Sighting // From before the election.

	run    int64 // The run count
	uptime int64 // at this uptime of the leader's.
	began  int64 // The run count when the term did.
	// inherited is the run count up to which the servers had vouched to the last leader.
	inherited int64

	offset    int64 // What the next record is to have.
	waitUntil int64 // Likewise.
	ignored   int64 // How far they are from it, if that is too far to follow.
	weighed   int64 // The run count at the last readings, or zero.
	checked   int64 // That at which they began. This leader may have been paused since, together with a server.
	lead      int64 // The run count less the uptime, after them.

	// heard is clock.Record.Heard for each server that is not fenced.
	heard   map[ids.Incarnation]int64
	paces   map[ids.Incarnation]pace
	doubts  map[ids.Incarnation]doubt
	fencing int64 // The run count at which a server was last about to be fenced.
	// The next record gets a step of these kinds, unless it has one at this run count or later.
	silenceAt, expireAt int64
	lapses              []clock.Lapse // It gets a clock.Pause for those that it does not cover.
}

// resume returns a judge that goes on from what was last published. The wall clock counts only in a new cluster.
func resume(last clock.Record, t registry.Time, own reading) *judge {
	j := &judge{Time: t, published: last, run: last.Run, uptime: own.Uptime.Elapsed.Microseconds()}
	j.heard, j.paces = map[ids.Incarnation]int64{}, map[ids.Incarnation]pace{}
	j.doubts, j.inherited = map[ids.Incarnation]doubt{}, last.Heard
	j.lapses, j.Left, j.Lapses = t.Lapses, false, nil
	for _, id := range t.Silent {
		j.heard[id], j.fencing = j.inherited, last.Run // It may be sealed by now.
	}
	for boot, servers := range t.Servers {
		for _, id := range servers {
			if lead, known := t.Witnesses[boot]; known {
				j.paces[id] = pace{boot: boot, lead: lead}
			}
		}
	}
	j.offset = last.Offset() + t.OldLead
	if last.Run == 0 {
		j.run, j.published.Heard, j.inherited = own.Wall, own.Wall, own.Wall
	} else if last.VouchedFrom == 0 && last.Run-last.Heard > maxSilence {
		// A leader before cluster version 5 may have fenced the silent server, and not lived to record that.
		j.silenceAt = last.Run + 1
	}
	return j
}

func (j *judge) now() int64 { return j.run + j.offset }

// advance lets time pass until an uptime of the leader's.
func (j *judge) advance(uptime time.Duration) {
	j.run += max(uptime.Microseconds()-j.uptime, 0)
	j.uptime = uptime.Microseconds()
}

// round is a reading of every node.
type round struct {
	readings []reading
	unfenced []ids.Incarnation // The servers that could write at some time during it.
	volumes  [][]string        // The names of each volume's storage nodes.
}

// weigh takes a round.
func (j *judge) weigh(round round) {
	readings := round.readings
	first, v := j.weighed == 0, j.votesOf(readings)
	waited := j.run < j.waitUntil
	if first {
		j.lead = j.run - j.uptime
		j.dropWitnessesAheadOfServers(readings)
	}
	witnessed := j.catchUp(readings, v, first, waited)
	if first {
		if stood := j.countCandidacy(v); !witnessed || !j.Gap || j.Resumed == 0 {
			j.Resumed = j.run - stood
		}
		j.unwitnessed = !witnessed
		j.began, j.Gap = max(j.run, j.published.Term+1), j.Gap || !witnessed && j.published.Run != 0
	}
	j.hear(round, first, waited)

	paused := max(j.run-j.uptime-j.lead, 0) // For how long this leader may have been. The time between terms looks the same.
	waited = j.Gap && (first || waited)
	if j.waitUntil = 0; waited && !v.quorum {
		j.waitUntil = max(j.began+votesWait, j.run+v.ntpLeft)
	}
	if v.agreed {
		j.follow(v)
	} else if v.quorum || !first {
		j.Differs, j.ignored = 0, 0
	}
	j.recordWitnesses(readings, paused)
	j.weighed, j.checked, j.lead = j.run, j.runWhenAsked(readings[0]), j.run-j.uptime
}

// dropWitnessesAheadOfServers is for a record in which servers from before cluster version 5 have vouched for one another. They may all have been
// paused together, and have stamped cells since. So only their own machines can then prove that more time has passed.
func (j *judge) dropWitnessesAheadOfServers(readings []reading) {
	if j.Heard == 0 || j.Heard >= j.published.Heard {
		return
	}
	agrees := map[string]bool{}
	for _, r := range readings {
		if r.heard {
			agrees[r.boot()] = j.witnessedBy(r) <= j.run+maxOffset
		}
	}
	j.Witnesses = maps.Clone(j.Witnesses)
	maps.DeleteFunc(j.Witnesses, func(boot string, _ int64) bool { return !agrees[boot] && len(j.Servers[boot]) == 0 })
}

// catchUp adds the time that other machines have run for and this leader has not counted: that since the last term, or
// for which its own machine was paused. In case an uptime has leapt, it goes no further than the latest wall clock.
// It reports whether any machine has run all along.
func (j *judge) catchUp(readings []reading, v votes, first, waited bool) (witnessed bool) {
	var run int64
	for _, r := range readings {
		run = max(run, j.witnessedBy(r))
		if (first || waited) && r.heard && r.Server.Run > j.published.Run+maxOffset { // One that has just started has only that record to go by.
			run = max(run, r.Server.Run-r.Server.Surplus()+j.uptime-r.answered)
		}
	}
	if gain := min(run-j.run, v.latest-j.now()); gain > maxOffset/2 || (first || waited) && gain > 0 {
		j.run += gain
		switch {
		case first:
		case waited: // No timestamp has the earlier count yet. A server that was told of it must now answer for itself.
			for _, r := range readings {
				if !r.superseded {
					delete(j.paces, r.incarnation)
				}
			}
		default:
			j.allowForOwnPause(gain)
		}
	}
	return slices.ContainsFunc(readings, func(r reading) bool { return j.witnessedBy(r) != 0 })
}

// countCandidacy makes the run count include the time for which this master has waited to lead, and returns that time.
// It is zero if servers have vouched to another leader meanwhile, whose count may have lacked it.
func (j *judge) countCandidacy(v votes) (stood int64) {
	if !j.sighting.Holds(j.published) {
		return 0
	}
	stood = time.Since(j.sighting.At).Microseconds()
	j.run += max(min(j.sighting.Run+stood-j.run, v.latest-j.now()), 0)
	return stood
}

// allowForOwnPause follows a gain of the run count. Servers that were paused with this leader have vouched by its count since the last readings.
func (j *judge) allowForOwnPause(gain int64) {
	j.noteLapse(clock.Lapse{From: j.checked - covered, To: j.run, By: gain})
}

// witnessedBy returns the run count by a node's uptime, or zero if its machine is no witness.
func (j *judge) witnessedBy(r reading) int64 {
	booted, known := j.Witnesses[r.boot()]
	if !known { // As Registry.Time names the leader's machine of a record that had no witnesses.
		booted, known = j.Witnesses[r.Uptime.Boot]
	}
	if r.heard && known {
		return booted + r.Uptime.Elapsed.Microseconds() + j.uptime - r.answered
	}
	return 0
}

// recordWitnesses replaces the maps, which a publication may be reading. It keeps a silent witness only while timestamps wait:
// the time that one proves later may have passed before the cells that were stamped meanwhile, and must not add to their age.
//
// A reading may be from before a pause of this leader. Its witness is not credited with that pause, or it would prove it a second time.
// The leader's own uptime can prove no such pause.
func (j *judge) recordWitnesses(readings []reading, paused int64) {
	next, servers, hosts := map[string]int64{}, map[string][]ids.Incarnation{}, map[string]bool{}
	next[readings[0].boot()] = j.runWhenAsked(readings[0]) - readings[0].Uptime.Elapsed.Microseconds()
	enlist := func(r reading) {
		if _, listed := next[r.boot()]; r.heard && !listed && len(next) < maxWitnesses {
			lead := j.runWhenAsked(r) - r.Uptime.Elapsed.Microseconds()
			next[r.boot()] = min(lead, max(lead-paused, j.Witnesses[r.boot()]))
		}
	}
	for _, r := range readings {
		if r.incarnation == 0 || len(next) < maxWitnesses-storeWitnesses {
			enlist(r)
		}
	}
	for _, r := range readings {
		enlist(r)
		if host := registry.HostOf(r.addr); !hosts[host] {
			hosts[host] = r.heard
		}
	}
	for _, boot := range slices.Sorted(maps.Keys(j.Witnesses)) {
		host, _, _ := strings.Cut(boot, " ")
		if heard, member := hosts[host]; member && !heard && j.waitUntil != 0 && len(next) < maxWitnesses {
			next[boot] = j.Witnesses[boot]
		}
	}
	for _, id := range slices.Sorted(maps.Keys(j.heard)) { // A server that has died stays until it is fenced.
		p := j.paces[id]
		if lead, listed := next[p.boot]; listed && p.lead >= lead-tolerance {
			servers[p.boot] = append(servers[p.boot], id)
		}
	}
	for boot, its := range servers { // The next leader takes this for their pace.
		for _, id := range its {
			next[boot] = min(next[boot], j.paces[id].lead)
		}
	}
	j.Witnesses, j.Servers = next, servers
}

// follow moves the time to that on which most clocks agree.
func (j *judge) follow(v votes) {
	by := v.median - j.now()
	if j.ignored = 0; !j.plausible(j.offset+by) && (j.Agreed || v.backers < 2) {
		j.Differs, j.ignored = 0, by
		return
	}
	if j.Differs == 0 || abs(by-j.DiffersBy) > maxOffset {
		j.Differs, j.DiffersBy = j.run, by
	}
	switch {
	case abs(by) <= leastMove+v.blur:
		if j.Differs = 0; j.weighed != 0 {
			drift := (j.run - j.weighed) / driftDivisor
			j.run += min(max(by, -drift), drift)
		}
	case j.Gap || by < -maxOffset || j.run-j.Differs >= agreeFor:
		j.offset, j.Differs = j.offset+by, 0
	default:
		return
	}
	j.Gap, j.Agreed = false, j.Agreed || v.backers >= 2
}

// plausible reports whether an offset is within longestMove of any that the cluster has had.
func (j *judge) plausible(offset int64) bool {
	near := func(s clock.Step) bool { return abs(offset-s.Offset) <= longestMove }
	return near(clock.Step{}) || near(clock.Step{Offset: j.offset}) || slices.ContainsFunc(j.published.Steps, near)
}

// confirmed returns the offset of the clocks that are near the time that a person gave, and whether they are at
// least half of those heard. The person may have read the time off the one clock that is wrong.
func (j *judge) confirmed(v votes, given int64) (offset int64, ok bool) {
	right := near(v.heard, given, confirmWithin)
	if 2*len(right) < len(v.heard) {
		return 0, false
	}
	if by := median(right, given) - j.now(); abs(by) > leastMove+v.blur {
		return j.offset + by, true
	}
	return j.offset, true
}

// next returns the record that is to replace the one in etcd. Servers advance that while no master does.
// A step takes its run count only here, so that no record with a later one can lack it. Its Heard is at most maxHeard.
func (j *judge) next(old clock.Record, maxHeard int64) clock.Record {
	if old.Run != 0 {
		j.published = old
	}
	old = j.published
	if gain := old.Run + 1 - j.run; gain > 0 { // That much of a move forward is explained after all.
		j.run, j.offset = j.run+gain, max(j.offset-gain, min(j.offset, old.Offset()))
		if old.Term == j.began && gain > tolerance {
			j.allowForOwnPause(gain)
		}
	}
	next := clock.Record{Run: j.run, Heard: min(j.run, maxHeard, j.checked), Term: j.began, WaitUntil: j.waitUntil, History: old.History}
	next.StrictFrom, next.VouchedFrom = cmp.Or(old.StrictFrom, next.Run), cmp.Or(old.VouchedFrom, next.Run)
	for _, heard := range j.heard {
		next.Heard = min(next.Heard, heard)
	}
	if next.Heard < old.Heard || j.waitUntil != 0 { // A witness may yet show that the servers were behind.
		next.Heard = old.Heard
	}
	if old.RollCall.Heard > next.Heard {
		next.RollCall = old.RollCall
	}
	j.Heard, j.Silent = next.Heard, j.silent()

	add := func(kind clock.StepKind, offset int64) { next.AddStep(kind, offset, old) }
	if j.silenceAt > old.Last(clock.Silence) {
		j.silenceAt = min(j.silenceAt, next.Run)
		add(clock.Silence, old.Offset())
	}
	if j.lapses = slices.DeleteFunc(j.lapses, old.Covers); next.AddPause(j.lapses, old) {
		next.Fold()
	}
	if j.offset != old.Offset() {
		add(clock.Move, j.offset)
		next.FoldMoves(old)
	} else {
		next.AddKnown(old)
	}
	if j.expireAt > old.Last(clock.Expire) {
		j.expireAt = min(j.expireAt, next.Run)
		add(clock.Expire, j.offset)
	}
	return next
}

// routine reports whether a record differs from the one before only in ways that a server may publish.
func (j *judge) routine(old, next clock.Record) bool {
	return old.VouchedFrom != 0 && next.Term == old.Term && next.WaitUntil == old.WaitUntil &&
		next.Offset() == old.Offset() && next.Last(clock.Expire) == old.Last(clock.Expire) && next.Last(clock.Silence) == old.Last(clock.Silence)
}

func abs(n int64) int64 { return max(n, -n) }
