package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// outcomeStage has notes on every server, and holds each write to what its writer was told.
type outcomeStage struct {
	*stage
	relays   []*node // The first two.
	happened *tally

	acknowledged, overLimit atomic.Int64 // Counts of writes.

	mu       sync.Mutex
	possible map[string][]string // The values that each row may have. The empty one stands for none.
}

func simulateOutcomes(t *testing.T, seed uint64, servers int, happened *tally, scenario func(*outcomeStage)) {
	s := calm()
	s.seed, s.Servers, s.latency = seed, servers, 200*time.Microsecond
	simulateStage(t, s, func(plain *stage) {
		st, ctx := &outcomeStage{stage: plain, happened: happened, possible: map[string][]string{}}, plain.within(serviceLimit)
		roster, err := st.registry.Servers(ctx)
		st.must(err)
		group := relaygroup.Cut(roster)[0]
		for i, server := range group {
			st.must(st.admin.Split(ctx, notes, []byte{byte('A' + i)}))
			st.must(st.admin.Move(ctx, notes, []byte{byte('A' + i)}, server.Name))
		}
		st.relays = []*node{st.named(group[0].Name), st.named(group[1].Name)}
		scenario(st)
		st.requireOutcomes()
	})
}

// writer returns a task that writes a new row on each server, twice in one batch, with short and long deadlines.
// Batches for relayWidth servers or more go through a relay.
func (st *outcomeStage) writer(name string, relayWidth int, r *rand.Rand) func(context.Context) {
	c, err := st.connectRelaying(st.within(serviceLimit), relayWidth)
	st.must(err)
	values := []string{"first", "second"}
	return func(ctx context.Context) {
		for n := 0; backoff.Sleep(ctx, between(r, 0, 200*time.Millisecond)) == nil; n++ {
			var batch tern.Batch
			rows := make([]string, len(values)*len(st.servers))
			for i := range rows {
				rows[i] = fmt.Sprintf("%c %s %d", 'A'+i/len(values), name, n)
				batch.Add([]byte(rows[i]), note(values[i%len(values)]))
			}
			call, cancel := context.WithTimeout(ctx, pick(r, []time.Duration{100 * time.Millisecond, time.Second, 30 * time.Second}))
			err := c.Table(notes).Write(call, &batch)
			cancel()
			outcomes := slices.Repeat([]error{err}, len(rows))
			if each, ok := errors.AsType[*tern.BatchError](err); ok {
				outcomes = each.Errors
			}
			for i, outcome := range outcomes {
				st.told(rows[i], values[i%len(values)], outcome)
			}
		}
	}
}

// startWriters has two write through relays, and one directly.
func (st *outcomeStage) startWriters(r *rand.Rand) (stop func()) {
	return st.inBackground(st.writer("relayed", 1, fork(r)), st.writer("also relayed", 1, fork(r)), st.writer("direct", 1000, fork(r)))
}

func (st *outcomeStage) told(row, value string, outcome error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.possible[row] == nil {
		st.possible[row] = []string{""}
	}
	switch {
	case outcome == nil:
		st.possible[row] = []string{value}
		st.acknowledged.Add(1)
		st.happened.add("acknowledged writes", 1)
	case !errors.Is(outcome, tern.ErrRefused):
		st.possible[row] = append(st.possible[row], value)
		st.happened.add("unknown writes", 1)
	case errors.Is(outcome, tern.ErrPrecondition):
		st.overLimit.Add(1)
		st.happened.add("writes over the size limit", 1)
	default:
		st.happened.add("other refused writes", 1)
	}
}

// requireOutcomes asks a new client, since an earlier one might notice a loss and refuse to go on.
func (st *outcomeStage) requireOutcomes() {
	ctx := st.within(serviceLimit)
	reader, err := st.connect(ctx)
	st.must(err)
	found := map[string]string{}
	for row, err := range reader.Table(notes).Scan(ctx, tern.All()) {
		st.must(err)
		value, _ := row.Value("f", nil)
		found[string(row.Key)] = string(value)
	}
	for row, possible := range st.possible {
		if !slices.Contains(possible, found[row]) {
			st.must(fmt.Errorf("row %q is %q, and by what its writer was told it is one of %q", row, found[row], possible))
		}
	}
}

// awaitMore waits until a count of writes has risen.
func (st *outcomeStage) awaitMore(what string, count *atomic.Int64) {
	st.t.Helper()
	before := count.Load()
	st.eventually(serviceLimit, func(context.Context) error {
		if count.Load() == before {
			return errors.New("no write is " + what)
		}
		return nil
	})
}

// strikeAtWrites begins some faults of relays, owners and storage nodes, and returns when all have ended.
func (st *outcomeStage) strikeAtWrites(r *rand.Rand, count int) {
	victim := func(_ *trial, r *rand.Rand) *node {
		return pick(r, pick(r, [][]*node{st.relays, st.servers, st.stores}))
	}
	cutOff := func(_ *trial, r *rand.Rand, n *node) func() {
		others := slices.DeleteFunc(slices.Clone(pick(r, [][]*node{st.servers, st.stores})), func(other *node) bool { return other == n })
		return st.sever(hostsOf(n), hostsOf(others...))
	}
	kinds := []fault{{"kill", to(victim, kill)}, {"freeze", to(victim, freeze)}, {"cut off", to(victim, cutOff)}, {"flaky steps", flakySteps}}
	var running sync.WaitGroup
	defer running.Wait()
	for range count {
		time.Sleep(between(r, 0, time.Second))
		f, lasts := pick(r, kinds), between(r, time.Millisecond, pick(r, []time.Duration{100 * time.Millisecond, 3 * time.Second, longestFault}))
		running.Go(st.inflict(f, lasts, fork(r), st.happened))
	}
}

// Syncs are slow, so that an answer which did not wait for one would be seen.
func TestCarriedWritesOutliveRandomFaultsAndAPowerCut(t *testing.T) {
	withSomeSeeds(t, 64, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 1))
		simulateOutcomes(t, seed, pick(r, []int{5, 5, 5, 12}), happened, func(st *outcomeStage) {
			syncTime := between(r, time.Millisecond, 10*time.Millisecond)
			hasten := st.Intercept(func(s world.Step) world.Fate {
				if s.What == "sync" {
					time.Sleep(syncTime)
				}
				return world.Proceed
			})
			stop := st.startWriters(r)
			st.strikeAtWrites(r, 5)
			cut := st.lieInWait(r.IntN(10*carriedMessages), step(nil, string(storerpc.Carry), nil), func(world.Step) (world.Fate, func()) {
				return world.Proceed, st.blackout(r)
			})
			st.await(cut)
			all(stop, hasten)()
			cut.end()
		})
	})
}

func TestASizeLimitThatComesAndGoesAppliesNoRefusedWriteAndLosesNoOther(t *testing.T) {
	withSomeSeeds(t, 64, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 1))
		simulateOutcomes(t, seed, 4, happened, func(st *outcomeStage) {
			limitTo := func(bytes int64) {
				st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AlterTable(ctx, notes, tern.SetMaxBytes(bytes)) })
				st.strikeAtWrites(r, r.IntN(2))
			}
			defer st.startWriters(r)()
			st.awaitMore("acknowledged", &st.acknowledged)
			for range 2 {
				limitTo(1)
				st.awaitMore("refused for the limit", &st.overLimit)
				time.Sleep(between(r, 0, time.Second))
				limitTo(pick(r, []int64{0, 1 << 30}))
				st.awaitMore("acknowledged", &st.acknowledged)
			}
		})
	})
}
