package clustertest_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/clustertest"
)

// onDisks returns the size of the largest copy of every file on the storage nodes.
func (r *rig) onDisks() map[storefmt.Name]int64 {
	sizes := map[storefmt.Name]int64{}
	for _, store := range r.Stores.Nodes {
		entries, err := store.Disk.Mount().List()
		r.must(err)
		for _, e := range entries {
			if name, ok := storefmt.ParseName(e.Name); ok {
				sizes[name] = max(sizes[name], e.Bytes)
			}
		}
	}
	return sizes
}

// awaitAtMost waits until the files that match hold no more than limit bytes.
func (r *rig) awaitAtMost(limit int64, match func(storefmt.Name) bool) {
	r.t.Helper()
	r.eventually(func() error {
		var total int64
		for name, size := range r.onDisks() {
			if match(name) {
				total += size
			}
		}
		if total > limit {
			return fmt.Errorf("%d bytes are still stored, want at most %d", total, limit)
		}
		return nil
	})
}

func isSorted(name storefmt.Name) bool { return !name.Segment }

const noiseBytes = 16 << 10

// fill writes rows that do not compress.
func (r *rig) fill(table *tern.Table, random *rand.Rand, rows int) {
	r.t.Helper()
	value := make([]byte, noiseBytes)
	for i := range rows {
		for j := 0; j < len(value); j += 8 {
			binary.LittleEndian.PutUint64(value[j:], random.Uint64())
		}
		r.must(table.Apply(r.ctx, key(i), tern.Put("f", nil, 0, value)))
	}
}

func TestLogsAndFilesThatNothingNeedsAreDeleted(t *testing.T) {
	r := start(t, tiny)
	table, random := r.create("t", cuts(4, 8)...), testkit.Rand(t)
	const rows = 32
	for range 10 {
		r.fill(table, random, rows)
	}
	r.must(r.client.Compact(r.ctx, "t"))
	r.awaitAtMost(2*rows*noiseBytes, isSorted)
	r.eventually(func() error {
		segments := 0
		for name := range r.onDisks() {
			if name.Segment && name.Group == ids.DataGroup {
				segments++
			}
		}
		if segments > 3*len(r.Servers) { // The open one, the next, and one that has just closed.
			return fmt.Errorf("%d segments are kept, with everything flushed", segments)
		}
		return nil
	})

	r.fill(table, random, 2)
	victim := r.rows(r.catalog(), "t")[0].Owner
	r.kill(r.named(victim.Name))
	r.awaitAtMost(0, func(name storefmt.Name) bool { return name.Segment && name.File.Writer == victim.Incarnation })
	if n := r.count(table); n != rows {
		t.Errorf("%d rows of %d are left", n, rows)
	}
	r.sound()
}

func TestADroppedTableGivesBackItsSpaceAndItsName(t *testing.T) {
	r := start(t, tiny)
	table := r.create("t", cuts(4, 16)...)
	r.fill(table, testkit.Rand(t), 64)
	r.must(r.client.DropTable(r.ctx, "t"))
	if err := table.Put(r.ctx, key(1), "f", nil, nil); !errors.Is(err, tern.ErrNotFound) {
		t.Errorf("a write to the dropped table gave %v", err)
	}
	r.awaitAtMost(noiseBytes, isSorted)
	r.create("t")
	r.must(table.Put(r.ctx, key(100), "f", nil, nil))
	for _, server := range r.running(r.Servers) {
		r.StartServer()
		r.kill(server)
	}
	if n := r.count(table); n != 1 {
		t.Errorf("the new table has %d rows, want 1", n)
	}
}

func TestASlowReadKeepsItsFiles(t *testing.T) {
	r := start(t, clustertest.Options{CollectEvery: tiny.CollectEvery})
	table, rows := r.create("t"), r.catalog()
	// One row, which no server may cut short, and too large for the sockets to hold.
	const cells = 24
	value := make([]byte, 1<<20)
	for i := range cells {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		r.must(table.Apply(r.ctx, key(1), tern.Put("f", key(i), 0, value)))
	}
	r.must(r.client.Flush(r.ctx, "t"))
	read := slices.Collect(r.rows(rows, "t")[0].Contents.Files())[0]
	next, stop := iter.Pull2(table.ScanCells(r.ctx, tern.All()))
	defer stop()
	_, err, _ := next()
	r.must(err)

	// A file that became garbage later shows that the collector has been round.
	r.must(r.client.DropRows(r.ctx, "t", tern.All()))
	r.must(table.Put(r.ctx, key(2), "f", nil, nil))
	r.must(r.client.Flush(r.ctx, "t"))
	later := slices.Collect(r.rows(rows, "t")[0].Contents.Files())[0]
	r.must(r.client.DropRows(r.ctx, "t", tern.All()))
	r.awaitAtMost(0, func(name storefmt.Name) bool { return name == storefmt.Sorted(later) })
	if r.onDisks()[storefmt.Sorted(read)] == 0 {
		t.Fatal("a file was deleted under a read")
	}
	for i := 1; i < cells; i++ {
		if c, err, _ := next(); err != nil || !slices.Equal(c.Qualifier, key(i)) {
			t.Fatalf("cell %d is %q, %v", i, c.Qualifier, err)
		}
	}
	stop()
	r.awaitAtMost(0, func(name storefmt.Name) bool { return name == storefmt.Sorted(read) })
}
