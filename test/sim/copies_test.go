package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// flushANote returns the name of the file that has it.
func (st *stage) flushANote() string {
	st.t.Helper()
	st.put("a", "flushed")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	return storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File).String()
}

// slowFiles makes each sorted file take half a minute to arrive on a node.
func (st *stage) slowFiles(n *node) (hasten func()) {
	return st.always(world.Late, func(s world.Step) bool { return s.Host == n.Host && strings.HasSuffix(s.On, ".sorted.partial") })
}

func (st *stage) reliantOn(n *node) int {
	st.t.Helper()
	status, err := st.admin.StatusBeforeStop(st.within(serviceLimit), n.Name)
	st.must(err)
	return status.Stores[slices.IndexFunc(status.Stores, func(s tern.StoreStatus) bool { return s.Name == n.Name })].Reliant
}

// B216, B201.
func TestBugACopyThatIsStillArrivingCountsAsWhole(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		hasten := st.slowFiles(st.stores[2])
		file := st.flushANote()
		report, err := st.admin.Check(st.within(serviceLimit))
		if st.must(err); !strings.Contains(strings.Join(report.Problems, "\n"), file) {
			t.Errorf("%s has two copies, and the check says %q", file, report.Problems)
		}
		if holder, laggard := st.reliantOn(st.stores[0]), st.reliantOn(st.stores[2]); holder == 0 || laggard > 0 {
			t.Errorf("%d files rely on a node that has the file, and %d on the one that lacks it", holder, laggard)
		}
		st.expectRepairsOwed()
		hasten()
		if st.awaitRepair(); st.reliantOn(st.stores[0]) > 0 {
			t.Error("files with three copies rely on one node")
		}
	})
}

// B199.
func TestBugARefillSkipsAFileWhoseThirdCopyIsArriving(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.slowFiles(st.stores[2])()
		file, replaced := st.flushANote(), st.stores[0]
		restartOnDisk(replaced, disk.NewMemory())
		if st.confirmOnceChecked(replaced); !slices.Contains(namesOn(replaced), file) {
			t.Errorf("the check has passed, and the new folder has %q, without %s", namesOn(replaced), file)
		}
	})
}

// B200. The server keeps its lease, but cannot move its log to another segment.
func TestBugARefillSkipsTheOpenSegmentOfALiveServer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "logged")
		open, replaced := st.openSegment(), st.stores[0]
		allow := st.always(world.Lose, func(s world.Step) bool { return s.Host == st.owner.Host && strings.Contains(s.On, "/heads/") })
		restartOnDisk(replaced, disk.NewMemory())
		time.Sleep(10 * time.Second)
		if st.openSegment() != open {
			t.Fatal("the log has rolled")
		}
		if name := storefmt.Segment(open.File, open.Group).String(); !slices.Contains(namesOn(replaced), name) {
			t.Errorf("the new folder lacks %s", name)
		}
		report, err := st.admin.Check(st.within(serviceLimit))
		if st.must(err); len(report.Problems) == 0 || st.reliantOn(st.stores[1]) == 0 {
			t.Errorf("%d files rely on the next node, and the check says %q", st.reliantOn(st.stores[1]), report.Problems)
		}
		st.expectRepairsOwed()
		allow()
		st.confirmOnceChecked(replaced)
		st.expectAfterAPowerCut(ledger{"a": "logged"})
	})
}

// B201. The node's volumes have gone to others, which have yet to get their files.
func TestBugANodeThatHasLeftItsVolumesCountsAsRefilled(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 5*time.Second
	onStage(t, s, func(st *stage) {
		file := st.flushANote()
		st.awaitRepair()
		holders := slices.DeleteFunc(slices.Clone(st.stores), func(n *node) bool { return !slices.Contains(namesOn(n), file) })
		allow, restart := st.always(world.Lose, step(nil, "store.mend", nil)), holders[0].kill()
		time.Sleep(30 * time.Second)
		holders[0].SwapDisk(disk.NewMemory())
		restart()
		time.Sleep(20 * time.Second)
		report, err := st.admin.Check(st.within(serviceLimit))
		if st.must(err); len(report.Problems) == 0 {
			t.Errorf("the check passes, and %s has not got its third copy back", file)
		}
		if st.reliantOn(holders[1]) == 0 {
			t.Errorf("nothing relies on a node that has one of the two copies of %s", file)
		}
		allow()
		if st.confirmOnceChecked(holders[0]); st.reliantOn(holders[1]) > 0 {
			t.Error("files rely on one node after the refill")
		}
	})
}

// B295.
func TestBugAMissingCopyOfAnOpenSegmentIsNotRebuilt(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "logged")
		st.awaitRepair()
		open, folder := st.openSegment(), st.stores[0].Disk().Mount()
		name := storefmt.Segment(open.File, open.Group).String()
		st.must(folder.Remove(name))
		st.must(folder.SyncNames())
		_, err := st.admin.Check(st.within(serviceLimit))
		st.must(err)
		if time.Sleep(10 * time.Second); !slices.Contains(namesOn(st.stores[0]), name) {
			t.Errorf("%s is still missing", name)
		}
	})
}

