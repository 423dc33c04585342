package wal_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/store"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
)

// BenchmarkLog runs three storage nodes on the disk that holds the temporary folder.
func BenchmarkLog(b *testing.B) {
	for _, c := range []struct {
		name           string
		callers, bytes int // No bytes means Confirm.
		sortedMBs      int
		filesAtOnce    int
		every          time.Duration // Calls begin on schedule, so that a stall counts against all it delays.
	}{
		{"append", 1, 1 << 10, 0, 0, 0},
		{"append-crowd", 64, 32 << 10, 0, 0, 0},
		{"append-beside-files", 256, 32 << 10, 100, 1, time.Millisecond},
		{"append-beside-a-recovery", 256, 32 << 10, 200, 32, time.Millisecond},
		{"confirm", 1, 0, 0, 0, 0},
		{"confirm-crowd", 64, 0, 0, 0, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			w, creator, k := onRealDisks(b)
			if c.sortedMBs > 0 {
				defer writeSortedFiles(b, creator, k, c.sortedMBs, c.filesAtOnce)()
			}
			record, latencies := make([]byte, c.bytes), make([]time.Duration, b.N)
			var next atomic.Int64
			var callers sync.WaitGroup
			b.SetBytes(int64(c.bytes))
			b.ResetTimer()
			start := time.Now()
			for range c.callers {
				callers.Go(func() {
					for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
						time.Sleep(time.Until(start.Add(time.Duration(i) * c.every)))
						began := time.Now()
						if c.bytes == 0 {
							check(b, w.Confirm().Wait(b.Context()))
						} else {
							check(b, w.Wait(b.Context(), w.Append(record)))
						}
						latencies[i] = time.Since(began)
					}
				})
			}
			callers.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			for unit, rank := range map[string]int{"p50-µs": b.N / 2, "p99-µs": b.N * 99 / 100, "max-µs": b.N - 1} {
				b.ReportMetric(float64(latencies[rank].Microseconds()), unit)
			}
		})
	}
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Error(err)
	}
}

func onRealDisks(b *testing.B) (*wal.Writer, *files.Creator, *replication.Manager) {
	c, quiet := storetest.Start(b, registry.New(memkv.New()), rpc.TCP{}, 0), slog.New(slog.DiscardHandler)
	for i := range registry.Copies {
		folder, err := disk.Open(b.TempDir())
		check(b, err)
		listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
		check(b, err)
		var running sync.WaitGroup
		running.Go(func() {
			check(b, store.Run(b.Context(), store.Config{
				Name: fmt.Sprint(i), Domain: fmt.Sprint(i), Addr: listener.Addr().String(), Listener: listener,
				FS: folder, Registry: c.Registry, Pool: c.Pool, Log: quiet,
			}))
			check(b, folder.Close())
		})
		b.Cleanup(running.Wait)
	}
	k, client, log := c.Keep(), c.Client(), ids.Log{Writer: c.Join()}
	creator := client.NewCreator(log.Writer)
	w, err := wal.Open(b.Context(), wal.Config{Log: log, Files: client, Creator: creator, Registry: c.Registry, Logger: quiet})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(w.Close)
	return w, creator, k
}

// writeSortedFiles writes bursts of 64 MB, or of 8 MB for each of many files, at an average rate, until stop.
func writeSortedFiles(b *testing.B, creator *files.Creator, k *replication.Manager, megabytesPerSecond, atOnce int) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	running.Go(func() {
		each := max(64/atOnce, 8)
		began, contents := time.Now(), make([]byte, each*1e6)
		for written := 0; backoff.Sleep(ctx, time.Until(began.Add(time.Duration(written)*time.Second/time.Duration(megabytesPerSecond)))) == nil; written += each * atOnce {
			old, _ := k.List(b.Context(), replication.Everything()) // At worst the disk fills sooner.
			check(b, parallel.Times(b.Context(), atOnce, atOnce, func(ctx context.Context, _ int) error {
				w, err := creator.Create(ctx, storerpc.Routine)
				if err != nil {
					return err
				}
				defer w.Release()
				if _, err := w.Write(contents); err != nil {
					return err
				}
				return w.Finish()
			}))
			check(b, k.Delete(b.Context(), old.Files))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
