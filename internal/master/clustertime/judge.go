package clustertime

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// These are in microseconds, like every time of day.
const (
	maxOffset = int64(clock.MaxOffset / time.Microsecond)
	// smallLeap is the largest difference that is made up with nobody's word for it. It
	// outlasts the reboot of a lone machine.
	smallLeap = int64(clock.LargeLeap / time.Microsecond)
	// longestOutage is the longest that a cluster is believed to have been switched off or
	// frozen, for the choice of timestamps. It is less than the error of a mistyped year.
	longestOutage = int64(180 * 24 * time.Hour / time.Microsecond)
	// confirmWithin is how exactly a person must give the time.
	confirmWithin = int64(10 * time.Minute / time.Microsecond)
)

const (
	// slewDivisor makes up a small leap by running the time a tenth faster or slower.
	slewDivisor = 10
	// agreeFor is how long the machines must agree on a large leap, or on the length of an outage. Clocks that are wrong
	// together at boot have that long to be corrected by NTP.
	agreeFor = 30 * time.Second
)

// votes is what the machines' wall clocks said at one moment.
type votes struct {
	heard    []int64          // One for each machine that answered, in ascending order. Never empty.
	machines int              // With those that did not.
	latest   int64            // Of any one node, which may differ from its machine's vote.
	byHost   map[string]int64 // The latest of each host that answered.
	own      int64            // The leader's.
	uptimes  []uptimeRange    // Of the nodes that answered, the leader first.
	servers  []serverClock    // Of the table servers among those.
	unset    bool             // No clock that has a source is near the median. See clock.Machine.Unset.
}

// near returns the votes that are at most so far from a time.
func (v votes) near(micros, within int64) []int64 {
	return slices.DeleteFunc(slices.Clone(v.heard), func(vote int64) bool { return abs(vote-micros) > within })
}

func (v votes) majority(n int) bool { return 2*n > v.machines }

// median takes, of two middle votes, the one that is closer to a time.
func median(sorted []int64, closeTo int64) int64 {
	low, high := sorted[(len(sorted)-1)/2], sorted[len(sorted)/2]
	if abs(high-closeTo) < abs(low-closeTo) {
		return high
	}
	return low
}

func abs(n int64) int64 { return max(n, -n) }

// judge decides what time it is. It does no I/O.
//
// Time is proven by elapsed time, by the agreement of most machines, or by a person. Only
// proven time expires anything. A wall clock that differs from it can only hold the watermark
// back, or move the timestamps that servers choose: see likely.
type judge struct {
	registry.Time

	inherited   bool          // The watermark is from a version that believed any clock, and has not been judged.
	resuming    bool          // A Gap has begun, and the clocks have not yet said what time it is.
	bootedSlow  bool          // While resuming, the clocks were earlier than the last timestamps.
	seemSlow    bool          // The last votes say so, however few they are.
	afterOutage bool          // The term began by resuming, even with its witnesses' word.
	lastBoots   []string      // Of the machines that were surely running when the last leader published, as in uptimeRange.
	lastNow     int64         // The cluster time when that leader last published.
	firstNow    int64         // The cluster time when this term began.
	earlierGap  bool          // The last term ended in a Gap.
	voted       bool          // This term has weighed votes.
	heldFor     time.Duration // How long the clocks have been a large leap ahead.
	agreeingFor time.Duration // How long the machines have agreed on one leap that needs agreeFor.
	setBacks    int           // How often the watermark has been set back.

	// lastProven and lastWitnesses are from the last term: see suspectPaused.
	lastProven    int64
	lastWitnesses map[string]int64
	// started is what Resumed would be if this term's outage had replaced it, until a time is adopted.
	started registry.Suspicion
	// origins has, for each host that this term has heard, its last clock less the leader's uptime.
	origins map[string]int64

	// The rest is as of the last votes, and advances with Proven.
	clocks  int64 // Their median.
	own     int64 // The leader's.
	latest  int64 // Of any one node.
	now     int64 // The cluster time. Invariant: it is at least Proven.
	atLeast bool  // It may be much later than now.
	quorum  bool  // Most of the machines were heard.
	second  bool  // Another machine than the leader's was heard.
	agreed  bool  // Most of the machines, and at least two, are near clocks.
	unset   bool  // As in votes.
	several bool  // There is more than one machine, so the clocks may yet prove a leap with no person.
}

// resume returns a judge that continues from what was last published.
func resume(last registry.Time, at clock.Uptime) *judge {
	j := &judge{Time: last, inherited: last.Proven == 0, earlierGap: last.Gap, lastBoots: runningAt(last), lastNow: last.Proven + last.Lead}
	j.resuming = last.Uncounted.From != 0
	j.lastProven, j.lastWitnesses = lastPublished(last), last.Witnesses
	j.advance(at)
	j.Proven = max(j.Proven, j.Watermark)
	return j
}

