package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// compactCutsAtDeletedRows cuts the notes at some rows, deletes those, and compacts.
func (st *stage) compactCutsAtDeletedRows(rows ...string) {
	ctx := st.within(serviceLimit)
	for _, row := range rows {
		st.put(row, row)
		st.must(st.admin.Split(ctx, notes, []byte(row)))
		st.must(st.admin.Table(notes).Delete(ctx, []byte(row)))
	}
	st.must(st.admin.Compact(ctx, notes))
}

func (st *stage) cutsInAMinute() (cuts string) {
	time.Sleep(time.Minute)
	for _, row := range st.rows(notes)[1:] {
		cuts += string(row.Range.Start) + " "
	}
	return cuts
}

// B579.
func TestBugACompactionPassesOverATabletThatHasJustMoved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("carol", "kept")
		st.put("eve", "kept")
		st.compactCutsAtDeletedRows("bob", "dave")
		var moved atomic.Bool
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(control.Do) && s.To == st.owner.Host && !moved.Swap(true) {
				if err := st.admin.Move(st.within(serviceLimit), notes, []byte("dave"), st.receiver.Name); err != nil {
					t.Error(err)
				}
			}
			return world.Proceed
		})()
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c e m ")
		testkit.Equal(t, "the moved tablet's server", st.rows(notes)[2].Owner.Name, st.receiver.Name)
	})
}

// B574. Every key in the first two tablets begins with their start.
func TestBugACompactionMergesEmptyTabletsWithConsecutiveStarts(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.compactCutsAtDeletedRows("k1", "k2", "k3")
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "k1 k2 l m ")
	})
}

// B580.
func TestBugANewLeaderForgetsWhatACompactionHadLeftToErase(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("carol", "kept")
		st.compactCutsAtDeletedRows("bob")
		st.killMasters()()
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c m ")
		time.Sleep(time.Minute)
		left, err := st.registry.Erasures(st.within(serviceLimit))
		st.must(err)
		testkit.Equal(t, "the erasures that are left", len(left), 0)
	})
}
