package clustertime

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

// reading is what a node's clocks said.
type reading struct {
	node, addr  string
	incarnation ids.Incarnation // Zero unless it is a table server.
	running     bool
	superseded  bool // It is a server from before a recovery, which takes no poll from this leader.

	heard             bool
	wire.ClockReading       // Unless it was heard, this has only the boot that it last told of.
	asked, answered   int64 // The leader's uptimes, in microseconds.
}

func (r reading) boot() string { return registry.BootAt(r.addr, r.Uptime.Boot) }

// wallAt returns the node's wall clock at an uptime of the leader's, give or take half the round trip.
func (r reading) wallAt(uptime int64) int64 { return r.Wall + uptime - (r.asked+r.answered)/2 }

// machinesOf gives the hosts that share a kernel, and so a clock, the name of one of them.
func machinesOf(readings []reading) func(reading) string {
	same := map[string]string{} // Leads from a host to an earlier one on its machine.
	find := func(r reading) string {
		host := registry.HostOf(r.addr)
		for same[host] != "" {
			host = same[host]
		}
		return host
	}
	first := map[string]reading{}
	for _, r := range readings {
		if other, seen := first[r.Uptime.Boot]; !seen {
			first[r.Uptime.Boot] = r
		} else if r.Uptime.Boot != "" && find(r) != find(other) {
			same[find(r)] = find(other)
		}
	}
	return find
}

// votes is what the machines' wall clocks said at one moment. Each machine has one.
type votes struct {
	heard  []int64 // In ascending order. Never empty.
	latest int64   // Of any one node.
	blur   int64   // The most by which a reading can be off.

	// A machine that has just booted has no vote until NTP has set its clock. ntpLeft is the longest that this can last.
	ntpLeft int64
	quorum  bool  // Most of the machines have voted.
	median  int64 // Of those votes.
	backers int   // How many are near it.
	agreed  bool  // Those are most of the machines.
}

// votesOf takes readings that include the leader's own.
func (j *judge) votesOf(readings []reading) (v votes) {
	type machine struct {
		walls   []int64
		booting bool
	}
	machines, machineOf := map[string]machine{}, machinesOf(readings)
	timeout := ntpWithin
	if slices.ContainsFunc(readings, func(r reading) bool { return machineOf(r) != machineOf(readings[0]) }) && j.weighed != 0 {
		timeout = j.began + agreeFor - j.run // Several clocks that agree for so long count even in a running cluster.
	}
	for _, r := range readings {
		m := machines[machineOf(r)]
		if r.heard {
			m.walls = append(m.walls, r.wallAt(j.uptime))
			v.latest, v.blur = max(v.latest, r.wallAt(j.uptime)), max(v.blur, (r.answered-r.asked)/2)
			if left := min(ntpWithin-r.Uptime.Elapsed.Microseconds(), timeout); r.AwaitsNTP && left > 0 {
				m.booting, v.ntpLeft = true, max(v.ntpLeft, left+second) // It is read again within that second.
			}
		}
		machines[machineOf(r)] = m
	}
	var cast []int64
	for _, m := range machines {
		if len(m.walls) == 0 {
			continue
		}
		vote := median(m.walls, j.now())
		if v.heard = append(v.heard, vote); !m.booting {
			cast = append(cast, vote)
		}
	}
	slices.Sort(v.heard)
	most := func(n int) bool { return 2*n > len(machines) }
	if v.quorum = most(len(cast)); v.quorum {
		v.median = median(cast, j.now())
		v.backers = len(near(cast, v.median, agreeWithin))
		v.agreed = most(v.backers)
	}
	return v
}

// near returns the votes that are at most so far from a time.
func near(votes []int64, micros, within int64) []int64 {
	return slices.DeleteFunc(slices.Clone(votes), func(vote int64) bool { return abs(vote-micros) > within })
}

// median sorts some votes. Of two middle ones, it takes that which is closer to a time.
func median(votes []int64, closeTo int64) int64 {
	slices.Sort(votes)
	low, high := votes[(len(votes)-1)/2], votes[len(votes)/2]
	if abs(high-closeTo) < abs(low-closeTo) {
		return high
	}
	return low
}
