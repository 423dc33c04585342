package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/sim/world"
)

// someDropped has rows of all three tablets, and leaves some of the first and the last.
var someDropped = keys.Range{Start: []byte("a1"), End: []byte("d1")}

func (st *streamStage) writeAll() {
	for _, row := range streamedRows {
		st.write(row)
	}
}

func TestADropComesBetweenTheWritesToItsRows(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		st.move("b0", st.receiver)
		for _, rows := range []keys.Range{someDropped, {}, keys.Prefix([]byte("b"))} {
			st.writeAll()
			st.must(st.model.drop(st.within(serviceLimit), rows))
			st.model.verifyStream(st.model.newReader(fmt.Sprint("a reader after the drop of ", rows)))
		}
		st.write("b1")
	})
}

// commitOfOwner matches the beginning of each of the owner's commits to the catalog.
func (st *streamStage) commitOfOwner(s world.Step) bool {
	return s.Begins && step(st.owner.Host, string(catalog.Swap), nil)(s)
}

// beginDrop does not wait for it. The owner's stamps are an hour ahead, and its first commit will be the drop's.
func (st *streamStage) beginDrop() (stop func()) {
	st.writeAll()
	st.flush()
	st.publish(st.owner, time.Hour)
	return st.inBackground(func(ctx context.Context) { _ = st.model.drop(ctx, someDropped) })
}

func TestADropThatWasCommittedIsLoggedByTheNextOwner(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		defer st.stopRounds()()
		stop := st.beginDrop()
		st.await(st.once(world.Proceed, st.commitOfOwner))
		st.sever(hostsOf(st.owner), hostsOf(st.stores...))
		time.Sleep(100 * time.Millisecond)
		if rows := st.rows(streamedTable); !rows[0].HasUnlogged() {
			st.t.Errorf("the drop has not been committed: %+v", rows[0].Stream)
		}
		st.abandonDrop(stop)
	})
}

// abandonDrop kills the owner, and sees that nobody repeats the drop. Then it writes one of the rows.
func (st *streamStage) abandonDrop(stop func()) {
	defer st.always(world.Lose, step(nil, string(control.Do), nil))()
	st.owner.kill()
	stop()
	st.awaitWorkers()
	writer, err := st.connect(st.within(serviceLimit)) // The drop's client would first try to cancel it.
	st.must(err)
	defer func(admin *tern.Client) { st.admin = admin }(st.admin)
	st.admin = writer
	st.write("b0")
}

// The drop is in the log, and its second commit never lands. The next owner logs it again, so no write may have come between.
// That owner must also learn the first one's stamp, from a segment that is closed and has no cell.
func TestADropThatIsLoggedTwiceUndoesNoWrite(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		defer st.stopRounds()()
		stop := st.beginDrop()
		st.await(st.once(world.Tardy, st.commitOfOwner))
		st.publish(st.owner, 2*time.Hour)
		defer st.always(world.Lose, st.commitOfOwner)()
		time.Sleep(time.Second)
		if err := st.send("b0", 8, time.Second); err == nil {
			st.t.Error("a row has taken a write while its drop may yet be logged again")
		}
		to := st.record(st.owner)
		_, err := control.ExpireLog.Call(st.within(serviceLimit), st.pool, to.Addr, &control.For[rpc.None]{Incarnation: to.Incarnation})
		st.must(err)
		time.Sleep(lapse)
		st.abandonDrop(stop)
	})
}
