package tern

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	batchRows  = 1000
	blockRows  = 540
	scanBlocks = 8
)

// readings refills b with rows like a fleet's: of one device, or of any.
func readings(b *Batch, rows int, devices uint64) {
	var key [16]byte
	var value [80]byte
	b.Reset()
	for i := range uint64(rows) {
		binary.BigEndian.PutUint64(key[:], rand.Uint64N(devices))
		binary.BigEndian.PutUint64(key[8:], i*20_000)
		for field := range uint64(10) {
			binary.LittleEndian.PutUint64(value[8*field:], i*field+rand.Uint64()>>(64-2*field))
		}
		b.Add(key[:], Put("r", []byte("v"), Timestamp(i*20e6), value[:]))
	}
}

// idleCluster has three servers on loopback that do no work: they acknowledge
// every write, and give one answer to every read.
func idleCluster(tb testing.TB) (table *Table, stored []byte) {
	var b Batch
	readings(&b, blockRows, 1)
	stored = b.cells.Encode(nil, block.Small)
	chunk := wire.Chunk{Last: true}
	for range scanBlocks {
		chunk.Parts = append(chunk.Parts, wire.Part{Block: stored, To: blockRows})
	}
	answer := codec.Marshal(chunk)

	tablets := make([]wire.Location, 48)
	var s rpc.Server
	wire.GetDirectory.Handle(&s, func(context.Context, *rpc.None) (*wire.Directory, error) {
		return &wire.Directory{Catalog: []wire.Location{{Owner: tablets[0].Owner}}}, nil
	})
	wire.Describe.Handle(&s, func(context.Context, *wire.TableName) (*schema.Table, error) { return &schema.Table{ID: 2}, nil })
	wire.Locate.Handle(&s, func(_ context.Context, r *wire.LocateRequest) (*wire.LocateReply, error) {
		from := slices.IndexFunc(tablets, func(l wire.Location) bool { return l.Range.Contains(r.Key) })
		return &wire.LocateReply{Tablets: tablets[from:]}, nil
	})
	late.NewGuard(&s, nil)
	wire.Write.Handle(&s, func(context.Context, *wire.WriteRequest) (*wire.WriteReply, error) { return nil, nil })
	wire.Read.Handle(&s, func(_ context.Context, _ *wire.ReadRequest, peer *rpc.Peer) error {
		peer.SendLast(answer)
		return nil
	})
	var running sync.WaitGroup
	tb.Cleanup(running.Wait)
	for server := range 3 {
		listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
		if err != nil {
			tb.Fatal(err)
		}
		defer running.Go(func() { s.Serve(tb.Context(), listener) })
		for i := server; i < len(tablets); i += 3 {
			cut := func(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i*400)) }
			tablets[i] = wire.Location{Range: keys.Range{Start: cut(i), End: cut(i + 1)}, Owner: wire.Owner{Addr: listener.Addr().String()}}
		}
	}
	tablets[0].Range.Start, tablets[len(tablets)-1].Range.End = nil, nil
	pool := rpc.NewPool(rpc.TCP{})
	tb.Cleanup(pool.Close)
	return &Table{client.New(pool, []string{tablets[0].Owner.Addr}).Table("t")}, stored
}

func scanDay(tb testing.TB, table *Table) {
	rows := 0
	for row, err := range table.Scan(tb.Context(), Prefix(make([]byte, 8))) {
		if err != nil {
			tb.Fatal(err)
		}
		rows += len(row.Cells)
	}
	if rows != blockRows*scanBlocks {
		tb.Fatalf("got %d rows", rows)
	}
}

// allocations returns the fewest of many calls of f. AllocsPerRun counts what every
// goroutine allocates, which can only add, and a cluster is running in this process.
func allocations(f func()) float64 {
	fewest := math.Inf(1)
	for range 100 {
		fewest = min(fewest, testing.AllocsPerRun(1, f))
	}
	return fewest
}

func TestNothingIsAllocatedForEachRow(t *testing.T) {
	table, _ := idleCluster(t)
	var b Batch
	if n := allocations(func() { readings(&b, batchRows, 19_200) }); n > 0 {
		t.Errorf("refilling a batch allocates %v times", n)
	}
	write := func() {
		if err := table.Write(t.Context(), &b); err != nil {
			t.Fatal(err)
		}
	}
	if n := allocations(write); n > batchRows/2 {
		t.Errorf("writing %d rows allocates %v times, servers included", batchRows, n)
	}
	if n := allocations(func() { scanDay(t, table) }); n > blockRows {
		t.Errorf("scanning %d rows allocates %v times, server included", blockRows*scanBlocks, n)
	}
}

func perRow(b *testing.B, rows int, f func()) {
	b.ReportAllocs()
	for b.Loop() {
		f()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
}

// Run with -cpu 1, the times are CPU times, the idle servers' included.
func BenchmarkClient(b *testing.B) {
	table, stored := idleCluster(b)
	var batch Batch
	b.Run("fill", func(b *testing.B) { perRow(b, batchRows, func() { readings(&batch, batchRows, 19_200) }) })
	b.Run("write", func(b *testing.B) {
		readings(&batch, batchRows, 19_200)
		perRow(b, batchRows, func() {
			if err := table.Write(b.Context(), &batch); err != nil {
				b.Fatal(err)
			}
		})
	})
	b.Run("write-one", func(b *testing.B) {
		key, value := make([]byte, 16), make([]byte, 80)
		perRow(b, 1, func() {
			if err := table.Put(b.Context(), key, "r", nil, value); err != nil {
				b.Fatal(err)
			}
		})
	})
	b.Run("write-one-among-many", func(b *testing.B) {
		b.ReportAllocs()
		b.SetParallelism(1000 / runtime.GOMAXPROCS(0))
		b.RunParallel(func(pb *testing.PB) {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			for key, value := make([]byte, 16), make([]byte, 80); pb.Next(); {
				binary.BigEndian.PutUint64(key, rand.Uint64N(19_200))
				if err := table.Apply(ctx, key, Put("r", nil, 1000, value)); err != nil {
					b.Error(err)
				}
			}
		})
	})
	bulk := func(b *testing.B, step uint64) {
		readings(&batch, batchRows, 19_200)
		w := table.NewBulkWriter(b.Context(), BulkOptions{})
		key, at := make([]byte, 16), uint64(0)
		perRow(b, batchRows, func() {
			var c cell.Cell
			at += step
			for i := range batchRows {
				batch.cells.Cell(i, &c)
				copy(key, c.Row)
				binary.BigEndian.PutUint64(key[8:], at)
				_ = w.Add(key, Put("r", c.Qualifier, Timestamp(c.Timestamp), c.Value)) // Close tells of failures.
			}
		})
		if err := w.Close(); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("bulk", func(b *testing.B) { bulk(b, 0) }) // The same rows again and again.
	b.Run("bulk-new-rows", func(b *testing.B) { bulk(b, 20_000) })
	b.Run("scan", func(b *testing.B) { perRow(b, blockRows*scanBlocks, func() { scanDay(b, table) }) })
	b.Run("decode-alone", func(b *testing.B) {
		perRow(b, blockRows, func() {
			if err := batch.cells.Decode(stored); err != nil {
				b.Fatal(err)
			}
		})
	})
}
