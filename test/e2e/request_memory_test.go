package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Each test here lets a few small requests loose on a server with 64 MiB of buffer and of cache, and holds it to
// statedBytes, which is what docs/using/limits.md promises. It may refuse them. They do not run in parallel, since each may take 3.5 GB.

func swellRig(t *testing.T) (*rig, local.Node) {
	r := newRig(struct{ testing.TB }{t}, local.Options{Secure: true, Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"}})
	return r, r.node("server-1")
}

func swellPeak(pid int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(text)
	if found == nil {
		return 0
	}
	kib, _ := strconv.ParseInt(string(found[1]), 10, 64)
	return kib << 10
}

// swellWith makes one call from each of some callers. To spare the machine, it kills a node that has taken twice what it may.
func swellWith(r *rig, n local.Node, callers, requestBytes int, call func(context.Context) error) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 40*time.Second)
	defer cancel()
	_ = swellUntil(ctx, r, n, callers, requestBytes, call)
}

// swellUntil is swellWith for as long as ctx lasts. It returns the errors of the calls.
func swellUntil(ctx context.Context, r *rig, n local.Node, callers, requestBytes int, call func(context.Context) error) error {
	r.Helper()
	calm := swellPeak(n.PID)
	if calm == 0 {
		lacksMemoryReading(r, n.PID)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running sync.WaitGroup
	results := make([]error, callers)
	for i := range callers {
		running.Go(func() { results[i] = call(ctx) })
	}
	go func() { running.Wait(); cancel() }()
	peak := calm
	for ; ctx.Err() == nil && peak <= 2*statedBytes; time.Sleep(10 * time.Millisecond) {
		peak = max(peak, swellPeak(n.PID))
	}
	ending := ""
	if peak > 2*statedBytes {
		ending = ", and was killed while it still grew"
		r.must(r.Kill(n.Name))
	}
	cancel()
	running.Wait()
	r.Logf("%s took %d MiB, and the first call ended with: %.200v", n.Name, peak>>20, results[0])
	if peak > statedBytes {
		r.Errorf("%d requests of %d bytes took %s from %d MiB to %d MiB%s; it may take %d MiB",
			callers, requestBytes, n.Name, calm>>20, peak>>20, ending, statedBytes>>20)
	}
	return errors.Join(results...)
}

// The token has no right on any table.
func TestBugGatewaySwellsLongKeys(t *testing.T) {
	testkit.Slow(t)
	swellLongKeys(t, api.Grants{Monitor: true})
}

func TestBugGatewaySwellsAWritersLongKeys(t *testing.T) {
	testkit.Slow(t)
	swellLongKeys(t, api.Grants{Write: []string{rigTable}})
}

func swellLongKeys(t *testing.T, grants api.Grants) {
	r, server := swellRig(t)
	gateway := bigtablepb.NewBigtableClient(r.gatewayOf(server, r.token("caller", grants)))
	request := &bigtablepb.MutateRowsRequest{TableName: "projects/p/instances/i/tables/" + rigTable}
	deleteRow := &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_DeleteFromRow_{DeleteFromRow: &bigtablepb.Mutation_DeleteFromRow{}}}
	for _, letter := range []string{"a", "b"} {
		entry := &bigtablepb.MutateRowsRequest_Entry{RowKey: []byte(strings.Repeat(letter, cell.MaxRowKeyBytes))}
		for range 50_000 {
			entry.Mutations = append(entry.Mutations, deleteRow)
		}
		request.Entries = append(request.Entries, entry)
	}
	// A connection that has had an answer gets the whole of each budget.
	_, err := gateway.PingAndWarm(r.ctx, &bigtablepb.PingAndWarmRequest{Name: "projects/p/instances/i"})
	r.must(err)
	swellWith(r, server, 10, proto.Size(request), func(ctx context.Context) error {
		stream, err := gateway.MutateRows(ctx, request)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	})
}

func swellRead(t *testing.T, callers int, value []byte, tree filter.Tree) {
	r, server := swellRig(t)
	r.must(r.client.Table(rigTable).Apply(r.ctx, []byte("row"), api.Put("f", nil, 1000, value)))
	pool := r.poolOf(r.token("dashboard", api.Grants{Read: []string{rigTable}}))
	table, err := wire.Describe.Call(r.ctx, pool, server.Addr, &wire.TableName{Name: rigTable})
	r.must(err)
	request := &wire.ReadRequest{Table: table.ID, Ranges: keys.Set{keys.Single([]byte("row"))}, Filter: &tree}
	swellWith(r, server, callers, len(codec.Marshal(request)), func(ctx context.Context) error {
		call, err := wire.Read.Open(ctx, pool, server.Addr, request)
		if err != nil {
			return err
		}
		defer call.Close()
		for err == nil {
			_, err = call.Recv()
		}
		return err
	})
}

