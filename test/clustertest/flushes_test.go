package clustertest_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/clustertest"
)

// B1311. One flush takes 512 tablets, so these need four.
func TestBugTabletsThatAreWrittenAlikeAreNotFlushedAllAtOnce(t *testing.T) {
	const limit, tablets, valueBytes, rounds = 12 << 20, 2048, 150, 40
	onFakeClock(t, clustertest.Options{Servers: 1, LogBytes: limit}, func(t *testing.T, r *rig) {
		table, value := r.create("t", cuts(tablets, 1)...), make([]byte, valueBytes)
		var before int64
		var falls int
		for n := range rounds {
			var batch tern.Batch
			for i := range tablets {
				_, _ = rand.Read(value)
				batch.Put(fmt.Appendf(key(i), "/%03d", n), "f", nil, 0, value)
			}
			r.must(table.Write(t.Context(), &batch))
			time.Sleep(6 * time.Second)
			status, err := r.client.Status(t.Context())
			r.must(err)
			now := status.Servers[0]
			if before-now.UnflushedBytes > limit/2 || now.LogBytes > limit {
				t.Fatalf("in round %d the memtables went from %d bytes to %d, and the log has %d", n, before, now.UnflushedBytes, now.LogBytes)
			}
			if now.UnflushedBytes < before {
				falls++
			}
			before = now.UnflushedBytes
		}
		if falls < 3 {
			t.Errorf("more than a log was written, and only %d rounds had a flush", falls)
		}
	})
}

// B1313. The network is so slow that a commit of the log counts as slow.
func TestBugAnOrderToCompactMakesWayForSlowWrites(t *testing.T) {
	const tablets = 600
	onFakeClockWith(t, 30*time.Millisecond, clustertest.Options{Servers: 1}, func(t *testing.T, r *rig) {
		ctx, table, other := t.Context(), r.create("t", cuts(tablets, 1)...), r.create("other")
		fill := func(n int) {
			var batch tern.Batch
			for i := range tablets {
				batch.Put(key(i), "f", fmt.Append(nil, n), 0, []byte("value"))
			}
			r.must(table.Write(ctx, &batch))
		}
		// compact returns how long that took, and for how much of it only the first tablet had been flushed.
		compact := func(n int, writing bool) (took, uneven time.Duration) {
			fill(n)
			before, err := r.client.Tablets(ctx, "t")
			r.must(err)
			began, compacted := time.Now(), make(chan error, 1)
			go func() { compacted <- r.client.Compact(ctx, "t") }()
			for last := began; len(compacted) == 0; last = time.Now() {
				if writing {
					r.must(other.Apply(ctx, key(0), tern.Put("f", nil, 0, nil)))
				}
				now, err := r.client.Tablets(ctx, "t")
				r.must(err)
				if now[0].Bytes != before[0].Bytes && now[len(now)-1].Bytes == before[len(before)-1].Bytes {
					uneven += time.Since(last)
				}
			}
			r.must(<-compacted)
			return time.Since(began), uneven
		}
		compact(0, false)
		alone, _ := compact(1, false)
		if took, uneven := compact(2, true); took < 2*alone || took > 5*alone || uneven < alone/2 {
			t.Errorf("it took %v alone, and %v beside slow writes; the last tablet's flush came %v after the first's", alone, took, uneven)
		}
	})
}

// B1314.
func TestBugTabletsThatGoIdleTogetherAreFlushedWithRests(t *testing.T) {
	const tablets = 2048
	onFakeClockWith(t, 30*time.Millisecond, clustertest.Options{Servers: 1}, func(t *testing.T, r *rig) {
		ctx, table := t.Context(), r.create("t", cuts(tablets, 1)...)
		fill := func(column string) {
			var batch tern.Batch
			for i := range tablets {
				batch.Put(key(i), "f", []byte(column), 0, nil)
			}
			r.must(table.Write(ctx, &batch))
		}
		fill("a")
		began := time.Now()
		r.must(r.client.Flush(ctx, "t"))
		flatOut := time.Since(began)
		before, err := r.client.Tablets(ctx, "t")
		r.must(err)
		fill("b")
		time.Sleep(55 * time.Second)
		var first time.Time
		for flushed := 0; flushed < tablets; {
			now, err := r.client.Tablets(ctx, "t")
			if r.must(err); time.Since(began) > 90*time.Second {
				t.Fatalf("only %d idle tablets have been flushed", flushed)
			}
			flushed = 0
			for i := range now {
				if now[i].Bytes > before[i].Bytes {
					flushed++
				}
			}
			if flushed > 0 && first.IsZero() {
				first = time.Now()
			}
		}
		if took := time.Since(first); took < 3*flatOut/2 {
			t.Errorf("an order flushed them in %v, and the idle ones took %v", flatOut, took)
		}
	})
}
