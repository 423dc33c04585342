package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// delayDrop sends a drop of rows that reaches the master after world.Lateness. The
// function that it returns waits until then.
func (st *stage) delayDrop(drop func(context.Context)) (awaitArrival func()) {
	late, arrives := st.once(world.Late, step(nil, "drop-rows", nil)), time.Now().Add(world.Lateness)
	st.inBackground(drop)
	st.await(late)
	return func() {
		if time.Now().After(arrives) {
			st.must(errors.New("the drop arrived before the test was ready for it"))
		}
		time.Sleep(time.Until(arrives) + world.Lateness)
	}
}

// A drop is delayed on its way. Meanwhile it is repeated, a row is written, and the tablet changes.
// The first sender gets no answer, and so is like one that has given up without the master noticing.
func TestALateDropSparesRowsWrittenAfterItsRepeat(t *testing.T) {
	dropped := tern.Range([]byte("n"), []byte("q")) // In the right tablet only, so a merge joins two different tickets.
	for name, change := range map[string]func(context.Context, *stage){
		"nothing": func(context.Context, *stage) {},
		"flush":   func(ctx context.Context, st *stage) { st.must(st.admin.Flush(ctx, notes)) },
		"compact": func(ctx context.Context, st *stage) { st.must(st.admin.Compact(ctx, notes)) },
		"split":   func(ctx context.Context, st *stage) { st.must(st.admin.Split(ctx, notes, []byte("o"))) },
		"merge":   func(ctx context.Context, st *stage) { st.must(st.admin.Merge(ctx, notes, []byte("a"))) },
		"move": func(ctx context.Context, st *stage) {
			st.must(st.admin.Move(ctx, notes, []byte("n"), st.receiver.Name))
		},
		"alter": func(ctx context.Context, st *stage) {
			st.must(st.admin.AlterTable(ctx, notes, tern.AddFamily("g", tern.Rule{})))
		},
		"recovery": func(_ context.Context, st *stage) {
			restart := st.owner.kill()
			st.awaitWorkers()
			restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				ctx := st.within(2 * serviceLimit)
				st.put("n", "old")
				older := st.olderClient()
				defer older.Close()
				awaitArrival := st.delayDrop(func(ctx context.Context) { _ = older.DropRows(ctx, notes, dropped) })
				st.must(st.admin.DropRows(ctx, notes, dropped))
				st.expect("n", "")
				st.put("n", "kept")
				st.put("p", "kept")
				change(ctx, st)

				answer := st.once(world.Lose, step(st.master.Host, "drop-rows", nil))
				awaitArrival()
				st.await(answer)
				st.expect("n", "kept")
				st.expect("p", "kept")
			})
		})
	}
}

// A drop is overtaken in one of its two tablets by a drop of other rows. Its caller is still
// waiting, so it must finish there, and must not drop the other tablet's rows a second time.
func TestAnOvertakenDropFinishesAndDropsNothingTwice(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		for _, row := range []string{"a", "b", "n", "z"} {
			st.put(row, "old")
		}
		result := make(chan error, 1)
		st.delayDrop(func(ctx context.Context) {
			result <- st.admin.DropRows(ctx, notes, tern.Range([]byte("b"), []byte("o")))
		})
		st.must(st.admin.DropRows(ctx, notes, tern.Prefix([]byte("z"))))
		st.must(st.admin.Move(ctx, notes, []byte("z"), st.receiver.Name)) // Which knows only the highest ticket.

		st.await(st.once(world.Late, step(nil, "drop-ticket", st.master.Host)))
		st.expect("b", "")
		st.expect("n", "old")
		st.put("b", "kept")
		st.must(<-result)
		for row, want := range map[string]string{"a": "old", "b": "kept", "n": "", "z": ""} {
			st.expect(row, want)
		}
	})
}

