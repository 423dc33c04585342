package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// failReads has some nodes' disks fail to read the files whose names have a part.
func (st *stage) failReads(part string, nodes ...*node) (mend func()) {
	return st.always(world.Lose, func(s world.Step) bool {
		return s.What == "pread" && strings.Contains(s.On, part) && slices.Contains(hostsOf(nodes...), s.Host)
	})
}

// B215. One holder undoes a write, and the other stays away. Only a witness knows, and it cannot say so.
func TestBugAWitnessThatCannotTellItsNotesCountsAsHeard(t *testing.T) {
	const cutOff = "it keeps its lease, but no seal reaches it, and it fails to tell etcd"
	for _, fault := range []string{"it cannot read them", cutOff} {
		t.Run(fault, func(t *testing.T) {
			onStage(t, threeZones(), func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				holders := st.holdersOfOwner()
				witness, undo := st.witnessBeside(holders[0]), diskSnapshot(holders[0], false)
				untold := func(nodes ...*node) func() {
					return st.always(world.Lose, func(s world.Step) bool {
						return strings.Contains(s.On, "/counts/logs/") && slices.Contains(hostsOf(nodes...), s.Host)
					})
				}
				mend, heal := all(toEach(st.zoneOf(holders[1]), (*node).freeze), untold(st.nodes()...)), untold(witness)
				st.put("a", "acknowledged")
				boot, restore := toEach(st.zoneOf(holders[2]), switchOff), toEach(append(st.zoneOf(holders[1]), holders[0], st.owner), switchOff)
				if fault == cutOff {
					heal = all(heal, st.Cut(hostsOf(slices.Concat(st.masters, st.servers)...), hostsOf(witness)), st.always(world.Lose, step(nil, "store.fence", witness.Host)))
				} else {
					restore = all(heal, restore, witness.powerOff(nil))
					heal = st.failReads(".notes", witness)
				}
				all(mend, undo, restore)()
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier one might notice the loss.
				if got, err := get(st.within(2*time.Minute), reader, "a"); err == nil {
					t.Errorf("the row is served as %q", got)
				}
				heal()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
	}
}

// B215. The masters have the only notes.
func TestBugMastersThatCannotReadTheirNotesCountAsHeard(t *testing.T) {
	s := calm()
	s.Masters = 3
	onStage(t, s, func(st *stage) {
		defer st.failReads(".notes", st.masters...)()
		var mend func()
		st.undoLastSyncsUntil(func() {
			mend = st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd })
			st.put("a", "acknowledged")
		}, func() { mend() })
	})
}

// B215. Only the high-water mark shows that a log has lost its end.
func TestBugAMarkThatCannotBeReadCountsAsZero(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		first, before := st.stores[0], map[string][]byte{}
		first.Disk().Clone().Damage(func(name string, data []byte) []byte { before[name] = data; return data })
		mend := all(st.stores[1].freeze(), st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" }))
		st.put("a", "acknowledged")
		boot, restore := st.stores[2].powerOff(nil), st.blackout(nil)
		first.Disk().Damage(func(name string, data []byte) []byte {
			if strings.Contains(name, ".log") {
				return before[name]
			}
			return data
		})
		defer st.failReads(".mark", first)()
		all(mend, restore)()
		logTailRequire(st, boot, "a", "acknowledged")
	})
}

// B331. With one zone frozen, the nodes beside the other two holders keep their leases, but hear of nothing. If the log left the zone
// out now, only the two holders and etcd would know, and etcd may be on their disks.
func TestBugARollGivesUpOnWitnessesThatRun(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	onStage(t, s, func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		holders := st.holdersOfOwner()
		witnesses := hostsOf(st.witnessBeside(holders[0]), st.witnessBeside(holders[2]))
		defer toEach(st.zoneOf(holders[1]), (*node).freeze)()
		unheard := st.always(world.Lose, step(st.owner.Host, "store.pass-on", nil))
		defer all(witnesses[0].LagWatches(time.Minute), witnesses[1].LagWatches(time.Minute), st.Cut(hostsOf(st.owner), witnesses), unheard)()
		for began := time.Now(); time.Since(began) < serviceLimit; {
			if put(st.within(time.Second), st.admin, "a", "new") == nil {
				break
			}
		}
		if st.rows(notes)[0].Owner.Name == st.owner.Name {
			t.Error("the server goes on, though only two storage nodes know where its log is")
		}
		st.expect("a", "new")
	})
}

// B330. A log has left a zone out. One holder undoes its last write, and the other boots on an empty folder.
func TestBugALogOfTwoCopiesHasNoWitness(t *testing.T) {
	for name, undone := range map[string]bool{"a write is undone": true, "none is": false} {
		t.Run(name, func(t *testing.T) {
			s := threeZones()
			s.Stores = 6
			onStage(t, s, func(st *stage) {
				boot := toEach(st.zoneOf(st.stores[1]), switchOff)
				time.Sleep(15 * time.Second)
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				holders := slices.DeleteFunc(st.holdersOfOwner()[:3], func(n *node) bool { return slices.Contains(st.zoneOf(st.stores[1]), n) })
				undo := diskSnapshot(holders[0], false)
				mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd })
				st.put("a", "acknowledged")
				restore, own := st.blackout(nil), holders[1].Disk()
				if holders[1].SwapDisk(disk.NewMemory()); undone {
					undo()
				}
				all(mend, boot, restore)()
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier client might notice the loss.
				st.requireWaitFor("a", holders[1])
				if st.confirmFolders(holders[1]); undone { // Only the note tells the two apart.
					st.requireWaitFor("a", holders[1])
					restartOnDisk(holders[1], own)
				}
				st.expect("a", "acknowledged")
			})
		})
	}
}
