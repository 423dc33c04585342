package sim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/bench/chaos/traffic"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

// TestStreamSchedules compares a change stream with a model, through the faults and chores of TestSchedules.
func TestStreamSchedules(t *testing.T) {
	withSomeSeeds(t, 8, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 63))
		s := someSetting(r, seed)
		s.rate, s.crowd = 20, traffic.Crowd{Slots: 1, Writers: 1, Scanners: 1, BatchRows: 8, Rest: time.Second, Tablets: 2}
		simulate(t, s, func(tr *trial) {
			tr.diary.add("%+v", s)
			tr.newStreamed(happened).runSchedule(r)
		})
	}, "streamed write: acknowledged", "streamed drop: acknowledged", "a reader went back", "generations")
}

func (s *streamed) runSchedule(r *rand.Rand) {
	s.must(s.enable(s.within(serviceLimit), wire.MinKeep)) // So that a generation begins every eight seconds.
	steady, wandering, late := s.newReader("the steady reader"), s.newReader("the wandering reader"), s.newReader("the late reader")
	s.must(late.catchUp(s.within(serviceLimit)))
	s.must(wandering.catchUp(s.within(serviceLimit)))
	a, b, c, d := fork(r), fork(r), fork(r), fork(r)
	stopReading := s.inBackground(steady.follow, func(ctx context.Context) { wandering.wander(ctx, a) })
	stopWriting := s.inBackground(s.traffic.Run, s.writer(fork(r)), s.writer(fork(r)), s.writer(fork(r)))
	stopChores := s.inBackground(
		func(ctx context.Context) { s.keepDoingChores(ctx, b, s.happened) },
		func(ctx context.Context) { s.keepRearranging(ctx, c) },
		func(ctx context.Context) { s.keepRearranging(ctx, d) },
	)
	time.Sleep(between(r, 0, 6*time.Second))
	s.strike(r, s.happened)
	stopChores()
	s.diary.add("THE FAULTS HAVE ENDED")
	defer s.inBackground(s.giveUpDisksOf(unluckyStore(s.trial, nil)))()
	s.must(s.traffic.AwaitService(s.within(serviceLimit)))
	s.eventually(serviceLimit, func(ctx context.Context) error { return s.enable(ctx, day) })
	stopWriting()
	stopReading()
	if !steady.awaitAll() {
		s.t.Error("a reader that never stopped has fallen behind")
	}
	s.verify() // Its power cut settles the writes whose outcomes are unknown.
	s.verifyStream(steady, wandering, late)
	s.happened.add("generations", len(s.layout().Generations)-1)
}

func (s *streamed) layout() stream.Layout {
	record, err := s.registry.Stream(s.within(serviceLimit), streamedTable)
	s.must(err)
	return record.Layout()
}

// keepRearranging does chores to the streamed table and to its hidden ones, and drops rows.
func (s *streamed) keepRearranging(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 600*time.Millisecond)) == nil {
		ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
		c, table, key := pick(r, chores), streamedTable, []byte(pick(r, streamedRows))
		switch record, _ := s.registry.Stream(ctx, streamedTable); r.IntN(8) {
		case 0:
			c.name, c.do = "drop rows", func(ctx context.Context, _ *trial, r *rand.Rand, _ string, key []byte) error {
				return s.drop(ctx, pick(r, []keys.Range{keys.Prefix(key), keys.Prefix(key[:1]), {Start: key}, {End: key}, {}}))
			}
		case 1:
			if n := len(record.Generations); n > 0 {
				piece := stream.Key{Partition: uint8(r.IntN(3)), Batch: stream.Stamp(time.Now().UnixMicro())}
				c, table, key = pick(r, chores[:3]), record.Generations[n-1].Name, piece.Append(nil)
			}
		case 2, 3, 4: // Most of the traps are in moves.
			c = chores[1]
		}
		s.diary.add("%s %s at %q", c.name, table, key)
		if c.do(ctx, s.trial, r, table, key) == nil {
			s.happened.add("streamed: "+c.name, 1)
		}
		cancel()
	}
}
