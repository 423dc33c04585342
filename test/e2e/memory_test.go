package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// statedBytes is what docs/using/limits.md promises for the buffer and cache given below.
	statedBytes = (64<<20+64<<20)*3/2 + 1<<30 + 512<<20

	siegeTime   = 12 * time.Second
	valueBytes  = 64 << 10
	siegeRows   = 400
	siegedTable = "projects/p/instances/i/tables/t"
)

func noise(seed, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(value)
	return value
}

func siegeKey(i int) []byte { return fmt.Appendf(nil, "row-%07d", i) }

// lacksMemoryReading ends the test. It skips only where no process has a reading: elsewhere the node has died.
func lacksMemoryReading(t testing.TB, pid int) {
	t.Helper()
	if _, err := os.Stat("/proc/self/status"); err != nil {
		t.Skip("this system does not tell a process's memory")
	}
	t.Fatalf("process %d has ended", pid)
}

func peakMemory(t *testing.T, pid int) int64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		lacksMemoryReading(t, pid)
	}
	kib, err := strconv.ParseInt(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(text)[1]), 10, 64)
	must(t, err)
	return kib << 10
}

func setCell(row, value []byte) *bigtablepb.MutateRowRequest {
	set := &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{FamilyName: "f", Value: value}}
	return &bigtablepb.MutateRowRequest{TableName: siegedTable, RowKey: row, Mutations: []*bigtablepb.Mutation{{Mutation: set}}}
}

// besiege opens 4,000 connections that never read.
func besiege(t *testing.T, c *crowd, server local.Node) {
	pool := rpc.NewPool(rpc.TCP{})
	defer pool.Close()
	table, err := wire.Describe.Call(c.ctx, pool, server.Addr, &wire.TableName{Name: "t"})
	must(t, err)
	write := func(size int) []byte {
		var b block.Block
		b.Add(&cell.Cell{Row: []byte("junk"), Family: []byte("f"), Value: noise(0, size)})
		return nativeCall(string(wire.Write), wire.WriteRequest{Table: table.ID, Cells: b.Encode(nil, block.Raw)})
	}
	scan := nativeCall(string(wire.Read), wire.ReadRequest{Table: table.ID, Ranges: keys.Set{{}}})
	c.add(600, server.Addr, slices.Repeat(scan, 2))
	c.add(600, server.Addr, write(2<<20))
	c.add(700, server.Addr, write(4 << 20)[:2<<20])
	c.add(100, server.Addr, write(90 << 20)[:8<<20])

	const mutate, read = bigtablepb.Bigtable_MutateRow_FullMethodName, bigtablepb.Bigtable_ReadRows_FullMethodName
	c.add(700, server.Bigtable, grpcCalls(read, &bigtablepb.ReadRowsRequest{TableName: siegedTable}, 4, 1<<20))
	c.add(700, server.Bigtable, grpcCalls(mutate, setCell([]byte("junk"), noise(0, 4<<20)), 8, 60<<10))
	c.add(600, server.Bigtable, grpcCalls(mutate, setCell([]byte("junk"), noise(0, 2<<20)), 1, 4<<20))
}

// persist makes honest rounds until ctx ends. A round may be refused or broken off,
// but what it is told must be right. It returns how long each took to get through.
func persist(ctx context.Context, t *testing.T, round func(i int) error, passing func(error) bool) (waits []time.Duration) {
	deadline, _ := ctx.Deadline()
	for began := time.Now(); ctx.Err() == nil; {
		switch err := round(len(waits)); {
		case err == nil:
			waits, began = append(waits, time.Since(began)), time.Now()
		case time.Now().Before(deadline) && !passing(err): // A server can report the deadline before ctx does.
			t.Error(err)
			return waits
		}
		time.Sleep(10 * time.Millisecond)
	}
	return waits
}

