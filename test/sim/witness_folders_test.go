package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// B770. Some nodes of a cluster with few witnesses run on wrong folders. All machines then restart, on their own disks.
func TestBugARecoveryWaitsForTheWrongFolderOfAWitness(t *testing.T) {
	for name, c := range map[string]struct {
		stores, wrong int
		domain        func(string) string
	}{
		"two of four":                {4, 2, nil},
		"three of five":              {5, 3, nil},
		"two of six, in three zones": {6, 2, inThreeDomains},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores, s.domain = c.stores, c.domain
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				own := map[*node]*disk.Memory{}
				for _, n := range st.stores[:c.wrong] {
					own[n] = restartOnDisk(n, disk.NewMemory())
					time.Sleep(30 * time.Second)
				}
				st.put("a", "acknowledged")
				restore := st.blackout(nil)
				for n, d := range own {
					n.SwapDisk(d)
				}
				restore()
				st.expect("a", "acknowledged")
			})
		})
	}
}

// witnessOnAnotherFolder returns once the owner's log names the fourth node, which runs on an unconfirmed folder.
func (st *stage) witnessOnAnotherFolder() (witness *node, own *disk.Memory) {
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	witness = st.holdersOfOwner()[3]
	own = restartOnDisk(witness, disk.NewMemory())
	for time.Sleep(10 * time.Second); st.holdersOfOwner()[3] != witness; time.Sleep(10 * time.Second) {
		witness.kill()() // The log has rolled onto it, and a restart makes it roll again.
	}
	if open := st.openSegment(); open.Witnesses[0] != witness.Name || !open.WitnessFolders[0].Unconfirmed {
		st.t.Fatalf("the open segment is %+v", open)
	}
	return witness, own
}

// One holder undoes a write, and the other stays away. The only note is on an unconfirmed folder, which is then out of sight.
// The old copy is B771.
func TestAWitnessIsBelievedOnlyOnTheFolderThatWasNamed(t *testing.T) {
	for name, otherFolder := range map[string]func(own, named *disk.Memory) *disk.Memory{
		"it is back on its own disk": func(own, _ *disk.Memory) *disk.Memory { return own },
		"it has an empty folder":     func(_, _ *disk.Memory) *disk.Memory { return disk.NewMemory() },
		"it has an old copy":         func(_, named *disk.Memory) *disk.Memory { return named.Clone() },
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores = 4
			onStage(t, s, func(st *stage) {
				witness, own := st.witnessOnAnotherFolder()
				holders, open, other := st.holdersOfOwner(), st.openSegment(), otherFolder(own, witness.Disk())
				hasten := st.always(world.Tardy, step(holders[1].Host, "sync", nil))
				for range 5 { // The witness notes each.
					st.put("a", "old")
					time.Sleep(time.Second)
				}
				if hasten(); st.openSegment().File != open.File {
					t.Fatal("the log has rolled")
				}
				undo := diskSnapshot(holders[0], false)
				mend := all(holders[1].freeze(), st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd }))
				st.put("a", "acknowledged")
				boot := holders[2].powerOff(nil)
				restore, named := toEach(slices.Concat(st.stores, st.servers), switchOff), witness.Disk()
				witness.SwapDisk(other)
				all(mend, undo, restore)()
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier one might notice the loss.
				st.requireWaitFor("a", witness)
				restartOnDisk(witness, named)
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
	}
}

// A recovery waits for a witness, which restarts twice on its own disk and then returns to the folder that was named.
func TestARecoveryGoesOnOnceTheNamedFolderIsBack(t *testing.T) {
	s := calm()
	s.Stores = 4
	onStage(t, s, func(st *stage) {
		witness, own := st.witnessOnAnotherFolder()
		st.put("a", "acknowledged")
		defer st.holdersOfOwner()[2].powerOff(nil)()
		restore, named := toEach(slices.Concat(st.stores, st.servers), switchOff), witness.Disk()
		witness.SwapDisk(own)
		restore()
		st.requireWaitFor("a", witness)
		witness.kill()()
		time.Sleep(10 * time.Second)
		restartOnDisk(witness, named)
		st.expect("a", "acknowledged")
	})
}

// keepNotesDamaged restarts a node with damaged notes, which it cannot give up until allow is called.
func (st *stage) keepNotesDamaged(n *node) (allow func()) {
	restart := n.kill()
	st.damageNotes(n)
	restart()
	time.Sleep(st.latency)
	return st.always(world.Lose, func(s world.Step) bool { return s.Host == n.Host && strings.HasSuffix(s.On, "/segments/") })
}

func TestLogsThatRollForDamagedNotesLeaveNoSegmentsBehind(t *testing.T) {
	s := calm()
	s.Stores = 4
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		allow := st.keepNotesDamaged(st.stores[3])
		first := st.openSegment().File
		time.Sleep(4 * time.Minute)
		segments, err := st.registry.AllSegments(st.within(serviceLimit))
		st.must(err)
		if last := st.openSegment().File; last.Seq < first.Seq+10 || len(segments) > 6*len(st.servers) {
			t.Errorf("the log has gone from %v to %v, and the cluster has %d segments", first, last, len(segments))
		}
		allow()
		st.awaitRepair()
		st.expectAfterAPowerCut(ledger{"a": "acknowledged"})
	})
}

// B773. As in TestBugARollGivesUpOnWitnessesThatRun, but the one node that hears of nothing has damaged notes.
func TestBugARollGivesUpOnANodeWithDamagedNotes(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	onStage(t, s, func(st *stage) {
		st.put("a", "old")
		damaged := st.stores[0]
		defer st.keepNotesDamaged(damaged)()
		for time.Sleep(35 * time.Second); slices.Contains(st.holdersOfOwner()[:3], damaged); {
			time.Sleep(30 * time.Second) // Until the next roll.
		}
		writer := st.openSegment().File.Writer
		defer toEach(st.zoneOf(st.stores[1]), (*node).freeze)()
		hear := st.always(world.Lose, func(s world.Step) bool {
			return s.To == damaged.Host && s.What == "store.remember" || s.What == "store.pass-on"
		})
		for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(100 * time.Millisecond) {
			_ = put(st.within(time.Second), st.admin, "a", "new")
		}
		if fate, err := st.registry.Fate(st.within(serviceLimit), writer); err != nil || fate == registry.Alive {
			t.Errorf("the server goes on (%v), though a node that runs does not know where its log is", err)
		}
		hear()
		st.put("a", "newer")
	})
}
