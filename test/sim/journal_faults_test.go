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

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// As in the test of B8, but with journals under way, large records that pass them, calls to a disk that fail, and one node's journal harmed.
func TestOneHarmedJournalLosesNoWrite(t *testing.T) {
	inSomeLayouts(t, 32, func(st *stage, r *rand.Rand) {
		var told acknowledgedRows
		value := make([]byte, 200<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		rest := between(r, 300*time.Millisecond, 3*time.Second)
		stopMore := st.inBackground(told.keepWriting(st.admin, "b", 20*time.Millisecond), func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(rest) {
				_ = put(ctx, st.admin, "large", string(value))
			}
		})
		time.Sleep(between(r, time.Second, 10*time.Second))
		holders, stop, mend := st.writeThroughFaults(r, &told)
		for range r.IntN(3) {
			n, what, file := pick(r, holders), pick(r, []string{"sync", "pwrite"}), pick(r, []string{".log0", ".mark0", ".logs", ".marks"})
			st.diary.add("FAULT: %v cannot %s %s", n, what, file)
			mend = all(mend, st.always(world.Lose, func(s world.Step) bool { return s.Host == n.Host && s.What == what && strings.HasSuffix(s.On, file) }))
			time.Sleep(between(r, 0, pick(r, []time.Duration{100 * time.Millisecond, 11 * time.Second})))
		}
		away := st.domainOf(holders[2])
		boot, restore := toEach(away, switchOff), st.blackout(r)
		all(stop, stopMore, mend)()
		harm, markToo := r.IntN(3), r.IntN(2) == 0
		holders[0].Disk().Damage(func(name string, data []byte) []byte {
			if !isJournal(name) || isJournalMark(name) && !markToo || len(data) == 0 {
				return data
			}
			switch at := r.IntN(len(data)); harm {
			case 0:
				return data[:at]
			case 1:
				data[at] ^= 1
			default:
				clear(data)
			}
			return data
		})
		restore()
		if err := st.servesAll(told.rows, serviceLimit); err != nil {
			st.requireNamedWait(away)
		}
		boot()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

// renameAll changes how the names of files end.
func (st *stage) renameAll(from, to string, nodes ...*node) {
	for _, n := range nodes {
		folder := n.Disk().Mount()
		for _, name := range namesOn(n) {
			if stem, ok := strings.CutSuffix(name, from); ok {
				st.must(folder.Rename(name, stem+to))
			}
		}
		st.must(folder.SyncNames())
	}
}

// After a power cut only the journals have a segment's last records, so they must wait for its file.
func TestAJournalOutlastsASegmentThatIsMovedAway(t *testing.T) { moveAwayAndBack(t, ".log0") }

// Such a segment looks deleted. The mark that is put back is as old as the file, and so shows no loss.
func TestAJournalOutlastsASegmentThatIsMovedAwayWithItsMark(t *testing.T) {
	moveAwayAndBack(t, ".log0", ".mark0")
}

func moveAwayAndBack(t *testing.T, suffixes ...string) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		stop := st.writeThroughJournals(&told)
		time.Sleep(300 * time.Millisecond)
		restore := st.blackout(nil)
		stop()
		for _, suffix := range suffixes {
			st.renameAll(suffix, suffix+".away", st.stores...)
		}
		restore()
		time.Sleep(30 * time.Second)
		restore = st.blackout(nil)
		st.renameAll(".away", "", st.stores...)
		restore()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

func (st *stage) requireNoJournal(n *node) {
	st.t.Helper()
	st.eventually(serviceLimit, func(context.Context) error {
		if names := namesOn(n); slices.ContainsFunc(names, isJournal) {
			return fmt.Errorf("%v has %v", n, names)
		}
		return nil
	})
}

func TestAJournalDoesNotWaitForTheFileOfADeletedSegment(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		st.writeThroughJournals(&told)()
		n := st.stores[0]
		boot := switchOff(n)
		st.renameAll(".log0", ".away", n)
		boot()
		time.Sleep(10 * time.Second)
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		st.requireNoJournal(n)
	})
}

// It has rows that may since have been deleted.
func TestAJournalIsRemovedThoughTheFirstAttemptFails(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.writeThroughJournals(new(acknowledgedRows))()
		st.await(st.once(world.Lose, func(s world.Step) bool {
			return s.Host == st.stores[0].Host && s.What == "remove" && strings.HasSuffix(s.On, ".logs")
		}))
		st.requireNoJournal(st.stores[0])
	})
}

// P10. A journal can have records only of the segments that there were when it was first found unreadable.
func TestAnUnreadableJournalCastsNoDoubtOnLaterLogs(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		st.writeThroughJournals(&told)()
		restore := st.blackout(nil)
		bad := slices.DeleteFunc(namesOn(st.stores[0]), func(name string) bool { return !isJournal(name) })
		st.always(world.Lose, func(s world.Step) bool { return s.What == "pread" && slices.Contains(bad, s.On) })
		restore()
		st.must(st.servesAll(told.rows, serviceLimit))
		time.Sleep(5 * time.Minute)
		if names := namesOn(st.stores[0]); !slices.Contains(names, bad[0]+".kept") {
			t.Errorf("the journal has not been set aside: %v", names)
		}
		st.put("a", "acknowledged")
		time.Sleep(10 * time.Second)
		switchOff(st.stores[2])
		st.blackout(nil)()
		st.must(st.servesAll(append(told.rows, "a"), serviceLimit))
	})
}

// replayBesideAnEmptyDisk cuts all power and wipes one disk. Another node cannot read its journal while fails says so.
func replayBesideAnEmptyDisk(t *testing.T, fails func(reads int64, since time.Duration) bool) {
	onStage(t, calm(), func(st *stage) {
		var told acknowledgedRows
		st.writeThroughJournals(&told)()
		time.Sleep(3 * time.Second) // For the registry to hear how far the copies go.
		restore := st.blackout(nil)
		st.stores[0].SwapDisk(disk.NewMemory())
		bad := slices.DeleteFunc(namesOn(st.stores[1]), func(name string) bool { return !isJournal(name) })
		var reads atomic.Int64
		began := time.Now()
		st.always(world.Lose, func(s world.Step) bool {
			return s.What == "pread" && slices.Contains(bad, s.On) && fails(reads.Add(1), time.Since(began))
		})
		restore()
		defer st.inBackground(st.giveUpDisksOf(st.stores[0]))()
		st.must(st.servesAll(told.rows, 2*serviceLimit))
		if reads.Load() == 0 {
			st.t.Error("no journal was read")
		}
	})
}

func TestAFewFailedReadsOfAJournalLeaveNoLogInDoubt(t *testing.T) {
	replayBesideAnEmptyDisk(t, func(reads int64, _ time.Duration) bool { return reads <= 10 })
}

// B183. A seal that found the copy short would record it as cut for good.
func TestALateReplayLeavesNoLogInDoubt(t *testing.T) {
	replayBesideAnEmptyDisk(t, func(_ int64, since time.Duration) bool { return since < 40*time.Second })
}
