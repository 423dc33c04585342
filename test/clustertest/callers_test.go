package clustertest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/test/clustertest"
)

// gateway starts one, and connects to it.
func (r *rig) gateway() *grpc.ClientConn {
	listener, err := r.Network.Listen(r.Stores.NewAddr())
	r.must(err)
	native := client.New(r.pool, r.Seeds())
	ctx, stop := context.WithCancel(r.ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = bigtable.Serve(ctx, listener, native, slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	})
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithContextDialer(r.Network.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	r.t.Cleanup(func() { _ = conn.Close(); stop(); serving.Wait() })
	return conn
}

// throughGateway returns a table as Google's client sees it.
func (r *rig) throughGateway(table string) *google.Table {
	c, err := google.NewClientWithConfig(r.ctx, "p", "i", google.ClientConfig{MetricsProvider: google.NoopMetricsProvider{}}, option.WithGRPCConn(r.gateway()))
	r.must(err)
	r.t.Cleanup(func() { _ = c.Close() })
	return c.Open(table)
}

// Increments are the test, since no client may send one twice. A server that leaves gives its callers half a second to notice.
func TestServersThatAreToldToStopHandOverUnnoticed(t *testing.T) {
	const tablets, step = 12, 100
	onFakeClock(t, clustertest.Options{}, func(t *testing.T, r *rig) {
		table := r.create("t", cuts(tablets, step)...)
		gateway := r.throughGateway("t")
		var counts [tablets]atomic.Int64
		var stops []func()
		for i := range tablets {
			row := key(i * step)
			stops = append(stops, r.repeatedly(time.Duration(i*i)*time.Millisecond/4, func() error {
				if counts[i].Add(1)%2 == 0 {
					return errors.Join(second(table.Increment(r.ctx, row, "f", []byte("n"), 1)), second(table.Get(r.ctx, row)))
				}
				change := google.NewReadModifyWrite()
				change.Increment("f", "n", 1)
				return errors.Join(second(gateway.ApplyReadModifyWrite(r.ctx, string(row), change)), second(gateway.ReadRow(r.ctx, string(row))))
			}))
		}
		for i := range 4 {
			r.move("t", key(0), r.StartServer())
			r.stop(r.Servers[i])
		}
		for i, stop := range stops {
			stop()
			if sum, err := table.Increment(r.ctx, key(i*step), "f", []byte("n"), 0); err != nil || sum != counts[i].Load() {
				t.Errorf("%d increments came to %d, %v", counts[i].Load(), sum, err)
			}
		}
		const replay = `msg="recovering tablets"`
		if r.Logged(replay) > 0 {
			t.Error("a log was replayed")
		}
		r.kill(r.owner("t"))
		if r.count(table); r.Logged(replay) == 0 {
			t.Error("a crash was not logged as a replay, so the check above proves nothing")
		}
	})
}

func TestScansReturnEachRowOnceThroughSplitsMovesAndMerges(t *testing.T) {
	const rows, changes = 600, 36
	r := start(t, clustertest.Options{BufferBytes: 4 << 20, CollectEvery: 20 * time.Millisecond})
	table, random := r.create("t", cuts(4, rows/4)...), testkit.Rand(t)
	r.fill(table, random, rows) // More than is sent ahead, so that a slow scan has calls open.
	gateway := r.throughGateway("t")

	var made atomic.Int64
	var scanning sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	defer scanning.Wait()
	defer cancel()
	for kind := range 8 {
		reverse, slow, native := kind&1 > 0, kind&2 > 0, kind&4 > 0
		scanning.Go(func() {
			for again := true; again; again = made.Load() < changes && ctx.Err() == nil {
				n, wrong := 0, error(nil)
				visit := func(row []byte) bool {
					want := n
					if reverse {
						want = rows - 1 - n
					}
					if !bytes.Equal(row, key(want)) {
						wrong = fmt.Errorf("row %s came in place of %s", row, key(want))
					}
					for n++; slow && made.Load() < int64(n*changes/rows) && ctx.Err() == nil; { // It lasts through all the changes.
						time.Sleep(time.Millisecond)
					}
					return wrong == nil
				}
				var err error
				if native {
					err = scanNatively(r.ctx, table, reverse, visit)
				} else {
					err = scanGateway(r.ctx, gateway, reverse, visit)
				}
				if err := errors.Join(err, wrong); err != nil || n != rows {
					t.Errorf("reverse %t, slow %t, native %t: %d rows: %v", reverse, slow, native, n, err)
					return
				}
			}
		})
	}
	for ; made.Load() < changes; made.Add(1) {
		switch row := key(1 + random.IntN(rows-1)); made.Load() % 3 {
		case 0:
			r.mustUnless(tern.ErrExists, r.client.Split(r.ctx, "t", row))
		case 1:
			r.move("t", row, r.Servers[random.IntN(len(r.Servers))])
		default:
			r.mustUnless(tern.ErrInvalid, r.client.Merge(r.ctx, "t", row)) // The last has no right neighbour.
		}
	}
}

func (r *rig) mustUnless(allowed, err error) {
	r.t.Helper()
	if !errors.Is(err, allowed) {
		r.must(err)
	}
}

func scanNatively(ctx context.Context, table *tern.Table, reverse bool, visit func([]byte) bool) error {
	var options []tern.ReadOption
	if reverse {
		options = append(options, tern.Reverse())
	}
	for row, err := range table.Scan(ctx, tern.All(), options...) {
		if err != nil || !visit(row.Key) {
			return err
		}
	}
	return nil
}

func scanGateway(ctx context.Context, table *google.Table, reverse bool, visit func([]byte) bool) error {
	var options []google.ReadOption
	if reverse {
		options = append(options, google.ReverseScan())
	}
	return table.ReadRows(ctx, google.InfiniteRange(""), func(row google.Row) bool { return visit([]byte(row.Key())) }, options...)
}
