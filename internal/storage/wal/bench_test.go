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
		every          time.Duration // Calls begin on schedule, so that a stall counts against all it delays.
	}{
		{"append", 1, 1 << 10, 0, 0},
		{"append-crowd", 64, 32 << 10, 0, 0},
		{"append-beside-files", 256, 32 << 10, 100, time.Millisecond},
		{"confirm", 1, 0, 0, 0},
		{"confirm-crowd", 64, 0, 0, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			w, creator, k := onRealDisks(b)
			if c.sortedMBs > 0 {
				defer writeSortedFiles(b, creator, k, c.sortedMBs)()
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

// writeSortedFiles writes files of 64 MB in bursts, at an average rate, until stop.
func writeSortedFiles(b *testing.B, creator *files.Creator, k *replication.Manager, megabytesPerSecond int) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	running.Go(func() {
		began, contents := time.Now(), make([]byte, 64e6)
		for written := 0; backoff.Sleep(ctx, time.Until(began.Add(time.Duration(written)*time.Second/time.Duration(megabytesPerSecond)))) == nil; written += 64 {
			old, _, _ := k.List(b.Context(), replication.Everything()) // At worst the disk fills sooner.
			w, err := creator.Create(b.Context(), storerpc.Routine)
			check(b, err)
			_, err = w.Write(contents)
			check(b, err)
			check(b, w.Finish())
			w.Release()
			check(b, k.Delete(b.Context(), old))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