// advance lets time pass until a reading of the uptime.
func (j *judge) advance(to clock.Uptime) {
	elapsed, known := to.Since(j.At)
	j.At = to
	j.Gap = j.Gap || !known
	j.resuming = j.resuming || !known && !j.inherited
	j.Proven += elapsed.Microseconds()
	j.clocks += elapsed.Microseconds()
	j.own += elapsed.Microseconds()
	j.latest += elapsed.Microseconds()
	j.now += elapsed.Microseconds()
}

// weigh takes votes that are as of j.At. The last were taken so long before.
func (j *judge) weigh(v votes, after time.Duration) {
	first := !j.voted
	if first {
		j.catchUp(v)
		j.voted, j.afterOutage = true, j.resuming
	}
	j.suspectPaused(v, first)
	expected := j.clocks
	j.clocks, j.own, j.latest = median(v.heard, j.Proven), v.own, v.latest
	j.noteOrigins(v)
	j.quorum = v.majority(len(v.heard))
	j.several, j.second, j.unset = v.machines > 1, len(v.heard) > 1, v.unset
	backers := len(v.near(j.clocks, maxOffset))
	agreed := backers >= 2 && v.majority(backers)
	j.agreed = agreed
	steady := v.near(j.Proven, maxOffset)
	leap := j.clocks - j.Proven
	j.seemSlow = j.resuming && (leap < j.Lead-maxOffset || j.bootedTooSoon(v))
	j.bootedSlow = j.bootedSlow || j.quorum && j.seemSlow
	if j.afterOutage && !j.resuming && j.quorum && j.Resumed.From != 0 && j.bootedTooSoon(v) { // By a machine that has answered late.
		j.Slow = true
	}

	if leap > smallLeap {
		j.heldFor += after
	} else {
		j.heldFor = 0
	}
	if abs(j.clocks-expected) > maxOffset { // What they agreed on was another time.
		j.agreeingFor = 0
	}
	// While no time has gone unmeasured, one clock that has not leapt outweighs all that have.
	if agreed && (j.Gap && leap > maxOffset || leap > smallLeap && len(steady) == 0) {
		j.agreeingFor += after
	} else {
		j.agreeingFor = 0
	}

	switch {
	case j.inherited && j.Watermark == 0: // The cluster is new, so no time has gone unmeasured.
		j.adopt(j.clocks)
		j.resuming = v.unset // But such clocks may be as slow as after an outage.
	case j.inherited && v.machines == 1 && leap < -smallLeap:
		j.adopt(j.clocks)
	case agreed && !j.Agreed && leap < 0: // The time has rested on one machine's word, and going back deletes nothing.
		j.adopt(j.clocks)
	case agreed && j.Gap && 0 <= leap && leap <= maxOffset, j.agreeingFor > agreeFor:
		j.adopt(j.clocks)
	case j.quorum && j.Gap && leap > maxOffset && j.clocks-j.witnessed(v) <= maxOffset: // A witness has answered late.
		j.adopt(j.clocks)
	case 2*len(steady) >= len(v.heard):
		j.clocks = median(steady, j.Proven)
		if j.quorum {
			j.Proven = j.clocks
		}
		j.Gap = j.Gap && !v.majority(len(steady))
	case j.quorum && abs(leap) <= smallLeap:
		slew := after.Microseconds() / slewDivisor
		j.Proven += min(max(leap, -slew), slew)
	}
	j.inherited = false
	j.Agreed = j.Agreed || agreed && abs(j.clocks-j.Proven) <= maxOffset

	j.chooseNow(v)
	if first {
		j.firstNow = j.now
	}
	j.suspect(v)
	j.recordWitnesses(v)
}

// chooseNow sets the cluster time. It keeps the lead that it has over proven time until the
// clocks go back, and judges each new leap from there: unconfirmed outages add up.
func (j *judge) chooseNow(v votes) {
	if !j.Gap && len(v.near(j.Proven, maxOffset)) > 0 {
		j.Lead = 0
	}
	if j.quorum {
		j.Lead = min(j.Lead, max(j.clocks-j.Proven, 0))
	}
	j.atLeast = j.Gap
	if likely, ok := j.likely(v); ok && j.plausible(likely) {
		j.Lead, j.atLeast = likely-j.Proven, false
	}
	j.now = j.Proven + j.Lead
}

// plausible reports whether one more outage could explain a time.
func (j *judge) plausible(micros int64) bool {
	return j.Proven <= micros && micros <= j.Proven+j.Lead+longestOutage
}

// sample returns the cluster time, for a server.
func (j *judge) sample() clock.Sample {
	s := clock.Sample{Micros: j.now, AtLeast: j.atLeast, Unknown: j.unknown(), Disputed: j.disputed()}
	// A server that agrees may be on the leader's machine. So once others are heard, it is for them to back a large leap.
	if j.atLeast && j.plausible(j.own) && (!j.second || j.own-j.now <= suspectLeap) {
		s.Suggested = j.own
	}
	if pending := j.pending(); pending-j.Proven > maxOffset {
		s.Pending = pending
	}
	return s
}

