package bigtable

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

const wantedRenewals = 15

// renewalCounter keeps the answer to a drop back until that has been renewed often enough.
type renewalCounter struct {
	rpc.TCP
	ctx      context.Context
	renewals atomic.Int32
}

func (n *renewalCounter) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return renewalConn{c, n}, nil
}

type renewalConn struct {
	net.Conn
	network *renewalCounter
}

func (c renewalConn) Write(p []byte) (int, error) {
	written, err := c.Conn.Write(p)
	if bytes.Contains(p, []byte(late.Renew)) {
		c.network.renewals.Add(1)
	}
	for bytes.Contains(p, []byte(wire.DropRows)) && c.network.renewals.Load() < wantedRenewals && err == nil {
		err = backoff.Sleep(c.network.ctx, 10*time.Millisecond)
	}
	return written, err
}

// B123: each renewal needs the stock client's answer to a ping.
func TestAGatewayRenewsASlowDrop(t *testing.T) {
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	network := &renewalCounter{ctx: ctx}
	u := serveOver(t, network, seeds)
	table := u.create(t, "t")
	fill(t, table, "a", "b")
	drop := &adminpb.DropRowRangeRequest{Name: fullName("t"), Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte("a")}}
	err := errorOf(u.rawAdmin.DropRowRange(ctx, drop))
	for status.Code(err) == codes.Aborted && ctx.Err() == nil { // On a starved machine.
		err = errorOf(u.rawAdmin.DropRowRange(ctx, drop))
	}
	testkit.Check(t, err)
	if got := keysOf(t, table, google.InfiniteRange("")); got != "b" || network.renewals.Load() < wantedRenewals {
		t.Errorf("after %d renewals the table has the rows %q", network.renewals.Load(), got)
	}
}
