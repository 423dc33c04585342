package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

func isJournal(name string) bool     { return strings.HasPrefix(name, "journal-") }
func isJournalMark(name string) bool { return isJournal(name) && strings.HasSuffix(name, ".marks") }

// writeThroughJournals returns once two servers' logs are being committed in the journal of each storage node.
func (st *stage) writeThroughJournals(told *acknowledgedRows) (stop func()) {
	st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
	stop = st.inBackground(told.keepWriting(st.admin, "a", 20*time.Millisecond), told.keepWriting(st.admin, "z", 20*time.Millisecond))
	for _, n := range st.stores {
		st.await(st.once(world.Proceed, func(s world.Step) bool { return s.Host == n.Host && s.What == "pwrite" && isJournalMark(s.On) }))
	}
	return stop
}

// The power fails at each call that one node makes to its disk, and another disk comes back empty.
func TestAPowerCutAtEachStepOfAJournalLosesNoWrite(t *testing.T) {
	for phase, test := range map[string]struct {
		begins string
		steps  int
	}{"commit": {"pwrite", 10}, "checkpoint": {"edit", 27}} {
		for skip := range test.steps {
			t.Run(fmt.Sprint(phase, " ", skip), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					var told acknowledgedRows
					stop, n, r := st.writeThroughJournals(&told), st.stores[0], rand.New(rand.NewPCG(st.seed, 0))
					var begun atomic.Bool
					cut := st.lieInWait(skip, func(s world.Step) bool {
						ours := s.Host == n.Host && s.To == nil
						return ours && (begun.Load() || s.What == test.begins && isJournal(s.On) && !begun.Swap(true))
					}, func(world.Step) (world.Fate, func()) { return world.Proceed, st.blackout(r) })
					st.await(cut)
					stop()
					st.stores[1].SwapDisk(disk.NewMemory())
					cut.end()
					defer st.inBackground(st.giveUpDisksOf(st.stores[1]))()
					st.must(st.servesAll(told.rows, serviceLimit))
				})
			})
		}
	}
}

func TestAPowerCutAtEachStepOfAJournalsReplayLosesNoWrite(t *testing.T) {
	for skip := range 16 {
		t.Run(fmt.Sprint(skip), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var told acknowledgedRows
				stop := st.writeThroughJournals(&told)
				time.Sleep(300 * time.Millisecond)
				restore := st.blackout(nil)
				stop()
				var begun atomic.Bool
				again := st.lieInWait(skip, func(s world.Step) bool {
					changes := s.Host == st.stores[0].Host && slices.Contains([]string{"pwrite", "sync", "remove"}, s.What)
					return changes && (begun.Load() || strings.HasSuffix(s.On, ".log0") && !begun.Swap(true))
				}, func(world.Step) (world.Fate, func()) { return world.Proceed, toEach(st.stores, switchOff) })
				restore()
				st.await(again)
				again.end()
				st.must(st.servesAll(told.rows, serviceLimit))
			})
		})
	}
}

// The last writes are on two nodes, and neither the registry nor a witness knows of them. One of the two boots late.
func TestWhatAJournalHasLostIsWaitedFor(t *testing.T) {
	harm := func(change func([]byte) []byte) func(*stage, *node) func() {
		return func(_ *stage, n *node) func() {
			n.Disk().Damage(func(name string, data []byte) []byte {
				if isJournal(name) && !isJournalMark(name) {
					return change(data)
				}
				return data
			})
			return func() {}
		}
	}
	fail := func(what string, on func(string) bool) func(*stage, *node) func() {
		return func(st *stage, n *node) func() {
			return st.always(world.Lose, func(s world.Step) bool { return s.Host == n.Host && s.What == what && on(s.On) })
		}
	}
	for name, fault := range map[string]func(*stage, *node) (cure func()){
		"cut short":       harm(func(data []byte) []byte { return data[:strings.Index(string(data), "acknowledged")] }),
		"emptied":         harm(func([]byte) []byte { return nil }),
		"a flipped bit":   harm(func(data []byte) []byte { data[strings.Index(string(data), "acknowledged")] ^= 1; return data }),
		"unreadable":      fail("pread", isJournal),
		"cannot be saved": fail("pwrite", func(name string) bool { return strings.HasSuffix(name, ".log0") }),
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				hear := st.always(world.Lose, func(s world.Step) bool { return s.What == "store.witness" || strings.Contains(s.On, "/counts/logs/") })
				st.writeThroughJournals(new(acknowledgedRows))()
				time.Sleep(100 * time.Millisecond)
				hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
				st.put("a", "acknowledged")
				boot, restore := st.stores[2].powerOff(nil), st.blackout(nil)
				all(hasten, hear)()
				cure := fault(st, st.stores[0])
				restore()
				if got, err := get(st.within(serviceLimit), st.admin, "a"); err == nil && got != "acknowledged" {
					t.Fatalf("the row is %q", got)
				}
				all(cure, boot)()
				st.must(st.servesAll([]string{"a"}, serviceLimit))
			})
		})
	}
}

