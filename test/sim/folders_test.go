package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// rollOut tells a storage node to stop, and starts it on another disk. It returns the one that it had.
func rollOut(n *node, d *disk.Memory) (had *disk.Memory) {
	defer n.terminate()()
	time.Sleep(2 * time.Second)
	return restartOnDisk(n, d)
}

// changesOfDisk are the ways in which a node comes to start on another disk.
var changesOfDisk = map[string]func(*node, *disk.Memory) *disk.Memory{"killed": restartOnDisk, "stopped": rollOut}

// ledger has the rows that were acknowledged.
type ledger map[string]string

func (st *stage) flushedAndLogged() ledger {
	st.put("z", "flushed")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	st.put("a", "logged")
	st.awaitRepair()
	return ledger{"z": "flushed", "a": "logged"}
}

// tryWrite also tries to flush, so that files and trims are at stake too. It reports whether the write was acknowledged.
func (st *stage) tryWrite(l ledger, row string, timeout time.Duration) bool {
	acknowledged := put(st.within(timeout), st.admin, row, "meanwhile") == nil
	if acknowledged {
		l[row] = "meanwhile"
	}
	_ = st.admin.Flush(st.within(timeout), notes)
	return acknowledged
}

func (st *stage) expectAfterAPowerCut(l ledger) {
	st.t.Helper()
	time.Sleep(st.latency) // A node whose power goes at the very instant of its start would count as one that has stopped by itself.
	st.blackout(nil)()
	for row, want := range l {
		st.expect(row, want)
	}
}

func (st *stage) settle() {
	st.t.Helper()
	time.Sleep(10 * time.Second)
	st.awaitRepair()
}

// awaitUnconfirmed waits until the status marks just these nodes, and asks for each by name.
func (st *stage) awaitUnconfirmed(nodes ...*node) {
	st.t.Helper()
	st.eventually(serviceLimit, func(ctx context.Context) error {
		status, err := st.admin.Status(ctx)
		if err != nil {
			return err
		}
		for _, s := range status.Stores {
			want := slices.Contains(nodes, st.named(s.Name))
			if s.Unconfirmed != want || strings.Contains(strings.Join(status.Needs, "\n"), "forget-disk "+s.Name) != want {
				return fmt.Errorf("%s is to be unconfirmed: %t; the status has %+v, and needs %q", s.Name, want, s, status.Needs)
			}
		}
		return nil
	})
}

// B3. A rollout gives each node a wrong folder, and goes on whatever happens. Then it is undone on all at once, and its folders are thrown away.
func TestARolloutToWrongFoldersLosesNothing(t *testing.T) {
	for how, change := range changesOfDisk {
		for _, between := range []time.Duration{0, 3 * time.Second, 30 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(how, " every ", between), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					acknowledged := st.flushedAndLogged()
					own := make([]*disk.Memory, len(st.stores))
					var rolling sync.WaitGroup
					for i, n := range st.stores {
						if rolling.Go(func() { own[i] = change(n, disk.NewMemory()) }); between > 0 {
							time.Sleep(between)
							st.tryWrite(acknowledged, fmt.Sprint("b", i), time.Second)
						}
					}
					rolling.Wait()
					time.Sleep(2 * time.Minute)
					st.awaitUnconfirmed(st.stores...)
					emptyFoldersRestart(st, own...)
					st.expectAfterAPowerCut(acknowledged)
					st.awaitRepair()
					st.awaitUnconfirmed()
				})
			})
		}
	}
}

// B3. The third node is down just while two are on wrong folders, which must not acknowledge anything between them.
// The first has been on its wrong folder before, and was killed as it went back.
func TestTwoWrongFoldersAcknowledgeNothingAlone(t *testing.T) {
	for how, change := range changesOfDisk {
		t.Run(how, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				acknowledged := st.flushedAndLogged()
				first, second := st.stores[0], st.stores[1]
				own := change(first, disk.NewMemory())
				st.settle()
				first.kill()()
				st.settle()
				st.awaitUnconfirmed(first)
				wrong := change(first, own)
				for deadline := time.Now().Add(serviceLimit); st.onUnconfirmedFolder(first) && time.Now().Before(deadline); {
					time.Sleep(st.latency / 4)
				}
				first.kill()()
				st.settle()
				st.awaitUnconfirmed()

				change(first, wrong)
				st.settle()
				secondsOwn := change(second, disk.NewMemory())
				st.settle()
				st.awaitUnconfirmed(first, second)
				boot := st.stores[2].kill()
				if st.tryWrite(acknowledged, "b", 30*time.Second) {
					st.t.Error("two unconfirmed folders have acknowledged a write")
				}
				restartOnDisk(first, own)
				restartOnDisk(second, secondsOwn)
				boot()
				st.expectAfterAPowerCut(acknowledged)
			})
		})
	}
}

