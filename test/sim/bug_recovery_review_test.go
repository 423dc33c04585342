package sim

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

var oneFamily = []tern.Family{{Name: "f"}}

// B81. The leader dies at each of its first writes to etcd during tern accept-loss, and the command is repeated.
func TestTheCatalogsLogIsEndedThoughTheLeaderDies(t *testing.T) {
	testkit.Slow(t)
	for skip := range 24 {
		t.Run(fmt.Sprint(skip), func(t *testing.T) {
			s := calm()
			s.rate = 1
			onStage(t, s, func(st *stage) {
				st.holeInTheCatalogsLog()
				death := st.lieInWait(skip, step(st.master.Host, "txn", nil), func(world.Step) (world.Fate, func()) {
					return world.Proceed, st.master.kill()
				})
				_ = st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name)
				st.await(death)
				time.Sleep(lapse)
				_ = st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name) // There may be nothing left to give up.
				st.expect("a", "flushed")
				st.expect("d", "flushed later")
				st.expect("z", "logged")
			})
		})
	}
}

// B81. The drop of a table whose rows are lost takes unused IDs too. It must take none of a table that is being made.
func TestTheDropOfALostTableSparesThoseThatAreBeingMade(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		flushRoot := func() catalog.Row {
			roots, err := st.registry.Roots(st.ctx)
			st.must(err)
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
			roots, err = st.registry.Roots(st.ctx)
			st.must(err)
			row, err := catalog.Decode[catalog.Row](roots[0].Stored)
			st.must(err)
			return row
		}
		sound := len(flushRoot().Contents.Slices)
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "lost", Families: oneFamily}))
		st.zeroEverywhere(flushRoot().Contents.Slices[sound].Section.File, 0)
		st.cataloger.kill()()
		st.put("a", "kept")
		time.Sleep(lapse)
		var delays atomic.Int64
		stop := st.Intercept(func(s world.Step) world.Fate {
			if s.Host == st.master.Host && s.What == "txn" {
				time.Sleep(time.Duration(delays.Add(1)*37%100) * time.Millisecond)
			}
			return world.Proceed
		})
		var all sync.WaitGroup
		errs := make([]error, 9)
		for i := range errs {
			all.Go(func() {
				time.Sleep(time.Duration(i) * 60 * time.Millisecond)
				if i == 1 {
					errs[i] = st.admin.DropTable(st.within(serviceLimit), "lost")
				} else {
					errs[i] = st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: fmt.Sprint("new", i), Families: oneFamily})
				}
			})
		}
		all.Wait()
		stop()
		for i, err := range errs {
			if st.must(err); i != 1 && len(st.rows(fmt.Sprint("new", i))) != 1 {
				st.t.Errorf("table %d has lost its row", i)
			}
		}
		st.expect("a", "kept")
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

// What is left of B83. Drops take turns as they arrive, but a later one waits only a moment for an earlier one that is under way.
// Here each round of one drop is slow between the master and the tablet, as on busy cores, and another drop begins meanwhile.
func TestBugADropThatIsSlowInsideTheClusterIsOvertakenWithoutEnd(t *testing.T) {
	if testkit.KnownBug(t, 83) {
		return
	}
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
		if err := slow.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))); err != nil {
			t.Errorf("the drop was sent %d times while %d others succeeded: %v", rounds.Load()-1, others.Load(), err)
		}
	})
}

// B61 and B115. Many writers keep a log busy on small disks, with writes that are padded. Their files are tiny,
// so there is room for ever, if the log rolls and is trimmed. Its recovery worker must then replay the padding.
func TestABusyLogRollsOnSmallDisks(t *testing.T) {
	const writers, rows = 16, 8
	s := smallDisks()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: bulk, Families: oneFamily}))
		st.must(st.admin.Move(st.ctx, bulk, []byte("a"), st.owner.Name))
		for _, n := range st.stores {
			defer st.delayLogs(n, 50*time.Millisecond, "sync")()
		}
		before := st.incarnations()
		var all sync.WaitGroup
		last := make([][]byte, writers)
		for w := range writers {
			all.Go(func() {
				for n := range 20 {
					value := bytes.Repeat(number(n), 4<<10)
					var b tern.Batch
					for i := range rows {
						b.Put(number(w*rows+i), "f", nil, 1000, value)
					}
					ctx := st.within(serviceLimit)
					if err := backoff.Until(ctx, func() error { return st.admin.Table(bulk).Write(ctx, &b) }); err != nil {
						st.t.Errorf("write %d of writer %d: %v", n, w, err)
						return
					}
					last[w] = value
				}
			})
		}
		all.Wait()
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v gave up its log", fenced)
		}
		st.owner.kill()()
		for i := range writers * rows {
			row, err := st.admin.Table(bulk).Get(st.within(serviceLimit), number(i))
			st.must(err)
			if value, _ := row.Value("f", nil); string(value) != string(last[i/rows]) {
				st.t.Errorf("row %d has not its last value", i)
			}
		}
	})
}

