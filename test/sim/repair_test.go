package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

func (st *stage) awaitNeedOrNone(limit time.Duration, phrase string, wanted bool) {
	st.eventually(limit, func(ctx context.Context) error {
		time.Sleep(time.Second)
		status, err := st.admin.Status(ctx)
		if err == nil && strings.Contains(strings.Join(status.Needs, "\n"), phrase) != wanted {
			err = fmt.Errorf("the status needs %q", status.Needs)
		}
		return err
	})
}

// Every node is up, but no file reaches one of them.
func TestBugRepairThatKeepsFailingAsksForNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		bad := st.stores[0].Host
		cure := all(st.always(world.Lose, step(nil, "store.put", bad)), st.always(world.Lose, step(nil, "store.mend", bad)))
		st.put("a", "1")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.awaitNeedOrNone(5*time.Minute, "cannot get their copies back", true)
		st.expectRepairsOwed()
		cure()
		st.awaitNeedOrNone(2*time.Minute, "cannot get their copies back", false)
	})
}

// The alert for repairs that are stuck needs a count that stays above zero.
func TestBugCopiesWithNowhereToGoAreNotCounted(t *testing.T) {
	s := calm()
	s.LostAfter = 10 * time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "1")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		defer st.stores[0].Pause()()
		st.awaitNeedOrNone(serviceLimit, "is lost", true)
		time.Sleep(20 * time.Second)
		st.expectRepairsOwed()
	})
}

func (st *stage) expectRepairsOwed() {
	for range 20 {
		time.Sleep(300 * time.Millisecond)
		status, err := st.admin.Status(st.within(serviceLimit))
		if st.must(err); status.Repairs == 0 {
			st.t.Errorf("copies are missing, and the status counts none: %q", status.Notes)
			return
		}
	}
}

// No key can be read, and the masters cannot even tell which tablets there are.
func TestBugALostFileOfTheCatalogAsksForNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "1")
		time.Sleep(3 * time.Minute) // Idle tablets are flushed.
		restore := st.blackout(nil)
		rename := func(from, to string) {
			for _, n := range st.stores {
				folder := n.Disk().Mount()
				for _, name := range namesOn(n) {
					if base, found := strings.CutSuffix(name, from); found {
						st.must(errors.Join(folder.Rename(name, base+to), folder.SyncNames()))
					}
				}
			}
		}
		rename(".sorted", ".aside")
		restore()
		st.awaitNeedOrNone(2*time.Minute, "the catalog has not been readable", true)
		restore = st.blackout(nil)
		rename(".aside", ".sorted")
		restore()
		st.expect("a", "1")
		st.awaitNeedOrNone(serviceLimit, "the catalog has not been readable", false)
	})
}

// A volume leaves a node, whose disk fails to delete one of the spare copies. Later the volume comes back to it.
func TestBugFailedDeleteMakesARepairEndless(t *testing.T) {
	s := calm()
	s.Stores = 4
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.awaitRepair()
		file := storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File).String()
		has := func(n *node) bool { return slices.Contains(namesOn(n), file) }
		home := st.stores[slices.IndexFunc(st.stores, has)]
		away := st.stores[slices.IndexFunc(st.stores, func(n *node) bool { return !has(n) })]

		failing := st.once(world.Lose, func(s world.Step) bool { return s.Host == home.Host && s.What == "remove" && s.On == file })
		st.shift([]*node{home}, nil, func(left *wire.Drainage) bool { return left.Volumes == 0 })
		st.await(failing)
		time.Sleep(time.Second)
		st.must(st.admin.CancelDrain(st.within(serviceLimit), home.Name))

		st.eventually(repairLimit, func(ctx context.Context) error {
			time.Sleep(time.Second)
			left, err := st.admin.Drain(ctx, away.Name)
			if err == nil && !left.Empty {
				err = fmt.Errorf("the drain of %v does not end (%+v), and %d repairs have been called a success", away, *left, st.diary.count("rebuilt copies"))
			}
			return err
		})
		st.awaitRepair()
	})
}