func (st *stage) onUnconfirmedFolder(n *node) bool {
	record, err := st.registry.Store(st.within(serviceLimit), n.Name)
	st.must(err)
	return record.Unconfirmed()
}

// Of two unconfirmed folders either may be the one that counts, and every file and segment gets to the confirmed one.
func TestWritesGoOnBesideTwoUnconfirmedFolders(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		acknowledged := st.flushedAndLogged()
		var own []*disk.Memory
		for _, n := range st.stores[:2] {
			own = append(own, restartOnDisk(n, disk.NewMemory()))
			st.settle()
		}
		for i, n := range st.stores[:2] {
			restart := n.kill()
			if !st.tryWrite(acknowledged, fmt.Sprint("b", i), serviceLimit) {
				st.t.Errorf("no write is taken without %v", n)
			}
			restart()
			st.settle()
		}
		slow := st.always(world.Lose, step(nil, "store.put", st.stores[2].Host))
		st.put("c", "logged")
		if st.admin.Flush(st.within(20*time.Second), notes) == nil {
			st.t.Error("a file is durable on unconfirmed folders alone")
		}
		slow()
		acknowledged["c"] = "logged"
		restartOnDisk(st.stores[0], own[0])
		restartOnDisk(st.stores[1], own[1])
		st.put("d", "after the return")
		st.expectAfterAPowerCut(acknowledged)
	})
}

// Machines with local disks are replaced one at a time, with time for every refill. Either a script confirms each, or nobody does until the end.
func TestDisksThatAreReplacedUnattendedLoseNothing(t *testing.T) {
	for _, scripted := range []bool{false, true} {
		t.Run(fmt.Sprint("scripted ", scripted), func(t *testing.T) {
			s := calm()
			s.LostAfter = time.Minute
			onStage(t, s, func(st *stage) {
				acknowledged := st.flushedAndLogged()
				for i := range 6 {
					restartOnDisk(st.stores[i%3], disk.NewMemory())
					if scripted {
						st.confirmOnceChecked(st.stores[i%3])
					}
					time.Sleep(90 * time.Second) // For the refill, an idle flush, and --lost-after.
					if want := scripted || i < 2; st.tryWrite(acknowledged, fmt.Sprint("b", i), 20*time.Second) != want {
						st.t.Errorf("after %d new disks, a write is to be acknowledged: %t", i+1, want)
					}
				}
				if !scripted {
					st.awaitUnconfirmed(st.stores...)
					st.confirmFolders(st.stores...)
				}
				st.awaitUnconfirmed()
				st.put("c", "afterwards")
				st.expectAfterAPowerCut(acknowledged)
				st.awaitRepair()
			})
		})
	}
}

// Each disk is confirmed once it has been refilled, and no write waits for that.
func TestDisksAreReplacedInTurnAtAPersonsWord(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		for _, n := range st.stores {
			rollOut(n, disk.NewMemory())
			st.put("b", n.Name)
			st.settle()
			st.awaitUnconfirmed(n)
			st.confirmFolders(n)
			st.awaitUnconfirmed()
		}
		st.expectAfterAPowerCut(ledger{"a": "before", "b": st.stores[2].Name})
	})
}

func TestRestartsCrashesAndMistakesThatAreUndoneNeedNoPerson(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		for _, n := range st.stores {
			for _, change := range changesOfDisk {
				change(n, n.Disk())
				st.settle()
				own := change(n, disk.NewMemory())
				st.settle()
				change(n, own)
				st.settle()
				st.awaitUnconfirmed()
			}
		}
		st.expectAfterAPowerCut(ledger{"a": "before"})
		st.awaitUnconfirmed()
	})
}