// swellDoubling returns filters that together make 1<<n copies of each cell.
func swellDoubling(n int) (parts []filter.Tree) {
	for range n {
		parts = append(parts, filter.Tree{Op: filter.Interleave, Parts: make([]filter.Tree, 2)})
	}
	return parts
}

// The table has one cell, and the answer is empty. Every level of the filter holds its own lists of two million picks.
func TestBugFilterSwellsPicks(t *testing.T) {
	testkit.Slow(t)
	nested := filter.Tree{Op: filter.BlockAll}
	for range filter.MaxDepth - 1 {
		nested = filter.Tree{Op: filter.Interleave, Parts: []filter.Tree{nested, {Op: filter.BlockAll}}}
	}
	swellRead(t, 8, []byte("v"), filter.Tree{Op: filter.Chain, Parts: append(swellDoubling(21), nested)})
}

// The table has one cell of 1 KiB. All the copies are made before any is sent.
func TestBugFilterSwellsCopies(t *testing.T) {
	testkit.Slow(t)
	copies := filter.Tree{Op: filter.Chain, Parts: swellDoubling(17)}
	labelled := filter.Tree{Op: filter.Interleave, Parts: []filter.Tree{{}, {Op: filter.Label, Text: []byte("l")}}}
	copies.Parts = append(copies.Parts, labelled)
	swellRead(t, 32, bytes.Repeat([]byte("v"), 1<<10), copies)
}

// Each entry names another family that the table lacks, and gets its own refusal, which lists all the table's families.
func TestBugRefusalsSwell(t *testing.T) {
	testkit.Slow(t)
	r, server := swellRig(t)
	wide := api.Schema{Name: "wide"}
	for i := range 100 {
		wide.Families = append(wide.Families, api.Family{Name: fmt.Sprintf("%064d", i)})
	}
	r.must(r.client.CreateTable(r.ctx, wide))
	pool := r.poolOf(r.token("ingest", api.Grants{Write: []string{"wide"}}))
	table, err := wire.Describe.Call(r.ctx, pool, server.Addr, &wire.TableName{Name: "wide"})
	r.must(err)
	var cells block.Block
	for i := range cell.MaxMutations {
		cells.Add(&cell.Cell{Row: []byte("row"), Family: []byte{byte(i), byte(i >> 8), byte(i >> 16)}, Kind: cell.Put})
	}
	request := &wire.WriteRequest{Table: table.ID, Cells: cells.Encode(nil, block.Small)}
	swellWith(r, server, 2, len(codec.Marshal(request)), func(ctx context.Context) error {
		_, err := wire.Write.Call(ctx, pool, server.Addr, request)
		return err
	})
}

// The name of the instance, which may be of any length, is copied into that of each table.
func TestBugListTablesSwellsParent(t *testing.T) {
	testkit.Slow(t)
	r, server := swellRig(t)
	for i := range 100 {
		r.must(r.client.CreateTable(r.ctx, api.Schema{Name: fmt.Sprint("table-", i)}))
	}
	admin := adminpb.NewBigtableTableAdminClient(r.gatewayOf(server, r.token("dashboard", api.Grants{Read: []string{"*"}})))
	request := &adminpb.ListTablesRequest{Parent: "projects/p/instances/" + strings.Repeat("i", 15<<20)}
	swellWith(r, server, 1, proto.Size(request), func(ctx context.Context) error {
		_, err := admin.ListTables(ctx, request)
		return err
	})
}

// The admin of one table creates it, with the largest rules and 40,000 tablets. The master makes all their rows at once.
// Masters have no stated limit, so it is held to that of a server.
func TestBugCreateTableSwellsMaster(t *testing.T) {
	testkit.Slow(t)
	r, _ := swellRig(t)
	master, pool := r.node("master-1"), r.poolOf(r.token("team", api.Grants{Admin: []string{"theirs"}}))
	request := &wire.CreateTableRequest{Name: "theirs"}
	var rule schema.Rule
	for range 63 {
		rule.Union = append(rule.Union, schema.Rule{MaxAge: math.MaxInt64})
	}
	for i := range schema.MaxFamilies {
		request.Families = append(request.Families, schema.Change{Op: schema.Create, Family: fmt.Sprint("f", i), Rule: rule, Type: make([]byte, 500)})
	}
	for i := range 40_000 {
		request.Cuts = request.Cuts.Append([]byte{byte(i >> 8), byte(i)})
	}
	swellWith(r, master, 1, len(codec.Marshal(request)), func(ctx context.Context) error {
		_, err := wire.CreateTable.Call(ctx, pool, master.Addr, request)
		return err
	})
}

