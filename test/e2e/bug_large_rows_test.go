package e2e

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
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
			rows := &bigtablepb.RowSet{RowKeys: [][]byte{siegeKey(rand.IntN(cells))}}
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
