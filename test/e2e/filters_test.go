package e2e

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// One read at a time may take more memory than the budget has, and this one's filter needs hours.
func TestBugASlowFilterKeepsOthersFromLargeRows(t *testing.T) {
	testkit.Slow(t)
	readAmongSlowFilters(t, 1)
}

// B87. Each of these reads is ended in time, and another of them is always waiting.
func TestBugManySlowFiltersKeepOthersFromLargeRows(t *testing.T) {
	testkit.Slow(t)
	readAmongSlowFilters(t, 16)
}

// If there are several slow callers, each sends its read again when that has ended.
func readAmongSlowFilters(t *testing.T, callers int) {
	r := newRig(struct{ testing.TB }{t}, local.Options{Secure: true, Servers: 1})
	table, value := r.client.Table(rigTable), bytes.Repeat([]byte("a"), 32<<20)
	for _, row := range []string{"theirs", "ours"} {
		r.must(table.Put(r.ctx, []byte(row), "f", nil, value))
	}
	_, err := table.Get(r.ctx, []byte("ours"))
	r.must(err)

	ctx, cancel := context.WithTimeout(r.ctx, 50*time.Second) // Well over what a predicate is allowed.
	defer cancel()
	pool, addr := r.poolOf(r.token("dashboard", api.Grants{Read: []string{rigTable}})), r.node("server-1").Addr
	described, err := wire.Describe.Call(ctx, pool, addr, &wire.TableName{Name: rigTable})
	r.must(err)
	slow := &filter.Tree{Op: filter.ValueRegex, Text: []byte(strings.Repeat("(?:.*a){1000}", 15) + "b")}
	// Our own client hangs up on a server that is silent, and so gives others a chance.
	request := &wire.ReadRequest{Table: described.ID, Ranges: keys.Set{keys.Single([]byte("theirs"))}, Filter: slow}
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for range callers {
		call, err := wire.Read.Open(ctx, pool, addr, request)
		r.must(err)
		running.Go(func() {
			for err == nil {
				_, _ = call.Recv()
				call.Close()
				if callers == 1 {
					return
				}
				call, err = wire.Read.Open(ctx, pool, addr, request)
			}
		})
	}
	time.Sleep(3 * time.Second)
	within, stop := context.WithTimeout(ctx, 45*time.Second)
	defer stop()
	_, refusal := table.Get(within, []byte("ours"))
	if refusal != nil {
		t.Errorf("another large row could not be read: %v", refusal)
	}
}

// A client may not exhaust a node's memory (docs/operating/security.md), and docs/using/limits.md says how much a server
// may hold. This filter has about a hundred parts, and is put to a row of one cell of one byte. It doubles
// that cell 21 times, and hands the copies down through 18 interleaves, each of which keeps two lists of them.
// The test makes four such reads at once. A server admits 256.
func TestBugFilterMemory(t *testing.T) {
	testkit.Slow(t)
	const reads = 4
	cluster, err := local.Start(t.Context(), local.Options{
		Binary: binary(t), Dir: t.TempDir(), Servers: 1, ServerArgs: []string{"--buffer-bytes=64MiB", "--cache-bytes=64MiB"},
	})
	must(t, err)
	t.Cleanup(cluster.Stop)
	server := cluster.WithRole(local.Server)[0]
	client, err := api.Connect(t.Context(), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(t.Context(), api.Schema{Name: "t", Families: []api.Family{{Name: "f"}}}))
	table := client.Table("t")
	must(t, table.Put(t.Context(), []byte("r"), "f", nil, []byte("v")))
	calm := peakMemory(t, server.PID)

	all, none := api.InFamily("f"), api.Nothing()
	var parts []api.Filter
	for range 21 {
		parts = append(parts, api.Interleave(all, all))
	}
	nested := api.Chain(api.ValueMatches("v+"), api.ValueMatches("v+"), api.ValueMatches("v+"), none)
	for range 18 {
		nested = api.Interleave(nested, none)
	}
	filter := api.Chain(append(parts, nested)...)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var running sync.WaitGroup
	for range reads {
		running.Go(func() {
			row, err := table.Get(ctx, []byte("r"), api.Where(filter))
			t.Logf("%d cells, error %v", len(row.Cells), err) // A refusal would be right too.
		})
	}
	running.Wait()
	if peak := peakMemory(t, server.PID); peak > statedBytes {
		t.Fatalf("%d reads of one cell took the server from %d MiB to %d MiB, and docs/using/limits.md promises %d MiB",
			reads, calm>>20, peak>>20, statedBytes>>20)
	}
}

// patternCrashText returns 433 bytes of valid RE2, whose size filter.instructions takes for exactly 1<<64.
func patternCrashText() string {
	pattern := "(?:(?:a){0}" + strings.Repeat("b", 11) + "){16}"
	for range 14 {
		pattern = "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 12) + "){16}"
	}
	return "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 13) + "){16}"
}

func patternCrashCheck(r *rig) {
	r.Helper()
	time.Sleep(time.Second)
	for _, n := range r.WithRole(local.Server) {
		if _, after, crashed := strings.Cut(r.logOf(n.Name), "panic: "); crashed {
			why, _, _ := strings.Cut(after, "\n")
			r.Errorf("%s has died: %s", n.Name, why)
		}
	}
}

// The token has no right on any table. The gateway compiles the filter before anybody asks for one.
func TestBugPatternCrashesGateway(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	gateway := bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), r.token("prometheus", api.Grants{Monitor: true})))
	stream, err := gateway.ReadRows(r.ctx, &bigtablepb.ReadRowsRequest{
		TableName: "projects/p/instances/i/tables/none",
		Filter:    &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_RowKeyRegexFilter{RowKeyRegexFilter: []byte(patternCrashText())}},
	})
	r.must(err)
	_, _ = stream.Recv()
	patternCrashCheck(r)
}

// The client asks again wherever the tablet is recovered, so one Get ends every server in turn.
func TestBugPatternCrashesEveryServer(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true})
	reader := r.connectAs(r.token("dashboard", api.Grants{Read: []string{rigTable}}))
	ctx, cancel := context.WithTimeout(r.ctx, 15*time.Second)
	defer cancel()
	_, _ = reader.Table(rigTable).Get(ctx, []byte("row"), api.Where(api.KeyMatches(patternCrashText())))
	patternCrashCheck(r)
}
