package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/app/bench/chaos/traffic"
	"github.com/terntables/tern/test/clustertest"
)

// longestFault bounds each fault of TestSchedules. TestLastingFaults has longer ones.
const longestFault = 12 * time.Second

// faultsPerBudget is how many kinds of fault share one budget of schedules.
const faultsPerBudget = 22

// TestSchedules runs a cramped cluster under traffic and chores through faults
// that overlap, once for each of many seeds.
func TestSchedules(t *testing.T) {
	// The cube is there so that a new kind of fault makes no other rarer, and no pair or triple of others.
	count := budget() * len(faults) * len(faults) * len(faults) / (faultsPerBudget * faultsPerBudget * faultsPerBudget)
	withSeeds(t, runsOr(count), func(t *testing.T, seed uint64, happened *tally) { runSchedule(t, seed, func(*setting) {}, happened) })
}

// someSetting is a cramped cluster of any shape.
func someSetting(r *rand.Rand, seed uint64) setting {
	sizes := []int64{16 << 10, 64 << 10, 256 << 10}
	s := setting{
		Options: clustertest.Options{
			Masters: 1 + r.IntN(3), Servers: 2 + r.IntN(3), Stores: 3 + r.IntN(3),
			BufferBytes: pick(r, sizes), LogBytes: pick(r, sizes), CacheBytes: pick(r, sizes),
			CollectEvery: between(r, 100*time.Millisecond, 2*time.Second),
			LostAfter:    pick(r, []time.Duration{time.Second, 4 * time.Second, time.Hour}),
		},
		seed: seed, latency: between(r, 200*time.Microsecond, 4*time.Millisecond), rate: 150,
		crowd: traffic.Crowd{Slots: 3, Writers: 2, Scanners: 3, BatchRows: 40, Rest: 200 * time.Millisecond, Tablets: 3},
	}
	if seed%2 == 1 {
		s.PackBytes = 1 << 10
	}
	s.tablets = tern.Settings{
		Automatic: r.IntN(4) > 0, TabletBytes: pick(r, sizes[1:]), MergeAfter: between(r, time.Second, 10*time.Second), Pushback: true,
	}
	return s
}

func runSchedule(t *testing.T, seed uint64, adjust func(*setting), happened *tally) {
	r := rand.New(rand.NewPCG(seed, 1))
	s := someSetting(r, seed)
	adjust(&s)
	simulate(t, s, func(tr *trial) {
		tr.diary.add("%+v", s)
		if s.relayed {
			defer tr.tallyRelaying(happened)()
		}
		v := tr.newVersions()
		var more []fault
		if s.surging {
			surges := tr.newSurges()
			defer surges.verify()
			more = []fault{surges.fault()}
		}
		tr.underLoad(func() {
			a, b, c, d := fork(r), fork(r), fork(r), fork(r)
			stop := tr.inBackground(
				func(ctx context.Context) { tr.keepDoingChores(ctx, a, happened) },
				func(ctx context.Context) { tr.keepDoingChores(ctx, b, happened) },
				func(ctx context.Context) { tr.keepScratching(ctx, c, happened) },
				func(ctx context.Context) { v.keepWriting(ctx, d) },
			)
			defer stop()
			tr.strike(r, happened, more...)
		})
		v.verify()
		happened.add("versions with the server's time", len(v.acknowledged["a"]))
		happened.addRecord(tr.record)
		happened.add("seconds simulated", int(tr.record.Now().Seconds()))
	})
}

// strike begins some faults, and returns when all have ended. A schedule has only
// a few kinds: with all at once, the cluster would seldom get far enough to go wrong.
// If more are given, every fourth is one of those.
func (tr *trial) strike(r *rand.Rand, happened *tally, more ...fault) {
	kinds := []fault{pick(r, faults), pick(r, faults), pick(r, faults), {"ambush", ambush}, pick(r, faults[:commonFaults])}
	longestGap := pick(r, []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second})
	var running sync.WaitGroup
	defer running.Wait()
	time.Sleep(between(r, 0, 2*time.Second))
	for i := range 3 + r.IntN(8) {
		time.Sleep(between(r, 0, longestGap))
		f, lasts := pick(r, kinds), between(r, time.Millisecond, pick(r, []time.Duration{100 * time.Millisecond, 3 * time.Second, longestFault}))
		if len(more) > 0 && i%4 == 1 {
			f, lasts = pick(r, more), max(lasts, time.Second)
		}
		running.Go(tr.inflict(f, lasts, fork(r), happened))
	}
}

// inflict begins a fault, and returns a function that lets it last and then ends it.
func (tr *trial) inflict(f fault, lasts time.Duration, r *rand.Rand, happened *tally) (endure func()) {
	whom, end := f.begin(tr, r)
	tr.diary.add("FAULT: %s: %v, for %v", f.name, whom, lasts.Round(time.Millisecond))
	happened.add("fault: "+f.name, 1)
	return func() {
		time.Sleep(lasts)
		tr.diary.add("OVER: %s: %v", f.name, whom)
		end()
	}
}

// tally counts what has happened, to show how much the schedules put to the test.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[what] += n
}

func (t *tally) addRecord(h *history.History) {
	for _, op := range h.Ops {
		t.add(fmt.Sprint("calls on a row: ", op.Outcome), 1)
		if strings.HasPrefix(op.Via, "bigtable@") {
			t.add(fmt.Sprint("calls on a row through a gateway: ", op.Outcome), 1)
		}
	}
	for _, batch := range h.Batches {
		t.add(fmt.Sprint("ledger rows: ", batch.Outcome), len(batch.Keys))
	}
	for _, scan := range h.Scans {
		t.add(fmt.Sprint("scans: ", scan.Outcome), 1)
	}
}

func (t *tally) String() string {
	var s strings.Builder
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Fprintf(&s, "%10d %s\n", t.counts[what], what)
	}
	return s.String()
}
