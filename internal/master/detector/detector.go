// Package detector finds the servers that hold their leases and have failed all the same, and a leader that has.
//
// A lease takes seconds to run out, and shows only that a node can reach etcd. So the leader follows every server's
// heartbeats, and each standby the leader's. This package gathers the evidence and carries out the rulings, and package judge makes them.
package detector

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/master/detector/judge"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
	"github.com/terntables/tern/internal/storage/files"
)

// ofEachKind is how many servers are asked about a suspect, and how many storage nodes.
const ofEachKind = 3

// Detector lasts for one term, or for one wait of a standby. It is safe for concurrent use.
type Detector struct {
	Pool    *rpc.Pool
	Files   *files.Client
	Meter   *health.Meter // Of this process.
	Servers *registry.Mirror[registry.Server]

	mu    sync.Mutex // Guards judge.
	judge judge.Judge
}

func (d *Detector) ownLateness(now time.Time) time.Duration { return d.Meter.Beat(now).Lateness }

// WatchServers evicts the servers that are silent or keep stalling, and tells the manager which others to spare, until ctx ends.
// It begins before there is a manager, since a new leader has no time to lose. Until then manager returns nil.
func (d *Detector) WatchServers(ctx context.Context, manager func() *servermgr.Manager) {
	var running sync.WaitGroup
	defer running.Wait()
	following := map[ids.Incarnation]context.CancelFunc{}
	for ctx.Err() == nil {
		servers, changed := d.Servers.Get()
		for _, s := range servers {
			if following[s.Incarnation] == nil {
				follow, stop := context.WithCancel(ctx)
				following[s.Incarnation] = stop
				running.Go(func() { heartbeat.Follow(follow, d.Pool, s.Addr, func() {}) })
			}
		}
		if len(following) > len(servers) {
			for id, stop := range following {
				if !slices.ContainsFunc(servers, func(s registry.Server) bool { return s.Incarnation == id }) {
					stop()
					delete(following, id)
				}
			}
		}
		peers := func(now time.Time) []judge.Peer { return d.peers(now, d.Servers.All(), manager()) }
		r := d.weigh(peers, manager())
		if len(r.Suspects) > 0 {
			for _, p := range d.inquire(ctx, r, peers, nil) {
				r.Evict[p.ID] = "it stopped answering the master and the other nodes: it is frozen, cut off, or its machine is down"
			}
		}
		if sm := manager(); sm != nil && len(r.Evict) > 0 {
			evict(sm, r.Evict)
		}
		select {
		case <-ctx.Done():
		case <-changed:
			_ = backoff.Sleep(ctx, r.Next/10) // Hundreds may be joining.
		case <-time.After(r.Next):
		}
	}
}

// evict gives up soon. The next ruling is then on new evidence, and etcd may have been what was away.
func evict(sm *servermgr.Manager, why map[ids.Incarnation]string) {
	ctx, cancel := context.WithTimeout(sm.Ctx, judge.LeastPatience)
	defer cancel()
	if sm.AsLeader.Confirm(ctx) != nil {
		return
	}
	var evicting sync.WaitGroup
	for id, why := range why {
		if m := sm.Find(id); m != nil {
			evicting.Go(func() { sm.Evict(ctx, m, why) })
		}
	}
	evicting.Wait()
}

// peers describes some servers. The manager may be nil.
func (d *Detector) peers(now time.Time, servers []registry.Server, sm *servermgr.Manager) []judge.Peer {
	peers := make([]judge.Peer, len(servers))
	for i, s := range servers {
		peers[i] = judge.Peer{State: d.Pool.Health(s.Addr).State(now), ID: s.Incarnation, Name: s.Name, Addr: s.Addr, Machine: registry.HostOf(s.Addr), Lease: s.TTL}
		if sm == nil {
			continue
		}
		if m := sm.Find(s.Incarnation); m != nil {
			peers[i].Tablets, peers[i].Leaving = m.MayHaveTablets(), m.Report() != nil && m.Report().Leaving
			peers[i].Able = m.Answering() && !peers[i].Leaving
		}
	}
	return peers
}

