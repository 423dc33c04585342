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
