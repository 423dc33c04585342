package clustertime

// Timestamps ignore a clock that leaps, at least at first. If the leap turns out to be right, the cells that were stamped
// meanwhile look older than they are. This file keeps track of those timestamps, so that their cells get their full age.
//
// Invariant: a server whose own clock is a large leap ahead stamps no cell that has an age limit, unless etcd has a
// Suspicion that covers the timestamp. See clock.Follower.Unknown.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// suspectLeap is less than the leap at which a server waits, so the master sees every such leap too.
	suspectLeap = smallLeap / 2
	// unpublished is how long servers may have gone on after the last time that a leader published, if power was cut.
	unpublished = int64(2 * publishEvery / time.Microsecond)
	// newsDelay is far longer than a server that has its lease takes to hear of a new time.
	newsDelay = int64(time.Minute / time.Microsecond)
	// maxLeaps bounds the record that every server follows. The cells of earlier leaps go by their timestamps.
	maxLeaps = 16
	// maxHostsAhead bounds Suspicion.Ahead. One that is left is enough to keep the suspicion.
	maxHostsAhead = 16
)

// suspect begins a Suspicion when any clock is far ahead of the servers' timestamps, and ends it when the clocks have gone back.
func (j *judge) suspect(v votes) {
	s := &j.Suspicion
	latest := max(v.latest, slices.Max(v.heard))
	stamping := j.now
	if !j.quorum { // Until the votes are in, a server that agrees with the leader's clock goes by that.
		stamping = max(stamping, j.sample().Suggested)
	}
	ahead := latest-stamping > suspectLeap
	from := j.now
	if j.atLeast {
		from += unpublished
	}
	// A lone machine stamps cells with the lower bound, which is early by the whole outage.
	behind := j.atLeast && !j.several && j.clocks < j.Proven-smallLeap
	hosts := slices.DeleteFunc(strings.Fields(s.Ahead), func(host string) bool {
		wall, heard := v.byHost[host]
		return heard && wall-j.Proven-s.Lead <= suspectLeap
	})
	switch {
	case s.From == 0 && ahead:
		*s = registry.Suspicion{From: from, Lead: j.Lead}
	case s.From == 0 && behind:
		*s = registry.Suspicion{From: wholeMillisecond(j.now), Lead: j.Lead}
	case s.From == 0:
	case len(v.heard) >= v.machines && len(hosts) == 0 && latest-j.Proven-s.Lead <= suspectLeap && !ahead && !behind:
		*s = registry.Suspicion{}
	default: // The timestamps may have gone back.
		s.From, s.Lead = min(s.From, j.now+unpublished), min(s.Lead, j.Lead)
	}
	if u := &j.Uncounted; j.resuming && !j.quorum && !j.unknown() {
		if u.From == 0 {
			*u = registry.Suspicion{From: wholeMillisecond(j.firstNow), Lead: stamping - j.Proven}
		}
		u.Lead = min(u.Lead, stamping-j.Proven)
	}
	j.suspectSinceResuming(latest)
	for _, host := range slices.Sorted(maps.Keys(v.byHost)) {
		if v.byHost[host]-stamping > suspectLeap && len(hosts) < maxHostsAhead && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	s.Ahead = strings.Join(hosts, " ")
}

// suspectSinceResuming takes the first leap after a reboot, however late, to mean that the clocks have been behind since they started.
// If the machines were frozen instead, that only makes cells expire late.
func (j *judge) suspectSinceResuming(latest int64) {
	r, s := &j.Resumed, &j.Suspicion
	if j.resuming && !j.quorum && r.From == 0 { // Servers stamp cells before the votes are in, and this leader may not live to count them.
		*r, j.Slow, j.Unset = registry.Suspicion{From: wholeMillisecond(j.firstNow), Lead: j.Lead}, false, false
	}
	j.suspectUncounted(latest)
	if j.resuming && j.quorum && !j.unknown() && latest-j.now <= suspectLeap {
		// Unless timestamps have leapt since an earlier start, the clocks may have been behind since that.
		// If they surely or probably were, the leap may be this reboot's setting them.
		j.started = registry.Suspicion{From: wholeMillisecond(min(j.firstNow, j.now)), Lead: j.Lead}
		if j.Uncounted.From != 0 {
			j.started.From = min(j.started.From, j.Uncounted.From)
		}
		if r.From == 0 || j.Lead-r.Lead > suspectLeap && !j.Slow && !j.Unset {
			*r, j.Slow, j.Unset = j.started, false, false
		}
		j.resuming, j.Slow, j.Unset = false, j.Slow || j.bootedSlow, j.Unset || j.unset
	}
	if !j.resuming {
		j.Uncounted = registry.Suspicion{}
	}
	r.Lead, j.started.Lead = min(r.Lead, j.Lead), min(j.started.Lead, j.Lead)
	switch {
	case r.From == 0 || j.resuming && !j.Slow && !j.Unset:
	case latest-j.Proven-r.Lead <= suspectLeap:
		if j.quorum && !j.unset && !j.resuming && abs(j.clocks-j.now) <= suspectLeap { // A clock with a source shows that they were right.
			j.Unset = false
		}
	default:
		cover(s, *r)
	}
}

// suspectUncounted suspects the timestamps from before the votes, if a time shows that they were far behind.
func (j *judge) suspectUncounted(micros int64) {
	if u := j.Uncounted; u.From != 0 && micros-j.Proven-u.Lead > suspectLeap {
		cover(&j.Suspicion, registry.Suspicion{From: u.From + unpublished, Lead: u.Lead})
	}
}

// cover widens a suspicion, or begins it.
func cover(s *registry.Suspicion, other registry.Suspicion) {
	if s.From == 0 {
		*s = other
	}
	s.From, s.Lead = min(s.From, other.From), min(s.Lead, other.Lead)
}

// wholeMillisecond returns the timestamp that a server chooses at a time.
func wholeMillisecond(micros int64) int64 { return micros - micros%1000 }

// noteLeap must be called just before a time is taken as proven.
func (j *judge) noteLeap(to int64) {
	j.suspectUncounted(to)
	if to < j.Proven-smallLeap { // The leaps beyond it were wrong.
		j.Leaps = slices.DeleteFunc(slices.Clone(j.Leaps), func(leap clock.Leap) bool { return leap.From+leap.By > to })
	}
	if abs(to-j.Proven-j.Resumed.Lead) > suspectLeap {
		j.Resumed = registry.Suspicion{}
		// If a reboot brought that leap, it may have made up only a part of the error.
		if j.started.From != 0 && abs(to-j.Proven-j.started.Lead) <= suspectLeap {
			j.Resumed, j.Slow, j.Unset = j.started, false, j.unset
		}
	}
	j.Resumed.Lead, j.Uncounted.Lead, j.started = 0, 0, registry.Suspicion{}
	s := &j.Suspicion
	if s.From == 0 {
		return
	}
	ignoring := j.Proven + s.Lead // What timestamps would be, had they never followed.
	if to-ignoring <= suspectLeap {
		s.From, s.Lead = min(s.From, to), 0
		return
	}
	j.addLeap(clock.Leap{From: s.From, To: ignoring + newsDelay, By: to - ignoring})
	if s.Lead = 0; !j.moreToCome(to) {
		*s = registry.Suspicion{}
	}
}

func (j *judge) addLeap(leap clock.Leap) {
	j.Leaps = append(slices.Clip(j.Leaps), leap)
	j.Leaps = j.Leaps[max(len(j.Leaps)-maxLeaps, 0):]
}

// moreToCome reports whether some clock is far ahead even of a time. One that was ahead in an
// earlier term and has not been heard since may be, since nobody knows how far it has gone on.
func (j *judge) moreToCome(micros int64) bool {
	return j.latest-micros > suspectLeap || slices.ContainsFunc(strings.Fields(j.Suspicion.Ahead), func(host string) bool {
		origin, heard := j.origins[host]
		return !heard || origin+j.At.Elapsed.Microseconds()-micros > suspectLeap
	})
}

func (j *judge) noteOrigins(v votes) {
	if j.origins == nil {
		j.origins = map[string]int64{}
	}
	for host, wall := range v.byHost {
		j.origins[host] = wall - j.At.Elapsed.Microseconds()
	}
}
