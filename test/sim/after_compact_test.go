package sim

import (
	"context"
	"errors"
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
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c e ")
		testkit.Equal(t, "the moved tablet's server", st.rows(notes)[2].Owner.Name, st.receiver.Name)
	})
}

// B580.
func TestBugANewLeaderForgetsWhatACompactionHadLeftToErase(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("carol", "kept")
		st.compactCutsAtDeletedRows("bob")
		st.killMasters()()
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c ")
		time.Sleep(time.Minute)
		testkit.Equal(t, "the erasures that are left", st.erasures(), 0)
	})
}

// B612.
func TestBugAnErasureThatTimedOutCountsAsDone(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("carol", "kept")
		st.compactCutsAtDeletedRows("bob")
		stop := st.always(world.Lose, func(s world.Step) bool { return s.What == string(control.Do) && s.To == st.owner.Host })
		time.Sleep(90 * time.Second)
		testkit.Equal(t, "the erasures that are left meanwhile", st.erasures(), 1)
		stop()
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c ")
		time.Sleep(time.Minute)
		testkit.Equal(t, "the erasures that are left", st.erasures(), 0)
	})
}

func TestTheErasureOfADroppedTableEnds(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.compactCutsAtDeletedRows("bob")
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
		time.Sleep(2 * time.Minute)
		testkit.Equal(t, "the erasures that are left", st.erasures(), 0)
	})
}

// B613. The first leader moves the cut, and from then on no server hears its orders.
func TestBugANewLeaderLeavesTheKeyOfAMovedCutInALog(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const key = "bQZ8kP2vX9mW4"
		st.put("carol", "kept")
		st.compactCutsAtDeletedRows(key)
		var asked atomic.Bool
		stop := st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(control.ExpireLog) || s.What == string(control.Do) && asked.Load() {
				asked.Store(true)
				return world.Lose
			}
			return world.Proceed
		})
		st.eventually(serviceLimit, func(context.Context) error {
			if !asked.Load() {
				return errors.New("no cut has moved")
			}
			return nil
		})
		restart := st.killMasters()
		time.Sleep(time.Second)
		stop()
		restart()
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c ")
		time.Sleep(time.Minute)
		testkit.Equal(t, "the file with the key", st.fileWith([]byte(key)), "")
	})
}

func (st *stage) erasures() int {
	left, err := st.registry.Erasures(st.within(serviceLimit))
	st.must(err)
	return len(left)
}
