package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// recoversInTime fails the test at a wrong answer, and tells late of none.
func (st *stage) recoversInTime(late testkit.Errorf) {
	st.t.Helper()
	if got, err := get(st.within(serviceLimit), st.admin, "a"); errors.Is(err, context.DeadlineExceeded) {
		late("a minute later the row is not served: %v", err)
	} else if err != nil || got != "acknowledged" {
		st.t.Errorf("the row is %q: %v", got, err)
	}
}

// B527. A power cut of a healthy cluster of three destroys one disk.
func TestBugAPowerCutThatDestroysADiskNeedsAPerson(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		restore := all(toEach(st.stores, switchOff), st.blackout(nil))
		st.stores[0].SwapDisk(disk.NewMemory())
		restore()
		st.recoversInTime(testkit.KnownBug(t, 527))
		st.confirmFolders(st.stores[0])
		st.expect("a", "acknowledged")
	})
}

// B528. The third node has every record.
func TestBugARecoveryWaitsForTwoUnreadableJournals(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		st.put("a", "acknowledged")
		st.writeThroughJournals(&told)()
		restore := st.blackout(nil)
		bad := slices.DeleteFunc(slices.Concat(namesOn(st.stores[0]), namesOn(st.stores[1])), func(name string) bool { return !isJournal(name) })
		mend := st.always(world.Lose, func(s world.Step) bool {
			return s.What == "pread" && s.Host != st.stores[2].Host && slices.Contains(bad, s.On)
		})
		restore()
		st.recoversInTime(testkit.KnownBug(t, 528))
		mend()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

// B529. Other programs have taken the last byte of every storage disk when a server dies.
func TestBugNothingIsRecoveredOnDisksThatOthersHaveFilled(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		free := toEach(st.stores, func(n *node) func() {
			n.Disk().SetFull(true)
			return func() { n.Disk().SetFull(false) }
		})
		time.Sleep(2 * time.Second) // The nodes have measured their room.
		st.owner.kill()
		st.recoversInTime(testkit.KnownBug(t, 529))
		free()
		st.expect("a", "acknowledged")
	})
}

// B530. A node that is starting has its port open, and answers nothing.
func TestNoReadWaitsForStorageNodesThatAreStarting(t *testing.T) {
	s := calm()
	s.Stores, s.CacheBytes = 6, 16<<10
	onStage(t, s, func(st *stage) {
		const rows = 20
		value := noise(64 << 10)
		for i := range rows {
			st.put(fmt.Sprint("a", i), value)
		}
		file := st.flushANote()
		st.awaitRepair()
		holders := slices.DeleteFunc(slices.Clone(st.stores), func(n *node) bool { return !slices.Contains(namesOn(n), file) })
		for _, n := range holders[:2] {
			restart := n.kill()
			defer st.sever(hostsOf(n), []*world.Host{st.Etcd})()
			restart()
			for i := range 5 * rows {
				began := time.Now()
				if st.expect(fmt.Sprint("a", i%rows), value); time.Since(began) > stallLimit {
					t.Errorf("a read took %v while %v was starting", time.Since(began), n)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

// B932. An overloaded server is slow to answer anything. So the calls that a recovery makes in a row must not grow with the number of tables.
func TestBugARecoveryAmongSlowSurvivorsWaitsForEachTableInTurn(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const tables, delay, limit = 100, 500 * time.Millisecond, 30 * time.Second
		st.must(parallel.Times(st.within(serviceLimit), 10, tables, func(ctx context.Context, i int) error {
			return st.admin.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("other-", i), Families: oneFamily})
		}))
		st.put("a", "acknowledged")
		defer all(st.cataloger.DelaySending(delay), st.receiver.DelaySending(delay))()
		time.Sleep(5 * time.Second)
		st.owner.kill()
		killed := time.Now()
		if st.recoversInTime(t.Errorf); time.Since(killed) > limit {
			t.Errorf("the row was served after %v", time.Since(killed))
		}
	})
}
