package bigtable

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// serveInMemory starts a gateway that runs by the fake clock, and returns a caller that never repeats a call.
func serveInMemory(t *testing.T, cluster *wiretest.Cluster) pb.BigtableClient {
	return dialInMemory(t, cluster)()
}

// dialInMemory is serveInMemory for several callers, who may wrap their sockets.
func dialInMemory(t *testing.T, cluster *wiretest.Cluster) func(...func(net.Conn) net.Conn) pb.BigtableClient {
	l := bufconn.Listen(1 << 20)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = Serve(t.Context(), l, client.New(cluster.Pool, []string{wiretest.Master}), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	})
	return func(wraps ...func(net.Conn) net.Conn) pb.BigtableClient {
		conn := must(grpc.NewClient("passthrough:///gateway", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				socket, err := l.DialContext(ctx)
				for _, wrap := range wraps {
					socket = wrap(socket)
				}
				return socket, err
			})))(t)
		t.Cleanup(func() { _ = conn.Close() })
		return pb.NewBigtableClient(conn)
	}
}

func putOf(row string, size int) *pb.MutateRowRequest {
	put := rawSet("f", 1000)
	put.GetSetCell().Value = make([]byte, size)
	return &pb.MutateRowRequest{TableName: fullName(wiretest.Table), RowKey: []byte(row), Mutations: []*pb.Mutation{put}}
}

func slowDown() error {
	busy := errs.New(errs.Busy, "slow down")
	busy.RetryAfter, busy.Tell = 100*time.Millisecond, true
	return busy
}

// B99: the last of these waits for room for two seconds, as the batches of Python's client do on a slow machine.
func TestLargeWritesWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		cluster.Applied = func(string) error { time.Sleep(time.Second); return nil }
		gateway, put := serveInMemory(t, cluster), putOf("row", 17<<20)
		var writing sync.WaitGroup
		for range 3 {
			writing.Go(func() {
				if _, err := gateway.MutateRow(t.Context(), put); err != nil {
					t.Error(err)
				}
			})
		}
		writing.Wait()
	})
}

// B97: five times as much waits as the gateway has room for, and comes again at once when it is refused.
func TestWritesThatWaitKeepNoOtherServersOut(t *testing.T) {
	for name, fault := range map[string]func(*wiretest.Cluster){
		"frozen":     func(c *wiretest.Cluster) { c.Freeze(c.Owner("z")) },
		"recovering": func(c *wiretest.Cluster) { c.Kill(c.Owner("z")); c.Reassign(c.Owner("z"), "") },
		"pushing back": func(c *wiretest.Cluster) {
			c.Refuse = func(_ string, row []byte) error {
				if string(row) == "z" {
					return slowDown()
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := wiretest.Start(t, "m")
				gateway := serveInMemory(t, cluster)
				testkit.Check(t, errorOf(gateway.MutateRow(t.Context(), putOf("z", 1))))
				fault(cluster)

				ctx, stop := context.WithCancel(t.Context())
				var writing sync.WaitGroup
				defer writing.Wait()
				defer stop()
				stuck := putOf("z", 1<<20)
				for range 160 {
					writing.Go(func() {
						for ctx.Err() == nil {
							_, _ = gateway.MutateRow(ctx, stuck)
							time.Sleep(time.Second)
						}
					})
				}
				for range 8 {
					time.Sleep(400 * time.Millisecond)
					began := time.Now()
					_, err := gateway.MutateRow(ctx, putOf("a", 1<<20))
					if took := time.Since(began); err != nil || took > 1200*time.Millisecond {
						t.Fatalf("a write to a healthy server ended with %v after %v", err, took)
					}
				}
			})
		})
	}
}

// With room to spare, a write waits for as long as its tablet pushes back.
func TestWritesWaitOutPushback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		var until time.Time
		cluster.Refuse = func(string, []byte) error {
			if time.Now().Before(until) {
				return slowDown()
			}
			return nil
		}
		cluster.Applied = func(addr string) error { return cluster.Refuse(addr, nil) } // An increment asks only this.
		gateway, put := serveInMemory(t, cluster), putOf("row", 1<<20)
		for name, write := range map[string]func() error{
			"MutateRow": func() error { return errorOf(gateway.MutateRow(t.Context(), put)) },
			"ReadModifyWriteRow": func() error {
				rule := &pb.ReadModifyWriteRule{FamilyName: "f", Rule: &pb.ReadModifyWriteRule_IncrementAmount{IncrementAmount: 1}}
				return errorOf(gateway.ReadModifyWriteRow(t.Context(), &pb.ReadModifyWriteRowRequest{TableName: put.TableName, RowKey: put.RowKey, Rules: []*pb.ReadModifyWriteRule{rule}}))
			},
		} {
			until = time.Now().Add(5 * time.Second)
			if err := write(); err != nil || time.Now().Before(until) {
				t.Errorf("%s ended with %v, %v before the pushback did", name, err, time.Until(until))
			}
		}
	})
}
