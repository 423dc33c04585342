package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// fedBridge is a running bridge whose broker a test plays.
type fedBridge struct {
	hosts   []*world.Host
	batches chan bridge.Batch
	session *bridge.Session // Nil for Kafka.
	tenure  *bridge.Tenure
	isAway  atomic.Bool // The broker does not answer.
	acked   atomic.Int64
	stop    context.CancelFunc
	ended   chan error
}

func (f *fedBridge) Receive(ctx context.Context) (bridge.Batch, error) {
	select {
	case batch := <-f.batches:
		return batch, nil
	case <-ctx.Done():
		return bridge.Batch{}, ctx.Err()
	}
}

func (f *fedBridge) Confirm(ctx context.Context) error {
	for f.isAway.Load() {
		if err := backoff.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// These make it its session's connection.
func (f *fedBridge) Probe(context.Context) bridge.Liveness { return bridge.Alive }
func (f *fedBridge) HasEnded() bool                        { return false }
func (f *fedBridge) Close() error                          { return nil }

// deliver sends the messages that have these keys, from an offset. The first of a tenure begins that.
func (f *fedBridge) deliver(offset int64, keys ...string) {
	at := func(next int64) []bridge.Commit {
		return []bridge.Commit{{Offset: schema.Offset{Feed: schema.Feed{Topic: "fleet"}, Position: schema.Position{Next: next}}, Tenure: f.tenure}}
	}
	begins, batch := f.tenure == nil, bridge.Batch{Ack: func() { f.acked.Store(offset + int64(len(keys))) }}
	if begins {
		f.tenure = new(bridge.Tenure)
	}
	for i, key := range keys {
		m := bridge.Message{Topic: "fleet", Value: fmt.Appendf(nil, `{"id":%q,"time":"2020-01-01T00:00:00Z","v":1}`, key), Tenure: f.tenure}
		if f.session == nil {
			m.Offset, m.Time = offset+int64(i), time.Unix(1, 0)
		} else {
			m.Delivery = bridge.Delivery{PacketID: uint16(offset) + uint16(i) + 1, Resumes: begins && i == 0, Duplicate: begins && offset > 0}
		}
		batch.Messages = append(batch.Messages, m)
	}
	if f.session == nil {
		if batch.Ends = at(offset + int64(len(keys))); begins {
			batch.Starts = at(offset)
		}
	}
	f.batches <- batch
}

func (tr *trial) startFedBridge(isMQTT bool) *fedBridge {
	ctx := tr.within(serviceLimit)
	c, err := tr.connect(ctx)
	tr.must(err)
	layout, err := mapping.New("{id}", "time", "", mapping.Times{})
	tr.must(err)
	layout.SetCase(mapping.KeepCase) // As in modelTopic.feed.
	b, err := bridge.New(tr.ctx, bridge.Options{Client: c, Table: fedTable, Mapping: layout, DeadLetters: "letters", Log: slog.New(slog.DiscardHandler)})
	tr.must(err)
	tr.must(b.PrepareDeadLetters(ctx))
	f := &fedBridge{hosts: []*world.Host{tr.clients[len(tr.clients)-1]}, batches: make(chan bridge.Batch), ended: make(chan error, 1)}
	companion := access.OffsetsSuffix
	if isMQTT {
		companion = access.SessionsSuffix
		f.session, err = b.OpenSession(ctx, bridge.SessionOptions{Name: "fleet", Broker: "broker"})
		tr.must(err)
		tr.must(f.session.Connected(ctx, f, true))
	} else {
		_, err = b.PrepareOffsets(ctx)
		tr.must(err)
	}
	for _, table := range []string{fedTable + companion, "letters"} {
		tr.must(tr.admin.Move(ctx, table, []byte("0"), tr.servers[0].Name))
	}
	running, stop := context.WithCancel(tr.ctx)
	f.stop = stop
	tr.inBackground(func(ctx context.Context) {
		defer context.AfterFunc(ctx, stop)()
		f.ended <- b.Run(running, f)
	})
	return f
}

func (tr *trial) fedKeys() (keys []string) {
	for row, err := range tr.admin.Table(fedTable).Scan(tr.within(serviceLimit), tern.All()) {
		tr.must(err)
		keys = append(keys, string(row.Key))
	}
	return keys
}

func (tr *trial) awaitAcked(f *fedBridge, next int64) {
	tr.eventually(serviceLimit, func(context.Context) error {
		if f.acked.Load() != next {
			return errors.New("the messages are not acknowledged")
		}
		return nil
	})
}

func (tr *trial) awaitRows(rows int) {
	tr.eventually(serviceLimit, func(context.Context) error {
		if keys := tr.fedKeys(); len(keys) < rows {
			return fmt.Errorf("the table has %v", keys)
		}
		return nil
	})
}

// stallRound has a bridge write two of the three rows of a round, while the second server is out of its reach. Another round waits behind that.
func stallRound(t *testing.T, isMQTT bool, test func(tr *trial, f *fedBridge, heal func())) {
	s := calm()
	s.Servers = 3
	simulate(t, s, func(tr *trial) {
		tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: fedTable, Families: oneFamily}, []byte("3"), []byte("6")))
		for i, start := range []string{"0", "3", "6"} {
			tr.must(tr.admin.Move(tr.within(serviceLimit), fedTable, []byte(start), tr.servers[i].Name))
		}
		f := tr.startFedBridge(isMQTT)
		f.deliver(0, "0-first", "6-first")
		tr.awaitAcked(f, 2)
		heal := all(tr.sever(f.hosts, hostsOf(tr.servers[1])), (&stage{trial: tr}).always(world.Lose, step(nil, string(rpc.Tunnel), nil)))
		f.deliver(2, "0-a", "3-a", "6-a")
		tr.awaitRows(4)
		f.deliver(5, "0-b")
		test(tr, f, heal)
	})
}

