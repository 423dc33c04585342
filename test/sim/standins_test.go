package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// restartOnDisk starts a storage node on another disk, and returns the one that it had.
func restartOnDisk(n *node, d *disk.Memory) (had *disk.Memory) {
	restart, had := n.kill(), n.Disk()
	n.SwapDisk(d)
	restart()
	return had
}

// awaitNeed waits until the status does, or does not, ask a person for something.
func (st *stage) awaitNeed(text string, wanted bool) {
	st.t.Helper()
	st.eventually(serviceLimit, func(ctx context.Context) error {
		status, err := st.admin.Status(ctx)
		if err == nil && strings.Contains(strings.Join(status.Needs, "\n"), text) != wanted {
			err = fmt.Errorf("waiting for %q to be %v, the status needs %q", text, wanted, status.Needs)
		}
		return err
	})
}

// confirmFolders runs tern forget-disk on storage nodes, once each has registered on its present folder.
func (st *stage) confirmFolders(nodes ...*node) {
	st.t.Helper()
	for _, n := range nodes {
		st.awaitNeed("forget-disk "+n.Name, true)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetDisk(ctx, n.Name) })
	}
}

// confirmOnceChecked is what a script that replaces disks runs: tern check --wait 1h && tern forget-disk NAME.
func (st *stage) confirmOnceChecked(nodes ...*node) {
	st.t.Helper()
	st.awaitRepair()
	for _, n := range nodes {
		st.must(st.admin.ForgetDisk(st.within(serviceLimit), n.Name))
	}
}

func TestTwoStandInsTakeNothingUntilTheyAreRefilled(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "flushed")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.put("a", "logged")
		st.awaitRepair()
		allow := st.always(world.Lose, step(nil, "store.mend", nil))
		own := []*disk.Memory{restartOnDisk(st.stores[0], disk.NewMemory()), restartOnDisk(st.stores[1], disk.NewMemory())}
		st.awaitNeed("forget-disk "+st.stores[1].Name, true)
		if st.admin.Flush(st.within(30*time.Second), notes) == nil {
			st.t.Error("a volume with two stand-ins has taken a file")
		}
		allow()
		time.Sleep(30 * time.Second)
		st.confirmFolders(st.stores[:2]...) // One node alone cannot vouch for the masters.
		st.put("b", "after the refill")
		st.awaitNeed("forget-disk", false)
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.awaitRepair()

		// Now it is the nodes' first disks that stand in.
		restartOnDisk(st.stores[0], own[0])
		restartOnDisk(st.stores[1], own[1])
		time.Sleep(30 * time.Second)
		st.confirmFolders(st.stores[:2]...)
		st.put("c", "after the return")
		st.awaitRepair()
		st.blackout(nil)()
		for row, want := range map[string]string{"z": "flushed", "a": "logged", "b": "after the refill", "c": "after the return"} {
			st.expect(row, want)
		}
	})
}

func TestOneStandInStopsNoWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "flushed")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		defer st.always(world.Lose, step(nil, "store.mend", nil))()
		restartOnDisk(st.stores[0], disk.NewMemory())
		time.Sleep(10 * time.Second)
		defer st.stores[1].kill()()
		st.put("a", "on the stand-in and a sound member")
		st.awaitNeed("take no writes", false)
	})
}

func TestThreeStandInsWaitUntilAPersonGivesADiskUp(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "logged")
		if st.admin.ForgetDisk(st.within(serviceLimit), st.stores[0].Name) == nil {
			st.t.Error("a disk that nothing waits for has been given up")
		}
		restart := all(st.stores[0].kill(), st.stores[1].kill(), st.stores[2].kill())
		for _, n := range st.stores {
			n.SwapDisk(disk.NewMemory())
		}
		restart()
		if put(st.within(2*time.Minute), st.admin, "b", "meanwhile") == nil {
			st.t.Error("three stand-ins have acknowledged a write")
		}
		st.confirmFolders(st.stores...)
		st.awaitNeed("forget-disk", false)
		st.put("b", "after the disks were given up")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.expect("a", "logged") // The server had it in memory.
	})
}

// A bad rollout takes the nodes in turn, and is quicker than their repair.
func TestNodesThatLoseTheirFoldersInTurnTakeNoFlush(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "flushed")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.put("a", "logged")
		st.awaitRepair()
		allow := st.always(world.Lose, step(nil, "store.mend", nil))
		var own []*disk.Memory
		for _, n := range st.stores {
			own = append(own, restartOnDisk(n, disk.NewMemory()))
			time.Sleep(10 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		for i, n := range st.stores {
			restartOnDisk(n, own[i])
		}
		allow()
		st.put("b", "afterwards")
		st.awaitRepair()
		st.blackout(nil)()
		st.expect("z", "flushed")
		st.expect("a", "logged")
	})
}

