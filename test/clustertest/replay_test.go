package clustertest_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

func TestARecoveredTabletIsMergedBeforeAReadCanTouchTooManyFiles(t *testing.T) {
	const flushes, limit = 30, 20
	r := start(t, clustertest.Options{Servers: 2})
	// Merging in the background must not get to it first.
	settings := wire.DefaultSettings()
	settings.Automatic, settings.Pushback, settings.CompactionBytesPerS = false, false, 1
	r.must(r.client.SetSettings(r.ctx, &settings))
	table := r.create("t")
	// The first row is in every file. A scan would count them again for each call that it took.
	files := func() int {
		var stats tern.ReadStats
		r.must(second(table.Get(r.ctx, key(0), tern.WithStats(&stats))))
		return stats.Files
	}
	written := 0
	write := func() {
		noise := make([]byte, 100<<10) // More than merging may write at once.
		_, _ = rand.Read(noise)
		r.must(table.Put(r.ctx, key(0), "f", key(written), noise))
		written++
		r.must(table.Put(r.ctx, key(written), "f", nil, nil))
	}
	for n := 0; n < flushes; n = files() {
		write()
		if r.client.Flush(r.ctx, "t") != nil { // Until the server has heard of the settings.
			time.Sleep(10 * time.Millisecond)
		}
	}
	write()
	r.kill(r.owner("t"))
	if n, rows := files(), r.count(table); n > limit || rows != written+1 {
		t.Errorf("the first read touched %d files, and found %d of %d rows", n, rows, written+1)
	}
}

// swollenLogBlock returns some 200 bytes that hold one put of 4 MiB of zeros, as planes: see docs/formats/block.md.
// Very regular rows from the ordinary client have the same effect, but take ten times as long to write.
func swollenLogBlock(row string) []byte {
	const valueBytes, puts, constant, planes, stored, zstdBlob = 4 << 20, 4, 0, 4, 0, 2
	b := binary.AppendUvarint([]byte{1, puts, 1}, uint64(len(row)+1+valueBytes+8))
	b = append(b, 0, 0) // The timestamp is 0.
	for _, item := range []string{row, "f", ""} {
		b = append(append(b, constant, byte(len(item)), stored), item...)
	}
	w, _ := zstd.NewWriter(nil)
	packed := w.EncodeAll(make([]byte, valueBytes), nil)
	b = binary.AppendUvarint(append(b, planes), valueBytes)
	b = append(binary.AppendUvarint(append(b, zstdBlob), uint64(len(packed))), packed...)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

// Everything but one small cell is flushed, and the log has a few MB of the 1 GiB that it may have. The
// recovery still decodes every record of the open segment, on one core.
func TestBugSwollenLogDelaysRecovery(t *testing.T) {
	testkit.Slow(t)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	r := startUnder(ctx, t, clustertest.Options{Servers: 1, BufferBytes: 256 << 20})
	settings := wire.DefaultSettings()
	settings.Automatic = false
	r.must(r.client.SetSettings(ctx, &settings))
	r.create("noisy", []byte("m")) // Its second tablet stays idle.
	quiet := r.create("quiet")
	server := r.owner("noisy")
	table, err := wire.Describe.Call(ctx, r.pool, server.Addr, &wire.TableName{Name: "noisy"})
	r.must(err)

	request := &wire.WriteRequest{Table: table.ID, Cells: swollenLogBlock("a")}
	var b block.Block
	quickest := time.Hour
	for range 20 {
		began := time.Now()
		r.must(b.Decode(request.Cells))
		quickest = min(quickest, time.Since(began))
	}
	records := int64(75 * time.Second / quickest)
	var left atomic.Int64
	left.Store(records)
	var writers sync.WaitGroup
	began := time.Now()
	for range min(2*runtime.GOMAXPROCS(0), 16) {
		writers.Go(func() {
			for left.Load() > 0 && ctx.Err() == nil {
				reply, err := wire.Write.Call(ctx, r.pool, server.Addr, request)
				if err == nil && len(reply.Failures) == 0 {
					left.Add(-1)
				} else if errs.KindOf(err).Final() {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	r.must(r.client.Flush(ctx, "noisy"))
	r.must(quiet.Put(ctx, []byte("row"), "f", nil, []byte("value")))
	t.Logf("%d records of %d bytes were written and flushed in %v", records, len(request.Cells), time.Since(began).Round(time.Second))

	r.StartServer()
	r.kill(server)
	began = time.Now()
	within, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	_, err = quiet.Get(within, []byte("row"))
	if took := time.Since(began); err != nil || took > time.Minute {
		t.Errorf("another table, which has one cell, was away for %v (%v); the limit is 60 s", took.Round(time.Second), err)
	}
}
