package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
)

// openSegment returns the record of the segment that the owner's writes go to.
func (st *stage) openSegment() registry.Segment {
	st.t.Helper()
	segments, err := st.registry.Segments(st.within(serviceLimit), ids.Log{Writer: st.rows(notes)[0].Owner.Incarnation})
	st.must(err)
	return segments[len(segments)-1]
}

// requireWaitFor checks that the row is not served, and that the status has some words about why.
func (st *stage) requireWaitFor(row, words string) {
	st.t.Helper()
	if got, err := get(st.within(2*time.Minute), st.admin, row); err == nil {
		st.t.Fatalf("row %q is served as %q while the end of its log is in doubt", row, got)
	}
	status, err := st.admin.Status(st.within(serviceLimit))
	st.must(err)
	if said := strings.Join(slices.Concat(status.Needs, status.Notes), "\n"); !strings.Contains(said, words) {
		st.t.Errorf("the status does not say %q:\n%s", words, said)
	}
}

// acceptLossesUntilServed does what the status asks of a person when the ends of logs are in doubt.
func (st *stage) acceptLossesUntilServed(row string) {
	st.t.Helper()
	st.eventually(3*serviceLimit, func(context.Context) error {
		for _, server := range st.servers {
			_ = st.admin.AcceptLoss(st.within(10*time.Second), server.Name) // Not each has a log in doubt.
		}
		_, err := get(st.within(10*time.Second), st.admin, row)
		return err
	})
}

// undoAWriteOfTwoMachines has the second of three machines off for a minute, so that etcd's quorum is the two that have the copies.
// After a write all lose power. The first undoes its last second, its master's included, and the third stays off.
func (st *stage) undoAWriteOfTwoMachines() (bootThird func()) {
	bootSecond := st.stores[1].powerOff(nil)
	time.Sleep(time.Minute)
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	before := map[string][]byte{}
	st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	etcd := st.CopyEtcd()
	st.put("a", "acknowledged")
	bootThird = st.stores[2].powerOff(nil)
	boot := []func(){bootSecond}
	for _, n := range st.nodes() {
		boot = append(boot, n.powerOff(nil))
	}
	st.stores[0].Disk().Damage(func(name string, _ []byte) []byte { return before[name] })
	for _, m := range st.masters {
		folder := m.Disk().Mount()
		for _, name := range namesOn(m) {
			st.must(folder.Remove(name))
		}
	}
	st.restartEtcd(etcd)
	all(boot...)()
	return bootThird
}

// B8.
func TestALogThatLeftANodeOutIsNotEndedOnOneRestartedDisk(t *testing.T) {
	t.Run("the other node returns", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			boot := st.undoAWriteOfTwoMachines()
			time.Sleep(10 * time.Minute) // It is declared lost meanwhile.
			st.requireWaitFor("a", fmt.Sprintf("bring back storage node %q", st.stores[2].Name))
			boot()
			st.expect("a", "acknowledged")
		})
	})
	t.Run("it returns on an empty disk first", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			third := st.stores[2]
			st.undoAWriteOfTwoMachines()()
			own := third.Disk()
			st.restartElsewhere(third, usualPlace, disk.NewMemory())
			st.requireWaitFor("a", fmt.Sprintf("the disk of %q came back empty", third.Name))
			st.restartElsewhere(third, usualPlace, own)
			st.expect("a", "acknowledged")
		})
	})
	t.Run("a person accepts the loss", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			st.undoAWriteOfTwoMachines()
			st.requireWaitFor("a", "tern accept-loss")
			st.must(st.admin.ForgetStore(st.within(serviceLimit), st.stores[2].Name))
			st.acceptLossesUntilServed("a")
			st.expect("a", "old")
		})
	})
}

// Each of these leaves two disks, or a node that knows how much it has acknowledged.
func TestALogThatLeftANodeOutRecoversWithoutAPerson(t *testing.T) {
	for name, fault := range map[string]func(st *stage, bootSecond func()){
		"that node stays off through a power cut": func(st *stage, _ func()) { st.blackout(nil)() },
		"the server and another node die, and that node returns": func(st *stage, bootSecond func()) {
			restart := st.owner.kill()
			st.stores[2].powerOff(nil)
			all(bootSecond, restart)()
		},
		"the others are stopped in order, and one never starts again": func(st *stage, bootSecond func()) {
			restart := st.stores[0].terminate()
			st.stores[2].terminate()
			time.Sleep(3 * time.Second)
			all(st.blackout(nil), bootSecond, restart)()
		},
		"that node has returned before a power cut that destroys another": func(st *stage, bootSecond func()) {
			bootSecond()
			time.Sleep(3 * time.Second)
			st.stores[2].powerOff(nil)
			st.blackout(nil)()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				boot := st.stores[1].powerOff(nil)
				time.Sleep(time.Minute)
				st.put("a", "acknowledged")
				if open := st.openSegment(); !open.LeavesOut() {
					t.Fatalf("the log still counts on all of %v", open.Holders)
				}
				fault(st, boot)
				st.expect("a", "acknowledged")
			})
		})
	}
}
