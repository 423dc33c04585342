package detector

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
	"github.com/terntables/tern/internal/master/detector/judge"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/rpc/heartbeat"
)

// A server that is heard may still be cut off from what it needs. So in each round the leader has every server
// call a few others and the owners of the catalog, and the judge counts the votes.
//
// The same rounds find a server that misses a volume which others reach, and a leader that misses
// what it needs. Such a leader makes way if another master reaches more. If none does, it works around
// the cut: it calls a server through another, has a server seal logs, and moves the catalog. If it misses
// storage nodes or most servers, it has its connections to those tunnelled by the nodes that it does reach.
const (
	reachEvery = 2 * time.Second
	// witnesses is how many servers call each other one, and how many of the catalog's owners each calls.
	witnesses = 4
)

// round adds what the judge has no use for.
type round struct {
	judge.Round
	sound       int  // The rounds in a row, up to this one, in which every call was answered.
	missesANode bool // The leader misses a running storage node.
}

// WatchCuts fences the servers that are cut off. It returns true as soon as the leader, whose name is self,
// seems to be the one, and otherwise false at the end of the term.
func (d *Detector) WatchCuts(servers *servermgr.Manager, self string) (blind bool) {
	useTunnels := sync.OnceFunc(func() {
		servers.Log.Warn("connecting through other nodes to those that the masters cannot reach")
		servers.Pool.SetTunnels(func() []string { return tunnels(servers) })
	})
	var last round
	var missedFor map[ids.Incarnation]int // For how many rounds in a row the leader has missed each server.
	for blindRounds := 0; backoff.Sleep(servers.Ctx, reachEvery) == nil; {
		members := servers.All()
		last = callAround(servers, members, last)
		cutOff, blind, standings := d.vote(servers, members, last.Round)
		missedFor = reroute(servers, members, last, missedFor)
		for _, m := range members {
			if again, cut := cutOff[m.Incarnation]; cut && (again == 0 || awaited(servers, m, missedFor[m.Incarnation])) {
				fence(servers, m, standings[m.Name].Why)
			}
		}
		servers.MissesStorage.Store(last.missesANode)

		if blindRounds++; !blind {
			blindRounds = 0
		}
		if blindRounds == 0 || blindRounds%judge.Rounds != 0 {
			continue
		}
		// A master that cannot be asked may be on the better side of a cut. But if this one reaches most servers, that one is
		// likely to be cut off itself, and gets no turn while there is another cure.
		better, unknown := askOtherMasters(servers, self)
		stranded := last.StrandedCatalogers(missedFor, relayed(members))
		if !better && (last.MissesStorage || 2*(len(missedFor)-relayed(members)) > len(members)) {
			useTunnels() // They outlast a resignation, in case the next master does no better.
		}
		if better || unknown && len(stranded) == 0 && (2*len(missedFor) > len(members) || last.MissesStorage && !aServerCanSeal(servers)) {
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
	if missedFor == 0 || missedFor%judge.Rounds != 0 || m.Via() != nil {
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
	servers.Evict(servers.Ctx, m, "it was cut off: "+why)
}

// reroute has the leader's calls to a server that it has long missed go through one that reaches it. If there is none,
// it ends those calls in every round. It returns missedFor with one more round counted.
func reroute(servers *servermgr.Manager, members []*servermgr.Member, r round, missedFor map[ids.Incarnation]int) map[ids.Incarnation]int {
	next := map[ids.Incarnation]int{}
	for _, m := range members {
		relays := func(via *servermgr.Member) bool {
			missed, tried := r.Missed[judge.Probe{From: via.Incarnation, To: m.Incarnation}]
			return tried && !missed && !r.Missed[judge.Probe{From: judge.Leader, To: via.Incarnation}]
		}
		if r.Missed[judge.Probe{From: judge.Leader, To: m.Incarnation}] {
			next[m.Incarnation] = missedFor[m.Incarnation] + 1
		}
		via := m.Via()
		switch {
		case next[m.Incarnation] < judge.Rounds && via != nil:
			m.EndProxyRoute()
		case next[m.Incarnation] >= judge.Rounds && (via == nil || !relays(via)):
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
	r := round{Round: judge.Round{
		Servers: len(members), Catalogers: map[ids.Incarnation]bool{}, Missed: map[judge.Probe]bool{}, Lacking: map[ids.Incarnation]string{},
	}}
	unpolled := slices.DeleteFunc(slices.Clone(members), (*servermgr.Member).Answering)
	full := last.sound%heartbeat.FullProbeRounds == 0
	catalogers := catalogersOf(servers)
	for _, m := range catalogers {
		r.Catalogers[m.Incarnation] = true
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
			if j < witnesses || last.Missed[judge.Probe{From: m.Incarnation, To: c.Incarnation}] {
				assign(m, c)
			}
		}
	}

	ctx, cancel := context.WithTimeout(servers.Ctx, heartbeat.ReachTimeout+time.Second)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range members {
		calls.Go(func() {
			missed, silent := askWitness(ctx, servers, m, addrs[m], full)
			mu.Lock()
			defer mu.Unlock()
			r.Missed[judge.Probe{From: judge.Leader, To: m.Incarnation}] = silent
			for i := range min(len(missed), len(toCall[m])) {
				r.Missed[judge.Probe{From: m.Incarnation, To: toCall[m][i].Incarnation}] = missed[i]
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
			r.Lacking[m.Incarnation] = lack
		})
	}
	calls.Go(func() { r.missesANode, r.MissesStorage = missesStorage(servers, full) })
	calls.Wait()
	r.noteDistant(members, unpolled)
	if !r.missesANode && !slices.Contains(slices.Collect(maps.Values(r.Missed)), true) {
		r.sound = last.sound + 1
	}
	return r
}

// noteDistant is told which of the members were not Answering when the round began.
func (r round) noteDistant(members, unpolled []*servermgr.Member) {
	for _, m := range members {
		m.Distant.Store(slices.Contains(unpolled, m) && r.ReachedByMost(m.Incarnation))
	}
}

// askWitness returns which of some addresses a member misses, or nil if it does not say, and whether the leader misses the member.
// Those that the leader misses keep their votes, or one bad observer among the few that are left would decide.
func askWitness(ctx context.Context, servers *servermgr.Manager, m *servermgr.Member, addrs []string, full bool) (missed []bool, silent bool) {
	var beside sync.WaitGroup
	if full {
		beside.Go(func() { silent = heartbeat.Silent(ctx, servers.Pool, []string{m.Addr})[0] })
	}
	if via := m.Via(); via != nil {
		beside.Go(func() {
			if answer, err := control.CallVia(ctx, servers.Pool, via.Addr, heartbeat.Reach, m.Addr, &heartbeat.Question{Addrs: addrs}); err == nil {
				missed = *answer
			}
		})
	}
	answer, err := heartbeat.CallReach(ctx, servers.Pool, m.Addr, addrs)
	if beside.Wait(); err == nil {
		return *answer, silent
	}
	return missed, errs.Silent(err)
}

// someOf returns up to witnesses of the members, at random. It reorders them.
func someOf(members []*servermgr.Member) []*servermgr.Member { return some(members, witnesses) }