func TestDropsMadeAtOnceAreAllMade(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const drops = 20
		row := func(i int) string { return fmt.Sprintf("a%02d", i) }
		for i := range drops {
			st.put(row(i), "old")
		}
		st.must(parallel.Times(st.within(serviceLimit), drops, drops, func(ctx context.Context, i int) error {
			return st.admin.DropRows(ctx, notes, tern.Keys([]byte(row(i))))
		}))
		for i := range drops {
			st.expect(row(i), "")
		}
	})
}

// A tablet takes one drop of rows at a time and then rests, and those that wait are in no order. So of many callers
// that keep dropping, some fail again and again, though there are enough successes for each to have one.
func TestBugSomeOfManyDropsOfRowsNeverSucceed(t *testing.T) {
	testkit.Slow(t)
	const callers, deadline, limit = 40, 10 * time.Second, time.Minute
	onStage(t, calm(), func(st *stage) {
		var orders, dropped, starved atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			switch s.What {
			case "catalog.swap":
				time.Sleep(30 * time.Millisecond) // As on a busy machine.
			case string(control.Do):
				orders.Add(1)
			}
			return world.Proceed
		})()
		ctx := st.within(limit)
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				succeeded := false
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					attempt, cancel := context.WithTimeout(ctx, deadline)
					if st.admin.DropRows(attempt, notes, tern.Prefix(fmt.Appendf(nil, "a%03d", i))) == nil {
						succeeded = true
						dropped.Add(1)
					}
					cancel()
				}
				if !succeeded {
					starved.Add(1)
				}
			})
		}
		all.Wait()
		time.Sleep(time.Second)
		before := orders.Load()
		time.Sleep(deadline)
		t.Logf("%d drops succeeded by %d orders, and %d orders followed once the callers had gone", dropped.Load(), before, orders.Load()-before)
		st.must(st.admin.DropRows(st.within(deadline), notes, tern.Prefix([]byte("a"))))
		if starved.Load() > 0 {
			st.t.Errorf("%d of %d callers had no success in %v, while the others had %d", starved.Load(), callers, limit, dropped.Load())
		}
	})
}

// No compaction can clear the dropped ranges, since the tablet's file is lost. They stay bounded, and no drop hangs.
func TestDropsThatCannotBeCompactedEndWithTheReason(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.put("a", "first")
		st.put("c", "last")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		var err error
		dropped := 0
		for ; err == nil && dropped < 100; dropped++ { // Each range has 8 KB.
			err = st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix(fmt.Appendf(nil, "b%02d%s", dropped, strings.Repeat("k", 4000))))
		}
		if dropped < 50 || err == nil || !strings.Contains(err.Error(), "cannot be rewritten") {
			st.t.Errorf("drop %d ended with %.300v", dropped, err)
		}
		st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Range([]byte("a"), []byte("d"))))
	})
}

// B118. Drops that are committed together have different terms. Those that run out must neither take another client's next write, nor starve the others.
func TestDropsThatRunOutHarmNoneThatWaitWithThem(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		other, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.dropAmongTheHasty(other, 30*time.Second, 15*time.Second)
	})
}

// B118. A client cancels a drop that has run out before it writes that row. That must not keep voiding the orders of the other drops in its tablet.
func TestBugCallOffsStarveOtherDrops(t *testing.T) {
	onStage(t, calm(), func(st *stage) { st.dropAmongTheHasty(st.admin, 10*time.Second, 40*time.Second) })
}

