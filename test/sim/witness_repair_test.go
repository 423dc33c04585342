package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

const damagedNotes = "witness.900.notes"

// damageNotes is for a node that is down.
func (st *stage) damageNotes(n *node) {
	st.t.Helper()
	folder := n.Disk().Mount()
	f, err := folder.Edit(damagedNotes)
	st.must(err)
	_, err = f.WriteAt(bytes.Repeat([]byte{0x55}, 64), 0)
	st.must(errors.Join(err, f.Sync(), f.Close(), folder.SyncNames()))
}

// restartWithDamagedNotes waits until the check has found them, and then until it passes.
func (st *stage) restartWithDamagedNotes(n *node) {
	st.t.Helper()
	restart := n.kill()
	st.damageNotes(n)
	allow := st.always(world.Lose, func(s world.Step) bool { return strings.Contains(s.On, "/heads/") })
	restart()
	st.eventually(serviceLimit, func(ctx context.Context) error {
		report, err := st.admin.Check(ctx)
		if err == nil && !strings.Contains(strings.Join(report.Problems, "\n"), n.Name+" has damaged notes") {
			err = errors.New("the check does not name the notes")
		}
		return err
	})
	allow()
	if st.awaitRepair(); slices.Contains(namesOn(n), damagedNotes) {
		st.t.Error("the check passes beside damaged notes")
	}
}

// B670, B671.
func TestBugAnEarlierFaultOfAWitnessStopsTheNextRecovery(t *testing.T) {
	for name, fault := range map[string]func(*stage, *node){
		"its notes were damaged": (*stage).restartWithDamagedNotes,
		"its disk was replaced":  func(_ *stage, n *node) { restartOnDisk(n, disk.NewMemory()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores = 4
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				witness := st.holdersOfOwner()[3]
				fault(st, witness)
				time.Sleep(10 * time.Second)
				for st.holdersOfOwner()[3] != witness { // The log has rolled onto it, and a restart makes it roll again.
					witness.kill()()
					time.Sleep(10 * time.Second)
				}
				st.awaitRepair()
				st.put("a", "acknowledged")
				victim := st.holdersOfOwner()[0]
				// The masters run on: their vote would wait, with new folders in half of the failure domains.
				restore := toEach(slices.Concat(st.stores, st.servers), switchOff)
				victim.SwapDisk(disk.NewMemory())
				restore()
				st.expect("a", "acknowledged")
			})
		})
	}
}

// B670.
func TestBugAMastersDamagedNotesStay(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		st.restartWithDamagedNotes(st.masters[1])
		st.expect("a", "acknowledged")
	})
}

// Two storage nodes and a master find their notes damaged, and the power goes again and again while the logs roll.
func TestPowerCutsDuringTheRepairOfNotesLoseNothing(t *testing.T) {
	inSomeLayouts(t, 64, func(st *stage, r *rand.Rand) {
		acknowledged := st.flushedAndLogged()
		damaged := []*node{st.stores[0], st.stores[len(st.stores)-1], pick(r, st.masters)}
		for cut := range 3 {
			restore := st.blackout(r)
			if cut == 0 {
				for _, n := range damaged {
					st.damageNotes(n)
				}
			}
			restore()
			for i, until := 0, time.Now().Add(time.Duration(1+r.IntN(12_000))*time.Millisecond); time.Now().Before(until); i++ {
				if row := fmt.Sprint("b", cut, "-", i); put(st.within(time.Until(until)), st.admin, row, "meanwhile") == nil {
					acknowledged[row] = "meanwhile"
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
		st.awaitRepair()
		for _, n := range damaged {
			if slices.Contains(namesOn(n), damagedNotes) {
				st.t.Errorf("the check passes, and %v has damaged notes", n)
			}
		}
		st.expectAfterAPowerCut(acknowledged)
	})
}
