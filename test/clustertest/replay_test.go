package clustertest_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/terntables/tern"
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
