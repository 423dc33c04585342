package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
)

// B87 at the gateway, which takes a large cell off its server at once, and then holds it for a caller that reads slowly.
func TestBugGatewayReadsOfLargeCellsAreNotBounded(t *testing.T) {
	testkit.Slow(t)
	const cells, cellBytes = 4, 30 << 20
	var answered atomic.Int64
	swellStrike(t, []public.Family{{Name: "f"}}, 150, func(server local.Node, client *public.Client) func(context.Context) {
		for i := range cells {
			must(t, client.Table("t").Apply(t.Context(), siegeKey(i), public.Put("f", nil, 0, noise(i, cellBytes))))
		}
		must(t, client.Flush(t.Context(), "t"))
		return func(ctx context.Context) {
			conn, err := grpc.NewClient(server.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
			if err != nil {
				t.Error(err)
				return
			}
			defer func() { _ = conn.Close() }()
			rows := &bigtablepb.RowSet{RowKeys: [][]byte{siegeKey(testkit.Dice.IntN(cells))}}
			stream, err := bigtablepb.NewBigtableClient(conn).ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: siegedTable, Rows: rows})
			for err == nil {
				if _, err = stream.Recv(); err == nil {
					answered.Add(1)
					err = backoff.Sleep(ctx, 3*time.Second)
				}
			}
			_ = backoff.Sleep(ctx, 100*time.Millisecond)
		}
	})
	if answered.Load() == 0 {
		t.Error("nobody was answered")
	}
}

// The budgets must not keep the largest row from being read, whole and by several at once.
func TestTheLargestRowIsReadWithACondition(t *testing.T) {
	testkit.Slow(t)
	r := newRig(struct{ testing.TB }{t}, local.Options{Servers: 1})
	sizes := []int{cell.MaxValueBytes, cell.MaxValueBytes, 55 << 20}
	var puts []public.Mutation
	for i, size := range sizes {
		puts = append(puts, public.Put("f", []byte{byte(i)}, 1000, noise(i, size)))
	}
	table, key := r.client.Table(rigTable), []byte("row")
	r.must(table.Apply(r.ctx, key, puts...))
	all := public.InFamily("f")
	read := func() {
		row, err := table.Get(r.ctx, key, public.Where(public.If(all, all, public.Nothing())))
		if err != nil || len(row.Cells) != len(sizes) || !bytes.Equal(row.Cells[2].Value, noise(2, sizes[2])) {
			t.Errorf("%d cells, error %v", len(row.Cells), err)
		}
	}
	var running sync.WaitGroup
	running.Go(read)
	r.must(r.client.Flush(r.ctx, rigTable))
	running.Go(read)
	running.Go(read)
	running.Wait()

	conn, err := grpc.NewClient(r.node("server-1").Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer func() { _ = conn.Close() }()
	stream, err := bigtablepb.NewBigtableClient(conn).ReadRows(r.ctx, &bigtablepb.ReadRowsRequest{TableName: "projects/p/instances/i/tables/" + rigTable})
	got := 0
	for err == nil {
		var response *bigtablepb.ReadRowsResponse
		response, err = stream.Recv()
		for _, chunk := range response.GetChunks() {
			got += len(chunk.Value)
		}
	}
	if err != io.EOF || got != sizes[0]+sizes[1]+sizes[2] {
		t.Errorf("the gateway gave %d bytes, and then %v", got, err)
	}
}

// Each read with a condition holds the whole row, and no budget counts that. A server allows 256 reads and
// rows of 256 MiB for them, so this is an eighth of what a token that may only read can ask for.
func TestBugReadsWithAConditionTakeMemoryWithoutBound(t *testing.T) {
	testkit.Slow(t)
	const cells, cellBytes, readers = 64, 1 << 20, 128
	cluster, err := local.Start(t.Context(), local.Options{
		Binary: binary(t), Dir: t.TempDir(), Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"},
	})
	must(t, err)
	t.Cleanup(cluster.Stop)
	server := cluster.WithRole(local.Server)[0]
	client, err := public.Connect(t.Context(), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(t.Context(), public.Schema{Name: "t", Families: []public.Family{{Name: "f"}}}))
	table := client.Table("t")
	for i := range cells {
		must(t, table.Apply(t.Context(), []byte("wide"), public.Put("f", fmt.Appendf(nil, "%03d", i), 0, noise(i, cellBytes))))
	}
	must(t, client.Flush(t.Context(), "t"))
	calm := peakMemory(t, server.PID)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			nothing := public.If(public.FirstCells(1), public.Nothing(), public.Nothing())
			_, _ = table.Get(ctx, []byte("wide"), public.Where(nothing)) // It may be refused.
		})
	}
	done := make(chan struct{})
	go func() { reading.Wait(); close(done) }()
	for ended := false; !ended; {
		select {
		case <-done:
			ended = true
		case <-time.After(20 * time.Millisecond):
		}
		if peakMemory(t, server.PID) > 2*statedBytes { // That is proof enough.
			cancel()
		}
	}
	if peak := peakMemory(t, server.PID); peak > statedBytes {
		t.Errorf("%d reads of one row of %d MiB took the server from %d to %d MiB, and %d MiB are promised",
			readers, cells*cellBytes>>20, calm>>20, peak>>20, statedBytes>>20)
	}
}