// One disk was replaced long ago, and never confirmed. Then another node is restarted.
func TestOneUnconfirmedFolderStopsNothingWhileAnotherNodeIsDown(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", restarted), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				restartOnDisk(st.stores[0], disk.NewMemory())
				time.Sleep(time.Minute)
				defer st.stores[1].terminate()()
				if time.Sleep(3 * time.Second); restarted {
					st.stores[0].kill()()
				}
				c, err := st.connect(st.within(15 * time.Second))
				st.must(err)
				defer c.Close()
				st.must(put(st.within(15*time.Second), c, "b", "by a new client"))
				_, err = c.ListTables(st.within(15 * time.Second))
				st.must(err)
				st.awaitUnconfirmed(st.stores[0])
			})
		})
	}
}

// B44. With one other node down, a new folder cannot tell that these masters have not been replaced. No restart changes that.
func TestANewFolderHasNoSayUntilItHasCaughtUp(t *testing.T) {
	for _, end := range []string{"the node returns", "forget-disk", "forget-store"} {
		t.Run(end, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				acknowledged := st.flushedAndLogged()
				boot := st.stores[1].kill()
				defer boot()
				restartOnDisk(st.stores[0], disk.NewMemory())
				for range 2 {
					if st.tryWrite(acknowledged, "b", 20*time.Second) {
						st.t.Error("the new folder has acknowledged a write")
					}
					if _, err := st.admin.ListTables(st.within(10 * time.Second)); err == nil {
						st.t.Error("the new folder has vouched for the masters")
					}
					st.stores[0].kill()()
				}
				st.awaitNeed(st.stores[1].Name+" is down", true)
				switch st.awaitUnconfirmed(st.stores[0]); end {
				case "the node returns":
					boot()
				case "forget-disk":
					st.confirmFolders(st.stores[0])
				case "forget-store":
					st.must(st.admin.ForgetStore(st.within(serviceLimit), st.stores[1].Name))
				}
				st.put("c", "afterwards")
				st.expect("a", "logged")
			})
		})
	}
}

// One disk of nine is replaced, and later two more at once.
func TestUnconfirmedFoldersAreCountedByVolume(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 9, 30*time.Second
	onStage(t, s, func(st *stage) {
		acknowledged := st.flushedAndLogged()
		restartOnDisk(st.stores[0], disk.NewMemory())
		time.Sleep(time.Minute)
		restartOnDisk(st.stores[1], disk.NewMemory())
		restartOnDisk(st.stores[2], disk.NewMemory())
		for i, pause := range []time.Duration{20 * time.Second, time.Minute} {
			time.Sleep(pause)
			st.awaitUnconfirmed(st.stores[:3]...)
			st.awaitRepair()
			if !st.tryWrite(acknowledged, fmt.Sprint("b", i), serviceLimit) {
				st.t.Error("no write is taken")
			}
		}
		st.expectAfterAPowerCut(acknowledged)
	})
}

// B44. After a power cut one machine stays off. A node that may not know how far that one had gone does not make up a majority.
func TestAPowerCutWaitsForTheMachineThatMayKnowBetter(t *testing.T) {
	for why, before := range map[string]func(*stage) (after func()){
		"its folder is unconfirmed": func(st *stage) func() {
			restartOnDisk(st.stores[0], disk.NewMemory())
			st.settle()
			return func() {}
		},
		"its failure domain was down before the masters stopped": func(st *stage) func() {
			defer time.Sleep(10 * time.Second)
			return st.stores[0].powerOff(nil)
		},
	} {
		t.Run(why, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				acknowledged := st.flushedAndLogged()
				after := before(st)
				restore := st.blackout(nil)
				boot := st.stores[2].powerOff(nil)
				after()
				restore()
				if _, err := st.admin.ListTables(st.within(2 * time.Minute)); err == nil {
					st.t.Error("the masters serve")
				}
				if st.diary.count("these have not: "+st.stores[2].Name) == 0 || st.diary.count(why) == 0 {
					st.t.Error("the masters have not said whom they wait for, and why")
				}
				boot()
				for row, want := range acknowledged {
					st.expect(row, want)
				}
			})
		})
	}
}

