package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// The simulation's etcd has no members, so it stays as slow as a real one is until its lead has moved.
func TestBugReadsOfDueCellsWaitWhileEtcdIsSlow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.always(world.Tardy, func(s world.Step) bool { return s.To == st.Etcd && s.On == "/tern/horizon" })()
		if took := st.longestRead(0); took > time.Second {
			testkit.KnownBug(t, 573)("a read took %v", took)
		}
	})
}

// No cell is hidden by a time that etcd lacks, so a slow etcd can delay expiry. It never hastens or undoes it.
func TestUnderASlowEtcdCellsExpireLateButNeverEarly(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const age, backdate, cells, gap = 10*time.Minute + 2*time.Second, 10 * time.Minute, 900, 100 * time.Millisecond
		table, first := st.newVersions().createAging(tern.Rule{MaxAge: age}), time.Now().Add(-backdate)
		for i := range cells {
			st.must(table.Apply(st.within(serviceLimit), []byte("a"), tern.Put("f", fmt.Append(nil, i), tern.At(first.Add(time.Duration(i)*gap)), nil)))
		}
		expired := 0
		latest := func(span time.Duration) (late time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(gap) {
				row, err := table.Get(st.within(serviceLimit), []byte("a"))
				st.must(err)
				gone := cells - len(row.Cells)
				overdue := time.Since(first.Add(age + time.Duration(gone)*gap)) // Of the oldest that is left.
				if gone < expired || gone > 0 && overdue < -gap {
					t.Errorf("%d cells are gone after %d were, and the next is due in %v", gone, expired, -overdue)
				}
				expired, late = gone, max(late, overdue)
			}
			return late
		}
		mend := st.always(world.Tardy, func(s world.Step) bool { return s.To == st.Etcd && s.On == "/tern/horizon" })
		slow := latest(30 * time.Second)
		mend()
		latest(15 * time.Second)
		if mended := latest(10 * time.Second); slow <= mended || slow > 10*time.Second || mended > 1500*time.Millisecond {
			t.Errorf("cells were %v late while etcd was slow, and %v afterwards", slow, mended)
		}
	})
}

func TestBugAWriteReadsItsColumnAfterTheClocksGoBack(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxVersions: 1})
		restore := v.blackout(nil)
		setClocks := skew(day, v.nodes()...)
		restore()
		v.awaitPut(table, "a")
		setClocks()
		time.Sleep(5 * time.Second)
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Flush(ctx, aging) })
		v.switchOff(0) // The caches are empty.
		v.awaitPut(table, "b")
		defer (&stage{trial: v.trial}).always(world.Tardy, step(nil, "store.read", nil))()
		began := time.Now()
		v.must(table.Put(v.within(serviceLimit), []byte("a"), "f", []byte("new"), nil))
		if took := time.Since(began); took >= time.Second/2 {
			testkit.KnownBug(t, 544)("a write of a new column waited %v for a read", took)
		}
	})
}
