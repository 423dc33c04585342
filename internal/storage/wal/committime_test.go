package wal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/storage/wal"
)

// B951: merges rest while commits are slow, so a long beat must not count as slowness.
func TestBugTheBeatCountsAsASlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every, stall = 2 * time.Millisecond, 40 * time.Millisecond
		f, batch, mostHeld := newFixtureOn(t, new(memoryNetwork), 3, large), make([]byte, 2<<10), 0
		for range 2 * time.Second / every {
			f.writer.AppendWith(wal.Contents{Cells: 100}, batch)
			f.writer.AppendWith(wal.Contents{Cells: 100}, batch)
			time.Sleep(every)
			if took := f.writer.CommitTime(); took >= every {
				t.Fatalf("disks that take no time took %v over a commit", took)
			}
			mostHeld = max(mostHeld, int(f.writer.Last()-f.writer.Durable())/2)
		}
		if held := time.Duration(mostHeld) * every; held < 20*time.Millisecond {
			t.Fatalf("the beat held a record for only %v", held)
		}
		f.must(f.writer.Wait(f.ctx, f.writer.Last()))
		time.Sleep(2 * time.Second)
		for _, n := range f.Nodes {
			time.AfterFunc(stall, n.Disk.Stall())
		}
		f.must(f.writer.Wait(f.ctx, f.writer.Append(batch)))
		synctest.Wait()
		if took := f.writer.CommitTime(); took != stall {
			t.Errorf("a commit that was stalled for %v took %v", stall, took)
		}
	})
}
