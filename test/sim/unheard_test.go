package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// servedToANewClient reads a row, if it is served. An earlier client might notice a loss.
func (st *stage) servedToANewClient(row string) (value string, served bool) {
	reader, err := st.connect(st.within(serviceLimit))
	if err != nil {
		return "", false
	}
	defer reader.Close()
	value, err = get(st.within(serviceLimit), reader, row)
	return value, err == nil
}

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

// B464. Of three nodes one freezes, and a log rolls to the other two. At a power cut one of them goes back to before the roll, with etcd, and the other stays away.
func TestBugASegmentThatOnlyTwoNodesCanKnowOfIsLost(t *testing.T) {
	s := threeZones()
	s.Stores = 3
	onStage(t, s, func(st *stage) {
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
		st.put("a", "acknowledged")
		toEach(st.zoneOf(st.stores[2]), switchOff)
		restore := toEach(st.nodes(), switchOff)
		all(append(undo, thaw)...)()
		st.restartEtcd(etcd)
		restore()
		if got, served := st.servedToANewClient("a"); served && got != "acknowledged" {
			testkit.KnownBug(t, 464)("the row is served as %q", got)
		}
	})
}

// B465. At a power cut two disks undo a write, and the third stays away.
func TestBugTwoDisksThatUndoAWriteAreBelieved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		undo := all(diskSnapshot(st.stores[0], false), diskSnapshot(st.stores[1], false))
		mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
		st.put("a", "acknowledged")
		st.stores[2].powerOff(nil)
		all(mend, undo, st.blackout(nil))()
		if got, served := st.servedToANewClient("a"); served && got != "acknowledged" {
			testkit.KnownBug(t, 465)("the row is served as %q", got)
		}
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
