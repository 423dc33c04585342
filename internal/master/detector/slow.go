package detector

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/master/detector/judge"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
)

const (
	// slowRead is the latency of etcd at which a leader looks for a better one. A recovery makes dozens of calls in turn.
	slowRead = 100 * time.Millisecond
	// prompterBy is the factor by which that one must be faster, so that two masters do not take turns.
	prompterBy = 4
	// A leader that uses busyCores, or half of those that it has, may be slow from its own work. So would the next be, and it would begin that work again.
	busyCores = 3.0
)

// etcdLatency has a master read from etcd, and say how long that took.
const etcdLatency = rpc.Method[rpc.None, time.Duration]("control.etcd-latency")

// HandleLatency has a master answer the calls of another's WatchLatency.
func HandleLatency(calls *rpc.Server, reg *registry.Registry) {
	etcdLatency.Handle(calls, func(ctx context.Context, _ *rpc.None) (*time.Duration, error) {
		took, err := timeRead(ctx, reg)
		return &took, err
	})
}

func timeRead(ctx context.Context, reg *registry.Registry) (time.Duration, error) {
	began := time.Now()
	_, _, err := reg.Time(ctx) // A key that exists takes one round trip.
	return time.Since(began), err
}

// WatchLatency returns true once etcd is always slow for the leader, whose name is self, and another master would do better.
// Otherwise it returns false at the end of the term. cpuTime, unless it is nil, returns what the process has used.
func WatchLatency(servers *servermgr.Manager, self string, cpuTime func() time.Duration) (slow bool) {
	var masters *registry.Mirror[registry.Leader] // Once they are needed, etcd may be too slow to list them.
	if backoff.Until(servers.Ctx, func() (err error) { masters, err = servers.Registry.MirrorMasters(servers.Ctx); return err }) != nil {
		return false
	}
	var reads []time.Duration // The slow ones in a row.
	wasBusy := watchLoad(cpuTime)
	for outdone := false; backoff.Sleep(servers.Ctx, reachEvery/judge.Rounds) == nil; {
		took, _ := timeRead(servers.Ctx, servers.Registry) // One that has timed out is slow too.
		switch reads = append(reads, took); {
		case wasBusy() || took < slowRead:
			reads, outdone = nil, false
			_ = backoff.Sleep(servers.Ctx, reachEvery/2)
		case outdone: // And not because etcd has just become prompt for all.
			return true
		case len(reads) == judge.Rounds:
			reads, outdone = nil, anyPrompter(servers, masters.All(), self, slices.Min(reads)/prompterBy)
		}
	}
	return false
}

// watchLoad returns a function that reports whether the process has been busy since it was last called.
func watchLoad(cpuTime func() time.Duration) (wasBusy func() bool) {
	if cpuTime == nil {
		return func() bool { return false }
	}
	since, before := time.Now(), cpuTime()
	return func() bool {
		now, used := time.Now(), cpuTime()
		cores := (used - before).Seconds() / now.Sub(since).Seconds()
		since, before = now, used
		return cores >= min(busyCores, float64(workclass.Cores())/2)
	}
}

// anyPrompter reports whether another master reads from etcd within a limit, and reaches as much as the leader does.
func anyPrompter(servers *servermgr.Manager, masters []registry.Leader, self string, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(servers.Ctx, 4*heartbeat.ReachTimeout) // For four round trips and a probe.
	defer cancel()
	masters = slices.DeleteFunc(slices.Clone(masters), func(m registry.Leader) bool { return m.Name == self })
	n := needsOf(servers, servers.All())
	return slices.Contains(parallel.Map(len(masters)+1, masters, func(m registry.Leader) bool {
		if took, err := etcdLatency.Call(ctx, servers.Pool, m.Addr, &rpc.None{}); err != nil || *took > limit {
			return false
		}
		silent := askMaster(ctx, servers, m.Addr, n.addrs())
		if silent == nil {
			return false
		}
		unmet := n.unmet(*silent)
		return unmet == 0 || unmet <= n.unmet(heartbeat.Silent(servers.Ctx, servers.Pool, n.addrs()))
	}), true)
}
