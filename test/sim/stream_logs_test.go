package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// streamStage is a stage whose owner has the streamed table too. The catalog's server has the hidden one.
type streamStage struct {
	*stage
	model *streamed
}

// onStreamStage runs a scenario, and then requires that the stream has all its writes and drops, in order.
func onStreamStage(t *testing.T, scenario func(*streamStage)) {
	withStream(t, func(st *streamStage) {
		scenario(st)
		st.model.verifyStream(st.model.newReader("the reader"))
	})
}

// withStream has logs with segments of 16 KiB.
func withStream(t *testing.T, scenario func(*streamStage)) {
	s := calm()
	s.rate, s.LogBytes = 1, 256<<10
	onStage(t, s, func(on *stage) {
		st := &streamStage{on, on.newStreamed(new(tally))}
		st.must(st.model.enable(st.within(serviceLimit), day))
		st.moveAll(streamedTable, st.owner)
		st.moveAll(st.model.layout().Generations[0].Name, st.cataloger)
		scenario(st)
	})
}

func (st *streamStage) moveAll(table string, to *node) {
	for _, row := range st.rows(table) {
		st.must(st.admin.Move(st.within(serviceLimit), table, append(row.Range.Start, 0), to.Name))
	}
}

// send makes one write of a mark, and of a value of some size.
func (st *streamStage) send(row string, size int, limit time.Duration) error {
	op, value := &streamOp{rows: keys.Single([]byte(row)), sent: st.model.tick()}, []byte(noise(size))
	mark := fmt.Sprint(op.sent)
	op.edits = []string{describe(tern.Edit{Kind: tern.EditPut, Family: "f", Timestamp: 1000, Value: value}), markPrefix + mark}
	st.model.locked(func() { st.model.writes[markPrefix+mark] = op })
	err := st.admin.Table(streamedTable).Apply(st.within(limit), []byte(row), tern.Put("f", nil, 1000, value), tern.Put("mark", nil, 1000, []byte(mark)))
	st.model.settle(op, "streamed write", err)
	return err
}

func (st *streamStage) write(row string) { st.must(st.send(row, 8, serviceLimit)) }

// fillSegments writes a few segments' worth within one batch.
func (st *streamStage) fillSegments() {
	for range 6 {
		st.must(st.send("a0", 20<<10, serviceLimit))
		time.Sleep(80 * time.Millisecond) // For the roll.
	}
	st.write("a1")
}

// stopRounds keeps the masters' calls from every log.
func (st *streamStage) stopRounds() (resume func()) {
	resume = st.always(world.Lose, func(s world.Step) bool {
		return strings.HasPrefix(s.What, string(control.Publish)) && slices.Contains(hostsOf(st.masters...), s.Host)
	})
	time.Sleep(100 * time.Millisecond) // For the calls that have begun.
	return resume
}

func (st *streamStage) record(server *node) registry.Server {
	servers, err := st.registry.Servers(st.ctx)
	st.must(err)
	return servers[slices.IndexFunc(servers, func(s registry.Server) bool { return s.Name == server.Name })]
}

// publish is a call of a round whose answer no master hears. It leaves the server's counter ahead of the time by some lead.
func (st *streamStage) publish(server *node, lead time.Duration) {
	round := control.Round{Through: stream.Stamp(time.Now().Add(lead).UnixMicro()), Layouts: []stream.Layout{st.model.layout()}}
	to := st.record(server)
	_, err := control.Publish.Call(st.within(serviceLimit), st.pool, to.Addr, &control.For[control.Round]{Incarnation: to.Incarnation, Request: round})
	st.must(err)
}

func (st *streamStage) move(row string, to *node) {
	st.must(st.admin.Move(st.within(serviceLimit), streamedTable, []byte(row), to.Name))
}

func (st *streamStage) flush() { st.must(st.admin.Flush(st.within(serviceLimit), streamedTable)) }

// crash kills the owner, and returns once its tablets have been recovered.
func (st *streamStage) crash() {
	defer st.owner.kill()()
	st.awaitWorkers()
}

// The owner's stamps are an hour ahead, and no round tells the others.
func TestARowsChangesStayInOrderWhereverItsTabletGoes(t *testing.T) {
	for name, change := range map[string]func(*streamStage){
		"a move":            func(st *streamStage) { st.move("a0", st.receiver) },
		"there and back":    func(st *streamStage) { st.move("a0", st.receiver); st.write("a0"); st.move("a0", st.owner) },
		"a crash":           (*streamStage).crash,
		"a flush and crash": func(st *streamStage) { st.flush(); st.crash() },
		"a merge and crash": func(st *streamStage) {
			flush := st.once(world.Tardy, st.commitOfOwner)
			merged := make(chan error, 1)
			go func() { merged <- st.admin.Merge(st.within(serviceLimit), streamedTable, []byte("a0")) }()
			st.await(flush)
			st.publish(st.owner, 2*time.Hour)
			st.write("a0") // It goes into the merge's own commit.
			st.must(<-merged)
			st.crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStreamStage(t, func(st *streamStage) {
				defer st.stopRounds()()
				st.publish(st.owner, time.Hour)
				st.write("a0")
				change(st)
				st.write("a0")
			})
		})
	}
}

