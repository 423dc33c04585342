package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// B460. A holder has died, and the log can neither roll nor find a witness. One disk undoes a write, and the other is not mounted at the next boot.
func TestBugALogThatCouldNotRollIgnoresAnUnmountedDisk(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		undo, boot := diskSnapshot(st.stores[0], false), st.stores[2].powerOff(nil)
		mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
		st.put("a", "acknowledged")
		restore, own := st.blackout(nil), st.stores[1].Disk()
		st.stores[1].SwapDisk(disk.NewMemory())
		all(undo, mend, boot, restore)()
		reader, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.admin = reader // The earlier one might notice the loss.
		st.requireWaitFor("a", st.stores[1])
		restartOnDisk(st.stores[1], own)
		st.expect("a", "acknowledged")
	})
}

// B460. That wait is only for a disk that may return, with a record that no other knows of.
func TestALostDiskNeedsNoPersonUnlessItMayKnowMore(t *testing.T) {
	fourNodes := calm()
	fourNodes.Stores = 4
	for name, c := range map[string]struct {
		setting setting
		orderly bool
	}{
		"every record has a witness": {setting: fourNodes},
		"the others were stopped":    {setting: calm(), orderly: true},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, c.setting, func(st *stage) {
				time.Sleep(5 * time.Second)
				st.put("a", "acknowledged")
				holders, restart := st.holdersOfOwner(), func() {}
				if c.orderly {
					restart = toEach(holders[1:], (*node).terminate)
					time.Sleep(3 * time.Second)
				}
				restore := st.blackout(nil)
				holders[0].SwapDisk(disk.NewMemory())
				all(restore, restart)()
				st.expect("a", "acknowledged")
			})
		})
	}
}

// unheardWrite is the value of a write that only an absent machine still has.
const unheardWrite = "acknowledged, and undone"

// requireKeptOnReturn loses a write in each of several clusters, and brings back the machine that has it, sooner or later.
// The write must stay on its disk, and the status must name that node in a line that has some words.
func requireKeptOnReturn(t *testing.T, s setting, words string, lose func(*stage) (absent *node, boot func())) {
	s.LostAfter = time.Minute
	for name, meanwhile := range map[string]func(*stage, *node){
		"at once":                               func(*stage, *node) {},
		"after writes, flushes and collections": func(st *stage, _ *node) { st.workFor(4 * time.Minute) },
		"after more power cuts": func(st *stage, _ *node) {
			for range 3 {
				st.workFor(20 * time.Second)
				toEach(st.nodes(), switchOff)() // A blackout would put etcd back on its first folder.
				st.expect("a", "old")
			}
		},
		"after it has been given up and replaced": func(st *stage, absent *node) {
			st.addNodes("added", 1, absent.run)
			st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetStore(ctx, absent.Name) })
			st.workFor(4 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				absent, boot := lose(st)
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier one might notice the loss.
				st.expect("a", "old")
				meanwhile(st, absent)
				boot()
				time.Sleep(4 * time.Minute)
				kept := false
				absent.Disk().Clone().Damage(func(_ string, data []byte) []byte {
					kept = kept || bytes.Contains(data, []byte(unheardWrite))
					return data
				})
				status, err := reader.Status(st.within(serviceLimit))
				st.must(err)
				said := slices.Concat(status.Needs, status.Notes)
				reported := func(line string) bool {
					return strings.Contains(line, absent.Name) && strings.Contains(line, words)
				}
				if !kept || !slices.ContainsFunc(said, reported) {
					t.Errorf("the write is kept: %t; the node has %q, and the status says %q", kept, namesOn(absent), said)
				}
			})
		})
	}
}

func (st *stage) workFor(d time.Duration) {
	for i := range 4 {
		st.put(fmt.Sprint("later", i), "written")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(d / 4)
	}
}

// B464. Of three nodes one freezes, and a log rolls to the other two. At a power cut one of them goes back to before the roll, with etcd, and the other stays away.
func TestASegmentThatOnlyAnAbsentNodeKnowsOfIsKeptAndReported(t *testing.T) {
	s := threeZones()
	s.Stores = 3
	requireKeptOnReturn(t, s, "Nothing is deleted until", func(st *stage) (*node, func()) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		etcd, undo, thaw := st.CopyEtcd(), []func(){}, toEach(st.zoneOf(st.stores[1]), (*node).freeze)
		for _, n := range st.zoneOf(st.stores[0]) {
			undo = append(undo, diskSnapshot(n, true))
		}
		for !st.openSegment().LeavesOut() {
			st.put("b", "meets the frozen zone")
			time.Sleep(100 * time.Millisecond)
		}
		st.put("a", unheardWrite)
		boot := toEach(st.zoneOf(st.stores[2]), switchOff)
		restore := toEach(st.nodes(), switchOff)
		all(append(undo, thaw)...)()
		st.restartEtcd(etcd)
		restore()
		return st.stores[2], boot
	})
}

// B465. At a power cut two disks undo a write, and the third stays away.
func TestAWriteThatTwoDisksUndoIsKeptAndReported(t *testing.T) {
	requireKeptOnReturn(t, calm(), "more records of a log", func(st *stage) (*node, func()) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		undo := all(diskSnapshot(st.stores[0], false), diskSnapshot(st.stores[1], false))
		mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
		st.put("a", unheardWrite)
		boot := st.stores[2].powerOff(nil)
		all(mend, undo, st.blackout(nil))()
		return st.stores[2], boot
	})
}

// B462. Of four storage nodes one dies as another's disk hangs. That one keeps its lease, and answers calls that need no disk.
func TestBugAWitnessWhoseDiskHangsStallsARoll(t *testing.T) {
	s := calm()
	s.Stores = 4
	for name, hung := range map[string]int{"a holder": 1, "the fourth node": 3} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				nodes, writer := st.holdersOfOwner(), st.openSegment().File.Writer
				defer all(nodes[hung].Disk().Stall(), nodes[0].kill())()
				var longest time.Duration
				for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
					sent := time.Now()
					_ = put(st.within(serviceLimit), st.admin, "a", "new")
					longest = max(longest, time.Since(sent))
				}
				t.Logf("the longest write took %v", longest)
				if now := st.openSegment().File.Writer; now != writer || longest > 10*time.Second {
					t.Errorf("a write waited for %v, and the tablet went from incarnation %d to %d", longest, writer, now)
				}
			})
		})
	}
}