// pending returns a time that may have come without proof. A read waits for a cell that has expired by it.
// Unless the clocks agree, that lasts until they are set, the lead is made up, or a person confirms the time.
func (j *judge) pending() int64 {
	unmeasured := j.atLeast && (j.afterOutage || j.earlierGap) // In a mere failover, one wrong clock must stop no read.
	switch {
	case j.Gap && j.agreed && j.clocks-j.Proven > maxOffset: // This lasts for agreeFor at most.
		return j.clocks
	case unmeasured && j.clocks < j.Proven-smallLeap: // The clocks are surely wrong, so nothing bounds the outage.
		return max(j.latest, j.now+longestOutage)
	case unmeasured: // Any one clock may be the right one.
		return max(j.latest, j.now)
	case j.held() && (!j.several || j.agreeingFor > 0): // Every uptime may have stood still.
		return j.clocks
	case j.Gap:
		return j.now
	}
	return 0
}

// unknown reports whether an outage has left only a lower bound on the time, and the clocks
// offer nothing better that is plausible. They may prove a much later time at any moment,
// and cells that were stamped with the lower bound would then expire.
func (j *judge) unknown() bool {
	far := j.clocks < j.Proven-smallLeap || j.clocks > j.Proven+j.Lead+longestOutage
	return j.atLeast && j.several && far
}

// likely returns a time that is not proven, but is good enough for timestamps. One that is
// too late deletes nothing, whereas one that is too early makes its cell expire too soon.
func (j *judge) likely(v votes) (micros int64, ok bool) {
	backed := len(v.near(j.clocks, maxOffset)) >= 2
	switch {
	case j.Gap && backed, j.agreeingFor > 0, v.machines == 1 && j.heldFor > agreeFor:
		return j.clocks, true
	case j.Gap && j.quorum:
		// If any clock is right, the earliest that is possible is not too late. But it may be alone in being wrong that
		// way, and timestamps cannot come back from a leap. So where there are other machines, one must be near it.
		i, _ := slices.BinarySearch(v.heard, j.Proven-maxOffset)
		if i < len(v.heard) && (!j.several || v.heard[i]-j.Proven-j.Lead <= smallLeap || len(v.near(v.heard[i], suspectLeap)) >= 2) {
			return v.heard[i], true
		}
	}
	return 0, false
}

// adopt takes a time as proven. Nothing else can move the watermark back.
func (j *judge) adopt(micros int64) {
	j.noteLeap(micros)
	j.Proven, j.clocks, j.now = micros, micros, micros
	j.Lead, j.Gap, j.atLeast = 0, false, false
	j.heldFor, j.agreeingFor = 0, 0
	j.Witnesses = nil // They may have been given a time that was wrong.
	if j.Watermark > micros+maxOffset {
		j.Watermark = micros
		j.setBacks++
	}
}

// confirm adopts the time of the clocks that are near the one that a person gave, and
// reports whether they are at least half of those heard. The person may have read the time off the one clock that is wrong.
func (j *judge) confirm(v votes, given int64) bool {
	right := v.near(given, confirmWithin)
	if 2*len(right) < len(v.heard) {
		return false
	}
	j.latest, j.Suspicion.Ahead = v.latest, ""   // A person outweighs the clocks that are not heard.
	j.suspectSinceResuming(median(right, given)) // The clocks may have been set since they were last read.
	j.adopt(median(right, given))
	j.Resumed, j.Uncounted, j.resuming, j.Unset = registry.Suspicion{}, registry.Suspicion{}, false, false
	j.recordWitnesses(v)
	return true
}

// record returns what the next leader goes on from. If this one never hears most clocks, those that it has heard must do.
func (j *judge) record() registry.Time {
	t := j.Time
	if j.resuming && !j.quorum {
		t.Slow, t.Unset = t.Slow || j.seemSlow, t.Unset || j.unset
	}
	return t
}

// raiseWatermark brings the watermark up to j.At.
func (j *judge) raiseWatermark() {
	j.Watermark = max(j.Watermark, j.due())
}

// due returns the time by which cells may expire as of j.At.
func (j *judge) due() int64 { return min(j.Proven, j.clocks) }

// held reports whether the clocks are so far ahead that expiry is waiting for proof.
func (j *judge) held() bool { return j.clocks-j.Proven > smallLeap }

// disputed reports whether the clocks say that cells are expiring too soon, or that the
// timestamps being chosen are far in the future.
func (j *judge) disputed() bool {
	return j.quorum && (j.Watermark-j.clocks > 2*maxOffset || j.Proven-j.clocks > smallLeap)
}