// dropAmongTheHasty has callers write a row each and drop it, again and again. Most give a drop
// under half a second. The others give it some timeout, and must succeed.
func (st *stage) dropAmongTheHasty(writer *tern.Client, timeout, span time.Duration) {
	const hasty, patient = 12, 3
	defer st.Intercept(func(s world.Step) world.Fate {
		if s.What == "catalog.swap" || s.What == "store.put" {
			time.Sleep(30 * time.Millisecond)
		}
		return world.Proceed
	})()
	var all sync.WaitGroup
	began := time.Now()
	for i := range hasty + patient {
		all.Go(func() {
			row := fmt.Sprintf("a%02d", i)
			check := func(want string) {
				if got, err := get(st.within(serviceLimit), writer, row); err != nil || got != want {
					st.t.Errorf("row %s is %q, not %q: %v", row, got, want, err)
				}
			}
			for n := 0; time.Since(began) < span; n++ {
				if err := put(st.within(serviceLimit), writer, row, fmt.Sprint(n)); err != nil {
					st.t.Error(err)
				}
				time.Sleep(100 * time.Millisecond)
				check(fmt.Sprint(n))
				limit := timeout
				if i < hasty {
					limit = time.Duration(50+(i*53+n*97)%400) * time.Millisecond
				}
				if err := st.admin.DropRows(st.within(limit), notes, tern.Prefix([]byte(row))); err == nil {
					check("")
				} else if i >= hasty {
					st.t.Errorf("a drop failed that had %v: %v", limit, err)
				}
			}
		})
	}
	all.Wait()
}

// B83. The master waited at most 5 s for a ticket that was on its way.
func TestBugADropOfRowsFromVeryFarIsOvertakenWithoutEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		far, err := st.connect(st.within(serviceLimit))
		st.must(err)
		farHost := st.clients[len(st.clients)-1]
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == farHost && (s.What == string(wire.DropRows) || s.What == "elapsed") {
				time.Sleep(6 * time.Second)
			}
			return world.Proceed
		})()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // By itself it is near enough.
		defer st.inBackground(func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				_ = st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
			}
		})()
		st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))))
	})
}

// B83. Each round of one drop is slow between the master and the tablet, as on busy cores, and another drop begins meanwhile.
func TestBugADropThatIsSlowInsideTheClusterIsOvertakenWithoutEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		slow, err := st.connect(st.within(serviceLimit))
		st.must(err)
		slowHost := st.clients[len(st.clients)-1]
		var arrived, contested atomic.Bool
		var rounds, others atomic.Int64
		var rivals sync.WaitGroup
		defer rivals.Wait()
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == slowHost && s.What == string(wire.DropRows) {
				rounds.Add(1)
				arrived.Store(true)
			} else if s.Host == st.master.Host && s.What == string(control.Do) && arrived.Swap(false) {
				if contested.Load() {
					rivals.Go(func() {
						if st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("b"))) == nil {
							others.Add(1)
						}
					})
				}
				time.Sleep(600 * time.Millisecond)
			}
			return world.Proceed
		})()
		st.must(slow.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // By itself it is quick enough.
		contested.Store(true)
		if err := slow.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))); errors.Is(err, context.DeadlineExceeded) && others.Load() > 1 {
			t.Errorf("the drop was sent %d times while %d others succeeded: %v", rounds.Load()-1, others.Load(), err)
		} else {
			st.must(err)
		}
	})
}

// B83. The near client drops the distant one's rows, or others.
func TestBugASlowClientHoldsUpOtherDrops(t *testing.T) {
	for _, near := range []string{"b", "c", "c1"} {
		t.Run(near, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				far, err := st.connect(st.within(serviceLimit))
				st.must(err)
				farHost := st.clients[len(st.clients)-1]
				defer st.Intercept(func(s world.Step) world.Fate {
					if s.Host == farHost && (s.What == string(wire.DropRows) || s.What == "elapsed") {
						time.Sleep(6 * time.Second)
					}
					return world.Proceed
				})()
				st.put("c1", "old")
				st.put("c2", "old")
				defer st.inBackground(func(ctx context.Context) {
					for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
						began := time.Now()
						if err := st.admin.DropRows(ctx, notes, tern.Prefix([]byte(near))); ctx.Err() == nil && (err != nil || time.Since(began) > 3*time.Second) {
							t.Errorf("a near drop took %v: %v", time.Since(began), err)
						}
					}
				})()
				st.must(far.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))))
				st.expect("c1", "")
				st.expect("c2", "")
			})
		})
	}
}