func TestADrainWaitsForALogThatWasKept(t *testing.T) {
	s := calm()
	onStage(t, s, func(st *stage) {
		boot, third := st.undoAWriteOfTwoMachines(), st.stores[2]
		reader, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.admin = reader // The earlier one might notice the loss.
		time.Sleep(30 * time.Second)
		st.must(st.admin.ForgetStore(st.within(serviceLimit), third.Name))
		st.acceptLossesUntilServed("a")
		boot()
		st.stores = append(st.stores, st.addNodes("spare", 1, func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
			return st.runStore(ctx, p, on, s)
		})...)
		time.Sleep(time.Minute)
		st.shift([]*node{third}, nil, func(left *wire.Drainage) bool { return left.Volumes == 0 && left.Bytes == 0 })
		time.Sleep(30 * time.Second)
		kept := slices.DeleteFunc(namesOn(third), func(name string) bool { return !strings.HasSuffix(name, ".kept") })
		left, err := st.admin.Drain(st.within(serviceLimit), third.Name)
		if st.must(err); len(kept) == 0 || left.Empty || !strings.Contains(left.WaitsFor, ".kept") {
			st.must(fmt.Errorf("the node keeps %q, and its drain says %+v", kept, *left))
		}
		for _, name := range kept {
			st.must(third.Disk().Mount().Remove(name))
		}
		st.shift([]*node{third}, nil, func(left *wire.Drainage) bool { return left.Empty })
	})
}

// B238. Both still have their leases.
func TestBugANodeThatHasJustDiedCountsBeforeAStop(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		standby := st.masters[1-slices.Index(st.masters, st.master)]
		for _, dead := range []bool{false, true} {
			if dead {
				defer all(standby.powerOff(nil), st.owner.freeze())()
			}
			status, err := st.admin.StatusBeforeStop(st.within(serviceLimit), st.master.Name)
			st.must(err)
			for _, m := range status.Masters {
				if m.Up == (dead && m.Name == standby.Name) {
					t.Errorf("%v is dead: %t; the status has %+v", standby, dead, m)
				}
			}
			for _, s := range status.Servers {
				if s.Silent != (dead && s.Name == st.owner.Name) {
					t.Errorf("%v is frozen: %t; the status has %s as silent: %t", st.owner, dead, s.Name, s.Silent)
				}
			}
		}
	})
}

// B238. Each still answers, or holds its lease.
func TestANodeThatCannotDoItsWorkDoesNotCountBeforeAStopOrADrain(t *testing.T) {
	s := calm()
	s.Stores = 4
	onStage(t, s, func(st *stage) {
		standby := st.masters[1-slices.Index(st.masters, st.master)]
		mend := all(st.stores[1].Disk().Stall(), st.always(world.Lose, step(standby.Host, "grant", nil)))
		status, err := st.admin.StatusBeforeStop(st.within(serviceLimit), st.stores[0].Name)
		mend()
		st.must(err)
		if status.Stores[1].State == "up" || slices.ContainsFunc(status.Masters, func(m tern.MasterStatus) bool { return m.Up == (m.Name == standby.Name) }) {
			t.Errorf("%v and %v can write nothing, and the status has %+v and %+v", st.stores[1], standby, status.Stores[1], status.Masters)
		}
		defer st.stores[2].kill()()
		if _, err := st.admin.Drain(st.within(serviceLimit), st.stores[0].Name); err == nil {
			t.Error("a drain that leaves two nodes was accepted")
		}
	})
}

// B295. The node goes on appending to the file that it has open.
func TestALogLeavesASegmentWhoseFileWasReplaced(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		open, folder := st.openSegment(), st.stores[0].Disk().Mount()
		_, err := folder.Edit("copy")
		st.must(err)
		st.must(folder.Rename("copy", storefmt.Segment(open.File, open.Group).String()))
		st.put("a", "logged")
		time.Sleep(time.Second)
		st.awaitRepair()
		if time.Sleep(5 * time.Second); st.openSegment() == open {
			t.Error("the log still counts on a file that has no name")
		}
	})
}

// B395. The leader reaches it, but a server could not write its log.
func TestBugAStorageNodeThatAServerMissesCountsBeforeAStop(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		stateBeforeStopOf := func(n *node) string {
			status, err := st.admin.StatusBeforeStop(st.within(serviceLimit), n.Name)
			st.must(err)
			if status.Stores[2].State != "up" || slices.ContainsFunc(status.Servers, func(s tern.ServerStatus) bool { return s.Silent }) {
				t.Errorf("sound nodes are blamed: %+v and %+v", status.Stores, status.Servers)
			}
			return status.Stores[1].State
		}
		mend := st.Cut(hostsOf(st.owner), hostsOf(st.stores[1]))
		if stateBeforeStopOf(st.stores[0]) == "up" {
			t.Errorf("%v counts, though %v cannot reach it", st.stores[1], st.owner)
		}
		stateBeforeStopOf(st.stores[1])
		if mend(); stateBeforeStopOf(st.stores[0]) != "up" {
			t.Errorf("%v does not count, though the cut has ended", st.stores[1])
		}
	})
}