// moveToOtherFolders is a bad rollout that confirms each node's folder after its repair, and is then undone on all at once.
func (st *stage) moveToOtherFolders() (other []*disk.Memory) {
	var own []*disk.Memory
	st.put("z", "flushed")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	st.put("a", "logged")
	for _, n := range st.stores {
		st.awaitRepair()
		own = append(own, restartOnDisk(n, disk.NewMemory()))
		time.Sleep(30 * time.Second)
		st.confirmOnceChecked(n)
	}
	st.put("b", "meanwhile")
	time.Sleep(2 * time.Minute)
	return emptyFoldersRestart(st, own...)
}

// Nothing is lost while the other folders exist. Nor is anything deleted from the first disks, which may be all that is left.
func TestNodesThatWereRefilledOnOtherFoldersAskForThem(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		other := st.moveToOtherFolders()
		var had [][]string
		for _, n := range st.stores {
			had = append(had, namesOn(n))
		}
		st.awaitNeed("is not on the disk that held its files", true)
		time.Sleep(3 * time.Minute)
		st.blackout(nil)()
		if got, err := get(st.within(2*time.Minute), st.admin, "b"); err == nil && got != "meanwhile" {
			st.t.Errorf("a row is %q", got)
		}
		for i, n := range st.stores {
			for _, name := range had[i] {
				if _, isData := storefmt.ParseName(name); isData && !slices.Contains(namesOn(n), name) {
					st.t.Errorf("%s has been deleted from the first disk of %s", name, n.Name)
				}
			}
		}
		emptyFoldersRestart(st, other...)
		for row, want := range map[string]string{"z": "flushed", "a": "logged", "b": "meanwhile"} {
			st.expect(row, want)
		}
	})
}

// emptyFoldersRestart restarts every storage node on another disk, and returns the disks that they had.
func emptyFoldersRestart(st *stage, disks ...*disk.Memory) (had []*disk.Memory) {
	var restart []func()
	for i, n := range st.stores {
		restart, had = append(restart, n.kill()), append(had, n.Disk())
		n.SwapDisk(disks[i])
	}
	time.Sleep(time.Second)
	all(restart...)()
	return had
}

// guarantees.md has this among the faults that are survived: any number of storage nodes start on empty folders
// by mistake, and later on their own disks again. Here the masters and the servers keep running meanwhile.
func TestBugStorageNodesOnEmptyFoldersCostWhatWasWrittenBefore(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"no client does anything for 90 s": func(*stage) { time.Sleep(90 * time.Second) },
		"one write is tried within 10 s": func(st *stage) {
			_ = put(st.within(5*time.Second), st.admin, "b", "meanwhile") // It may be refused, or lost.
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("z", "flushed before")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				st.put("a", "logged before")
				own := emptyFoldersRestart(st, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
				meanwhile(st)
				emptyFoldersRestart(st, own...)
				time.Sleep(10 * time.Second)
				st.blackout(nil)()
				st.expect("z", "flushed before")
				st.expect("a", "logged before")
			})
		})
	}
}

// The storage nodes are restarted with a wrong path for their folders, while the servers run on. No client
// writes meanwhile. Two minutes later they are started on their own disks again, as docs/operating/storage.md says.
func TestBugStandInFoldersSwallowEarlierWrites(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged before the mistake")
		var own []*disk.Memory
		restartOn := func(folder func(i int) *disk.Memory) {
			var restarts []func()
			for i, n := range st.stores {
				restarts = append(restarts, n.kill())
				own = append(own, n.Disk())
				n.SwapDisk(folder(i))
			}
			all(restarts...)()
		}
		restartOn(func(int) *disk.Memory { return disk.NewMemory() })
		time.Sleep(2 * time.Minute)
		restartOn(func(i int) *disk.Memory { return own[i] })
		time.Sleep(30 * time.Second)

		st.blackout(nil)() // The servers' caches hide what is missing.
		got, err := get(st.within(3*serviceLimit), st.admin, "a")
		if err != nil || got != "acknowledged before the mistake" {
			var problems []string
			if report, err := st.admin.Check(st.within(serviceLimit)); err == nil {
				problems = report.Problems[:min(3, len(report.Problems))]
			}
			st.must(fmt.Errorf("every node is on its own disk again, and the row is %q: %w; the check says %q", got, err, problems))
		}
	})
}
