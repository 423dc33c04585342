package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

// restartElsewhere kills a storage node, and starts it on another disk in another place. It returns the disk that it had.
func (st *stage) restartElsewhere(n *node, place string, d *disk.Memory) (had *disk.Memory) {
	st.places.Store(n.Name, place)
	return restartOnDisk(n, d)
}

// B3. A rollout kills each node, and starts it with a wrong --dir or without its mount. Then it is undone on all at once, and its folders are thrown away.
func TestBugKilledNodesOnFoldersElsewhereLoseWrites(t *testing.T) {
	for name, between := range map[string]time.Duration{"at once": 0, "quickly": 3 * time.Second, "with time for each refill": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				acknowledged := map[string]string{"z": "flushed", "a": "logged"}
				st.put("z", "flushed")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				st.put("a", "logged")
				st.awaitRepair()
				var own []*disk.Memory
				for i, n := range st.stores {
					if own = append(own, st.restartElsewhere(n, "/wrong", disk.NewMemory())); between > 0 {
						time.Sleep(between)
						if row := fmt.Sprint("b", i); put(st.within(time.Second), st.admin, row, "meanwhile") == nil {
							acknowledged[row] = "meanwhile"
						}
						_ = st.admin.Flush(st.within(time.Second), notes)
					}
				}
				time.Sleep(30 * time.Second)
				waited := st.diary.count("or had its folder elsewhere") > 0
				for i, n := range st.stores {
					st.restartElsewhere(n, usualPlace, own[i])
				}
				time.Sleep(st.latency) // A node whose power goes at the very instant of its start would count as one that has stopped by itself.
				st.blackout(nil)()
				for row, want := range acknowledged {
					st.expect(row, want)
				}
				st.awaitRepair()
				if !waited {
					st.t.Error("no node has said why it waits")
				}
			})
		})
	}
}

// Every disk dies in turn, and has a new one in its place. Then every folder is moved with its files. Neither needs a person.
func TestNewDisksInTheSamePlaceAndFoldersThatMoveNeedNoPerson(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		settle := func() { time.Sleep(10 * time.Second); st.awaitRepair() }
		for _, n := range st.stores {
			restartOnDisk(n, disk.NewMemory())
			settle()
		}
		for _, n := range st.stores {
			st.restartElsewhere(n, "/moved", n.Disk())
			settle()
		}
		for _, n := range st.stores[:2] {
			restartOnDisk(n, disk.NewMemory())
			settle()
		}
		if st.diary.count("or had its folder elsewhere") > 0 {
			st.t.Error("a node has waited for a person")
		}
		st.blackout(nil)()
		st.expect("a", "before")
	})
}

// B3. A rollout is undone at its first node, and later run again. That node's wrong folder is still there, so it is not new.
func TestBugARolloutThatIsRunAgainLosesWrites(t *testing.T) {
	for name, move := range map[string]func(*stage, *node, string, *disk.Memory) *disk.Memory{
		"killed":  (*stage).restartElsewhere,
		"stopped": func(_ *stage, n *node, _ string, d *disk.Memory) *disk.Memory { return rollOut(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				settle := func() { time.Sleep(10 * time.Second); st.awaitRepair() }
				st.put("a", "before")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				first, second := st.stores[0], st.stores[1]
				own := move(st, first, "/wrong", disk.NewMemory())
				settle()
				wrong := move(st, first, usualPlace, own)
				settle()

				move(st, first, "/wrong", wrong)
				settle()
				secondsOwn := move(st, second, "/wrong", disk.NewMemory())
				time.Sleep(10 * time.Second)
				boot := st.stores[2].kill() // The rollout goes on.
				acknowledged := put(st.within(5*time.Second), st.admin, "a", "meanwhile") == nil
				_ = st.admin.Flush(st.within(time.Second), notes)

				st.restartElsewhere(first, usualPlace, own)
				st.restartElsewhere(second, usualPlace, secondsOwn)
				boot()
				time.Sleep(st.latency) // As above.
				st.blackout(nil)()
				if got, err := get(st.within(serviceLimit), st.admin, "a"); err != nil || got != "meanwhile" && (acknowledged || got != "before") {
					st.t.Errorf("the row is %q: %v", got, err)
				}
				if st.diary.count("If the new folder of "+first.Name+" is meant") == 0 {
					st.t.Error("the second node has not said why it waits")
				}
			})
		})
	}
}

// B3. The first node of a rollout is killed as it goes back to its own folder, just when the next may start on a new one.
func TestBugANodeThatIsKilledAsItGoesBackForgetsItsWrongFolder(t *testing.T) {
	for _, restarted := range []bool{false, true} { // After a restart on the wrong folder, its record no longer has its own.
		t.Run(fmt.Sprint("restarted ", restarted), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				settle := func() { time.Sleep(10 * time.Second); st.awaitRepair() }
				holder := func() string {
					swap, err := st.registry.Swap(st.within(serviceLimit))
					st.must(err)
					return swap.Node
				}
				st.put("a", "before")
				first := st.stores[0]
				own := st.restartElsewhere(first, "/wrong", disk.NewMemory())
				if settle(); restarted {
					first.kill()()
					settle()
				}
				wrong := st.restartElsewhere(first, usualPlace, own)
				for deadline := time.Now().Add(serviceLimit); holder() != "" && time.Now().Before(deadline); {
					time.Sleep(st.latency / 4)
				}
				first.kill()()
				if settle(); holder() != "" {
					st.t.Error("the node is on its own folder, and counts as one on a new folder")
				}
				st.restartElsewhere(first, "/wrong", wrong)
				if settle(); holder() != first.Name {
					st.t.Error("the node is on the wrong folder again, and a second may join it")
				}
			})
		})
	}
}
