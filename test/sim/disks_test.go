package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// A power cut can leave a sector that cannot be read. A node that is back with one in its
// copy of a log must be no worse than a node that stays away.
func TestALogThatOneDiskCannotReadIsRecovered(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		restore := st.blackout(nil)
		st.spoilLogs(st.stores[st.seed%3])
		restore()
		st.expect("a", "acknowledged")
	})
}

// diskFaults are the ways in which a node that answers can fail to deliver its copy of a log.
var diskFaults = map[string]func(*stage, *node) (cure func()){
	"everything hangs": (*stage).hangDisk,
	"syncs hang":       func(_ *stage, n *node) func() { return n.Disk().Stall() },
	"reads hang":       func(st *stage, n *node) func() { return st.delayLogs(n, time.Hour, "pread") },
	"opens hang":       func(st *stage, n *node) func() { return st.delayLogs(n, time.Hour, "open", "edit") },
	"reads take 40 s":  func(st *stage, n *node) func() { return st.delayLogs(n, 40*time.Second, "pread") },
	"opens fail": func(st *stage, n *node) func() {
		return st.always(world.Lose, func(s world.Step) bool { return s.Host == n.Host && (s.What == "open" || s.What == "edit") })
	},
}

// delayLogs holds up some calls to a node's log segments.
func (st *stage) delayLogs(n *node, delay time.Duration, calls ...string) (cure func()) {
	cured := make(chan struct{})
	stop := st.Intercept(func(s world.Step) world.Fate {
		if s.Host == n.Host && slices.Contains(calls, s.What) && strings.Contains(s.On, ".log") {
			select {
			case <-cured:
			case <-time.After(delay):
			}
		}
		return world.Proceed
	})
	return all(stop, func() { close(cured) })
}

func TestALogIsRecoveredThoughADiskHangsAfterAPowerCut(t *testing.T) {
	const limit = serviceLimit * 2 / 3 // The rest is for the replay of a real log.
	for name, fault := range diskFaults {
		for _, from := range []string{"its start", "the fence"} {
			t.Run(name+" from "+from, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					st.put("a", "acknowledged")
					bad := st.stores[st.seed%3]
					restore := st.blackout(nil)
					onset := step(nil, "store.fence", bad.Host)
					if from == "its start" {
						onset = step(bad.Host, "sync", nil)
					}
					hanging := st.before(onset, func() func() { return fault(st, bad) })
					defer hanging.end()
					restore()
					began := time.Now()
					st.eventually(limit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "after") })
					t.Logf("served after %v", time.Since(began).Round(time.Second))
					st.await(hanging)
					st.expect("a", "acknowledged")
				})
			})
		}
	}
}

// A disk that hangs can take the whole process with it, after the node has answered the fence.
func TestALogIsRecoveredThoughANodeFreezesInTheSeal(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		bad := st.stores[st.seed%3]
		restore := st.blackout(nil)
		freezing := st.before(step(bad.Host, "pread", nil), bad.Pause)
		defer freezing.end()
		restore()
		st.await(freezing)
		st.eventually(serviceLimit*2/3, func(ctx context.Context) error { return put(ctx, st.admin, "z", "after") })
		st.expect("a", "acknowledged")
	})
}

// hangDisk holds up a node's reads as well as its syncs.
func (st *stage) hangDisk(n *node) (cure func()) {
	cured := make(chan struct{})
	stop := st.Intercept(func(s world.Step) world.Fate {
		if s.Host == n.Host && s.What == "pread" {
			<-cured
		}
		return world.Proceed
	})
	return all(n.Disk().Stall(), stop, func() { close(cured) })
}

// The write is on the first two nodes only. One is wiped, and the other cannot read it just now.
func TestACopyThatCannotBeReadIsNotAnEmptyOne(t *testing.T) {
	for name, fault := range map[string]func(*stage, *node) func(){"reads fail": (*stage).spoilLogs, "reads hang": diskFaults["reads hang"]} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				hasten := st.always(world.Late, step(st.stores[2].Host, "sync", nil))
				st.put("a", "acknowledged")
				restore := st.blackout(nil)
				hasten()
				st.stores[0].SwapDisk(disk.NewMemory())
				defer st.inBackground(st.giveUpDisksOf(st.stores[0]))()
				cure := fault(st, st.stores[1])
				restore()
				if got, err := get(st.within(serviceLimit), st.admin, "a"); err == nil {
					st.t.Errorf("no copy of the write can be read, and yet the row is %q", got)
				}
				cure()
				st.expect("a", "acknowledged")
			})
		})
	}
}

// spoilLogs makes a node's disk fail to read the data tablet groups' segments that it has now.
func (st *stage) spoilLogs(n *node) (cure func()) {
	had := namesOn(n)
	return st.always(world.Lose, func(s world.Step) bool {
		return s.Host == n.Host && s.What == "pread" && strings.HasSuffix(s.On, ".log0") && slices.Contains(had, s.On)
	})
}

func TestADiskThatHangsWhileIdleIsFoundOut(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "1")
		st.must(st.admin.Flush(st.ctx, notes))
		time.Sleep(5 * time.Second)
		bad := st.stores[st.seed%3]
		defer st.hangDisk(bad)()
		st.put("a", "1")
		st.eventually(longAbsence, func(ctx context.Context) error {
			status, err := st.admin.Status(ctx)
			if err == nil && !slices.ContainsFunc(status.Stores, func(s wire.StoreStatus) bool { return s.Name == bad.Name && s.State == "failing" }) {
				err = fmt.Errorf("%v is not called failing: %+v", bad, status.Stores)
			}
			return err
		})
		report, err := st.admin.Check(st.within(serviceLimit))
		if st.must(err); !strings.Contains(strings.Join(report.Problems, "\n"), bad.Name) {
			st.t.Errorf("a check does not name %v: %q", bad, report.Problems)
		}
	})
}

