package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// distantClient returns one whose changes and renewals take so long to leave.
func (st *stage) distantClient(name string, delay time.Duration) *tern.Client {
	return st.through(name, func(n rpc.Network) rpc.Network {
		return rewriting{n, func(frame []byte) []byte {
			if slices.Contains([]string{string(wire.Write), string(wire.Modify), string(wire.DropRows), string(late.Renew)}, methodOf(frame)) {
				time.Sleep(delay)
			}
			return frame
		}}
	})
}

// B112.
func TestAKilledSendersChangeUndoesNobodysNext(t *testing.T) {
	next := map[string]func(*stage){
		"put": func(st *stage) { st.put("a", "new") },
		"append": func(st *stage) {
			_, err := st.admin.Table(notes).Append(st.within(serviceLimit), []byte("a"), "f", nil, []byte("new"))
			st.must(err)
		},
		"put and split": func(st *stage) {
			st.put("a", "new")
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b")))
		},
	}
	for kind, change := range lateChanges {
		for name, write := range next {
			t.Run(kind+" after "+name, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					sender, h := st.behindHolder("held")
					defer sender.Close()
					h.cancellations, h.wanted = lost, true
					ctx, kill := context.WithCancel(st.within(serviceLimit))
					ended := make(chan error)
					go func() { ended <- change(ctx, sender.Table(notes)) }()
					<-h.held
					kill()
					write(st)
					h.release()
					st.requireUnknown(<-ended)
					st.expect("a", "new")
					row, err := st.admin.Table(notes).Get(st.within(serviceLimit), []byte("a"))
					if st.must(err); len(row.Cells) != 1 {
						t.Errorf("the row has %v", row.Cells)
					}
				})
			})
		}
	}
}

// B112. The refused attempt is given a place, which its sender never takes.
func TestAKilledSendersPlaceLapses(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		sender, h := st.behindHolder("held")
		defer sender.Close()
		h.cancellations, h.wanted = lost, true
		ended := make(chan error)
		go func() { ended <- lateChanges["put"](st.within(time.Second), sender.Table(notes)) }()
		<-h.held
		st.put("a", "new")
		go h.release()
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		if st.put("a", "newer"); time.Since(began) > 300*time.Millisecond {
			t.Errorf("the next write took %v", time.Since(began))
		}
		st.requireUnknown(<-ended)
		time.Sleep(2 * time.Second)
		st.expect("a", "newer")
	})
}

// B112. Near clients write the row without a break, so every first attempt of the distant one is refused.
func TestADistantWriterGetsIntoABusyRow(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		for kind, change := range lateChanges {
			t.Run(fmt.Sprint(kind, " ", delay), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					far := st.distantClient("distant client", delay)
					defer far.Close()
					st.must(put(st.within(serviceLimit), far, "b", "warm"))
					for i := range 2 {
						near := st.distantClient(fmt.Sprint("near client ", i), 10*time.Millisecond)
						defer near.Close()
						defer st.inBackground(func(ctx context.Context) {
							for ctx.Err() == nil {
								if err := put(st.within(serviceLimit), near, "a", "near"); err != nil {
									t.Error(err)
								}
							}
						})()
					}
					for range 3 {
						st.must(change(st.within(time.Second+6*delay), far.Table(notes)))
					}
				})
			})
		}
	}
}

// B112. Each batch has entries that are applied at once, and one for the shared row. Only that is refused and sent again.
func TestClientsThatShareASumAddToItOnceEach(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const clients, rounds = 6, 20
		ctx := st.within(serviceLimit)
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "sums", Families: []tern.Family{{Name: "f"}, {Name: "s", Aggregate: tern.Sum}}}))
		var all sync.WaitGroup
		for i := range clients {
			writer := st.distantClient(fmt.Sprint("writer ", i), time.Duration(1+i*i*4)*time.Millisecond)
			defer writer.Close()
			all.Go(func() {
				for range rounds {
					var b tern.Batch
					b.Add(fmt.Appendf(nil, "own%d", i), tern.Put("f", nil, tern.ServerTime, nil))
					b.Add(fmt.Appendf(nil, "sum%d", i), tern.Add("s", nil, 1000, 1))
					b.Add([]byte("shared"), tern.Add("s", nil, 1000, 1))
					err := writer.Table("sums").Write(ctx, &b)
					if err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		cells := func(key string) []tern.Cell {
			row, err := st.admin.Table("sums").Get(ctx, []byte(key))
			st.must(err)
			return row.Cells
		}
		sum := func(key string) byte { return cells(key)[0].Value[7] }
		for i := range clients {
			if own, added := len(cells(fmt.Sprint("own", i))), sum(fmt.Sprint("sum", i)); own != rounds || added != rounds {
				t.Errorf("writer %d has %d versions and a sum of %d", i, own, added)
			}
		}
		if got := sum("shared"); got != clients*rounds {
			t.Errorf("the sum is %d", got)
		}
	})
}

// B112. Places overlap, so the clients do not take a round trip each, one after another.
func TestManyClientsOfOneRowShareRoundTrips(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const clients, rounds, delay = 16, 10, 50 * time.Millisecond
		var all sync.WaitGroup
		var writers []*tern.Client
		for i := range clients {
			writer := st.distantClient(fmt.Sprint("writer ", i), delay)
			defer writer.Close()
			st.must(put(st.within(serviceLimit), writer, "b", "warm"))
			writers = append(writers, writer)
		}
		began := time.Now()
		for _, writer := range writers {
			all.Go(func() {
				for range rounds {
					if _, err := writer.Table(notes).Append(st.within(serviceLimit), []byte("a"), "f", nil, []byte("x")); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		took := time.Since(began)
		if t.Logf("it took %v", took); took > 5*rounds*delay {
			t.Error("that is too long")
		}
		st.expect("a", strings.Repeat("x", clients*rounds))
	})
}

// B111. The sender dies at each moment of a drop in turn, while the order is on its way or the server is at work.
func TestADropWhoseSenderDiesAtAnyStepTakesNobodysNextWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.slowMessages(st.master, 40*time.Millisecond, string(control.Do))()
		for after := time.Duration(0); after < 250*time.Millisecond; after += 10 * time.Millisecond {
			var killed atomic.Bool
			other := st.through(fmt.Sprint("client ", after), func(n rpc.Network) rpc.Network {
				return rewriting{n, func(frame []byte) []byte { return map[bool][]byte{false: frame}[killed.Load()] }}
			})
			ctx, kill := context.WithCancel(st.ctx)
			ended := make(chan error)
			go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
			st.put("a", "old")
			time.Sleep(after)
			killed.Store(true)
			kill()
			st.put("a", "new")
			if err := <-ended; err != nil {
				t.Log(err)
			}
			other.Close()
			time.Sleep(2 * time.Second)
			st.expect("a", "new")
		}
	})
}

