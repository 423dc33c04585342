package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
	"github.com/terntables/tern/test/sim/world"
)

// A call without a deadline ends after a minute without progress. Each file that a flush has written is progress.
func TestABackupOutlastsAFlushOfMinutes(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		var cuts [][]byte
		var rows tern.Batch
		for i := range 9000 { // Each server needs six files for its share.
			cuts = append(cuts, fmt.Appendf(nil, "%04d", i))
			rows.Put(cuts[i], "f", nil, 1000, nil)
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
		st.must(st.admin.Table("wide").Write(st.within(serviceLimit), &rows))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.put" && s.Host == st.receiver.Host {
				time.Sleep(5 * time.Second) // For each piece. It stands for a large file.
			}
			return world.Proceed
		})()
		began := time.Now()
		_, err := st.admin.CreateBackup(st.ctx, "nightly", "wide", time.Time{})
		if took := time.Since(began); err != nil || took < time.Minute {
			st.t.Errorf("the backup ended after %v with %v", took, err)
		}
	})
}

// A tablet that has too many files is flushed only once they have been merged, which is slow here, but gets on.
func TestBugABackupDoesNotOutlastTheMergingThatItWaitsFor(t *testing.T) {
	s := calm()
	s.rate, s.tablets.Pushback, s.tablets.CompactionBytesPerS = 1, false, 2<<10
	onStage(t, s, func(st *stage) {
		value := make([]byte, 128<<10)
		for i := range backpressure.MaxDepth + 4 {
			_, _ = rand.Read(value)
			st.must(st.admin.Table(notes).Put(st.within(serviceLimit), []byte("a"), "f", fmt.Append(nil, i), value))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.put("a", "not flushed")
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.Pushback = true
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
		time.Sleep(5 * time.Second)
		began := time.Now()
		if _, err := st.admin.CreateBackup(st.ctx, "nightly", notes, time.Time{}); err != nil {
			st.t.Errorf("the backup ended after %v with %v", time.Since(began), err)
		}
		settings.CompactionBytesPerS = 0
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
	})
}

// The opposite: merges that write and then fail, again and again, are no progress.
func TestABackupGivesUpOnMergesThatKeepFailing(t *testing.T) {
	s := calm()
	s.rate, s.tablets.Pushback, s.tablets.CompactionBytesPerS = 1, false, 2<<10
	onStage(t, s, func(st *stage) {
		value := make([]byte, 128<<10)
		for i := range backpressure.MaxDepth + 4 {
			_, _ = rand.Read(value)
			st.must(st.admin.Table(notes).Put(st.within(serviceLimit), []byte("a"), "f", fmt.Append(nil, i), value))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		defer st.always(world.Lose, step(st.owner.Host, "store.put", nil))()
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.Pushback, settings.CompactionBytesPerS = true, 256<<10
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithCancel(st.ctx) // A deadline would take the place of the master's timeout.
		defer cancel()
		defer time.AfterFunc(2*time.Minute, cancel).Stop()
		if _, err := st.admin.CreateBackup(ctx, "nightly", notes, time.Time{}); err == nil || ctx.Err() != nil {
			st.t.Errorf("the backup ended with %v", err)
		}
	})
}

// B74: an order to compact counts as progress while it runs. A series of them that all fail must not.
func TestBugACompactionThatHangsCountsAsProgress(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.put("a", "not flushed")
		mended := make(chan struct{})
		defer close(mended)
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "sync" { // Every disk hangs.
				<-mended
			}
			return world.Proceed
		})()
		ctx, cancel := context.WithCancel(st.ctx) // A deadline would take the place of the master's timeout.
		defer cancel()
		defer time.AfterFunc(3*time.Minute, cancel).Stop()
		if err := st.admin.Compact(ctx, notes); ctx.Err() != nil {
			st.t.Errorf("after three minutes without progress, the call was still waiting: %v", err)
		}
	})
}

// B74: each attempt flushes a busy tablet slowly, and is then refused for a later one that waits for merging, which gets on.
func TestACompactionOutlastsTheMergingThatItWaitsFor(t *testing.T) {
	s := calm()
	s.rate, s.tablets.Pushback, s.tablets.CompactionBytesPerS = 1, false, 2<<10
	onStage(t, s, func(st *stage) {
		var cuts [][]byte
		for i := range 2000 { // Each server needs two flushes for its share.
			cuts = append(cuts, fmt.Appendf(nil, "%04d", i))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
		table := st.admin.Table("wide")
		rows := st.rows("wide")
		owner := rows[len(rows)-1].Owner
		var first []byte
		for _, r := range rows[1:] {
			if r.Owner == owner {
				first = r.Range.Start
				break
			}
		}
		value := make([]byte, 128<<10)
		for i := range backpressure.MaxDepth + 4 {
			_, _ = rand.Read(value)
			st.must(table.Put(st.within(serviceLimit), []byte("z"), "f", fmt.Append(nil, i), value))
			st.must(st.admin.Flush(st.within(serviceLimit), "wide"))
		}
		st.must(table.Put(st.within(serviceLimit), []byte("z"), "f", nil, nil))
		settings, err := st.admin.Settings(st.within(serviceLimit))
		st.must(err)
		settings.Pushback = true
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
		time.Sleep(5 * time.Second)
		stop := st.inBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = table.Put(ctx, first, "f", nil, nil)
				time.Sleep(time.Second)
			}
		})
		fast := st.Intercept(func(s world.Step) world.Fate {
			if s.What == "store.put" {
				time.Sleep(6 * time.Second)
			}
			return world.Proceed
		})
		ctx, cancel := context.WithCancel(st.ctx)
		defer cancel()
		defer time.AfterFunc(4*time.Minute, cancel).Stop()
		began := time.Now()
		if err := st.admin.Compact(ctx, "wide"); err != nil && ctx.Err() == nil {
			st.t.Errorf("the compaction ended after %v with %v", time.Since(began), err)
		}
		fast()
		stop()
		settings.CompactionBytesPerS = 0
		st.must(st.admin.SetSettings(st.within(serviceLimit), settings))
	})
}