func nativeRound(ctx context.Context, table *public.Table, i int) error {
	if err := table.Apply(ctx, siegeKey(siegeRows+2*i), public.Put("f", nil, 0, noise(siegeRows+2*i, valueBytes))); err != nil {
		return err
	}
	for _, r := range [][2]int{{siegeRows + 2*i, 1}, {i % (siegeRows - 20), 20}} {
		at := r[0]
		for row, err := range table.Scan(ctx, public.Range(siegeKey(r[0]), siegeKey(r[0]+r[1]))) {
			if err != nil {
				return err
			}
			if !bytes.Equal(row.Key, siegeKey(at)) || !bytes.Equal(row.Cells[0].Value, noise(at, valueBytes)) {
				return fmt.Errorf("row %d came as %q, or with the wrong value", at, row.Key)
			}
			at++
		}
		if at != r[0]+r[1] {
			return fmt.Errorf("row %d is missing", at)
		}
	}
	return nil
}

func bigtableRound(ctx context.Context, client bigtablepb.BigtableClient, i int) error {
	row, value := siegeKey(siegeRows+2*i+1), noise(i, valueBytes)
	if _, err := client.MutateRow(ctx, setCell(row, value)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.ReadRows(ctx, &bigtablepb.ReadRowsRequest{TableName: siegedTable, Rows: &bigtablepb.RowSet{RowKeys: [][]byte{row}}})
	if err != nil {
		return err
	}
	response, err := stream.Recv()
	if err == nil && !bytes.Equal(response.Chunks[0].Value, value) {
		err = fmt.Errorf("%s has the wrong value", row)
	}
	return err
}

func TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers(t *testing.T) {
	testkit.OwnCores(t)
	if testkit.Racing() {
		t.Skip("the race detector multiplies memory")
	}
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
	for i := range siegeRows {
		must(t, table.Apply(t.Context(), siegeKey(i), public.Put("f", nil, 0, noise(i, valueBytes))))
	}
	must(t, client.Flush(t.Context(), "t"))
	conn, err := grpc.NewClient(server.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer func() { _ = conn.Close() }()
	gateway := bigtablepb.NewBigtableClient(conn)
	must(t, bigtableRound(t.Context(), gateway, 0))
	calm := peakMemory(t, server.PID)

	siege, lift := context.WithCancel(t.Context())
	hostile := &crowd{ctx: siege}
	defer hostile.running.Wait()
	defer lift()
	besiege(t, hostile, server)
	time.Sleep(2 * time.Second) // They all come within one.
	ctx, cancel := context.WithTimeout(siege, siegeTime)
	defer cancel()
	var honest sync.WaitGroup
	serve := func(name string, round func(int) error, passing func(error) bool) {
		honest.Go(func() {
			waits := persist(ctx, t, round, passing)
			if len(waits) == 0 {
				t.Errorf("%s: nothing got through", name)
				return
			}
			slices.Sort(waits)
			t.Logf("%s: %d rounds, median %v, worst %v", name, len(waits), waits[len(waits)/2], waits[len(waits)-1])
		})
	}
	serve("native", func(i int) error { return nativeRound(ctx, table, i) }, func(err error) bool { return public.RetryAfter(err) > 0 })
	serve("Bigtable", func(i int) error { return bigtableRound(ctx, gateway, i) }, func(err error) bool {
		return slices.Contains([]codes.Code{codes.Aborted, codes.Unavailable, codes.DeadlineExceeded}, grpcstatus.Code(err))
	})
	// It takes the master, the catalog and the storage nodes.
	serve("flush", func(int) error { return client.Flush(ctx, "t") }, func(error) bool { return ctx.Err() != nil })
	honest.Wait()

	peak := peakMemory(t, server.PID)
	t.Logf("%d connections were made; peak memory went from %d to %d MiB", hostile.dialled.Load(), calm>>20, peak>>20)
	if peak > statedBytes {
		t.Errorf("the server took %d MiB, and may take %d", peak>>20, statedBytes>>20)
	}
}