// swellFamilies are the largest that a table may have.
func swellFamilies() (changes []schema.Change) {
	var rule schema.Rule
	for range 63 {
		rule.Union = append(rule.Union, schema.Rule{MaxAge: math.MaxInt64})
	}
	for i := range schema.MaxFamilies {
		changes = append(changes, schema.Change{Op: schema.Create, Family: fmt.Sprint("f", i), Rule: rule, Type: make([]byte, 500)})
	}
	return changes
}

func swellCuts(n int) (cuts [][]byte) {
	for i := range n {
		cuts = append(cuts, []byte{byte(i >> 8), byte(i)})
	}
	return cuts
}

// The table gets its tablets first, and its families afterwards.
func TestBugAlterTableSwellsServer(t *testing.T) {
	testkit.Slow(t)
	r, server := swellRig(t)
	master, pool := r.node("master-1"), r.poolOf(r.token("team", api.Grants{Admin: []string{"theirs"}}))
	_, err := wire.CreateTable.Call(r.ctx, pool, master.Addr, &wire.CreateTableRequest{Name: "theirs", Cuts: wire.Cuts{}.Append(swellCuts(20_000)...)})
	r.must(err)
	request := &wire.AlterTableRequest{Name: "theirs", Changes: swellFamilies()}
	swellWith(r, server, 1, len(codec.Marshal(request)), func(ctx context.Context) error {
		_, err := wire.AlterTable.Call(ctx, pool, master.Addr, request)
		return err
	})
	_, err = wire.AlterTable.Call(r.ctx, pool, master.Addr, &wire.AlterTableRequest{Name: "theirs", Changes: []schema.Change{{Op: schema.Create, Family: "small"}}})
	r.must(err)
}

// Each table is within the limit on families times tablets. Splits are not held to that limit either.
// If each tablet had its own copy of the families, two tables would be too much.
func TestBugManyTablesWithLargeFamiliesSwellNodes(t *testing.T) {
	testkit.Slow(t)
	r, server := swellRig(t)
	names := []string{"theirs-0", "theirs-1", "theirs-2", "theirs-3"}
	master, pool := r.node("master-1"), r.poolOf(r.token("team", api.Grants{Admin: names}))
	request := wire.CreateTableRequest{Families: swellFamilies(), Cuts: wire.Cuts{}.Append(swellCuts(2000)...)}
	for _, request.Name = range names {
		ctx, cancel := context.WithTimeout(t.Context(), 2*timeout) // A busy machine can need that for one.
		defer cancel()
		// The master refuses while the only server is late with a report, and a client would try again.
		err := backoff.While(ctx, func(err error) bool { return errs.Is(err, errs.NotServing) }, func() error {
			_, err := wire.CreateTable.Call(ctx, pool, master.Addr, &request)
			return err
		})
		if err == nil {
			_, err = r.client.Table(request.Name).Get(ctx, []byte{0xff})
		}
		onServer, onMaster := swellPeak(server.PID), swellPeak(master.PID)
		t.Logf("by table %s the server has taken %d MiB, and the master %d MiB", request.Name, onServer>>20, onMaster>>20)
		if max(onServer, onMaster) > statedBytes {
			t.Fatalf("a node may take %d MiB", statedBytes>>20)
		}
		r.must(err)
	}
}

