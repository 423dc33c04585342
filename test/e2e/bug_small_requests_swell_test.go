package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// swellStrike has some callers send requests for half a minute. It kills the server once that has taken twice
// the memory which docs/using/limits.md states, so that the test cannot take the machine with it.
func swellStrike(t *testing.T, families []public.Family, callers int, prepare func(local.Node, *public.Client) func(context.Context)) {
	cluster, err := local.Start(t.Context(), local.Options{
		Binary: binary(t), Dir: t.TempDir(), Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"},
	})
	must(t, err)
	t.Cleanup(cluster.Stop)
	server := cluster.WithRole(local.Server)[0]
	client, err := public.Connect(t.Context(), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(t.Context(), public.Schema{Name: "t", Families: families}))
	send := prepare(server, client)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	began := time.Now()
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				send(ctx)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if peak := peakMemory(t, server.PID); peak > 2*statedBytes {
			_ = syscall.Kill(server.PID, syscall.SIGKILL)
			t.Fatalf("after %v the server had taken %d MiB, and may take %d", time.Since(began).Round(time.Millisecond), peak>>20, statedBytes>>20)
		}
	}
	peak := peakMemory(t, server.PID)
	if t.Logf("peak: %d MiB", peak>>20); peak > statedBytes {
		t.Errorf("the server took %d MiB, and may take %d", peak>>20, statedBytes>>20)
	}
}

// The gateway copies an entry's key once for each of its mutations, before it has looked at the table or the caller's rights.
func TestBugGatewayCopiesKeyForEachMutation(t *testing.T) {
	testkit.Slow(t)
	swellStrike(t, []public.Family{{Name: "f"}}, 64, func(server local.Node, _ *public.Client) func(context.Context) {
		conn, err := grpc.NewClient(server.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		remove := &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_DeleteFromRow_{DeleteFromRow: &bigtablepb.Mutation_DeleteFromRow{}}}
		long := &bigtablepb.MutateRowsRequest_Entry{RowKey: bytes.Repeat([]byte("k"), 4096)}
		for range 60_000 {
			long.Mutations = append(long.Mutations, remove)
		}
		request := &bigtablepb.MutateRowsRequest{
			TableName: "projects/p/instances/i/tables/no-such-table",
			Entries:   []*bigtablepb.MutateRowsRequest_Entry{long, {RowKey: []byte("a"), Mutations: long.Mutations[:1]}},
		}
		t.Logf("each request has %d KiB", proto.Size(request)>>10)
		return func(ctx context.Context) {
			if stream, err := bigtablepb.NewBigtableClient(conn).MutateRows(ctx, request); err == nil {
				for err == nil {
					_, err = stream.Recv()
				}
			}
		}
	})
}

// Each entry that names a missing family gets an error of its own, which lists all the families of the table.
func TestBugRefusalsListEveryFamily(t *testing.T) {
	testkit.Slow(t)
	var families []public.Family
	for i := range 100 {
		families = append(families, public.Family{Name: fmt.Sprintf("%s%02d", strings.Repeat("f", 62), i)})
	}
	swellStrike(t, families, 16, func(_ local.Node, client *public.Client) func(context.Context) {
		return func(ctx context.Context) {
			var batch public.Batch
			for i := range 100_000 {
				batch.Put(fmt.Append(nil, i), "misspelt", nil, 0, nil)
			}
			_ = client.Table("t").Write(ctx, &batch)
		}
	})
}

// Nothing makes a read wait for memory: each of up to 256 holds its own copies of a large cell.
func TestBugReadsOfLargeCellsAreNotBounded(t *testing.T) {
	testkit.Slow(t)
	const cells, cellBytes = 4, 30 << 20
	swellStrike(t, []public.Family{{Name: "f"}}, 200, func(server local.Node, client *public.Client) func(context.Context) {
		for i := range cells {
			must(t, client.Table("t").Apply(t.Context(), siegeKey(i), public.Put("f", nil, 0, noise(i, cellBytes))))
		}
		must(t, client.Flush(t.Context(), "t"))
		t.Logf("the writes took the server to %d MiB", peakMemory(t, server.PID)>>20)
		pool := rpc.NewPool(rpc.TCP{})
		t.Cleanup(pool.Close)
		table, err := wire.Describe.Call(t.Context(), pool, server.Addr, &wire.TableName{Name: "t"})
		must(t, err)
		// These callers send and never read, which is the case that docs/using/limits.md gives a figure for.
		return func(ctx context.Context) {
			request := &wire.ReadRequest{Table: table.ID, Ranges: keys.Set{keys.Single(siegeKey(rand.IntN(cells)))}}
			call, err := wire.Read.Open(ctx, pool, server.Addr, request)
			if _ = backoff.Sleep(ctx, 10*time.Second); err == nil {
				call.Close()
			}
		}
	})
}