func TestANewServerStampsAboveTheWatermark(t *testing.T) {
	withStream(t, func(st *streamStage) {
		reader := st.model.newReader("the reader")
		st.publish(st.cataloger, time.Hour)
		reader.awaitAll()
		resume := st.stopRounds()
		all(st.owner.kill(), st.receiver.kill(), st.cataloger.kill())()
		time.Sleep(lapse)
		st.write("a0")
		resume()
		st.model.verifyStream(reader)
	})
}

func TestTheRestOfATrimmedBatchDoesNotReplaceItsPieces(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		defer st.stopRounds()()
		st.fillSegments()
		writer := st.record(st.owner).Incarnation
		before := st.segmentsOf(writer, ids.DataGroup)
		st.publish(st.owner, 0)
		st.flush()
		time.Sleep(lapse)
		if left := st.segmentsOf(writer, ids.DataGroup); len(before) < 3 || left[0].First <= before[1].First {
			st.t.Errorf("of %d segments, the log still has %d", len(before), len(left))
		}
		st.crash()
	})
}

func TestALogIsKeptUntilItIsPublishedThoughNoTabletNeedsIt(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		resume, writer := st.stopRounds(), st.record(st.owner).Incarnation
		st.fillSegments()
		st.flush()
		time.Sleep(lapse)
		st.crash()
		time.Sleep(lapse)
		resume()
		time.Sleep(lapse)
		if left := st.segmentsOf(writer, ids.DataGroup); len(left) > 0 {
			st.t.Errorf("the published log still has %d segments", len(left))
		}
	})
}

func TestARecoveryDoesNotReadWhatIsHeldOnlyForAStream(t *testing.T) {
	withStream(t, func(st *streamStage) {
		defer st.stopRounds()()
		st.fillSegments()
		st.flush()
		st.put("a", "logged")
		time.Sleep(lapse)
		st.zeroEverywhere(st.segmentsOf(st.record(st.owner).Incarnation, ids.DataGroup)[1].File, 0)
		st.crash()
		st.expect("a", "logged")
	})
}

// Both disks that have a write are away. Its tablet has moved on, so only the stream needs the end of that log.
func TestALogThatAStreamNeedsStaysInDoubt(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		defer st.stopRounds()()
		st.move("a0", st.receiver)
		hasten := st.always(world.Late, step(st.stores[2].Host, "sync", nil))
		st.write("a0")
		st.move("a0", st.owner)
		resume := all(st.masters[0].Pause(), st.masters[1].Pause())
		restore := all(st.receiver.powerOff(nil), st.stores[0].powerOff(nil), st.stores[1].powerOff(nil), st.stores[2].powerOff(nil))
		hasten()
		own := st.stores[0].Disk()
		st.stores[0].SwapDisk(disk.NewMemory())
		st.stores[1].SwapDisk(disk.NewMemory())
		restore()
		resume()
		st.confirmFolders(st.stores[:2]...)
		time.Sleep(serviceLimit)
		restore = st.stores[0].powerOff(nil)
		st.stores[0].SwapDisk(own)
		restore()
	})
}

func TestAFullBacklogRefusesOnlyStreamedWrites(t *testing.T) {
	onStreamStage(t, func(st *streamStage) {
		const size = 32 << 10
		st.moveAll(st.model.layout().Generations[0].Name, st.owner) // So that its writes must pass the same server.
		resume, taken := st.stopRounds(), int64(0)
		var err error
		for ; err == nil && taken < 10*st.LogBytes; taken += size {
			err = st.send("a0", size, lapse)
		}
		if !errors.Is(err, tern.ErrRefused) || taken < 4*st.LogBytes {
			st.t.Errorf("after %d bytes, with logs of %d, a write got %v", taken, st.LogBytes, err)
		}
		st.put("a", "not streamed")
		resume()
		st.write("a0")
	})
}

func TestAWriteIsStreamedOnlyForItsTabletsThatHaveTheStream(t *testing.T) {
	withStream(t, func(st *streamStage) {
		table, err := st.registry.Table(st.ctx, streamedTable)
		st.must(err)
		table.Version, table.Stream = table.Version+1, 0
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Alter, Table: table.Table}, st.rows(streamedTable)[1].Location))
		for _, rows := range [][]string{{"a0", "b0"}, {"b1", "d0"}} {
			var batch tern.Batch
			for _, row := range rows {
				batch.Add([]byte(row), tern.Put("f", nil, 1000, nil))
			}
			st.must(st.admin.Table(streamedTable).Write(st.within(serviceLimit), &batch))
		}
		var got []string
		for page, err := range st.admin.Table(streamedTable).Changes(st.within(serviceLimit), tern.Bookmark{}, tern.UntilNow()) {
			st.must(err)
			for change := range page.All() {
				got = append(got, string(change.Key))
			}
		}
		cells, err := st.model.scan(st.within(serviceLimit))
		if slices.Sort(got); !slices.Equal(got, []string{"a0", "d0"}) || len(cells) != 4 {
			st.t.Errorf("the stream has the rows %q, and the table %d cells: %v", got, len(cells), err)
		}
	})
}
