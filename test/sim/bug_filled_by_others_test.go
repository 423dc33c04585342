package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// The server has not yet heard that the disks are full, so a write is in flight.
func TestBugReadsStopWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		hear := st.owner.LagWatches(5 * time.Second)
		for _, n := range st.stores {
			n.Disk().SetFull(true)
		}
		time.Sleep(2 * time.Second)
		if put(st.within(time.Second), st.admin, "z", "in flight") == nil {
			st.t.Error("a write was acknowledged with no room for it")
		}
		hear()
		for range 24 {
			time.Sleep(5 * time.Second)
			got, err := get(st.within(15*time.Second), st.admin, "a")
			if st.must(err); got != "acknowledged" {
				st.t.Errorf("the row is %q", got)
			}
		}
		for _, n := range st.stores {
			n.Disk().SetFull(false)
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "afterwards") })
		st.expect("z", "afterwards")
	})
}

// The tablet has nothing to flush, so its owner gets as far as offering it. Then neither the receiver's claim nor the owner's own row can be logged.
func TestBugAMoveStopsReadsWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		setFull := func(full bool) {
			for _, n := range st.stores {
				n.Disk().SetFull(full)
			}
		}
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		setFull(true)
		time.Sleep(2 * time.Second)
		defer st.inBackground(func(ctx context.Context) { _ = st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) })()
		time.Sleep(30 * time.Second)
		_, err := get(st.within(15*time.Second), st.admin, "a")
		setFull(false)
		st.expect("a", "acknowledged")
		if err != nil {
			st.t.Errorf("while the disks were full, a read ended with: %v", err)
		}
	})
}

// The old owner goes on not knowing how its offer has ended, for long enough to answer reads again if the catalog let it.
func TestAnOwnerThatIsLongInDoubtAnswersNoStaleRow(t *testing.T) {
	for name, lookUp := range map[string]world.Fate{"it reaches the catalog": world.Proceed, "it does not": world.Late} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				st.expect("a", "old")
				defer st.always(world.Late, step(st.receiver.Host, "control.open", nil))()
				defer st.always(world.Late, step(nil, "catalog.swap", st.owner.Host))()
				st.inBackground(func(ctx context.Context) { _ = st.handOver(ctx, st.receiver) })
				time.Sleep(3 * time.Second)
				st.expectOwner(st.receiver)
				defer st.always(lookUp, func(s world.Step) bool { return s.Host == st.owner.Host && s.To == st.cataloger.Host })()
				newcomer, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.must(put(st.within(stallLimit), newcomer, "a", "new"))
				st.expect("a", "new") // This client still has the old address.
			})
		})
	}
}

// whileAChangeWaitsForRoom runs f once a cell that was live when the change began is well past its age. Row b has none such.
func (st *stage) whileAChangeWaitsForRoom(change func(context.Context) error, f func()) {
	const age = 20 * time.Second
	st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetRule("f", tern.Rule{MaxAge: age})))
	var batch tern.Batch
	batch.Put([]byte("a"), "f", nil, tern.Timestamp(time.Now().UnixMicro()/1000*1000), []byte("old"))
	batch.Put([]byte("b"), "f", nil, tern.Timestamp(time.Now().Add(time.Hour).UnixMicro()/1000*1000), []byte("young"))
	st.must(st.admin.Table(notes).Write(st.within(serviceLimit), &batch))
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	for _, n := range st.stores {
		n.Disk().SetFull(true)
		defer n.Disk().SetFull(false)
	}
	time.Sleep(2 * time.Second)
	st.inBackground(func(ctx context.Context) { _ = change(ctx) })
	time.Sleep(age + 5*time.Second)
	f()
}

// The longer age holds from where the tablet stopped, so the old cell will be live again. No read may have missed it by then.
func TestBugAChangeOfRulesStopsReadsWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.whileAChangeWaitsForRoom(func(ctx context.Context) error {
			return st.admin.AlterTable(ctx, notes, tern.SetRule("f", tern.Rule{MaxAge: time.Hour}))
		}, func() {
			if got, err := get(st.within(5*time.Second), st.admin, "b"); err != nil || got != "young" {
				st.t.Errorf("a row is %q: %v", got, err)
			}
			if got, err := get(st.within(5*time.Second), st.admin, "a"); err == nil && got != "old" {
				st.t.Errorf("a row that is about to be kept for longer is %q", got)
			}
		})
		st.expect("a", "old")
	})
}

func TestBugAReadOfACellThatExpiresWhileAMoveWaitsForRoomWaitsToo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.whileAChangeWaitsForRoom(func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) }, func() {
			if got, err := get(st.within(15*time.Second), st.admin, "a"); err != nil || got != "" {
				st.t.Errorf("a row that has expired is %q: %v", got, err)
			}
		})
	})
}