// B44. A master that has been replaced finds most storage nodes gone. It must not give their say to spare ones.
func TestNoSpareNodeIsGivenASayWhileMostDomainsAreAway(t *testing.T) {
	s := calm()
	s.LostAfter = 20 * time.Second
	onStage(t, s, func(st *stage) {
		st.flushedAndLogged()
		defer all(st.stores[1].kill(), st.stores[2].kill())()
		st.stores = append(st.stores, st.addNodes("spare", 2, func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
			return st.runStore(ctx, p, on, s)
		})...)
		time.Sleep(3 * time.Minute)
		if _, err := st.admin.ListTables(st.within(10 * time.Second)); err == nil {
			st.t.Error("spare nodes have vouched for the masters")
		}
		st.awaitNeed("start store-2, store-3, or run tern forget-store", true)
		for _, n := range st.stores[1:3] {
			st.must(st.admin.ForgetStore(st.within(serviceLimit), n.Name))
		}
		st.put("b", "afterwards")
		st.expect("z", "flushed")
	})
}

// excuse consents to the masters' restart for a storage node that is off, as tern forget-store does. But the node is not declared lost, since the vote is Meant.
func (st *stage) excuse(n *node) {
	st.t.Helper()
	time.Sleep(time.Second)
	person := st.NewHost("person")
	defer person.Kill()
	records := registry.New(person.Start().Etcd())
	st.eventually(serviceLimit, func(ctx context.Context) error {
		on, err := records.Identity(ctx)
		if err != nil || on.State != timeline.Proposed {
			return errors.Join(errors.New("no vote has begun"), err)
		}
		return records.PutVote(ctx, on, timeline.Vote{Node: n.Name, Timeline: on.Current, Excused: true, Meant: true})
	})
}

// The server dies while no volume takes a segment, so nothing closes its last one. Then the disks that had that are replaced too.
func TestAnOpenSegmentOutlivesTheDisksThatItWasWrittenTo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		acknowledged := st.flushedAndLogged()
		for i := range 6 {
			restartOnDisk(st.stores[i%3], disk.NewMemory())
			if time.Sleep(15 * time.Second); i == 1 {
				st.put("b", "only in the open segment")
				acknowledged["b"] = "only in the open segment"
			} else if i == 2 {
				st.owner.kill()()
			}
		}
		st.confirmFolders(st.stores...)
		st.acceptLossesUntilServed("b") // No disk that it was written to can tell where it ends.
		st.expectAfterAPowerCut(acknowledged)
	})
}

// B3. Under load, nodes change between their own folders, new ones and earlier wrong ones, at any speed. In the end the wrong ones are thrown away.
func TestWrongFoldersUnderLoadLoseNothing(t *testing.T) {
	s := calm()
	r := rand.New(rand.NewPCG(s.seed, 3))
	s.Stores, s.LostAfter = 3+r.IntN(3), pick(r, []time.Duration{20 * time.Second, time.Hour})
	s.rate, s.crowd.Rest = 10, time.Second
	simulate(t, s, func(tr *trial) {
		tr.underLoad(func() {
			folders := map[*node][]*disk.Memory{} // The node's own comes first.
			for _, n := range tr.stores {
				folders[n] = []*disk.Memory{n.Disk()}
			}
			for range 8 {
				n := pick(r, tr.stores)
				folders[n] = append(folders[n], disk.NewMemory())
				restartOnDisk(n, pick(r, []*disk.Memory{folders[n][len(folders[n])-1], pick(r, folders[n])}))
				time.Sleep(between(r, 0, pick(r, []time.Duration{100 * time.Millisecond, 5 * time.Second, 20 * time.Second})))
				_ = tr.admin.Flush(tr.within(time.Second), tr.traffic.Ledger)
			}
			for _, n := range tr.stores {
				restartOnDisk(n, folders[n][0])
			}
			tr.must(tr.traffic.AwaitService(tr.within(serviceLimit)))
			tr.blackout(r)()
		})
	})
}