// requireNoRepeat drops the rows that have been written, and has a bridge go on from the stalled round.
func (tr *trial) requireNoRepeat(t *testing.T, next *fedBridge) {
	tr.must(tr.admin.DropRows(tr.within(serviceLimit), fedTable, tern.All()))
	next.deliver(2, "0-a", "3-a", "6-a")
	next.deliver(5, "0-b")
	tr.awaitAcked(next, 6)
	testkit.Equal(t, "the rows", strings.Join(tr.fedKeys(), " "), "0-b 3-a")
}

func forEachKind(t *testing.T, test func(t *testing.T, isMQTT bool)) {
	t.Run("kafka", func(t *testing.T) { test(t, false) })
	t.Run("mqtt", func(t *testing.T) { test(t, true) })
}

// B1194 and B1105. A kill would leave the same behind as this stop does.
func TestBugABridgeThatStopsAmidARoundHasWrittenNoLaterOneAndRepeatsNothing(t *testing.T) {
	forEachKind(t, func(t *testing.T, isMQTT bool) {
		stallRound(t, isMQTT, func(tr *trial, f *fedBridge, heal func()) {
			time.Sleep(3 * time.Second)
			testkit.Equal(t, "whether a later round is written", slices.Contains(tr.fedKeys(), "0-b"), false)
			f.stop()
			t.Log("it ends with:", <-f.ended) // The row that it could not send may count as unknown.
			heal()
			tr.requireNoRepeat(t, tr.startFedBridge(isMQTT))
		})
	})
}

// A limit, which a kill meets too. A bridge that is stopped says so (B1105).
func TestARoundThatIsNeitherCommittedNorRecordedIsWrittenAgain(t *testing.T) {
	forEachKind(t, func(t *testing.T, isMQTT bool) {
		stallRound(t, isMQTT, func(tr *trial, f *fedBridge, heal func()) {
			time.Sleep(time.Second / 2) // The bridge hears that the rows are written.
			heal = all(heal, tr.sever(f.hosts, hostsOf(tr.servers[0], tr.servers[2])))
			f.stop()
			if err := <-f.ended; err == nil || !strings.Contains(err.Error(), "partly written") {
				t.Errorf("it ends with: %v", err)
			}
			heal()
			tr.must(tr.admin.DropRows(tr.within(serviceLimit), fedTable, tern.All()))
			next := tr.startFedBridge(isMQTT)
			next.deliver(2, "0-a", "3-a", "6-a")
			tr.awaitAcked(next, 5)
			testkit.Equal(t, "the rows", strings.Join(tr.fedKeys(), " "), "0-a 3-a 6-a")
		})
	})
}

