package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	public "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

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
