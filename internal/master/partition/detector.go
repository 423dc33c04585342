// Package partition finds the servers that hold their leases and are still of no use.
//
// A lease shows only that a server can reach etcd. One that is cut off from all else
// would keep its tablets for as long as that lasts. So in each round the leader calls
// every server, and has it call a few others and the owners of the catalog. Who is
// cut off is then decided by a vote in which the leader has one voice: see judge.
//
// The same rounds find a server that misses a volume which others reach, and a leader that misses
// what it needs. Such a leader makes way if another master reaches more. If none does, it works around
// the cut: it calls a server through another, has a server seal logs, and moves the catalog. If it misses
// storage nodes or most servers, it has its connections to those tunnelled by the nodes that it does reach.
package partition

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/servermgr"
)

const (
	reachEvery = 2 * time.Second
	// reachRounds must agree in a row, which takes 8 to 25 s. That outlasts a lease,
	// so a server that has merely died is none of this package's business.
	reachRounds = 5
	// witnesses is how many servers call each other one, and how many of the catalog's
	// owners each calls.
	witnesses = 4
	// theMaster stands for the leader among those who call.
	theMaster ids.Incarnation = 0
)

// Watch fences the servers that are cut off. It returns true as soon as the leader, whose name is self,
// seems to be the one, and otherwise false at the end of the term.
// It goes by names, since a fenced server soon joins again, no better off than before.
func Watch(servers *servermgr.Manager, self string) (blind bool) {
	useTunnels := sync.OnceFunc(func() {
		servers.Log.Warn("connecting through other nodes to those that the masters cannot reach")
		servers.Pool.SetTunnels(func() []string { return tunnels(servers) })
	})
	var last round
	var missedFor map[ids.Incarnation]int // For how many rounds in a row the leader has missed each server.
	for suspicions, blindRounds := map[string]suspicion{}, 0; backoff.Sleep(servers.Ctx, reachEvery) == nil; {
		members := servers.All()
		last = callAround(servers, members, last)
		verdicts, before, shunned := last.judge(), suspicions, map[string]string{}
		suspicions = map[string]suspicion{}
		for _, m := range members {
			s := before[m.Name].after(verdicts[m.Incarnation])
			if suspicions[m.Name] = s; s.strikes >= reachRounds {
				shunned[m.Name] = s.why
			}
		}
		servers.Shun(shunned)
		missedFor = reroute(servers, members, last, missedFor)
		for _, m := range members {
			s := suspicions[m.Name]
			if s.sound == 0 && (s.strikes == reachRounds || s.strikes > reachRounds && awaited(servers, m, missedFor[m.Incarnation])) {
				fence(servers, m, shunned[m.Name])
			}
		}
		servers.MissesStorage.Store(last.missesANode)

		if blindRounds++; !last.blind(verdicts) {
			blindRounds = 0
		}
		if blindRounds == 0 || blindRounds%reachRounds != 0 {
			continue
		}
		// A master that cannot be asked may be on the better side of a cut. But if this one reaches most servers, that one is
		// likely to be cut off itself, and gets no turn while there is another cure.
		better, unknown := askOtherMasters(servers, self)
		stranded := last.strandedCatalogers(missedFor, relayed(members))
		if !better && (last.missesStorage || 2*(len(missedFor)-relayed(members)) > len(members)) {
			useTunnels() // They outlast a resignation, in case the next master does no better.
		}
		if better || unknown && len(stranded) == 0 && (2*len(missedFor) > len(members) || last.missesStorage && !aServerCanSeal(servers)) {
			return true
		}
		for _, id := range stranded {
			if m := servers.Find(id); m != nil && !m.Answering() && len(servers.Willing()) > 0 {
				fence(servers, m, "it has a part of the catalog, and the masters cannot reach it")
			}
		}
	}
	servers.Pool.SetTunnels(nil)
	return false
}