// B1196. A table at its size limit refuses writes in the same way.
func TestBugABridgeWhoseTableRefusesPartOfARoundRepeatsNothing(t *testing.T) {
	forEachKind(t, func(t *testing.T, isMQTT bool) {
		stallRound(t, isMQTT, func(tr *trial, f *fedBridge, heal func()) {
			tr.must(tr.admin.AlterTable(tr.within(serviceLimit), fedTable, tern.SetReadOnly(true)))
			heal()
			if err := <-f.ended; !errors.Is(err, tern.ErrPrecondition) {
				t.Errorf("it ends with: %v", err)
			}
			tr.must(tr.admin.AlterTable(tr.within(serviceLimit), fedTable, tern.SetReadOnly(false)))
			tr.requireNoRepeat(t, tr.startFedBridge(isMQTT))
		})
	})
}

// B1195. Kafka is away for longer than a session lasts, and then gives the bridge its partition anew.
func TestBugABridgeThatLosesItsPartitionAmidARoundRepeatsNothing(t *testing.T) {
	stallRound(t, false, func(tr *trial, f *fedBridge, heal func()) {
		f.isAway.Store(true)
		time.Sleep(time.Second)
		heal()
		time.Sleep(10 * time.Second)
		f.tenure.End()
		f.isAway.Store(false)
		tr.awaitAcked(f, 6) // A source takes no notice of that.
		f.tenure = nil
		f.acked.Store(0)
		tr.requireNoRepeat(t, f)
	})
}

// B1104.
func TestBugAPartitionIsHandedOverBetweenTwoRounds(t *testing.T) {
	stallRound(t, false, func(tr *trial, f *fedBridge, heal func()) {
		f.tenure.Close()
		time.Sleep(2 * bridge.StopGrace)
		testkit.Equal(t, "whether the tenure ends amid the round", f.tenure.HasEnded(), false)
		heal()
		tr.awaitAcked(f, 6)
		stored, err := tr.admin.KafkaOffsets(tr.within(serviceLimit), fedTable)
		tr.must(err)
		testkit.Equal(t, "the offset", fedOffsetsOf(stored)[0], 5)
		testkit.Equal(t, "the rows", strings.Join(tr.fedKeys(), " "), "0-a 0-first 3-a 6-a 6-first")
	})
}

// B1198. The second bridge has the round's messages before the first has recorded any.
func TestBugAnMQTTBridgeThatTakesASessionAmidARoundRepeatsNothing(t *testing.T) {
	stallRound(t, true, func(tr *trial, _ *fedBridge, _ func()) {
		tr.requireNoRepeat(t, tr.startFedBridge(true))
	})
}

// B1103. The server takes the write, and its answers are lost as if it had died. An import resends in the same way, by BulkOptions.AtLeastOnce.
func TestBugABridgeSendsAWriteOfUnknownOutcomeOverADelete(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: fedTable, Families: oneFamily}))
		f := st.startFedBridge(false)
		f.deliver(0, "first")
		st.awaitAcked(f, 1)
		hear := all(st.unasked(), st.always(world.Lose, step(nil, string(wire.Write), f.hosts[0])))
		f.deliver(1, "erased")
		st.awaitRows(2)
		st.must(st.admin.Table(fedTable).Apply(st.within(serviceLimit), []byte("erased"), tern.DeleteRow()))
		time.Sleep(30 * time.Second)
		hear()
		st.awaitAcked(f, 2)
		if slices.Contains(st.fedKeys(), "erased") {
			testkit.KnownBug(t, 1103)("the deleted row has come back")
		}
	})
}