// B53. The only holder of the files keeps changing, by copies, restores and backups, while each survey is slow.
func TestFilesThatPassFromCloneToCloneAreKept(t *testing.T) {
	for _, page := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(page), func(t *testing.T) {
			s := calm()
			s.rate = 1
			onStage(t, s, func(st *stage) {
				ctx := st.within(10 * time.Minute)
				st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "t0", Families: oneFamily}))
				st.must(st.admin.Table("t0").Put(ctx, []byte("a"), "f", nil, []byte("kept")))
				var pages atomic.Int64
				stop := st.Intercept(func(s world.Step) world.Fate {
					if step(st.master.Host, "catalog.list", nil)(s) && pages.Add(1)%3 == 0 {
						time.Sleep(page)
					}
					return world.Proceed
				})
				table := "t0"
				for i := range 15 {
					_, err := st.admin.CreateBackup(ctx, "b", table, time.Time{})
					st.must(err)
					st.must(st.admin.DropTable(ctx, table))
					_, err = st.admin.CopyBackup(ctx, "c", "b", time.Time{})
					st.must(err)
					st.must(st.admin.DeleteBackup(ctx, "b"))
					table = fmt.Sprint("t", i%2)
					st.must(st.admin.RestoreTable(ctx, table, "c", tern.RestoreOptions{}))
					st.must(st.admin.DeleteBackup(ctx, "c"))
				}
				stop()
				time.Sleep(5 * time.Second)
				for _, n := range st.servers { // So that no cache has the file.
					n.kill()()
				}
				if row, err := st.admin.Table(table).Get(st.within(serviceLimit), []byte("a")); err != nil || len(row.Cells) != 1 {
					st.t.Errorf("the row is %v: %v", row, err)
				}
			})
		})
	}
}

// B61. What was logged while room was ample is not padded. The room then shrinks to a dozen times that log, which is less than its files.
func TestBugALogFromAmpleTimesOutgrowsItsReserve(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 61) {
		return
	}
	onStage(t, calm(), func(st *stage) {
		smallLogFill(st)
		st.shrunk.Store(smallLogSetting().capacity)
		all(st.owner.kill(), st.stores[0].kill(), st.stores[1].kill(), st.stores[2].kill())()
		_, err := st.admin.Table(smallLogTable).Get(st.within(serviceLimit), []byte("device-00000"))
		st.must(err)
	})
}

// B61 is a wait and no loss. Nothing is given up while there is no room, and with room every acknowledged row is served.
func TestALogThatOutgrewItsReserveIsRecoveredOnceThereIsRoom(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		acknowledged := smallLogFill(st)
		st.shrunk.Store(smallLogSetting().capacity)
		all(st.owner.kill(), st.stores[0].kill(), st.stores[1].kill(), st.stores[2].kill())()
		if _, err := st.admin.Table(smallLogTable).Get(st.within(2*time.Minute), []byte("device-00000")); err == nil || acknowledged == 0 {
			t.Fatalf("the %d rows have not outgrown the reserve", acknowledged)
		}
		st.shrunk.Store(0)
		for _, n := range st.stores {
			n.kill()()
			time.Sleep(10 * time.Second)
		}
		for i := range acknowledged {
			row, err := st.admin.Table(smallLogTable).Get(st.within(serviceLimit), fmt.Appendf(nil, "device-%05d", i))
			if st.must(err); len(row.Cells) != 1 {
				t.Fatalf("row %d has %d cells", i, len(row.Cells))
			}
		}
	})
}