// B111. The test plays the gateway's part. Its caller gives up after the first ping, and the gateway does not hear of that.
func TestADropWhoseBigtableCallerHasGoneTakesNobodysNextWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var gone atomic.Bool
		within := st.within(3 * time.Second)
		gateway := st.distantClient("gateway", 0)
		defer gateway.Close()
		ctx, other, cancel := promptly(within, gateway, func(ctx context.Context) error {
			if gone.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		defer cancel()
		order := st.once(world.Tardy, step(st.master.Host, string(control.Do), st.owner.Host))
		ended := make(chan error)
		go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
		st.await(order)
		gone.Store(true)
		st.put("a", "new")
		st.requireUnknown(<-ended)
		st.expect("a", "new")
	})
}

// B111. The rows are written all the time, and no renewal is recent when it comes.
func TestADistantDropOfBusyRowsEnds(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				far := st.distantClient("distant client", delay)
				defer far.Close()
				st.put("a1", "old")
				for row, limit := range map[string]time.Duration{"a2": 2*time.Second + 4*delay, "b": 500 * time.Millisecond} {
					near := st.distantClient("writer of "+row, 10*time.Millisecond)
					defer near.Close()
					defer st.inBackground(func(ctx context.Context) {
						for ctx.Err() == nil {
							if err := put(st.within(limit), near, row, "near"); err != nil {
								t.Errorf("row %s: %v", row, err)
							}
						}
					})()
				}
				began := time.Now()
				st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("a"))))
				t.Logf("it took %v", time.Since(began))
				st.expect("a1", "")
			})
		})
	}
}

// B112. The server has forgotten what was written when the request left, as with a large row on a slow link.
func TestAVerySlowWriterGetsIntoARowThatNobodyElseWrites(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		far := st.distantClient("distant client", 25*time.Second)
		defer far.Close()
		defer st.inBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				st.put("b", "near")
				time.Sleep(time.Second)
			}
		})()
		st.must(put(st.within(4*time.Minute), far, "a", "far"))
		st.expect("a", "far")
	})
}

// B125. Each waits for the others' places, runs out of time, and loses its own.
func TestBugDistantWritersKeepEachOtherOutOfARow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var all sync.WaitGroup
		var failed atomic.Int64
		for i := range 8 {
			far := st.distantClient(fmt.Sprint("distant client ", i), time.Duration(10+i)*200*time.Millisecond)
			defer far.Close()
			for j := range 8 {
				all.Go(func() {
					time.Sleep(time.Duration(j) * 250 * time.Millisecond)
					for range 3 {
						if put(st.within(20*time.Second), far, "a", "far") != nil {
							failed.Add(1)
						}
					}
				})
			}
		}
		if all.Wait(); failed.Load() > 0 {
			t.Errorf("%d of 192 writes did not get through in 20 s", failed.Load())
		}
	})
}

// B125. The distant writers keep their places for longer than they did. That must not keep a near one out, nor hold up another row.
func TestANearWriterOfADistantCrowdsRowWaitsOneRoundTrip(t *testing.T) {
	const delay = 700 * time.Millisecond
	onStage(t, calm(), func(st *stage) {
		var all sync.WaitGroup
		began := time.Now()
		for i := range 16 {
			far := st.distantClient(fmt.Sprint("distant client ", i), delay)
			defer far.Close()
			all.Go(func() {
				for time.Sleep(time.Duration(i) * delay / 8); time.Since(began) < 10*time.Second; {
					if err := put(st.within(20*time.Second), far, "a", "far"); err != nil {
						t.Error(err)
					}
				}
			})
		}
		defer all.Wait()
		for ; time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			if err := put(st.within(time.Second), st.admin, "a", "near"); err != nil {
				t.Errorf("a near write: %v", err)
			}
			st.must(put(st.within(200*time.Millisecond), st.admin, "b", "another row"))
		}
	})
}
