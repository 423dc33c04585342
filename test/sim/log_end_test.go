package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// openSegment returns the record of the segment that the owner's writes go to.
func (st *stage) openSegment() registry.Segment {
	st.t.Helper()
	segments, err := st.registry.Segments(st.within(serviceLimit), ids.Log{Writer: st.rows(notes)[0].Owner.Incarnation})
	st.must(err)
	return segments[len(segments)-1]
}

// requireWaitFor checks that a row is not served, and that the status names the node. It returns what the status advises.
func (st *stage) requireWaitFor(row string, n *node) (advice string) {
	st.t.Helper()
	if got, err := get(st.within(2*time.Minute), st.admin, row); err == nil {
		st.t.Fatalf("row %q is served as %q while the end of its log is in doubt", row, got)
	}
	status, err := st.admin.Status(st.within(serviceLimit))
	st.must(err)
	for _, need := range status.Needs {
		what, advice, _ := strings.Cut(need, ": ")
		if names, ok := strings.CutPrefix(what, "recovery waits for "); ok && slices.Contains(strings.Split(names, ", "), n.Name) {
			return advice
		}
	}
	st.t.Fatalf("the status does not say that the recovery waits for %v: %q", n, status.Needs)
	return ""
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
	st.excuse(st.stores[2]) // The second was down, so the masters would wait for the third before any log did.
	return bootThird
}

// B8.
func TestALogThatLeftANodeOutIsNotEndedOnOneRestartedDisk(t *testing.T) {
	t.Run("the other node returns", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			boot := st.undoAWriteOfTwoMachines()
			time.Sleep(10 * time.Minute) // It is declared lost meanwhile.
			st.requireWaitFor("a", st.stores[2])
			boot()
			st.expect("a", "acknowledged")
		})
	})
	t.Run("a person accepts the loss", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			st.undoAWriteOfTwoMachines()
			if advice := st.requireWaitFor("a", st.stores[2]); !strings.Contains(advice, "tern accept-loss") {
				t.Errorf("the status advises: %s", advice)
			}
			st.must(st.admin.ForgetStore(st.within(serviceLimit), st.stores[2].Name))
			st.acceptLossesUntilServed("a")
			st.expect("a", "old")
		})
	})
}

// In each of these both holders answer in the end, or one knows how much it has acknowledged.
func TestALogThatLeftANodeOutRecoversWithoutAPerson(t *testing.T) {
	recoversWithANodeLeftOut(t, func(*stage) {}, map[string]func(st *stage, bootSecond func()){
		"that node stays off through a power cut": func(st *stage, _ func()) { st.blackout(nil)() },
		"the server and another node die, and that node returns": func(st *stage, bootSecond func()) {
			restart := st.owner.kill()
			st.stores[2].powerOff(nil)
			all(bootSecond, restart)()
		},
		"that node has returned before a power cut that destroys another": func(st *stage, bootSecond func()) {
			bootSecond()
			time.Sleep(3 * time.Second)
			st.stores[2].powerOff(nil)
			st.blackout(nil)()
		},
	})
}

// The last holder's mark is final, so the log waits for nobody. The masters do: their majority would rest on a node that was down before they stopped.
func TestALogThatLeftANodeOutRecoversOnceTheMastersHaveTheirVotes(t *testing.T) {
	excuse := func(st *stage) {
		if st.servesAll([]string{"a"}, serviceLimit) == nil {
			st.t.Error("the masters serve on the word of a node that was down")
		}
		st.requireNamedWait(st.stores[2:])
		st.excuse(st.stores[2]) // It is not declared lost.
	}
	recoversWithANodeLeftOut(t, excuse, map[string]func(st *stage, bootSecond func()){
		"the others are stopped in order, and one never starts again": func(st *stage, bootSecond func()) {
			restart := st.stores[0].terminate()
			st.stores[2].terminate()
			time.Sleep(3 * time.Second)
			all(st.blackout(nil), bootSecond, restart)()
		},
	})
}

// B330. The disk may only not be mounted, and have a write that the other has undone.
func TestALogThatLeftANodeOutRecoversOnceALostDiskIsGivenUp(t *testing.T) {
	giveUp := func(st *stage) {
		st.requireWaitFor("a", st.stores[0])
		st.confirmFolders(st.stores[0])
	}
	recoversWithANodeLeftOut(t, giveUp, map[string]func(st *stage, bootSecond func()){
		"another node comes back from a power cut with an empty disk": func(st *stage, bootSecond func()) {
			restore := st.blackout(nil)
			st.stores[0].SwapDisk(disk.NewMemory())
			all(restore, bootSecond)()
		},
		"another comes back with an old disk, and the last boots late": func(st *stage, bootSecond func()) {
			old := st.stores[0].Disk().Clone()
			for range 5 {
				time.Sleep(time.Second)
				st.put("a", "acknowledged")
			}
			bootThird, restore := st.stores[2].powerOff(nil), st.blackout(nil)
			st.stores[0].SwapDisk(old)
			all(restore, bootSecond)()
			time.Sleep(40 * time.Second)
			bootThird()
		},
	})
}

func recoversWithANodeLeftOut(t *testing.T, person func(*stage), faults map[string]func(st *stage, bootSecond func())) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				boot := st.stores[1].powerOff(nil)
				time.Sleep(time.Minute)
				st.put("a", "acknowledged")
				if open := st.openSegment(); !open.LeavesOut() {
					t.Fatalf("the log still counts on all of %v", open.Holders)
				}
				fault(st, boot)
				person(st)
				st.expect("a", "acknowledged")
			})
		})
	}
}

// The documented limit. Each of three machines has a master and a storage node. The second has just frozen when the power goes,
// the first one's disk undoes its last second, and the third stays off. The two that are left then hold the same bytes whether or
// not there was a write. Without one they must serve, so with one they do too. The third's return shows what was left out.
func TestAWriteThatOnlyTwoMachinesKnewOfIsKeptAndReportedIfOneUndoesIt(t *testing.T) {
	s := calm()
	s.Masters = 3
	for name, written := range map[string]bool{"with a write": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				before := map[string][]byte{}
				st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = data; return data })
				mend := all(st.masters[1].freeze(), st.stores[1].freeze(), st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd }))
				if written {
					st.put("a", "acknowledged")
				}
				bootThird := all(st.stores[2].powerOff(nil), st.masters[2].powerOff(nil))
				restore := st.blackout(nil)
				mend()
				st.stores[0].Disk().Damage(func(name string, _ []byte) []byte { return before[name] })
				for _, name := range namesOn(st.masters[0]) {
					st.must(st.masters[0].Disk().Mount().Remove(name))
				}
				restore()

				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				defer reader.Close()
				if got, err := get(st.within(serviceLimit), reader, "a"); got != "old" || err != nil {
					t.Fatalf("without the third machine the row is %q: %v", got, err)
				}
				if got, err := get(st.within(10*time.Second), st.admin, "a"); (err != nil) != written {
					t.Errorf("the client from before the power cut reads %q: %v", got, err)
				}
				bootThird()
				time.Sleep(2 * time.Minute)
				status, err := reader.Status(st.within(serviceLimit))
				st.must(err)
				kept := slices.ContainsFunc(namesOn(st.stores[2]), func(name string) bool { return strings.HasSuffix(name, ".kept") })
				if told := strings.Contains(strings.Join(status.Notes, "\n"), "more records of a log"); kept != written || told != written {
					t.Errorf("the third node has %q, and the status says %q", namesOn(st.stores[2]), status.Notes)
				}
			})
		})
	}
}
