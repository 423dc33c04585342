package discovery

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// departedFor is as long as a recovery may take.
const departedFor = time.Minute

// departures are the servers that a node has seen lose their leases, and has not seen come back.
type departures struct {
	servers *registry.Mirror[registry.Server]
	leaders *registry.Mirror[registry.Leader]
	at      atomic.Pointer[map[string]time.Time] // By address.
}

// handleDeparted has s answer wire.Departed and wire.Reassigned until ctx ends, and gives the node's own pool the same answers.
func handleDeparted(ctx context.Context, s *rpc.Server, pool *rpc.Pool, d *departures) {
	d.at.Store(&map[string]time.Time{})
	go d.follow(ctx)
	pool.SetDeparted(func(context.Context) []string { return d.list() })
	wire.Departed.Handle(s, func(context.Context, *rpc.None) (*[]string, error) { return new(d.list()), nil })
	ask := func(ctx context.Context, request *reassigned.Request) (*reassigned.Reply, error) {
		for _, leader := range d.leaders.All() {
			return reassigned.Fetch.Call(ctx, pool, leader.Addr, request)
		}
		return nil, errs.New(errs.NotServing, "no master leads")
	}
	wire.Reassigned.Handle(s, (&reassigned.Copy{Ask: ask, Departed: d.list}).Answer)
}

func (d *departures) follow(ctx context.Context) {
	for before := []registry.Server(nil); ; {
		now, changed := d.servers.Get()
		at := maps.Clone(*d.at.Load())
		maps.DeleteFunc(at, func(_ string, left time.Time) bool { return time.Since(left) > departedFor })
		rest := now // Both are in order of incarnation.
		for _, s := range before {
			for len(rest) > 0 && rest[0].Incarnation < s.Incarnation {
				rest = rest[1:]
			}
			if len(rest) == 0 || rest[0].Incarnation != s.Incarnation {
				at[s.Addr] = time.Now()
			}
		}
		for i := 0; len(at) > 0 && i < len(now); i++ {
			delete(at, now[i].Addr)
		}
		d.at.Store(&at)
		before = now
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// list is empty while nobody could take their tablets. A call then does better to wait, since its server may wake and refuse it.
func (d *departures) list() (addrs []string) {
	for addr, left := range *d.at.Load() {
		if time.Since(left) <= departedFor && len(d.leaders.All()) > 0 && len(d.servers.All()) > 0 {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
