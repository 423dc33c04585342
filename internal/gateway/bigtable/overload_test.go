package bigtable

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func readRowsOf(ctx context.Context, gateway pb.BigtableClient, rows int) error {
	set := new(pb.RowSet)
	for i := range rows {
		set.RowKeys = append(set.RowKeys, fmt.Appendf(nil, "row-%026d", i))
	}
	stream, err := gateway.ReadRows(ctx, &pb.ReadRowsRequest{TableName: fullName(wiretest.Table), Rows: set})
	for err == nil {
		_, err = stream.Recv()
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// B99: overload pushes back on writers, and not on reads. Nor may a write end with a code that stock clients do not repeat.
func TestWritesThatWaitForRoomKeepNoReadOut(t *testing.T) {
	for name, load := range map[string]struct {
		writers, bytes, rowsRead int
		fault                    func(*wiretest.Cluster)
	}{
		"large requests": {120, 1 << 20, 1000, func(c *wiretest.Cluster) {
			c.Applied = func(string) error { time.Sleep(800 * time.Millisecond); return nil }
		}},
		"calls": {2700, 1, 1, func(c *wiretest.Cluster) {
			c.Refuse = func(string, []byte) error { return slowDown() }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := wiretest.Start(t)
				dial := dialInMemory(t, cluster)
				reader, writers := dial(), []pb.BigtableClient{dial(), dial(), dial()}
				for _, gateway := range append(writers, reader) {
					testkit.Check(t, errorOf(gateway.MutateRow(t.Context(), putOf("z", 1))))
				}
				load.fault(cluster)

				ctx, stop := context.WithCancel(t.Context())
				var writing sync.WaitGroup
				defer writing.Wait()
				defer stop()
				put := putOf("z", load.bytes)
				var once sync.Once
				for i := range load.writers {
					writing.Go(func() {
						for ctx.Err() == nil {
							if _, err := writers[i%len(writers)].MutateRow(ctx, put); err != nil && ctx.Err() == nil && status.Code(err) != codes.Unavailable {
								once.Do(func() { t.Errorf("a write ended with %v", err) })
							}
							time.Sleep(100 * time.Millisecond)
						}
					})
				}
				for range 3 {
					time.Sleep(350 * time.Millisecond)
					began := time.Now()
					if err := readRowsOf(ctx, reader, load.rowsRead); err != nil || time.Since(began) > 100*time.Millisecond {
						t.Errorf("a read ended with %v after %v", err, time.Since(began))
					}
				}
			})
		})
	}
}

// docs/using/bigtable.md: "While a tablet moves, recovers or pushes back, a write waits. It gives up after 30 seconds".
// docs/operating/tablets.md says instead that stock clients retry. Google's Go client does not retry a write with the server's time.
func TestBugPushbackIsNotWaitedOut(t *testing.T) {
	cluster := wiretest.Start(t)
	var refused atomic.Bool
	cluster.Refuse = func(string, []byte) error {
		if refused.Swap(true) {
			return nil
		}
		once := errs.New(errs.Busy, "the tablet is being written faster than its files can be merged: slow down")
		once.RetryAfter, once.Tell = 100*time.Millisecond, true
		return once
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() {
		_ = Serve(ctx, l, client.New(cluster.Pool, []string{wiretest.Master}), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	})

	began := time.Now()
	if err := dial(t, l.Addr().String()).data.Open(wiretest.Table).Apply(ctx, "row", set("f", "q", google.ServerTime, "v")); err != nil {
		t.Errorf("the tablet asked for 100 ms, and the write failed after %v: %v", time.Since(began).Round(time.Millisecond), err)
	}
}
