package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/meta/registry"
)

// A new leader has not measured the time since the last one published. But a machine that has not rebooted since then has,
// with its uptime, which nobody can set. Such a machine is a witness: see registry.Time.Witnesses.

// maxWitnesses bounds a record that is written twice a second. Masters come first, so this leaves room for other machines.
const maxWitnesses = 8

// uptimeRange bounds a machine's uptime at one moment, in microseconds. The bounds differ by the time that the reading took.
type uptimeRange struct {
	boot        string // With the host, since virtual machines that were cloned share a boot ID.
	least, most int64
}

// witnessed returns the latest time that the witnesses prove to have come, or zero. In case an uptime
// has leapt after all, it is no later than the clocks.
func (j *judge) witnessed(v votes) (micros int64) {
	for _, u := range v.uptimes {
		if booted, ok := j.Witnesses[u.boot]; ok {
			micros = max(micros, booted+u.least)
		}
	}
	return min(micros, median(v.heard, j.Proven))
}

// catchUp lets the time pass that the witnesses have measured since the last term. It takes a term's first votes:
// no server has had a sample yet, so no timestamp has ignored that time.
//
// After an earlier Gap they may have measured that too, which timestamps have either followed or ignored.
// If a Suspicion says that they ignored it, it is left for weigh to take as a leap.
func (j *judge) catchUp(v votes) {
	witnessed := j.witnessed(v)
	j.suspectUncounted(witnessed)
	if j.Gap && witnessed != 0 && (!j.earlierGap || j.Suspicion.From == 0) {
		if j.earlierGap {
			passed := max(witnessed-j.Proven, 0)
			j.Lead, j.Uncounted.Lead = max(j.Lead-passed, 0), max(j.Uncounted.Lead-passed, 0)
		}
		j.Proven = max(j.Proven, witnessed)
		j.resuming = j.resuming && j.earlierGap
	}
}

// runningAt returns the boots of some machines that were running when a record was published.
func runningAt(t registry.Time) []string {
	if t.Gap {
		return append(slices.Clip(t.Heard), t.At.Boot)
	}
	return append(slices.Collect(maps.Keys(t.Witnesses)), t.At.Boot)
}

// bootedTooSoon reports whether, by the clocks, a machine that was running at the last publication had booted again before it.
// Clocks that start from a saved time do that, though they may have passed that publication by the time a master leads.
func (j *judge) bootedTooSoon(v votes) bool {
	return slices.ContainsFunc(v.uptimes, func(u uptimeRange) bool {
		host, _, _ := strings.Cut(u.boot, " ")
		early := j.lastNow - (j.clocks - u.least)
		ran := slices.ContainsFunc(j.lastBoots, func(boot string) bool { return strings.HasPrefix(boot, host+" ") })
		// One that has been up for much longer is another machine, which has taken the address over.
		return ran && !slices.Contains(j.lastBoots, u.boot) && maxOffset < early && early <= smallLeap
	})
}

// recordWitnesses replaces the map, which a publication may be reading.
func (j *judge) recordWitnesses(v votes) {
	next := map[string]int64{}
	for _, u := range v.uptimes {
		if _, seen := next[u.boot]; !seen && len(next) < maxWitnesses {
			next[u.boot] = j.Proven - u.most
		}
	}
	j.Heard = nil
	if j.Gap { // The old witnesses may yet prove a later time.
		j.Heard = slices.Sorted(maps.Keys(next))
		for _, boot := range j.latestWitnesses() {
			if booted, heard := next[boot]; heard {
				next[boot] = max(booted, j.Witnesses[boot])
			} else if len(next) < 2*maxWitnesses {
				next[boot] = j.Witnesses[boot]
			}
		}
	}
	j.Witnesses = next
}

// latestWitnesses lists those that booted last first. A lone machine's Gap can last through any number of reboots.
func (j *judge) latestWitnesses() []string {
	return slices.SortedFunc(maps.Keys(j.Witnesses), func(a, b string) int {
		return cmp.Or(cmp.Compare(j.Witnesses[b], j.Witnesses[a]), cmp.Compare(a, b))
	})
}