// tunnels returns the servers and the storage nodes that the master can dial, in a random order.
func tunnels(servers *servermgr.Manager) (addrs []string) {
	for _, m := range servers.All() {
		addrs = append(addrs, m.Addr)
	}
	for _, node := range servers.Files.View().Nodes {
		if node.Running() {
			addrs = append(addrs, node.Addr)
		}
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return slices.DeleteFunc(addrs, servers.Pool.Misses)
}

// awaited reports whether the leader has no way to an incarnation that it has missed for some rounds, and must
// ask it before it deletes a file or a table. That is so if a server is fenced for one cut, and then suffers another.
func awaited(servers *servermgr.Manager, m *servermgr.Member, missedFor int) bool {
	if missedFor == 0 || missedFor%reachRounds != 0 || m.Via() != nil {
		return false
	}
	used, err := servers.WithoutUnused(servers.Ctx, []ids.Incarnation{m.Incarnation})
	return err == nil && len(used) > 0
}

func fence(servers *servermgr.Manager, m *servermgr.Member, why string) {
	// A leader that is cut off may not have heard that another leads, which reaches the server.
	if backoff.Insist(servers.Ctx, func() error { return servers.AsLeader.Confirm(servers.Ctx) }) != nil {
		return
	}
	servers.Log.Warn("fencing a server that is cut off", "server", m.Name, "incarnation", m.Incarnation, "why", why)
	servers.Evict(m, "it was cut off: "+why)
}

// reroute has the leader's calls to a server that it has long missed go through one that reaches it. If there is none,
// it ends those calls in every round. It returns missedFor with one more round counted.
func reroute(servers *servermgr.Manager, members []*servermgr.Member, r round, missedFor map[ids.Incarnation]int) map[ids.Incarnation]int {
	next := map[ids.Incarnation]int{}
	for _, m := range members {
		relays := func(via *servermgr.Member) bool {
			missed, tried := r.missed[probeResult{via.Incarnation, m.Incarnation}]
			return tried && !missed && !r.missed[probeResult{theMaster, via.Incarnation}]
		}
		if r.missed[probeResult{theMaster, m.Incarnation}] {
			next[m.Incarnation] = missedFor[m.Incarnation] + 1
		}
		via := m.Via()
		switch {
		case next[m.Incarnation] < reachRounds && via != nil:
			m.EndProxyRoute()
		case next[m.Incarnation] >= reachRounds && (via == nil || !relays(via)):
			via = nil
			if i := slices.IndexFunc(members, relays); i >= 0 {
				via = members[i]
				servers.Log.Warn("calling a server through another", "server", m.Name, "through", via.Name)
			}
			m.Reroute(via)
		}
	}
	return next
}

// relayed counts the members that the leader calls through another.
func relayed(members []*servermgr.Member) int {
	return len(slices.DeleteFunc(slices.Clone(members), func(m *servermgr.Member) bool { return m.Via() == nil }))
}

// catalogersOf returns the members that have a part of the catalog.
func catalogersOf(servers *servermgr.Manager) (catalogers []*servermgr.Member) {
	seen := map[*servermgr.Member]bool{}
	for _, root := range servers.Catalog.Roots() {
		if m := servers.Find(root.Owner.Incarnation); m != nil && !seen[m] {
			seen[m], catalogers = true, append(catalogers, m)
		}
	}
	return catalogers
}

// callAround makes one round. A server's witnesses are the next that answer the leader, directly or through another.
func callAround(servers *servermgr.Manager, members []*servermgr.Member, last round) round {
	r := round{servers: len(members), catalogers: map[ids.Incarnation]bool{}, missed: map[probeResult]bool{}, lacking: map[ids.Incarnation]string{}}
	unpolled := slices.DeleteFunc(slices.Clone(members), (*servermgr.Member).Answering)
	full := last.sound%control.FullProbeRounds == 0
	catalogers := catalogersOf(servers)
	for _, m := range catalogers {
		r.catalogers[m.Incarnation] = true
	}
	toCall, addrs := map[*servermgr.Member][]*servermgr.Member{}, map[*servermgr.Member][]string{}
	assign := func(from, to *servermgr.Member) {
		if from != to && !slices.Contains(toCall[from], to) {
			toCall[from], addrs[from] = append(toCall[from], to), append(addrs[from], to.Addr)
		}
	}
	for i, m := range members {
		for step, found := 1, 0; step < len(members) && found < witnesses; step++ {
			if witness := members[(i+step)%len(members)]; witness.Answering() || witness.Via() != nil {
				assign(witness, m)
				found++
			}
		}
		rand.Shuffle(len(catalogers), func(i, j int) { catalogers[i], catalogers[j] = catalogers[j], catalogers[i] })
		for j, c := range catalogers {
			if j < witnesses || last.missed[probeResult{m.Incarnation, c.Incarnation}] {
				assign(m, c)
			}
		}
	}

	ctx, cancel := context.WithTimeout(servers.Ctx, control.ReachTimeout+time.Second)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range members {
		calls.Go(func() {
			missed, silent := askWitness(ctx, servers, m, addrs[m], full)
			mu.Lock()
			defer mu.Unlock()
			r.missed[probeResult{theMaster, m.Incarnation}] = silent
			for i := range min(len(missed), len(toCall[m])) {
				r.missed[probeResult{m.Incarnation, toCall[m][i].Incarnation}] = missed[i]
			}
		})
	}
	for _, m := range members {
		if !m.Answering() || len(m.Report().MissedStores) == 0 && m.Report().MissedBucket == (control.BucketFaults{}) {
			continue
		}
		calls.Go(func() {
			lack := lacksAlone(ctx, servers, m)
			mu.Lock()
			defer mu.Unlock()
			r.lacking[m.Incarnation] = lack
		})
	}
	calls.Go(func() { r.missesANode, r.missesStorage = missesStorage(servers, full) })
	calls.Wait()
	r.noteDistant(members, unpolled)
	if !r.missesANode && !slices.Contains(slices.Collect(maps.Values(r.missed)), true) {
		r.sound = last.sound + 1
	}
	return r
}

// noteDistant is told which of the members were not Answering when the round began.
func (r round) noteDistant(members, unpolled []*servermgr.Member) {
	for _, m := range members {
		m.Distant.Store(slices.Contains(unpolled, m) && r.reachedByMost(m.Incarnation))
	}
}

// askWitness returns which of some addresses a member misses, or nil if it does not say, and whether the leader misses the member.
// Those that the leader misses keep their votes, or one bad observer among the few that are left would decide.
func askWitness(ctx context.Context, servers *servermgr.Manager, m *servermgr.Member, addrs []string, full bool) (missed []bool, silent bool) {
	var beside sync.WaitGroup
	if full {
		beside.Go(func() { silent = control.Silent(ctx, servers.Pool, []string{m.Addr})[0] })
	}
	if via := m.Via(); via != nil {
		beside.Go(func() {
			if answer, err := control.CallVia(ctx, servers.Pool, via.Addr, control.Reach, m.Addr, &addrs); err == nil {
				missed = *answer
			}
		})
	}
	answer, err := control.CallReach(ctx, servers.Pool, m.Addr, addrs)
	if beside.Wait(); err == nil {
		return *answer, silent
	}
	return missed, errs.Silent(err)
}

// someOf returns up to witnesses of the members, at random. It reorders them.
func someOf(members []*servermgr.Member) []*servermgr.Member {
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(len(members), witnesses)]
}
