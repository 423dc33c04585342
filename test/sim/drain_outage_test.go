package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// drainAllStores has new nodes take over from all the old ones. Until resume is called, each repair fails, or hangs.
func (st *stage) drainAllStores(hang bool) (old []*node, resume func()) {
	for i := range 8 { // So that there are files in several volumes.
		st.put(fmt.Sprint(i), "kept")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
	}
	restart := st.owner.kill() // So that no cache has the rows.
	st.awaitWorkers()
	restart()
	st.awaitRepair()
	held, release := context.WithCancel(st.ctx)
	resume = all(release, st.Intercept(func(s world.Step) world.Fate {
		if s.What != string(storerpc.Mend) {
			return world.Proceed
		}
		if hang {
			<-held.Done()
		}
		return world.Lose
	}))
	old = slices.Clone(st.stores)
	st.stores = append(st.stores, st.addNodes("added", 4, old[0].run)...)
	for _, n := range old {
		st.eventually(serviceLimit, func(ctx context.Context) error {
			_, err := st.admin.Drain(ctx, n.Name)
			return err
		})
	}
	time.Sleep(5 * time.Second)
	return old, resume
}

// B602.
func TestBugAnOutageOfDrainingNodesHidesTheirCopies(t *testing.T) {
	for name, outage := range map[string]func(old []*node) (end func()){
		"all at once": func(old []*node) func() {
			restart := all(old[0].kill(), old[1].kill(), old[2].kill())
			time.Sleep(25 * time.Second)
			restart()
			return func() {}
		},
		"in turn": func(old []*node) func() {
			for _, n := range old[1:] {
				restart := n.kill()
				time.Sleep(10 * time.Second)
				restart()
				time.Sleep(10 * time.Second)
			}
			return old[0].kill()
		},
	} {
		for repairs, hang := range map[string]bool{"repairs fail": false, "repairs hang": true} {
			t.Run(name+", "+repairs, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					old, resume := st.drainAllStores(hang)
					end := outage(old)
					time.Sleep(10 * time.Second)
					for i := range 8 {
						st.expect(fmt.Sprint(i), "kept")
					}
					all(resume, end)()
					for _, n := range old {
						st.eventually(repairLimit, func(ctx context.Context) error {
							left, err := st.admin.Drain(ctx, n.Name)
							if err == nil && !left.Empty {
								err = fmt.Errorf("left on %v: %+v", n, *left)
							}
							return err
						})
					}
				})
			})
		}
	}
}

// B604.
func TestBugTheStatusDropsDrainingNodesThatHaveTheOnlyCopies(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		old, resume := st.drainAllStores(false)
		defer resume()
		defer all(old[0].kill(), old[1].kill(), old[2].kill())()
		time.Sleep(time.Minute)
		status, err := st.admin.Status(st.within(serviceLimit))
		st.must(err)
		isOld := func(s tern.StoreStatus) bool { return slices.Contains(old, st.named(s.Name)) }
		if !slices.ContainsFunc(status.Stores, isOld) {
			t.Error("the status names none of the nodes that have the rows")
		}
	})
}

// B614. The two other old nodes run, with whole copies.
func TestBugAFormerMemberThatIsDownHidesTheOtherCopies(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		old, resume := st.drainAllStores(false)
		defer resume()
		restart := all(old[0].kill(), old[1].kill(), old[2].kill())
		time.Sleep(25 * time.Second)
		restart()
		time.Sleep(20 * time.Second)
		for _, n := range old {
			st.must(st.admin.CancelDrain(st.within(serviceLimit), n.Name))
		}
		time.Sleep(5 * time.Second)
		volume, err := st.registry.Volume(st.within(serviceLimit), st.rows(notes)[0].Contents.Slices[0].Section.File.Volume)
		st.must(err)
		if len(volume.Former) == 0 {
			t.Fatalf("the volume has no former member: %+v", volume)
		}
		restart = st.named(volume.Former[0]).kill()
		for i := range 8 {
			if _, err := get(st.within(30*time.Second), st.admin, fmt.Sprint(i)); err != nil {
				t.Errorf("with only %s down, a read says: %v", volume.Former[0], err)
				break
			}
		}
		restart()
		for i := range 8 {
			st.expect(fmt.Sprint(i), "kept")
		}
	})
}

// The members of its volumes have every file that is needed, which only the collector can tell.
func TestADestroyedNodeLeavesTheStatusWithoutAPerson(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 10*time.Second
	onStage(t, s, func(st *stage) {
		st.flushANote()
		defer st.stores[0].kill()()
		st.awaitNeed(st.stores[0].Name, true)
		st.awaitRepair()
		st.awaitNeed(st.stores[0].Name, false)
	})
}

// B772. The old nodes boot once without their disks, after they have left their volumes and before those are copied.
func TestBugAFormerMemberOnAnEmptyFolderCountsAsListed(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		old, resume := st.drainAllStores(false)
		defer resume()
		restart := all(old[0].kill(), old[1].kill(), old[2].kill())
		time.Sleep(25 * time.Second)
		restart()
		time.Sleep(10 * time.Second)
		var own []*disk.Memory
		for _, n := range old {
			own = append(own, restartOnDisk(n, disk.NewMemory()))
		}
		time.Sleep(time.Minute)
		for i, n := range old {
			restartOnDisk(n, own[i])
		}
		time.Sleep(10 * time.Second)
		for i := range 8 {
			st.expect(fmt.Sprint(i), "kept")
		}
	})
}

// Nothing is copied while nodes are drained, undrained and stopped at random. The rows stay readable, and no name stays in the end.
func TestChainsOfDrainsKeepEveryCopyInSight(t *testing.T) {
	withSomeSeeds(t, 64, func(t *testing.T, seed uint64, _ *tally) {
		r, s := rand.New(rand.NewPCG(seed, 1)), calm()
		s.seed, s.LostAfter = seed, 10*time.Second
		simulateStage(t, s, func(st *stage) {
			_, resume := st.drainAllStores(r.IntN(2) == 0)
			for range 8 {
				switch n := pick(r, st.stores); r.IntN(3) {
				case 0:
					_, _ = st.admin.Drain(st.within(5*time.Second), n.Name) // It is refused if too few would be left.
				case 1:
					_ = st.admin.CancelDrain(st.within(5*time.Second), n.Name)
				default:
					restart := toEach([]*node{n, pick(r, st.stores)}, (*node).kill)
					time.Sleep(20 * time.Second)
					restart()
				}
				time.Sleep(5 * time.Second)
			}
			for i := range 8 {
				st.expect(fmt.Sprint(i), "kept")
			}
			resume()
			st.eventually(repairLimit, func(ctx context.Context) error {
				volumes, err := st.registry.Volumes(ctx)
				if i := slices.IndexFunc(volumes, func(v registry.Volume) bool { return len(v.Former) > 0 }); i >= 0 {
					err = fmt.Errorf("a volume is %+v", volumes[i])
				}
				return err
			})
			st.awaitRepair()
		})
	})
}
