package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

func TestAReadWaitsForAWriteThatIsGivenUpBetweenItsCheckAndItsAppend(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			terms, doubts := r.terms(time.Second), make(chan *Doubt, 1)
			rec, rows := recordOf(1, "row")
			_, err := r.Commit(rec, &fakeTablets{preparing: func() {
				if r.doubt(1, keys.Range{}) != nil {
					t.Error("a read waits for a write whose caller is waiting too")
				}
				if cancelled {
					r.cancel(terms)
				} else {
					time.Sleep(time.Second)
				}
				go func() { doubts <- r.doubt(1, keys.Range{}) }()
				synctest.Wait()
			}}, Attempt{Validity: terms}, rows)
			testkit.Check(t, err)
			if d := <-doubts; d == nil || !r.waits(d) {
				t.Errorf("cancelled %t: the read does not wait", cancelled)
			}
		})
	}
}

func TestACancellationIsNoticedThoughADropBeginsBeforeItsRecordIsAppended(t *testing.T) {
	r := newRig(t)
	terms := r.terms(time.Hour)
	rec, rows := recordOf(1, "row")
	_, err := r.Commit(rec, &fakeTablets{preparing: func() {
		r.cancel(terms)
		r.BeginDrops([]Drop{{Table: 2, Validity: r.terms(time.Hour)}})
	}}, Attempt{Validity: terms}, rows)
	testkit.Check(t, err)
	if r.doubt(1, keys.Range{}) == nil {
		t.Error("the read does not wait")
	}
}

// fleetRows returns those of one batch, which lie between the rows of all other batches.
func fleetRows(batch, n int) (rows []string) {
	for device := range n {
		rows = append(rows, fmt.Sprintf("%04d#%06d", device, batch))
	}
	return rows
}

// briefly is over before the timer has indexed anything.
const briefly = indexEvery / 2

func TestTheWorkOfAReadDoesNotGrowWithTheBacklog(t *testing.T) {
	const rowsEach, reads = 50, 200
	for _, writes := range []int{20, 4000} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			in := &r.inFlight
			for i := range writes {
				r.write(r.terms(briefly), fleetRows(i, rowsEach)...)
				r.write(r.terms(time.Hour), "waiting")
			}
			time.Sleep(briefly)
			in.mu.Lock()
			in.advance()
			in.mu.Unlock()
			if in.steps > stepsAtOnce+1 {
				t.Errorf("%d writes: one hold of the lock took %d steps", writes, in.steps)
			}
			r.cancel(r.terms(time.Second))
			if d := r.doubt(1, keys.Range{}); d == nil || d.through != r.log.last-1 {
				t.Fatalf("%d writes: the first read has the doubt %+v", writes, d)
			}
			if most := writes * (rowsEach + 10); in.steps > most {
				t.Errorf("%d writes: indexing took %d steps, and not at most %d", writes, in.steps, most)
			}
			before := in.steps + in.rows.visits
			for i := range reads {
				r.log.sync(ids.Position(i * writes / reads))
				r.cancel(r.terms(time.Second))
				device := keys.Prefix(fmt.Appendf(nil, "%04d#", i%rowsEach))
				if r.doubt(1, device) == nil || r.doubt(1, keys.Range{}) == nil || r.doubt(1, keys.Prefix([]byte("waiting"))) != nil {
					t.Fatalf("%d writes: read %d is wrong", writes, i)
				}
			}
			// A treap of 200,000 rows is 23 deep on average. A read descends up to four times.
			if each := (in.steps + in.rows.visits - before) / (3 * reads); each > 250 {
				t.Errorf("%d writes: a read took %d steps", writes, each)
			}
		})
	}
}

// backlog commits more rows than a read would index.
func (r *rig) backlog(lasts time.Duration) {
	for i := range 100 {
		r.write(r.terms(lasts), fleetRows(i, stepsAtOnce/10)...)
	}
}

func TestTheFirstReadAfterALongStallFindsTheBacklogIndexed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for round := range 2 { // The timer rests in between.
			r.backlog(time.Second)
			time.Sleep(2 * time.Second)
			in := &r.inFlight
			in.mu.Lock()
			left, armed := len(in.byEnd), in.armed
			in.mu.Unlock()
			if left > 0 || armed || r.doubt(1, keys.Range{}) == nil {
				t.Errorf("round %d: %d writes are left to the read, and the timer is armed: %t", round, left, armed)
			}
		}
	})
}

func TestAReadDoesNotWaitWhileOtherTablesAreIndexed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.backlog(time.Millisecond)
		time.Sleep(time.Millisecond)
		r.inFlight.mu.Lock()
		r.inFlight.caughtUp = make(chan struct{}) // As if the goroutine got no core.
		r.inFlight.mu.Unlock()
		if d, err := r.Doubt(t.Context(), 2, []keys.Range{{}}, time.Second); d != nil || err != nil {
			t.Errorf("a read of another table returned %v, %v", d, err)
		}
		if _, err := r.Doubt(t.Context(), 1, []keys.Range{{}}, time.Second); err == nil {
			t.Error("a read of the same table went ahead")
		}
	})
}

