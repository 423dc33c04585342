package bigtable

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// strandedConn loses all that is written once its peer has gone.
type strandedConn struct {
	net.Conn
	gone *atomic.Bool
}

func (c strandedConn) Write(p []byte) (int, error) {
	if c.gone.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c strandedConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.gone.Load() {
			return n, err
		}
	}
}

// B512. The settings are those of docs/using/bigtable.md.
func TestBugOnlyAClientWithKeepaliveFindsAGatewayThatHasMoved(t *testing.T) {
	for _, pings := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cluster, l := wiretest.Start(t), bufconn.Listen(1<<20)
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() {
				_ = Serve(t.Context(), l, client.New(cluster.Pool, []string{wiretest.Master}), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
			})
			var moved atomic.Bool
			options := []grpc.DialOption{
				grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
					socket, err := l.DialContext(ctx)
					if !moved.Load() {
						socket = strandedConn{socket, &moved}
					}
					return socket, err
				}),
			}
			fail := testkit.KnownBug(t, 512)
			if pings {
				options, fail = append(options, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 30 * time.Second, Timeout: 20 * time.Second})), t.Errorf
			}
			conn := must(grpc.NewClient("passthrough:///gateway", options...))(t)
			defer func() { _ = conn.Close() }()
			put := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				return errorOf(pb.NewBigtableClient(conn).MutateRow(ctx, putOf("z", 1)))
			}
			testkit.Check(t, put())
			moved.Store(true)
			for began := time.Now(); put() != nil; time.Sleep(time.Second) {
				if time.Since(began) > time.Minute {
					fail("a minute later its calls still fail")
					return
				}
			}
		})
	}
}
