package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
)

// A server freezes with Bigtable requests in its sockets. Their callers time out, hang up, repeat them at another
// server, and write newer values. The frozen server is fenced. When it wakes, its gateway passes the old requests on.
func TestBugAFencedServersGatewayAppliesWritesThatTimedOutLongAgo(t *testing.T) {
	testkit.Slow(t)
	t.Run("each request races with its cancellation", func(t *testing.T) { frozenGatewayPlay(t, false) })
	t.Run("the cancellations are lost", func(t *testing.T) { frozenGatewayPlay(t, true) })
}

// frozenGatewayConn sends nothing more once it is mute, like one through a balancer that has given up on its server.
type frozenGatewayConn struct {
	net.Conn
	mute *atomic.Bool
}

func (c frozenGatewayConn) Write(p []byte) (int, error) {
	if c.mute.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func frozenGatewayPlay(t *testing.T, loseCancellations bool) {
	const callers, each = 8, 25
	r := newRig(t, local.Options{Servers: 2})
	frozen, table := r.node("server-2"), r.client.Table(rigTable)
	key := func(caller, i int) []byte { return fmt.Appendf(nil, "%d-%d", caller, i) }
	set := func(ctx context.Context, gateway pb.BigtableClient, row []byte, value string) error {
		cell := &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000, Value: []byte(value)}}
		_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{
			TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: row, Mutations: []*pb.Mutation{{Mutation: cell}},
		})
		return err
	}
	dial := func(addr string, mute *atomic.Bool) pb.BigtableClient {
		dialer := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return frozenGatewayConn{c, mute}, err
		})
		conn, err := grpc.NewClient(addr, dialer, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		return pb.NewBigtableClient(conn)
	}
	for _, start := range []string{"0", "2", "4", "6", "8"} {
		r.await("the tablet is on the other server", func() error { return r.client.Move(r.ctx, rigTable, []byte(start), "server-1") })
	}
	var mute atomic.Bool
	var gateways []pb.BigtableClient
	for caller := range callers {
		gateways = append(gateways, dial(frozen.Bigtable, &mute))
		r.must(set(r.ctx, gateways[caller], key(caller, 0), "warm"))
	}

	r.signal(syscall.SIGSTOP, frozen.Name)
	time.Sleep(200 * time.Millisecond)
	var calls sync.WaitGroup
	for caller, gateway := range gateways {
		for i := range each {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
				defer cancel()
				if set(ctx, gateway, key(caller, i), "old") == nil {
					t.Error("a frozen server has answered")
				}
			})
		}
	}
	time.Sleep(time.Second)
	mute.Store(loseCancellations)
	calls.Wait()
	r.awaitNote(frozen.Name + " died")
	other := dial(r.node("server-1").Bigtable, new(atomic.Bool))
	r.must(parallel.Times(r.ctx, callers, callers*each, func(ctx context.Context, n int) error {
		row := key(n/each, n%each)
		return errors.Join(set(ctx, other, row, "old"), set(ctx, other, row, "new"))
	}))

	r.signal(syscall.SIGCONT, frozen.Name)
	time.Sleep(5 * time.Second)
	undone := 0
	for row, err := range table.Scan(r.ctx, api.All()) {
		r.must(err)
		if value, _ := row.Value("f", nil); string(value) != "new" {
			undone++
		}
	}
	if undone > 0 {
		t.Errorf("%d of %d acknowledged writes were undone when the fenced server woke", undone, callers*each)
	}
}
