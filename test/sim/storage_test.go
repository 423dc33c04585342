package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// The write is acknowledged by the first node, which will be wiped, and by the second
// or the third. The second can read the bytes whose sync failed, and its later syncs succeed.
func TestBytesWhoseSyncFailedAreNoCopy(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		hasten := st.always(world.Late, step(st.stores[2].Host, "sync", nil))
		time.AfterFunc(50*time.Millisecond, failSyncs(nil, nil, st.stores[1]))
		st.put("a", "first")
		st.put("b", "second")
		restore := st.blackout(nil)
		hasten()
		st.stores[0].SwapDisk(disk.NewMemory())
		restore()
		defer st.inBackground(st.giveUpDisksOf(st.stores[0]))()
		st.expect("a", "first")
		st.expect("b", "second")
	})
}

func TestTheAnswerToAWriteComesAfterTwoSyncs(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		// The first node to sync will be wiped, so it alone must not be enough.
		first := st.stores[st.seed%3]
		var undo []func()
		for _, n := range st.stores {
			if n != first { // Not so slow that the server takes itself for cut off.
				undo = append(undo, n.SlowDisk(3*time.Second))
			}
		}
		hasten := all(undo...)
		st.put("a", "acknowledged")
		restore := st.blackout(nil)
		hasten()
		first.SwapDisk(disk.NewMemory())
		defer st.inBackground(st.giveUpDisksOf(first))()
		restore()
		st.expect("a", "acknowledged")
	})
}

func TestAReadThatFailsDoesNotEndAReplay(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "1")
		st.put("z", "2")
		failing := st.before(step(nil, "control.open", nil), func() func() { return st.always(world.Lose, step(nil, "pread", nil)) })
		st.owner.kill()
		st.await(failing)
		if got, err := get(st.within(longAbsence), st.admin, "a"); err == nil {
			st.t.Errorf("the log cannot be read, and yet the row is %q", got)
		}
		failing.end()
		st.expect("a", "1")
		st.expect("z", "2")
	})
}

func TestAllLosePowerAndOneStorageNodeNeverReturns(t *testing.T) {
	for lost := range 4 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			s := cramped()
			s.Stores, s.LostAfter = 4, longAbsence
			onStage(t, s, func(st *stage) {
				st.underLoad(func() {
					time.Sleep(3 * time.Second)
					st.stores[lost].powerOff(nil)
					restore := st.blackout(nil)
					time.Sleep(time.Second)
					restore()
					time.Sleep(longAbsence)
				})
			})
		})
	}
}

func TestNoOneStorageNodeCanHoldUpWritesOrARecovery(t *testing.T) {
	for name, h := range map[string]harm{
		"paused": pause, "frozen": freeze, "dead": kill, "silent": powerOff, "failing syncs": failSyncs,
		"hanging syncs": func(_ *trial, _ *rand.Rand, n *node) func() { return n.SlowDisk(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, cramped(), func(st *stage) {
				st.put("a", "before")
				defer h(st.trial, nil, st.stores[st.seed%3])()
				// This is on the fake clock, so it counts waits and not work.
				for range 100 {
					st.must(put(st.within(100*time.Millisecond), st.admin, "z", noise(1024)))
					time.Sleep(100 * time.Millisecond)
				}
				st.owner.kill()
				st.expect("a", "before")
			})
		})
	}
}

// Two storage nodes are away for long enough to be replaced in all their volumes. A server
// that has not heard of it then writes a file, and can reach only those two.
func TestAFileWrittenToTheFormerNodesOfItsVolumeIsNotLost(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 5, time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "kept")
		tablet := st.rows(notes)[0].Location
		deafen := st.owner.LagWatches(time.Hour)
		resume := all(st.stores[0].Pause(), st.stores[1].Pause())
		time.Sleep(longAbsence)
		resume()
		time.Sleep(5 * time.Second)

		heal := st.always(world.Lose, func(s world.Step) bool {
			return s.Host == st.owner.Host && s.What == "store.put" && s.To != st.stores[0].Host && s.To != st.stores[1].Host
		})
		for range 12 {
			err := st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, tablet)
			if st.diary.add("the flush: %v", err); err == nil {
				break
			}
			time.Sleep(2 * time.Second)
		}
		all(heal, deafen, st.owner.kill())()
		st.expect("a", "kept")
		st.awaitRepair()
	})
}

// Each of the owner's rolls is held up for longer than a lease, on its way to etcd or back.
func TestNoReadOrWriteWaitsForARoll(t *testing.T) {
	for _, way := range []string{"there", "back"} {
		t.Run(way, func(t *testing.T) {
			s := calm()
			s.LogBytes = 256 << 10
			onStage(t, s, func(st *stage) {
				st.put("z", "before")
				message := map[string]func(world.Step) bool{"there": step(st.owner.Host, "txn", st.Etcd), "back": step(st.Etcd, "txn", st.owner.Host)}[way]
				isRoll := func(s world.Step) bool { return message(s) && strings.HasPrefix(s.On, "/tern/heads") }
				sent := st.once(world.Late, isRoll)
				defer st.always(world.Late, isRoll)()
				var value string
				// This is on the fake clock, so it counts waits and not work.
				for range 40 + st.seed%100 {
					value = noise(1024)
					st.must(put(st.within(100*time.Millisecond), st.admin, "z", value))
					_, err := get(st.within(100*time.Millisecond), st.admin, "z")
					st.must(err)
					time.Sleep(100 * time.Millisecond)
				}
				st.await(sent)
				st.owner.kill()
				st.expect("z", value)
			})
		})
	}
}

// While two disks are missing the servers begin new logs on the empty folders. Where those
// logs end can never be known, but no tablet was ever served from them.
func TestAClusterThatBootsOnceWithoutTwoDisksIsWholeAfterTheNextBoot(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		restore := st.blackout(nil)
		own := []*disk.Memory{st.stores[0].Disk(), st.stores[1].Disk()}
		st.stores[0].SwapDisk(disk.NewMemory())
		st.stores[1].SwapDisk(disk.NewMemory())
		restore()
		time.Sleep(15 * time.Second)
		restore = st.blackout(nil)
		st.stores[0].SwapDisk(own[0])
		st.stores[1].SwapDisk(own[1])
		restore()
		st.expect("a", "acknowledged")
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
		st.awaitRepair()
	})
}

// Each of the owner's logs is in doubt, and only the one with its tablets must stay so.
func TestALogThatATabletNeedsStaysInDoubt(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		hasten := st.always(world.Late, step(st.stores[2].Host, "sync", nil))
		st.put("a", "acknowledged")
		// The catalog's server lives on, so the catalog can be searched. The master waits for the nodes.
		resume := all(st.masters[0].Pause(), st.masters[1].Pause())
		restore := all(st.owner.powerOff(nil), st.stores[0].powerOff(nil), st.stores[1].powerOff(nil), st.stores[2].powerOff(nil))
		hasten()
		own := st.stores[0].Disk()
		st.stores[0].SwapDisk(disk.NewMemory())
		st.stores[1].SwapDisk(disk.NewMemory())
		restore()
		resume()
		st.confirmFolders(st.stores[:2]...) // Or else the catalog too would wait for the two empty folders.
		if got, err := get(st.within(serviceLimit), st.admin, "a"); err == nil {
			st.t.Errorf("both disks that have the write are away, and yet the row is %q", got)
		}
		st.rows(notes)
		restore = st.stores[0].powerOff(nil)
		st.stores[0].SwapDisk(own)
		restore()
		st.expect("a", "acknowledged")
	})
}
