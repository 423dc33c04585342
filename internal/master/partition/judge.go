package partition

import (
	"cmp"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
)

// probeResult is one attempt to reach a server.
type probeResult struct{ from, to ids.Incarnation }

// round is what all the attempts came to.
type round struct {
	servers    int
	catalogers map[ids.Incarnation]bool
	missed     map[probeResult]bool // False for those that got through.

	sound         int                        // The rounds in a row, up to this one, in which every call was answered.
	lacking       map[ids.Incarnation]string // What a server needs and misses, though most others do not.
	missesANode   bool                       // The leader misses a running storage node.
	missesStorage bool                       // The leader reaches too few nodes of a volume for a seal.
}

// judge returns the servers that are cut off, and how.
//
// It takes two callers, and most of those who tried, to find a server unreachable.
// One that cannot reach the catalog when most can is no use either, since it cannot
// flush, and its word on others does not count. So a bad observer harms only itself.
// If most servers seem cut off, fencing would cure nothing.
func (r round) judge() map[ids.Incarnation]string {
	lost := r.missedByMost(nil)
	if 2*len(lost) > r.servers {
		return nil
	}
	maps.DeleteFunc(lost, func(id ids.Incarnation, _ string) bool { return !r.catalogers[id] })
	if len(lost) > 0 {
		return r.lostWith(lost)
	}
	lost = r.missingTheCatalog()
	maps.Copy(lost, r.missedByMost(lost))
	for id, lack := range r.lacking {
		if lack != "" && lost[id] == "" {
			lost[id] = lack
		}
	}
	if 2*len(lost) > r.servers {
		return nil
	}
	return lost
}

// lostWith adds to some lost owners of the catalog the servers that are cut off with them. A caller that
// differs from most about any owner is on the wrong side of the cut, so its word does not count.
func (r round) lostWith(catalogers map[ids.Incarnation]string) map[ids.Incarnation]string {
	beyond := maps.Clone(catalogers)
	for s, missed := range r.missed {
		if r.catalogers[s.to] && s.from != theMaster && missed != (catalogers[s.to] != "") {
			beyond[s.from] = "it is beyond the cut"
		}
	}
	lost := r.missedByMost(beyond)
	if maps.Copy(lost, catalogers); 2*len(lost) > r.servers {
		return catalogers
	}
	return lost
}

// missingTheCatalog blames one side of each cut. Two owners of the catalog can miss each
// other, and then the one that fewer miss, or else the older, is taken to be sound.
func (r round) missingTheCatalog() map[ids.Incarnation]string {
	missedBy := map[ids.Incarnation][]ids.Incarnation{}
	for s, missed := range r.missed {
		if missed && r.catalogers[s.to] && s.from != theMaster {
			missedBy[s.to] = append(missedBy[s.to], s.from)
		}
	}
	lost := map[ids.Incarnation]string{}
	for _, cataloger := range slices.SortedFunc(maps.Keys(missedBy), func(a, b ids.Incarnation) int {
		return cmp.Or(len(missedBy[a])-len(missedBy[b]), cmp.Compare(a, b))
	}) {
		if lost[cataloger] == "" {
			for _, id := range missedBy[cataloger] {
				lost[id] = "it cannot reach the catalog, which others can"
			}
		}
	}
	return lost
}

func (r round) missedByMost(ignored map[ids.Incarnation]string) map[ids.Incarnation]string {
	tries, misses := map[ids.Incarnation]int{}, map[ids.Incarnation]int{}
	for s, missed := range r.missed {
		if ignored[s.from] == "" {
			if tries[s.to]++; missed {
				misses[s.to]++
			}
		}
	}
	lost := map[ids.Incarnation]string{}
	for id, n := range misses {
		if n >= 2 && 2*n > tries[id] {
			lost[id] = "most of the nodes that call it get no answer"
		}
	}
	return lost
}

// reachedByMost goes by the other servers' calls. The leader's takes longer, since it waits for the server's own.
func (r round) reachedByMost(id ids.Incarnation) bool {
	lead := 0
	for s, missed := range r.missed {
		if s.to != id || s.from == theMaster {
			continue
		}
		if lead++; missed {
			lead -= 2
		}
	}
	return lead > 0
}

// blind reports whether the leader misses nodes without which it can recover no server.
func (r round) blind(cutOff map[ids.Incarnation]string) bool {
	silent := 0
	for s, missed := range r.missed {
		if missed && s.from == theMaster && cutOff[s.to] == "" {
			if silent++; r.catalogers[s.to] {
				return true
			}
		}
	}
	return 2*silent > r.servers || r.missesStorage
}

// strandedCatalogers returns the owners of the catalog that the leader has missed for reachRounds, unless it has
// no way to most servers. It has one to those that are relayed.
func (r round) strandedCatalogers(missedFor map[ids.Incarnation]int, relayed int) (stranded []ids.Incarnation) {
	if 2*(len(missedFor)-relayed) > r.servers {
		return nil
	}
	for id, rounds := range missedFor {
		if r.catalogers[id] && rounds >= reachRounds {
			stranded = append(stranded, id)
		}
	}
	return stranded
}

// suspicion is what the rounds have had against one name.
type suspicion struct {
	why     string
	strikes int // Rounds that found it cut off, in a row until there were reachRounds.
	sound   int // Rounds since the last of those.
}

// after returns the suspicion that a verdict leaves. A pardon takes as long as a fence
// did, since a round in which the catalog is away has nothing to tell of the others.
func (s suspicion) after(verdict string) suspicion {
	if verdict != "" {
		return suspicion{why: verdict, strikes: s.strikes + 1}
	}
	if s.sound++; s.strikes < reachRounds || s.sound == reachRounds {
		return suspicion{}
	}
	return s
}
