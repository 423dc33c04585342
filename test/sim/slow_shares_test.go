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
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// result is that of one call of a steady load.
type result struct {
	at, took time.Duration
	err      error
}

// steadily begins a call in each interval, however the earlier ones fare.
func (st *stage) steadily(interval, lasting, deadline time.Duration, call func(ctx context.Context, n int) error) []result {
	results := make([]result, lasting/interval)
	var calls sync.WaitGroup
	for n := range results {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(st.ctx, deadline)
			defer cancel()
			began := time.Now()
			err := call(ctx, n)
			results[n] = result{time.Duration(n) * interval, time.Since(began), err}
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return results
}

// requireWithin requires the calls from some time on to have succeeded within a limit.
func (st *stage) requireWithin(results []result, from, limit time.Duration) {
	st.t.Helper()
	results = slices.DeleteFunc(slices.Clone(results), func(f result) bool { return f.at < from })
	worst := slices.MaxFunc(results, func(a, b result) int { return int(a.took - b.took) })
	st.t.Logf("from %v on, the longest was that at %v, with %v", from, worst.at, worst.took)
	if bad := slices.DeleteFunc(results, func(f result) bool { return f.err == nil && f.took <= limit }); len(bad) > 0 {
		st.t.Errorf("from %v on, %d calls failed or took over %v. The last, at %v, took %v: %v", from, len(bad), limit, bad[len(bad)-1].at, bad[len(bad)-1].took, bad[len(bad)-1].err)
	}
}

// batchOf writes a row to each server, with a value of some random bytes.
func (st *largeStage) batchOf(name string, timestamp tern.Timestamp, bytes int) func(context.Context, int) error {
	return func(ctx context.Context, n int) error {
		var b tern.Batch
		for i := range st.servers {
			value := make([]byte, bytes)
			for j := range value {
				value[j] = byte(rand.Int())
			}
			b.Add(fmt.Append(nil, string(rune('A'+i)), name, n), tern.Put("f", nil, timestamp, value))
		}
		return st.writer.Table(notes).Write(ctx, &b)
	}
}

// requireRelayed requires the writer to be back at its first relay, once any bypass is over.
func (st *largeStage) requireRelayed() {
	time.Sleep(time.Minute)
	st.settleWriter()
	defer st.Intercept(func(s world.Step) world.Fate {
		if s.Host == st.host && (s.What == string(wire.Write) || s.What == string(wire.RelayWrite) && s.To != st.relays[0].Host) {
			st.t.Errorf("a minute after the fault: %v", s)
		}
		return world.Proceed
	})()
	st.must(st.writeAll("f", "last"))
	st.expectAll("last")
}

// waysToLeave return a context that ends after some time.
var waysToLeave = map[string]func(context.Context, time.Duration) context.Context{
	"cancelled": func(ctx context.Context, after time.Duration) context.Context {
		ctx, cancel := context.WithCancel(ctx)
		time.AfterFunc(after, cancel)
		return ctx
	},
	"past their deadlines": func(ctx context.Context, after time.Duration) context.Context {
		ctx, cancel := context.WithTimeout(ctx, after)
		context.AfterFunc(ctx, cancel)
		return ctx
	},
}

// B1270.
func TestBugWritesThatAreGivenUpStallRelayedOnes(t *testing.T) {
	for kind, timestamp := range map[string]tern.Timestamp{"direct": tern.ServerTime, "relayed": 1000} {
		for how, leave := range waysToLeave {
			for _, interval := range []time.Duration{700 * time.Millisecond, 7 * time.Millisecond} {
				t.Run(fmt.Sprint(kind, ", ", how, ", every ", interval), func(t *testing.T) {
					onLargeStage(t, func(st *largeStage) {
						const lasting, stays = 4 * time.Second, 700 * time.Microsecond
						st.settleWriter()
						var impatient sync.WaitGroup
						defer impatient.Wait()
						impatient.Go(func() {
							st.steadily(interval, lasting, serviceLimit, func(ctx context.Context, n int) error {
								return st.batchOf("left", timestamp, 1)(leave(ctx, stays), n)
							})
						})
						st.requireWithin(st.steadily(100*time.Millisecond, lasting, serviceLimit, st.batchOf("stays", 1000, 1)), 0, time.Second)
					})
				})
			}
		}
	}
}

// B1271.
func TestBugSlowLogsStarveRelayedWrites(t *testing.T) {
	for _, deadline := range []time.Duration{10 * time.Second, 2 * time.Second} {
		t.Run(deadline.String(), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				st.settleWriter()
				mend := toEach(st.stores, func(n *node) func() { return n.DelaySending(600 * time.Millisecond) })
				results := st.steadily(50*time.Millisecond, 18*time.Second, deadline, st.batchOf("", 1000, 1))
				mend()
				st.requireWithin(results, 0, deadline)
				st.requireWithin(results, 8*time.Second, 3*time.Second)
				st.requireRelayed()
			})
		})
	}
}