func TestWhatHangsOnADiskKeepsNoFileFromThreeOthers(t *testing.T) {
	for _, call := range []string{"store.put", "store.mend"} {
		t.Run(call, func(t *testing.T) {
			s := calm()
			s.Stores, s.LostAfter = 4, longAbsence
			onStage(t, s, func(st *stage) {
				bad := st.stores[st.seed%4]
				hanging := st.before(step(nil, call, bad.Host), bad.Disk().Stall)
				defer hanging.end()
				if call == "store.mend" {
					defer st.always(world.Lose, step(nil, "store.put", bad.Host))()
				}
				st.eventually(serviceLimit, func(ctx context.Context) error {
					st.put("a", "1")
					st.must(st.admin.Flush(ctx, notes))
					select {
					case <-hanging.sprung:
						return nil
					case <-time.After(time.Second):
						return fmt.Errorf("%v has had no call of %s", bad, call)
					}
				})
				st.eventually(repairLimit, func(context.Context) error {
					for file := range st.rows(notes)[0].Contents.Files() {
						for _, n := range st.stores {
							if n != bad && !slices.Contains(namesOn(n), storefmt.Sorted(file).String()) {
								return fmt.Errorf("%v has no copy of %v", n, file)
							}
						}
					}
					return nil
				})
			})
		})
	}
}

// namesOn lists what a node's disk would have after a power cut.
func namesOn(n *node) (names []string) {
	entries, _ := n.Disk().Clone().Mount().List()
	for _, e := range entries {
		names = append(names, e.Name)
	}
	return names
}

// Every call to one node's disk fails with EIO, as after a file system has shut down. Clients only read.
func TestBugDeadDiskIsNotFoundWithoutWrites(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(3 * time.Minute) // Until the last flushes and deletions are over.
		st.awaitRepair()
		file := storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File).String()
		has := func(n *node) bool { return slices.Contains(namesOn(n), file) }
		bad := st.stores[slices.IndexFunc(st.stores, has)]
		defer st.always(world.Lose, func(s world.Step) bool { return s.Host == bad.Host && s.To == nil })()

		st.eventually(10*s.LostAfter, func(context.Context) error {
			time.Sleep(5 * time.Second)
			st.expect("a", "acknowledged")
			if !slices.ContainsFunc(st.stores, func(n *node) bool { return n != bad && !has(n) }) {
				return nil
			}
			status, err := st.admin.Status(st.within(serviceLimit))
			st.must(err)
			var states []string
			for _, store := range status.Stores {
				states = append(states, store.Name+" "+store.State)
			}
			return fmt.Errorf("the copy of %s on the dead disk of %v has not been rebuilt, and the status is %q %q", file, bad, states, status.Notes)
		})
	})
}

// One node's disk can overwrite the one byte of its probe, and can store nothing new, as under a quota or on a thin
// volume whose pool is used up. A fourth node is there, so every file must come to have three copies.
func TestBugDiskThatPassesItsProbeIsNeverReplaced(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		bad := st.stores[0]
		defer st.always(world.Lose, func(s world.Step) bool { return s.Host == bad.Host && s.What == "pwrite" && s.On != "probe" })()
		for i := range 10 { // Each makes a file, and none is merged.
			st.put(fmt.Sprint("a", i), "acknowledged")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(11500 * time.Millisecond)
		}
		st.eventually(10*s.LostAfter, func(context.Context) error {
			time.Sleep(5 * time.Second)
			for file := range st.rows(notes)[0].Contents.Files() {
				for _, n := range st.stores[1:] {
					if !slices.Contains(namesOn(n), storefmt.Sorted(file).String()) {
						return fmt.Errorf("file %v still has two copies, and %v has been called failing %d times", file, bad, st.diary.count("the disk is failing"))
					}
				}
			}
			return nil
		})
	})
}

// The first disk loses the last write of one log, of which the registry has not heard, and all of another
// server's log, of which it has. So that disk is known to lose what it has synced.
func TestBugADiskThatHasLostOneLogIsBelievedForAnother(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.put("z", "old")
		st.put("a", "old")
		time.Sleep(5 * time.Second) // The registry hears how much has been synced.
		other := "-" + fmt.Sprint(uint64(st.rows(notes)[1].Owner.Incarnation)) + "-"
		before := map[string]int{}
		st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = len(data); return data })
		hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
		st.put("a", "acknowledged")
		boot := st.stores[2].powerOff(nil)
		restore := st.blackout(nil)
		hasten()
		emptied := 0
		st.stores[0].Disk().Damage(func(name string, data []byte) []byte {
			switch {
			case !strings.HasSuffix(name, ".log0") || len(data) == 0:
				return data
			case strings.Contains(name, other):
				emptied++
				return data[:0]
			}
			return data[:min(before[name], len(data))]
		})
		if emptied == 0 {
			t.Fatal("the other server's log was not found")
		}
		restore()
		logTailRequire(st, boot, "a", "acknowledged")
	})
}