// A sync that fails drops the pages that it was to save, so only the journals still have them.
func TestAJournalIsKeptUntilItsSegmentsAreSynced(t *testing.T) {
	for _, later := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("power cut ", later, " after the cure"), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var told acknowledgedRows
				stop := st.writeThroughJournals(&told)
				time.Sleep(time.Second)
				stop()
				cure := st.always(world.Lose, func(s world.Step) bool { return s.What == "sync" && strings.HasSuffix(s.On, ".log0") })
				st.await(st.once(world.Proceed, func(s world.Step) bool { return s.What == "pread" && isJournal(s.On) }))
				cure()
				time.Sleep(later)
				st.blackout(nil)()
				st.must(st.servesAll(told.rows, serviceLimit))
			})
		})
	}
}

func TestWritesGoOnIfAJournalFails(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		st.writeThroughJournals(&told)()
		cure := st.always(world.Lose, func(s world.Step) bool { return s.What == "sync" && isJournal(s.On) })
		st.must(put(st.within(time.Second), st.admin, "a", "acknowledged"))
		all(cure, st.blackout(nil))()
		st.must(st.servesAll(append(told.rows, "a"), serviceLimit))
	})
}

// Large values go past the journal, and small ones that follow them must not be acknowledged first.
func TestLargeRecordsAmongJournaledOnesOutlastAPowerCut(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		stop := st.writeThroughJournals(&told)
		hasten := st.always(world.Late, func(s world.Step) bool { return s.What == "sync" && strings.HasSuffix(s.On, ".log0") })
		value := make([]byte, 300<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		other, err := st.connect(st.within(serviceLimit))
		st.must(err)
		defer other.Close()
		stopLarge := st.inBackground(func(ctx context.Context) { _ = put(ctx, other, "b", string(value)) })
		time.Sleep(200 * time.Millisecond)
		all(stop, stopLarge, hasten, st.blackout(nil))()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

func TestAnIdleNodeHasNoJournal(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		stop := st.writeThroughJournals(&told)
		time.Sleep(300 * time.Millisecond) // So that some rows rest on a journal at every node.
		stop()
		time.Sleep(25 * time.Second)
		for _, n := range st.stores {
			if names := namesOn(n); slices.ContainsFunc(names, isJournal) {
				t.Errorf("%v has %v", n, names)
			}
		}
		st.put("b", "has the folders synced")
		time.Sleep(2 * time.Second)
		st.blackout(nil)()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

func TestAJournalDoesNotOutliveTheSegmentOfADeletedRow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.writeThroughJournals(new(acknowledgedRows))()
		st.put("a", "a secret")
		st.must(st.admin.Table(notes).Apply(st.within(serviceLimit), []byte("a"), tern.DeleteRow()))
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		holders := func(suffix string) (err error) {
			st.stores[0].Disk().Damage(func(name string, data []byte) []byte {
				if strings.HasSuffix(name, suffix) && strings.Contains(string(data), "a secret") {
					err = fmt.Errorf("%s has the row", name)
				}
				return data
			})
			return err
		}
		st.eventually(serviceLimit, func(context.Context) error { return holders(".log0") })
		time.Sleep(200 * time.Millisecond)
		st.must(holders(".logs"))
	})
}