// weigh passes the standings on to a manager, which may be nil.
func (d *Detector) weigh(peers func(time.Time) []judge.Peer, sm *servermgr.Manager) judge.Ruling {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	r := d.judge.Weigh(now, d.ownLateness(now), peers(now))
	if sm != nil {
		sm.SetStandings(r.Standings)
	}
	return r
}

// vote is judge.Vote. It also returns the standings that follow.
func (d *Detector) vote(sm *servermgr.Manager, members []*servermgr.Member, r judge.Round) (map[ids.Incarnation]int, bool, map[string]judge.Standing) {
	voted := make([]judge.Peer, len(members))
	for i, m := range members {
		voted[i] = judge.Peer{ID: m.Incarnation, Name: m.Name}
	}
	d.mu.Lock()
	cutOff, blind := d.judge.Vote(r, voted)
	d.mu.Unlock()
	return cutOff, blind, d.weigh(func(now time.Time) []judge.Peer { return d.peers(now, d.Servers.All(), sm) }, sm).Standings
}

// inquire has witnesses call the suspects of a ruling, and returns those that have failed. The witnesses are some servers, some
// storage nodes and those that the caller adds. So a server that only a firewall hides from its like is left to the vote, which blames the right side.
func (d *Detector) inquire(ctx context.Context, r judge.Ruling, peers func(time.Time) []judge.Peer, asked []string) []judge.Peer {
	q := judge.Inquiry{Began: time.Now(), Suspects: r.Suspects}
	question := &heartbeat.Question{Within: r.Within}
	for _, p := range r.Suspects {
		question.Addrs = append(question.Addrs, p.Addr)
	}
	asked = append(asked, d.witnesses(question.Addrs)...)
	// A witness that answers later may have been paused while it should have listened.
	ctx, cancel := context.WithTimeout(ctx, r.Within+health.BeatEvery/2)
	defer cancel()
	answers := make([][]bool, len(asked))
	var calls sync.WaitGroup
	for i, addr := range asked {
		calls.Go(func() {
			if silent, err := heartbeat.Reach.Call(ctx, d.Pool, addr, question); err == nil {
				answers[i] = *silent
			}
		})
	}
	if r.Many {
		calls.Go(func() { q.DomainDown = d.domainDown(ctx, r.Within) })
	}
	calls.Wait()
	q.Asked, q.Silent = len(asked), slices.DeleteFunc(answers, func(silent []bool) bool { return silent == nil })
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	return d.judge.Conclude(now, d.ownLateness(now), peers(now), q)
}

// witnesses returns the addresses of some servers that are no suspects, and of a storage node in each of some failure domains.
func (d *Detector) witnesses(suspects []string) []string {
	var servers, stores []string
	for _, s := range d.Servers.All() {
		if !slices.Contains(suspects, s.Addr) {
			servers = append(servers, s.Addr)
		}
	}
	for _, nodes := range d.domains() {
		stores = append(stores, nodes[rand.IntN(len(nodes))])
	}
	return append(some(servers, ofEachKind), some(stores, ofEachKind)...)
}

// domains returns the addresses of the running storage nodes of each failure domain.
func (d *Detector) domains() [][]string {
	byName := map[string][]string{}
	for _, n := range d.Files.View().Nodes {
		if n.Running() {
			byName[n.Domain] = append(byName[n.Domain], n.Addr)
		}
	}
	return slices.Collect(maps.Values(byName))
}

// domainDown reports whether no storage node of some failure domain answers, while most domains do.
func (d *Detector) domainDown(ctx context.Context, within time.Duration) bool {
	domains := d.domains()
	silent, down := heartbeat.SilentToSmall(ctx, d.Pool, slices.Concat(domains...), within), 0
	for _, nodes := range domains {
		if !slices.Contains(silent[:len(nodes)], false) {
			down++
		}
		silent = silent[len(nodes):]
	}
	return down > 0 && 2*down < len(domains)
}

// some returns up to n of a list, at random. It reorders the list.
func some[T any](all []T, n int) []T {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), n):min(len(all), n)]
}
