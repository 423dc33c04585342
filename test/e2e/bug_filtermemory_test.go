package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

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
	client, err := public.Connect(t.Context(), cluster.Seeds()...)
	must(t, err)
	defer client.Close()
	must(t, client.CreateTable(t.Context(), public.Schema{Name: "t", Families: []public.Family{{Name: "f"}}}))
	table := client.Table("t")
	must(t, table.Put(t.Context(), []byte("r"), "f", nil, []byte("v")))
	calm := peakMemory(t, server.PID)

	all, none := public.InFamily("f"), public.Nothing()
	var parts []public.Filter
	for range 21 {
		parts = append(parts, public.Interleave(all, all))
	}
	nested := public.Chain(public.ValueMatches("v+"), public.ValueMatches("v+"), public.ValueMatches("v+"), none)
	for range 18 {
		nested = public.Interleave(nested, none)
	}
	filter := public.Chain(append(parts, nested)...)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var running sync.WaitGroup
	for range reads {
		running.Go(func() {
			row, err := table.Get(ctx, []byte("r"), public.Where(filter))
			t.Logf("%d cells, error %v", len(row.Cells), err) // A refusal would be right too.
		})
	}
	running.Wait()
	if peak := peakMemory(t, server.PID); peak > statedBytes {
		t.Fatalf("%d reads of one cell took the server from %d MiB to %d MiB, and docs/using/limits.md promises %d MiB",
			reads, calm>>20, peak>>20, statedBytes>>20)
	}
}