// B1271. No writer has a second batch under way, so none has seen the trouble before.
func TestBugSlowLogsStarveWritersThatWriteSeldom(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				const interval, writers = 50 * time.Millisecond, 60
				first := len(st.clients)
				batch := st.inTurn(writers)
				hosts := st.clients[first:]
				stop := st.Intercept(func(s world.Step) world.Fate {
					if slices.Contains(hosts, s.Host) && (s.What == string(wire.Write) || s.What == string(wire.RelayWrite) && s.To != st.relays[0].Host) {
						t.Errorf("a writer has left its relay: %v", s)
					}
					return world.Proceed
				})
				mend := toEach(st.stores, func(n *node) func() { return n.DelaySending(delay) })
				results := st.steadily(interval, 2*writers*interval, 4*time.Second, batch)
				all(mend, stop)()
				st.requireWithin(results, 0, 2*delay+1250*time.Millisecond) // A share and its last copy each wait for a delivery, and the log may roll.
				var rows []string
				for n, r := range results {
					if r.err == nil {
						rows = append(rows, fmt.Sprint("A", n), fmt.Sprint("L", n))
					}
				}
				st.blackout(nil)()
				st.must(st.servesAll(rows, serviceLimit))
			})
		})
	}
}

// B1272.
func TestBugASlowRelayStallsItsGroup(t *testing.T) {
	for _, trip := range []time.Duration{170 * time.Millisecond, 220 * time.Millisecond, 280 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				mend := st.relieveRelay().DelaySending(trip)
				var results []result
				calls := st.callsOf(func() {
					results = st.steadily(100*time.Millisecond, 15*time.Second, serviceLimit, st.batchOf("", 1000, 1))
				})
				mend()
				if st.requireWithin(results, 0, 1500*time.Millisecond); calls[string(wire.Write)] > 0 {
					t.Errorf("the writer turned to the owners: %v", calls)
				}
				st.requireRelayed()
			})
		})
	}
}

// B1273. The writer's link is a little over half full, and stands still for a second.
func TestBugCopiesOfSharesKeepALinkFull(t *testing.T) {
	for kind, timestamp := range map[string]tern.Timestamp{"direct": tern.ServerTime, "relayed": 1000} {
		t.Run(kind, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				const interval, bytes = 100 * time.Millisecond, 1000
				st.settleWriter()
				st.must(st.batchOf("first", timestamp, 1)(st.within(serviceLimit), 0))
				defer st.host.LimitSending(len(st.servers) * bytes * int(time.Second/interval) * 2)()
				time.AfterFunc(time.Second, func() { time.AfterFunc(time.Second, st.Cut(hostsOf(st.servers...), []*world.Host{st.host})) })
				results := st.steadily(interval, 15*time.Second, 10*time.Second, st.batchOf("", timestamp, bytes))
				st.requireWithin(results, 0, 10*time.Second)
				st.requireWithin(results, 12*time.Second, time.Second)
			})
		})
	}
}

