// Package relaygroup cuts the table servers into groups. A group shares a relay for wide batches, and a volume for its quiet logs.
//
// Every node makes the cut from its own copy of the roster, so nothing is stored and no master is needed. Two nodes may
// disagree for a moment. That costs only efficiency: no promise rests on a group.
package relaygroup

import (
	"cmp"
	"net"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/meta/registry"
)

// Size is the most servers that a group has on average. Larger groups save the writers' calls, and put more on one relay and one volume.
const Size = 30

// Count returns how many groups a cluster of so many running servers has.
func Count(servers int) int { return max(1, (servers+Size-1)/Size) }

// Of returns the group of the named server, from 0 to Count(servers)-1.
//
// It uses rendezvous hashing. So a server keeps its group through restarts, and a new group takes only its own members from the others.
func Of(name string, servers int) (group int) {
	var highest uint64
	for g := range Count(servers) {
		if weight := xxhash.Sum64String(name + "/" + strconv.Itoa(g)); weight > highest {
			group, highest = g, weight
		}
	}
	return group
}

// Cut returns the members of each group. The first is the group's relay, and the next take its place if it fails.
func Cut(roster []registry.Server) [][]registry.Server {
	groups := make([][]registry.Server, Count(len(roster)))
	for _, s := range roster {
		g := Of(s.Name, len(roster))
		groups[g] = append(groups[g], s)
	}
	for _, members := range groups {
		slices.SortStableFunc(members, func(a, b registry.Server) int {
			return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name))
		})
	}
	spread(groups)
	return groups
}

// spread gives each group a relay, and then a second candidate, on the machine that has the fewest of those so far.
// Every writer calls every relay, so two on one machine can fill its link.
func spread(groups [][]registry.Server) {
	posts := map[string]int{}
	machine := func(s registry.Server) string {
		host, _, _ := net.SplitHostPort(s.Addr)
		return host
	}
	for post := range 2 {
		for _, members := range groups {
			if post >= len(members) {
				continue
			}
			best := post
			for i := post; i < len(members); i++ {
				if posts[machine(members[i])] < posts[machine(members[best])] {
					best = i
				}
			}
			members[post], members[best] = members[best], members[post]
			posts[machine(members[post])]++
		}
	}
}

// Phase returns how far into each interval a group's beats come, from 0 to 1.
//
// A batch waits for the last of its relays. That is half an interval on average if all beat together, and nearly a whole one if
// many do not. But groups whose servers share one machine would then all want its cores at once, so those take turns.
func Phase(group int, roster []registry.Server) float64 {
	byHost := map[string]int{}
	for _, s := range roster {
		host, _, _ := net.SplitHostPort(s.Addr) // Addresses that have no host count as one machine's.
		if byHost[host]++; byHost[host] > Size {
			return float64(group) / float64(Count(len(roster)))
		}
	}
	return 0
}