func TestRecordsWhoseCallsEndedEarlyAreForgottenThoughNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 100 {
			r.write(r.terms(briefly), "row")
		}
		time.Sleep(briefly)
		for range 100 {
			rec, position := r.write(r.terms(time.Second), "row")
			r.log.sync(position)
			r.Release(rec)
		}
		testkit.Equal(t, "the flights that are kept", len(r.inFlight.byEnd), 0)
	})
}

func TestACalmWriteAndReadAllocateNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.log.discards = true
		terms, tablets, ranges := r.terms(time.Hour), new(fakeTablets), []keys.Range{{}}
		rec, rows := recordOf(1, fleetRows(0, 100)...)
		allocations := testing.AllocsPerRun(100, func() {
			tablets.applied = 0
			position, err := r.Commit(rec, tablets, Attempt{Validity: terms}, rows)
			d, _ := r.Doubt(context.Background(), 1, ranges, 0)
			if r.log.durable = position; err != nil || d != nil || !r.Release(rec) {
				t.Fatal(err, d)
			}
		})
		testkit.Equal(t, "allocations", allocations, 0)
		testkit.Equal(t, "steps", r.inFlight.steps, 0)
	})
}

func TestConcurrentWritesAreAppliedInLogOrderAndNoneLandsAfterARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var applied []ids.Position // Guarded by the commit lock.
		var running sync.WaitGroup
		for writer := range 8 {
			var all []*late.Validity
			for range 200 {
				all = append(all, r.terms(time.Hour))
			}
			running.Go(func() {
				for i, terms := range all {
					row := fmt.Sprintf("%d#%d", writer, i)
					rec, rows := recordOf(1, row)
					doubts := make(chan *Doubt)
					go func() {
						r.cancel(terms)
						doubts <- r.doubt(1, keys.Single([]byte(row)))
					}()
					position, _ := r.Commit(rec, &orderedTablets{applied: &applied}, Attempt{Validity: terms}, rows)
					if d := <-doubts; (d != nil) != (position != 0) {
						t.Errorf("a cancelled write got position %d, and the read after it the doubt %+v", position, d)
					}
				}
			})
		}
		running.Wait()
		if !slices.IsSorted(applied) || ids.Position(len(applied)) != r.log.last {
			t.Errorf("%d records were applied as %v", r.log.last, applied)
		}
	})
}

type orderedTablets struct {
	fakeTablets
	applied *[]ids.Position
}

func (o *orderedTablets) Apply(position, _ ids.Position) { *o.applied = append(*o.applied, position) }

func TestAnAttemptDoesNotUndoAnotherSendersLaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		commit := func(terms *late.Validity) error {
			rec, rows := recordOf(1, "row")
			attempt, err := r.Begin(t.Context(), terms, rows, 0)
			testkit.Check(t, err)
			defer attempt.Turn.Leave()
			_, err = r.Commit(rec, new(fakeTablets), attempt, rows)
			return err
		}
		held := r.terms(time.Minute)
		held.Sender = 2
		time.Sleep(time.Second)
		testkit.Check(t, commit(r.terms(time.Second)))
		rec, rows := recordOf(1, "row")
		shares := &fakeShares{terms: []*late.ShareValidity{{BootID: held.BootID, Name: held.Name, Wanted: held.Wanted, Sender: 2}}, rows: [][]late.Row{rows}}
		if _, err := r.CommitShares(rec, new(fakeTablets), shares, r.guard.Elapsed()); !errors.Is(err, ErrOutdated) || shares.terms[0] != nil {
			t.Errorf("the share returned %v", err)
		}
		if err := commit(held); late.PlaceOf(err) == 0 {
			t.Errorf("the direct attempt returned %v", err)
		}
		testkit.Equal(t, "records", r.log.last, 1)
	})
}

func TestOnlyACallerThatWroteIsLeftWithoutAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, position := r.write(nil, "row")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testkit.Equal(t, "the writer's error", errs.KindOf(r.AwaitDurable(ctx, position)), errs.Unknown)
		testkit.Equal(t, "another's error", errs.KindOf(r.AwaitConfirmed(ctx, position)), errs.NotServing)
		r.log.sync(position)
		testkit.Check(t, r.AwaitConfirmed(t.Context(), position))
		r.fenced = true
		testkit.Check(t, r.AwaitDurable(t.Context(), position))
		testkit.Equal(t, "the error once fenced", r.AwaitConfirmed(t.Context(), position), errFenced)
	})
}

func TestALogThatIsShortOfRoomTakesAsManyBytesAsTheCells(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.log.maxWrite = 1 << 30
		rec, position := r.write(nil, strings.Repeat("x", 3*minPaddingBytes))
		if logged := len(slices.Concat(r.log.records...)); position != 2 || logged < rec.Cells.Size() {
			t.Errorf("%d bytes of cells took %d in %d records", rec.Cells.Size(), logged, position)
		}
	})
}
