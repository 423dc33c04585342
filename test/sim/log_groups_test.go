package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// logGroup is twelve servers, each of which gets a write every 20 ms.
type logGroup struct {
	*trial
	table                  *tern.Table
	beats, syncs, hearings atomic.Int64
	slowest                atomic.Int64
}

func withLogGroup(t *testing.T, scenario func(*logGroup)) {
	t.Parallel()
	const servers = 12
	s := calm()
	s.Masters, s.Servers, s.Stores, s.domain, s.latency = 1, servers, 9, inThreeDomains, 200*time.Microsecond
	simulate(t, s, func(tr *trial) {
		var cuts [][]byte
		for i := 1; i < 2*servers; i++ {
			cuts = append(cuts, number(i))
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f"}}}, cuts...))
		g := &logGroup{trial: tr, table: tr.admin.Table("archive")}
		defer tr.Intercept(func(s world.Step) world.Fate {
			switch s.What {
			case "sync":
				g.syncs.Add(1)
			case "store.witness":
				g.hearings.Add(1)
			}
			return world.Proceed
		})()
		defer tr.inBackground(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				began := time.Now()
				archive{tr, g.table}.each(2*servers, false, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(i, began, 10)) })
				g.slowest.Store(max(g.slowest.Load(), int64(time.Since(began))))
				g.beats.Add(1)
			}
		})()
		time.Sleep(12 * time.Second)
		scenario(g)
	})
}

// mustShareSyncs requires that for a while the writes are prompt, and take a third of the syncs that their own segments would.
func (g *logGroup) mustShareSyncs(while func()) {
	g.t.Helper()
	for _, counter := range []*atomic.Int64{&g.beats, &g.syncs, &g.hearings, &g.slowest} {
		counter.Store(0)
	}
	while()
	beats, slowest := g.beats.Load(), time.Duration(g.slowest.Load())
	if alone := beats * int64(len(g.servers)) * registry.Copies * 2; beats == 0 || g.syncs.Load() > alone/3 || slowest > 15*time.Millisecond {
		g.must(fmt.Errorf("%d batches took %d syncs, and up to %v", beats, g.syncs.Load(), slowest))
	}
}

func (g *logGroup) openSegments() (open []registry.Segment) {
	all, err := g.registry.AllSegments(g.within(serviceLimit))
	g.must(err)
	for _, seg := range all {
		if !seg.Closed && seg.Group == ids.DataGroup {
			open = append(open, seg)
		}
	}
	return open
}

func TestAGroupsLogsShareSyncsThroughStallsAndWithAZoneDown(t *testing.T) {
	withLogGroup(t, func(g *logGroup) {
		if g.mustShareSyncs(func() { time.Sleep(2 * time.Second) }); g.hearings.Load() > 0 {
			t.Errorf("calm logs called witnesses %d times", g.hearings.Load())
		}
		holder := g.named(g.openSegments()[0].Holders[0].Name)
		g.mustShareSyncs(func() {
			for range 2 {
				thaw := holder.freeze()
				time.Sleep(100 * time.Millisecond)
				thaw()
				time.Sleep(1900 * time.Millisecond)
			}
		})
		if g.hearings.Load() == 0 {
			t.Errorf("no log missed %v", holder)
		}
		boot := toEach((&stage{trial: g.trial}).zoneOf(holder), switchOff)
		time.Sleep(16 * time.Second)
		g.mustShareSyncs(func() { time.Sleep(2 * time.Second) })
		boot()
	})
}

func TestDisksThatAreAllSlowSeldomNeedAWitness(t *testing.T) {
	withLogGroup(t, func(g *logGroup) {
		defer toEach(g.stores, func(n *node) func() { return n.SlowDisk(12 * time.Millisecond) })()
		time.Sleep(4 * time.Second)
		g.beats.Store(0)
		g.hearings.Store(0)
		time.Sleep(5 * time.Second)
		if records := g.beats.Load() * int64(len(g.servers)); g.hearings.Load() >= records/5 {
			t.Errorf("%d records called witnesses %d times", records, g.hearings.Load())
		}
	})
}

func TestAHotLogIsWrittenOnce(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var journaled atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "pwrite" && isJournal(s.On) {
				journaled.Add(1)
			}
			return world.Proceed
		})()
		usesJournal := func(bytes int, after time.Duration) bool {
			for i := range int((after + time.Second) / (20 * time.Millisecond)) {
				if i == int(after/(20*time.Millisecond)) {
					journaled.Store(0)
				}
				next := time.After(20 * time.Millisecond)
				st.must(st.admin.Table(notes).Apply(st.within(serviceLimit), number(i), putNoise(i, time.Now(), bytes)))
				<-next
			}
			return journaled.Load() > 0
		}
		if before, hot, after := usesJournal(100, time.Second), usesJournal(40_000, 7*time.Second), usesJournal(100, 11*time.Second); !before || hot || !after {
			t.Errorf("the log is in a journal: at first %v, while hot %v, and afterwards %v", before, hot, after)
		}
	})
}
