package sim

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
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

// B1115. The leader is replaced before or after the splits, while the erasure is unfinished.
func TestBugACompactionUndoesLaterSplits(t *testing.T) {
	for _, replaced := range []string{"never", "before", "after"} {
		t.Run(replaced, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.compactCutsAtDeletedRows("bob", "dave")
				if replaced == "before" {
					st.killMasters()()
					_, err := st.admin.Status(st.within(serviceLimit)) // So that no split is sent to the dead leader.
					st.must(err)
				}
				for _, key := range []string{"dave", "x", "y"} {
					st.must(st.admin.Split(st.within(serviceLimit), notes, []byte(key)))
				}
				if replaced == "after" {
					testkit.Equal(t, "the erasures that the next leader finds", st.erasures(), 1)
					st.killMasters()()
				}
				testkit.Equal(t, "the cuts", st.cutsInAMinute(), "dave x y ")
				time.Sleep(time.Minute)
				testkit.Equal(t, "the erasures that are left", st.erasures(), 0)
			})
		})
	}
}

// B1125. Every order takes half a second, so the other table's empty tablets take minutes to merge.
func TestBugAnErasureWaitsForAnotherTable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var cuts [][]byte
		for i := range 200 {
			cuts = append(cuts, fmt.Appendf(nil, "%03d", i))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "large", Families: []tern.Family{{Name: "f"}}}, cuts...))
		st.must(st.admin.Compact(st.within(serviceLimit), "large"))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(control.Do) {
				time.Sleep(time.Second / 2)
			}
			return world.Proceed
		})()
		time.Sleep(6 * time.Second)
		st.put("carol", "kept")
		st.compactCutsAtDeletedRows("bob")
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c ")
		testkit.Equal(t, "the other table is still being merged", len(st.rows("large")) > 1, true)
	})
}

func (st *stage) erasures() int {
	left, err := st.registry.Erasures(st.within(serviceLimit))
	st.must(err)
	return len(left)
}
