package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
)

const (
	// Rounds must agree in a row, which takes 8 to 25 s. That outlasts a lease, so no vote is about a server that has merely died.
	Rounds = 5
	// Leader stands for the leader among those who call.
	Leader ids.Incarnation = 0
)

// Probe is one attempt to reach a server.
type Probe struct{ From, To ids.Incarnation }

// Round is what some attempts came to, in which every server has called a few others and the owners of the catalog.
type Round struct {
	Servers    int
	Catalogers map[ids.Incarnation]bool
	Missed     map[Probe]bool             // False for those that got through.
	Lacking    map[ids.Incarnation]string // What a server needs and misses, though most others do not.
	// MissesStorage says that the leader reaches too few nodes of a volume for a seal.
	MissesStorage bool
}

// Vote counts a round, which is on some peers. It returns those that have been cut off for Rounds rounds, each with the
// number of rounds beyond that, and whether the leader misses nodes without which it can recover no server.
func (j *Judge) Vote(r Round, peers []Peer) (cutOff map[ids.Incarnation]int, blind bool) {
	verdicts, before := r.judge(), j.suspicions
	j.suspicions, cutOff = map[string]suspicion{}, map[ids.Incarnation]int{}
	for _, p := range peers {
		s := before[p.Name].after(verdicts[p.ID])
		if j.suspicions[p.Name] = s; s.sound == 0 && s.strikes >= Rounds {
			cutOff[p.ID] = s.strikes - Rounds
		}
	}
	return cutOff, r.blind(verdicts)
}

// judge returns the servers that are cut off, and how.
//
// It takes two callers, and most of those who tried, to find a server unreachable.
// One that cannot reach the catalog when most can is no use either, since it cannot
// flush, and its word on others does not count. So a bad observer harms only itself.
// If most servers seem cut off, fencing would cure nothing.
func (r Round) judge() map[ids.Incarnation]string {
	lost := r.missedByMost(nil)
	if 2*len(lost) > r.Servers {
		return nil
	}
	maps.DeleteFunc(lost, func(id ids.Incarnation, _ string) bool { return !r.Catalogers[id] })
	if len(lost) > 0 {
		return r.lostWith(lost)
	}
	lost = r.missingTheCatalog()
	maps.Copy(lost, r.missedByMost(lost))
	for id, lack := range r.Lacking {
		if lack != "" && lost[id] == "" {
			lost[id] = lack
		}
	}
	if 2*len(lost) > r.Servers {
		return nil
	}
	return lost
}

// lostWith adds to some lost owners of the catalog the servers that are cut off with them. A caller that
// differs from most about any owner is on the wrong side of the cut, so its word does not count.
func (r Round) lostWith(catalogers map[ids.Incarnation]string) map[ids.Incarnation]string {
	beyond := maps.Clone(catalogers)
	for s, missed := range r.Missed {
		if r.Catalogers[s.To] && s.From != Leader && missed != (catalogers[s.To] != "") {
			beyond[s.From] = "it is beyond the cut"
		}
	}
	lost := r.missedByMost(beyond)
	if maps.Copy(lost, catalogers); 2*len(lost) > r.Servers {
		return catalogers
	}
	return lost
}

// missingTheCatalog blames one side of each cut. Two owners of the catalog can miss each
// other, and then the one that fewer miss, or else the older, is taken to be sound.
func (r Round) missingTheCatalog() map[ids.Incarnation]string {
	missedBy := map[ids.Incarnation][]ids.Incarnation{}
	for s, missed := range r.Missed {
		if missed && r.Catalogers[s.To] && s.From != Leader {
			missedBy[s.To] = append(missedBy[s.To], s.From)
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

func (r Round) missedByMost(ignored map[ids.Incarnation]string) map[ids.Incarnation]string {
	tries, misses := map[ids.Incarnation]int{}, map[ids.Incarnation]int{}
	for s, missed := range r.Missed {
		if ignored[s.From] == "" {
			if tries[s.To]++; missed {
				misses[s.To]++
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

// ReachedByMost goes by the other servers' calls. The leader's takes longer, since it waits for the server's own.
func (r Round) ReachedByMost(id ids.Incarnation) bool {
	lead := 0
	for s, missed := range r.Missed {
		if s.To != id || s.From == Leader {
			continue
		}
		if lead++; missed {
			lead -= 2
		}
	}
	return lead > 0
}

// blind reports whether the leader misses nodes without which it can recover no server.
func (r Round) blind(cutOff map[ids.Incarnation]string) bool {
	silent := 0
	for s, missed := range r.Missed {
		if missed && s.From == Leader && cutOff[s.To] == "" {
			if silent++; r.Catalogers[s.To] {
				return true
			}
		}
	}
	return 2*silent > r.Servers || r.MissesStorage
}

// StrandedCatalogers returns the owners of the catalog that the leader has missed for Rounds, unless it has
// no way to most servers. It has one to those that are relayed.
func (r Round) StrandedCatalogers(missedFor map[ids.Incarnation]int, relayed int) (stranded []ids.Incarnation) {
	if 2*(len(missedFor)-relayed) > r.Servers {
		return nil
	}
	for id, rounds := range missedFor {
		if r.Catalogers[id] && rounds >= Rounds {
			stranded = append(stranded, id)
		}
	}
	return stranded
}

// suspicion is what the rounds have had against one name.
type suspicion struct {
	why     string
	strikes int // Rounds that found it cut off, in a row until there were Rounds.
	sound   int // Rounds since the last of those.
}

// after returns the suspicion that a verdict leaves. A pardon takes as long as a fence
// did, since a round in which the catalog is away has nothing to tell of the others.
func (s suspicion) after(verdict string) suspicion {
	if verdict != "" {
		return suspicion{why: verdict, strikes: s.strikes + 1}
	}
	if s.sound++; s.strikes < Rounds || s.sound == Rounds {
		return suspicion{}
	}
	return s
}