// B1273. A backlog takes seconds to cross the link, so only a part of it may be on its way at a time.
func TestRelayedBatchesClearABacklogAtTheSpeedOfTheirLink(t *testing.T) {
	for name, c := range map[string]struct {
		bytes          int
		distance, lost time.Duration
	}{
		"a long cut":     {bytes: 1000, lost: 3 * time.Second},
		"a fast link":    {bytes: 3500, lost: time.Second},
		"a distant link": {bytes: 1000, distance: 100 * time.Millisecond, lost: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				interval := 100 * time.Millisecond * 1000 / time.Duration(c.bytes)
				defer st.host.DelaySending(c.distance)()
				st.settleWriter()
				defer st.host.LimitSending(len(st.servers) * c.bytes * int(time.Second/interval) * 3 / 2)()
				time.AfterFunc(time.Second, func() { time.AfterFunc(c.lost, st.Cut(hostsOf(st.servers...), []*world.Host{st.host})) })
				results := st.steadily(interval, 20*time.Second, 15*time.Second, st.batchOf("", 1000, c.bytes))
				st.requireWithin(results, 0, 15*time.Second)
				st.requireWithin(results, 18*time.Second, time.Second)
			})
		})
	}
}

// B1273. The cut outlasts the writer's patience with its relays, and its direct calls have no bound on their bytes.
func TestBugDirectWritesKeepALinkFullAfterALongCut(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		const interval, bytes = 100 * time.Millisecond, 1000
		st.settleWriter()
		defer st.host.LimitSending(len(st.servers) * bytes * int(time.Second/interval) * 3 / 2)()
		time.AfterFunc(time.Second, func() { time.AfterFunc(7*time.Second, st.Cut(hostsOf(st.servers...), []*world.Host{st.host})) })
		results := st.steadily(interval, 35*time.Second, 10*time.Second, st.batchOf("", 1000, bytes))
		failed := slices.DeleteFunc(results, func(r result) bool { return r.err == nil || r.at < 25*time.Second })
		if complain := testkit.KnownBug(t, 1273); len(failed) > 0 {
			complain("%d batches failed that began over 17 s after the cut", len(failed))
		}
	})
}

// B1274.
func TestBugPutsThatAreGivenUpStarveThoseThatShareTheirCalls(t *testing.T) {
	for how, leave := range waysToLeave {
		t.Run(how, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				writer, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.must(put(st.within(serviceLimit), writer, "a", "first"))
				defer st.clients[len(st.clients)-1].DelaySending(100 * time.Millisecond)()
				const interval, lasting = time.Millisecond / 4, 3 * time.Second
				var impatient sync.WaitGroup
				defer impatient.Wait()
				impatient.Go(func() {
					st.steadily(interval, lasting, serviceLimit, func(ctx context.Context, n int) error {
						return put(leave(ctx, rand.N(time.Second)), writer, fmt.Sprint("b", n), "left")
					})
				})
				results := st.steadily(8*interval, lasting, serviceLimit, func(ctx context.Context, n int) error {
					return put(ctx, writer, fmt.Sprint("c", n), "stays")
				})
				st.requireWithin(results, 0, time.Second)
			})
		})
	}
}

// The call waits for a clock sample while one of its puts is given up.
func TestAPutThatIsGivenUpIsLeftOutOfItsSharedCall(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		writer, err := st.connect(st.within(serviceLimit))
		st.must(err)
		_, err = get(st.within(serviceLimit), writer, "a")
		st.must(err)
		defer st.clients[len(st.clients)-1].DelaySending(100 * time.Millisecond)()
		const puts = 200
		var retries atomic.Int64
		staying := client.WithTrace(st.within(serviceLimit), client.Trace{Retrying: func(error) { retries.Add(1) }})
		leaving := waysToLeave["cancelled"](st.within(serviceLimit), 50*time.Millisecond)
		st.must(parallel.Times(st.ctx, puts, puts, func(_ context.Context, n int) error {
			if n%2 == 0 {
				return put(staying, writer, fmt.Sprint("b", n), "stays")
			}
			if put(leaving, writer, fmt.Sprint("b", n), "left") == nil {
				return errors.New("a put was acknowledged before its call could be sent")
			}
			return nil
		}))
		if time.Sleep(time.Second); retries.Load() > 0 {
			t.Errorf("%d of the other puts were turned back", retries.Load())
		}
		for n := range puts {
			st.expect(fmt.Sprint("b", n), []string{"stays", ""}[n%2])
		}
	})
}
