package sim

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/tabletserver"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// TestSchedulesThroughGateways is TestSchedules with half of the clients on the Bigtable API.
func TestSchedulesThroughGateways(t *testing.T) {
	withSomeSeeds(t, 16, func(t *testing.T, seed uint64, happened *tally) {
		runSchedule(t, seed, func(s *setting) { s.gateways = true }, happened)
	}, fmt.Sprint("calls on a row through a gateway: ", history.OK))
}

func gatewayAddr(server string) string { return server + "/bigtable" }

// anyInstance is the host of a gateway whose cluster takes every instance name.
type anyInstance struct{ *tabletserver.GatewayLease }

func (anyInstance) KnowsInstance(schema.Instance) bool { return true }

func (anyInstance) CheckInstance(schema.Instance) error { return nil }

// withGateway runs a server beside its gateway, as package node does: the gateway serves until the tablets have been handed over.
func withGateway(on *world.Process, server func(context.Context, clustertest.Parts) error) func(context.Context, clustertest.Parts) error {
	return func(ctx context.Context, p clustertest.Parts) error {
		listener, _ := on.Listen(gatewayAddr(p.Name))
		pool := rpc.NewGatewayPool(on)
		defer pool.Close()
		life, end := context.WithCancel(context.WithoutCancel(ctx))
		var serving sync.WaitGroup
		p.GatewayLease, p.HandedOver = new(tabletserver.GatewayLease), all(end, serving.Wait)
		defer p.HandedOver()
		serving.Go(func() {
			always := bigtable.Always(client.New(pool, []string{p.Name}))
			// It fails only when the process is killed, which closes the listener.
			_ = bigtable.ServeTLS(life, listener, nil, always, anyInstance{p.GatewayLease}, intake.New(p.Gate), p.Log, metrics.NewCalls(nil, "gateway"))
		})
		return server(ctx, p)
	}
}

// reachGateways adds a host for Bigtable clients, and returns how they dial the servers.
func (c *cluster) reachGateways() (addrs []string, _ []grpc.DialOption) {
	h := c.NewHost("bigtable-client")
	c.clients = append(c.clients, h)
	for _, n := range c.servers {
		addrs = append(addrs, gatewayAddr(n.Name))
	}
	return addrs, []grpc.DialOption{grpc.WithContextDialer(h.Start().Dial)}
}
