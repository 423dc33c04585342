package master

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A lease outlasts a death by seconds, and a round of repairs may be minutes old. So whatever lets a node go first asks those that are to stay.

// answerTimeout is the second that any request may take.
const answerTimeout = time.Second

// statusBeforeStop is the status for tern safe-to-stop.
func (l *leader) statusBeforeStop(ctx context.Context, name string) (*wire.Status, error) {
	reliant, err := l.replicationMgr.ReliantOn(ctx, name) // First, since it takes longest.
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	servers, err := l.Registry.Servers(ctx)
	if err != nil {
		return nil, err
	}
	missed := l.missedByServers(ctx, servers, name)
	unwritable := l.replicationMgr.Unwritable(ctx, name)
	return l.statusWith(ctx, func(s *wire.Status) {
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { l.askMasters(ctx, s.Masters) })
		for i, server := range s.Servers {
			asking.Go(func() { s.Servers[i].Silent = !answers(ctx, l.Pool, wire.ReadClock, server.Addr) })
		}
		l.replicationMgr.Status(ctx, s)
		for i, store := range s.Stores {
			if store.Name == name {
				s.Stores[i].Reliant = reliant
			} else if store.State == "up" && slices.Contains(unwritable, store.Name) {
				s.Stores[i].State = "failing"
			} else if server := missed[store.Addr]; store.State == "up" && server != "" {
				s.Stores[i].State = "not reached by " + server
			}
		}
	})
}

// missedByServers has every server call the partners of a storage node. By address, it names a server that has not said that it reaches that one.
func (l *leader) missedByServers(ctx context.Context, servers []registry.Server, store string) map[string]string {
	var addrs []string
	for _, n := range l.replicationMgr.Partners(store) {
		if n.Running() {
			addrs = append(addrs, n.Addr)
		}
	}
	if len(addrs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeat.ReachTimeout+answerTimeout)
	defer cancel()
	missed := map[string]string{}
	replies := parallel.Map(max(len(servers), 1), servers, func(server registry.Server) []bool {
		silent, err := heartbeat.CallReach(ctx, l.Pool, server.Addr, addrs)
		if err != nil {
			return nil
		}
		return *silent
	})
	for i, silent := range replies {
		for j, addr := range addrs {
			if j >= len(silent) || silent[j] {
				missed[addr] = servers[i].Name
			}
		}
	}
	return missed
}

// askMasters leaves only those up that pass a probe.
func (l *leader) askMasters(ctx context.Context, masters []wire.MasterStatus) {
	parallel.Each(max(len(masters), 1), masters, func(i int, m wire.MasterStatus) {
		masters[i].Up = m.Up && answers(ctx, l.Pool, probeMaster, m.Addr)
	})
}

func answers[Reply any](ctx context.Context, pool *rpc.Pool, method rpc.Method[rpc.None, Reply], addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	_, err := method.Call(ctx, pool, addr, &rpc.None{})
	return err == nil
}

// probeMaster succeeds if a master can change something in etcd, which its own member must then have stored.
const probeMaster = rpc.Method[rpc.None, rpc.None]("control.probe-master")

func (m *master) probe(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	lease, err := m.Registry.NewLease(ctx, answerTimeout)
	if err == nil {
		lease.Release()
	}
	return nil, err
}