// B44. The masters restart while one node is off, and another holds no lease. That one makes a majority only if it has kept up with them.
func TestANodeThatIsOnlyBetweenTwoLeasesMakesAMajority(t *testing.T) {
	for name, keepsUp := range map[string]bool{"it cannot get a lease": true, "it is paused": false} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				n := st.stores[0]
				var end func()
				if keepsUp {
					end = st.always(world.Lose, func(s world.Step) bool { return s.Host == n.Host && (s.What == "grant" || s.What == "renew") })
				} else {
					end = n.Pause()
				}
				time.Sleep(20 * time.Second)
				defer st.stores[2].powerOff(nil)()
				st.restartEtcd(nil)
				if history, err := st.registry.Identity(st.ctx); err != nil || !slices.Contains(history.Lapsed, n.Name) {
					st.t.Fatalf("the domains %v have lapsed: %v", history.Lapsed, err)
				}
				end()
				if _, err := st.admin.ListTables(st.within(serviceLimit)); (err == nil) != keepsUp {
					st.t.Errorf("the masters' answer: %v", err)
				}
			})
		})
	}
}

// B3. A record reaches the two wrong folders only, and its server dies. The log must not be ended after it while the third node is away.
func TestALogIsNotEndedOnUnconfirmedFoldersAlone(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		acknowledged := st.flushedAndLogged()
		var own []*disk.Memory
		for _, n := range st.stores[:2] {
			own = append(own, restartOnDisk(n, disk.NewMemory()))
			st.settle()
		}
		st.put("b", "logged")
		acknowledged["b"] = "logged"
		boot := st.stores[2].kill()
		if st.tryWrite(acknowledged, "c", time.Second) {
			st.t.Error("two unconfirmed folders have acknowledged a write")
		}
		st.owner.kill()()
		time.Sleep(time.Minute)
		restartOnDisk(st.stores[0], own[0])
		restartOnDisk(st.stores[1], own[1])
		boot()
		st.expectAfterAPowerCut(acknowledged)
	})
}

// A seal has to wait, as for a witness that is gone. Meanwhile every disk that has the segment is replaced.
func TestAnOpenSegmentThatAwaitsItsSealIsRefilled(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		acknowledged := st.flushedAndLogged()
		allow := st.always(world.Lose, step(nil, "store.fence", nil))
		st.owner.kill()()
		for _, n := range st.stores {
			restartOnDisk(n, disk.NewMemory())
			time.Sleep(time.Minute)
		}
		allow()
		st.confirmFolders(st.stores...)
		st.acceptLossesUntilServed("a") // No disk that it was written to can tell where it ends.
		st.expectAfterAPowerCut(acknowledged)
	})
}

// B44. One node has been down for a while when the others are stopped in order, as for a snapshot of their disks.
func TestADomainThatWasDownBeforeAnOrderlyStopMakesNoMajority(t *testing.T) {
	for why, downFirst := range map[string]bool{"it was down": true, "all ran": false} {
		t.Run(why, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				acknowledged := st.flushedAndLogged()
				var boots []func()
				for i, n := range st.stores {
					if boots = append(boots, n.terminate()); i == 0 && downFirst {
						time.Sleep(time.Minute)
					}
				}
				time.Sleep(time.Minute)
				st.blackout(nil)()
				time.Sleep(time.Second)
				all(boots[0], boots[1])()
				if _, err := st.admin.ListTables(st.within(time.Minute)); (err != nil) != downFirst {
					st.t.Errorf("without %v, the masters answer: %v", st.stores[2], err)
				}
				boots[2]()
				for row, want := range acknowledged {
					st.expect(row, want)
				}
			})
		})
	}
}

// B44. An outside etcd is restored to a moment when one node was down. That node takes a lease in it before any master has started.
func TestANodeThatWasDownMakesNoMajorityUntilALeaderHasSeenIt(t *testing.T) {
	for why, seen := range map[string]bool{"it was seen": true, "no master ran": false} {
		t.Run(why, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				boot := st.stores[0].kill()
				time.Sleep(time.Minute)
				lead := func() {}
				if !seen {
					lead = all(st.masters[0].kill(), st.masters[1].kill())
				}
				boot()
				time.Sleep(time.Second)
				bootThird := st.stores[2].kill()
				st.restartEtcd(nil)
				lead()
				if _, err := st.admin.ListTables(st.within(time.Minute)); (err == nil) != seen {
					st.t.Errorf("without %v, the masters answer: %v", st.stores[2], err)
				}
				bootThird()
				st.expect("a", "before")
			})
		})
	}
}
