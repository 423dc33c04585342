package goclient

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/clustertest"
)

// resetting is a network that, while it is on, resets a connection just after every seventh write to any.
type resetting struct {
	rpc.TCP
	on     atomic.Bool
	writes atomic.Int64
}

type resettingConn struct {
	net.Conn
	network *resetting
}

func (n *resetting) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return resettingConn{c, n}, c.(*net.TCPConn).SetLinger(0)
}

func (c resettingConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.network.on.Load() && c.network.writes.Add(1)%7 == 0 {
		_ = c.Close()
	}
	return n, err
}

func TestIncrementsAreExactThroughResetsOfRealSockets(t *testing.T) {
	cluster, network := clustertest.Start(t, clustertest.Options{Servers: 1}), new(resetting)
	ctx := t.Context()
	client, err := tern.Connect(rpc.WithNetwork(ctx, network), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}))
	table := client.Table("t")

	const writers, each = 8, 50
	var failures atomic.Int64
	var adding sync.WaitGroup
	network.on.Store(true)
	for range writers {
		adding.Go(func() {
			for range each {
				if _, err := table.Increment(ctx, []byte("row"), "f", nil, 1); err != nil && failures.Add(1) == 1 {
					t.Error(err)
				}
			}
		})
	}
	adding.Wait()
	network.on.Store(false)
	count, err := table.Increment(ctx, []byte("row"), "f", nil, 0)
	if must(t, err); count != writers*each || failures.Load() > 0 {
		t.Errorf("%d increments made %d, and %d failed", writers*each, count, failures.Load())
	}
}