// The master holds the rows of every table that it is assigning, and sends them to all servers at once.
func TestBugAssigningLargeRowsSwellsMaster(t *testing.T) {
	testkit.Slow(t)
	r := newRig(struct{ testing.TB }{t}, local.Options{Secure: true, Servers: 4, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"}})
	master, pool := r.node("master-1"), r.poolOf(r.token("team", api.Grants{Admin: []string{"*"}}))
	request := wire.CreateTableRequest{Families: swellFamilies(), Cuts: wire.Cuts{}.Append(swellCuts(2000)...)}
	var tables atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute) // Each must be made, however busy the machine.
	defer cancel()
	r.must(swellUntil(ctx, r, master, 4, len(codec.Marshal(&request)), func(ctx context.Context) error {
		own := request
		own.Name = fmt.Sprint("theirs-", tables.Add(1))
		_, err := wire.CreateTable.Call(ctx, pool, master.Addr, &own)
		return err
	}))
}

// Each call has 121 KB, and its table has 16 MiB of rows. To make them all would take minutes, but the master used to begin on all at once.
func TestBugManyCallsToCreateTablesSwellMaster(t *testing.T) {
	testkit.Slow(t)
	r, _ := swellRig(t)
	master, pool := r.node("master-1"), r.poolOf(r.token("team", api.Grants{Admin: []string{"*"}}))
	request := wire.CreateTableRequest{Families: swellFamilies(), Cuts: wire.Cuts{}.Append(swellCuts(140)...)}
	var tables atomic.Int64
	ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
	defer cancel()
	_ = swellUntil(ctx, r, master, 64, len(codec.Marshal(&request)), func(ctx context.Context) error {
		own := request
		own.Name = fmt.Sprint("theirs-", tables.Add(1))
		_, err := wire.CreateTable.Call(ctx, pool, master.Addr, &own)
		return err
	})
}

// swellStrike has some callers send requests for half a minute. It kills the server once that has taken twice
// the memory which docs/using/limits.md states, so that the test cannot take the machine with it.
func swellStrike(t *testing.T, families []api.Family, callers int, prepare func(local.Node, *api.Client) func(context.Context)) {
	cluster, err := local.Start(t.Context(), local.Options{
		Binary: binary(t), Dir: t.TempDir(), Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"},
	})
	must(t, err)
	t.Cleanup(cluster.Stop)
	server := cluster.WithRole(local.Server)[0]
	client, err := api.Connect(t.Context(), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(t.Context(), api.Schema{Name: "t", Families: families}))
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
	swellStrike(t, []api.Family{{Name: "f"}}, 64, func(server local.Node, _ *api.Client) func(context.Context) {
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
	var families []api.Family
	for i := range 100 {
		families = append(families, api.Family{Name: fmt.Sprintf("%s%02d", strings.Repeat("f", 62), i)})
	}
	swellStrike(t, families, 16, func(_ local.Node, client *api.Client) func(context.Context) {
		return func(ctx context.Context) {
			var batch api.Batch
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
	swellStrike(t, []api.Family{{Name: "f"}}, 200, func(server local.Node, client *api.Client) func(context.Context) {
		for i := range cells {
			must(t, client.Table("t").Apply(t.Context(), siegeKey(i), api.Put("f", nil, 0, noise(i, cellBytes))))
		}
		must(t, client.Flush(t.Context(), "t"))
		t.Logf("the writes took the server to %d MiB", peakMemory(t, server.PID)>>20)
		pool := rpc.NewPool(rpc.TCP{})
		t.Cleanup(pool.Close)
		table, err := wire.Describe.Call(t.Context(), pool, server.Addr, &wire.TableName{Name: "t"})
		must(t, err)
		// These callers send and never read, which is the case that docs/using/limits.md gives a figure for.
		return func(ctx context.Context) {
			request := &wire.ReadRequest{Table: table.ID, Ranges: keys.Set{keys.Single(siegeKey(testkit.Dice.IntN(cells)))}}
			call, err := wire.Read.Open(ctx, pool, server.Addr, request)
			if _ = backoff.Sleep(ctx, 10*time.Second); err == nil {
				call.Close()
			}
		}
	})
}

func TestBugTheLargestRowTakesAServerOverItsMemory(t *testing.T) {
	testkit.Slow(t)
	few := []int{cell.MaxValueBytes, cell.MaxValueBytes, 55 << 20}
	t.Run("noise", func(t *testing.T) { writeLargestRow(t, few, 0) })
	t.Run("compressible", func(t *testing.T) { writeLargestRow(t, few, 52) })
	t.Run("versions", func(t *testing.T) { writeLargestRow(t, slices.Repeat([]int{1 << 20}, 255), 10) })
}

func writeLargestRow(t *testing.T, sizes []int, percentZeros int) {
	r, server := swellRig(t)
	gateway := bigtablepb.NewBigtableClient(r.gatewayOf(server, r.token("caller", api.Grants{Write: []string{rigTable}})))
	request := &bigtablepb.MutateRowRequest{TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: []byte("row")}
	for i, size := range sizes {
		set := &bigtablepb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: []byte{byte(i % 3)}, TimestampMicros: int64(i) * 1000, Value: noise(i, size)}
		clear(set.Value[:size/100*percentZeros])
		request.Mutations = append(request.Mutations, &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: set}})
	}
	r.must(backoff.Until(r.ctx, func() error { _, err := gateway.MutateRow(r.ctx, request); return err }))
	peak := peakMemory(t, server.PID)
	if t.Logf("the server took %d MiB", peak>>20); peak > statedBytes {
		t.Errorf("the server took %d MiB, and may take %d", peak>>20, statedBytes>>20)
	}
}
