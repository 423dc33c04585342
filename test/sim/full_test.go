package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// smallDisks has room for a log of about 11 MiB, and for the file that it is flushed to.
func smallDisks() setting {
	s := calm()
	s.capacity, s.BufferBytes = 24<<20, 4<<20
	return s
}

const bulk = "bulk"

// createBulk makes a table with one tablet on each server. The rows are named after the servers.
func (st *stage) createBulk() {
	var cuts [][]byte
	for _, n := range st.servers[1:] {
		cuts = append(cuts, []byte(n.Name))
	}
	st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: bulk, Families: []tern.Family{{Name: "f"}}}, cuts...))
	for _, n := range st.servers {
		st.must(st.admin.Move(st.ctx, bulk, []byte(n.Name), n.Name))
	}
}

// putBulk writes a value that does not compress to a server's tablet of that table.
func (st *stage) putBulk(ctx context.Context, n *node, column, bytes int) error {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return st.admin.Table(bulk).Apply(ctx, []byte(n.Name), tern.Put("f", number(column), 1000, value))
}

// dropBulkAndWrite requires that dropping the table is all it takes to write again.
func (st *stage) dropBulkAndWrite() {
	began := time.Now()
	st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
	st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", noise(1<<20)) })
	st.t.Logf("a write was taken %v after the drop began", time.Since(began).Round(time.Second))
}

func TestAWriteThatDoesNotFitIsRefusedAndHoldsUpNoOther(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		err := st.putBulk(st.within(5*time.Second), st.owner, 0, 16<<20)
		if err == nil || !strings.Contains(err.Error(), "room for a write") || strings.Contains(err.Error(), "an earlier attempt") {
			st.t.Errorf("a write that could not be flushed was answered with: %v", err)
		}
		st.must(put(st.within(time.Second), st.admin, "a", "small"))
		st.must(st.putBulk(st.within(5*time.Second), st.owner, 0, 8<<20))
		st.must(st.admin.Flush(st.within(serviceLimit), bulk))
	})
}

// The servers hear late how full the nodes are, so each lets in more than there is room for.
func TestWritesThatTogetherOverfillTheDisksStopNothingForGood(t *testing.T) {
	for name, c := range map[string]struct{ writes, bytes int }{"large": {1, 9 << 20}, "many": {18, 512 << 10}} {
		for _, then := range []string{"a drop", "no drop", "a crash", "a power cut"} {
			t.Run(name+", then "+then, func(t *testing.T) {
				onStage(t, smallDisks(), func(st *stage) {
					st.createBulk()
					st.put("a", "acknowledged")
					var writers sync.WaitGroup
					for _, n := range st.servers {
						time.AfterFunc(time.Second, n.LagWatches(time.Second))
						for i := range c.writes {
							writers.Go(func() { st.diary.add("a write to %v: %v", n, st.putBulk(st.within(2*time.Second), n, i, c.bytes)) })
						}
					}
					writers.Wait()
					switch then {
					case "a crash":
						st.owner.kill()()
					case "a power cut":
						st.blackout(nil)()
					case "no drop":
						time.Sleep(serviceLimit / 3)
					}
					if then != "a drop" {
						st.expect("a", "acknowledged")
					}
					st.dropBulkAndWrite()
					st.expect("a", "acknowledged")
					st.awaitRepair()
				})
			})
		}
	}
}

// The log, the file that was never committed and the file that the recovery writes do not all fit.
func TestAServerThatDiesInAFlushIsRecoveredOnSmallDisks(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		commit := step(st.owner.Host, "catalog.swap", nil)
		dying := st.lieInWait(0, commit, func(world.Step) (world.Fate, func()) { return world.Lose, st.owner.kill() })
		defer dying.end()
		err := st.putBulk(st.within(serviceLimit), st.owner, 0, 9<<20)
		st.await(dying)
		row, readErr := st.admin.Table(bulk).Get(st.within(serviceLimit), []byte(st.owner.Name))
		st.must(readErr)
		if value, _ := row.Value("f", number(0)); err == nil && len(value) != 9<<20 {
			st.must(fmt.Errorf("the value has %d bytes", len(value)))
		}
	})
}

// The nodes are never full here, so it is not that which has the first write's log deleted.
func TestALogThatIsNoLongerNeededKeepsNoLargeWriteOut(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		st.must(st.putBulk(st.within(serviceLimit), st.owner, 0, 5<<20))
		st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
		st.createBulk()
		st.eventually(serviceLimit, func(ctx context.Context) error {
			time.Sleep(5 * time.Second)
			return st.putBulk(ctx, st.receiver, 0, 9<<20)
		})
	})
}

// B165. A full cluster refuses every write, row deletes too, and tells its users to drop rows.
func TestManyKeysAreDroppedFromAFullCluster(t *testing.T) {
	onStage(t, smallDisks(), func(st *stage) {
		st.createBulk()
		var keys [][]byte
		for i := range 40 {
			keys = append(keys, fmt.Appendf(nil, "k%02d", i))
			st.put(string(keys[i]), "to be dropped")
		}
		st.put("a", "kept")
		for column, refusals := 0, 0; refusals < 10; column++ { // The first few pass, as the logs are flushed.
			err := st.putBulk(st.within(serviceLimit), st.owner, column, 128<<10)
			if refusals++; err == nil {
				refusals = 0
			} else if time.Sleep(time.Second); column > 1000 {
				st.must(err)
			}
		}
		if err := st.admin.Table(notes).Apply(st.within(serviceLimit), keys[1], tern.DeleteRow()); !strings.Contains(fmt.Sprint(err), "are full") {
			st.must(fmt.Errorf("the cluster is not full: a delete was answered with %w", err))
		}
		st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys(keys...)))
		for _, key := range keys {
			st.expect(string(key), "")
		}
		st.expect("a", "kept")
	})
}

// The server has not yet heard that the disks are full, so a write is in flight.
func TestBugReadsStopWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		hear := st.owner.LagWatches(5 * time.Second)
		for _, n := range st.stores {
			n.Disk().SetFull(true)
		}
		time.Sleep(2 * time.Second)
		if put(st.within(time.Second), st.admin, "z", "in flight") == nil {
			st.t.Error("a write was acknowledged with no room for it")
		}
		hear()
		for range 24 {
			time.Sleep(5 * time.Second)
			got, err := get(st.within(15*time.Second), st.admin, "a")
			if st.must(err); got != "acknowledged" {
				st.t.Errorf("the row is %q", got)
			}
		}
		for _, n := range st.stores {
			n.Disk().SetFull(false)
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "afterwards") })
		st.expect("z", "afterwards")
	})
}

// The tablet has nothing to flush, so its owner gets as far as offering it. Then neither the receiver's claim nor the owner's own row can be logged.
func TestBugAMoveStopsReadsWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		setFull := func(full bool) {
			for _, n := range st.stores {
				n.Disk().SetFull(full)
			}
		}
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		setFull(true)
		time.Sleep(2 * time.Second)
		defer st.inBackground(func(ctx context.Context) { _ = st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) })()
		time.Sleep(30 * time.Second)
		_, err := get(st.within(15*time.Second), st.admin, "a")
		setFull(false)
		st.expect("a", "acknowledged")
		if err != nil {
			st.t.Errorf("while the disks were full, a read ended with: %v", err)
		}
	})
}

// The old owner goes on not knowing how its offer has ended, for long enough to answer reads again if the catalog let it.
func TestAnOwnerThatIsLongInDoubtAnswersNoStaleRow(t *testing.T) {
	for name, lookUp := range map[string]world.Fate{"it reaches the catalog": world.Proceed, "it does not": world.Late} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				st.expect("a", "old")
				defer st.always(world.Late, step(st.receiver.Host, "control.open", nil))()
				defer st.always(world.Late, step(nil, "catalog.swap", st.owner.Host))()
				st.inBackground(func(ctx context.Context) { _ = st.handOver(ctx, st.receiver) })
				time.Sleep(3 * time.Second)
				st.expectOwner(st.receiver)
				defer st.always(lookUp, func(s world.Step) bool { return s.Host == st.owner.Host && s.To == st.cataloger.Host })()
				newcomer, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.must(put(st.within(stallLimit), newcomer, "a", "new"))
				st.expect("a", "new") // This client still has the old address.
			})
		})
	}
}

// whileAChangeWaitsForRoom runs f once a cell that was live when the change began is well past its age. Row b has none such.
func (st *stage) whileAChangeWaitsForRoom(change func(context.Context) error, f func()) {
	const age = 20 * time.Second
	st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetRule("f", tern.Rule{MaxAge: age})))
	var batch tern.Batch
	batch.Put([]byte("a"), "f", nil, tern.Timestamp(time.Now().UnixMicro()/1000*1000), []byte("old"))
	batch.Put([]byte("b"), "f", nil, tern.Timestamp(time.Now().Add(time.Hour).UnixMicro()/1000*1000), []byte("young"))
	st.must(st.admin.Table(notes).Write(st.within(serviceLimit), &batch))
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	for _, n := range st.stores {
		n.Disk().SetFull(true)
		defer n.Disk().SetFull(false)
	}
	time.Sleep(2 * time.Second)
	st.inBackground(func(ctx context.Context) { _ = change(ctx) })
	time.Sleep(age + 5*time.Second)
	f()
}

// The longer age holds from where the tablet stopped, so the old cell will be live again. No read may have missed it by then.
func TestBugAChangeOfRulesStopsReadsWhenOthersFillTheDisks(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.whileAChangeWaitsForRoom(func(ctx context.Context) error {
			return st.admin.AlterTable(ctx, notes, tern.SetRule("f", tern.Rule{MaxAge: time.Hour}))
		}, func() {
			if got, err := get(st.within(5*time.Second), st.admin, "b"); err != nil || got != "young" {
				st.t.Errorf("a row is %q: %v", got, err)
			}
			if got, err := get(st.within(5*time.Second), st.admin, "a"); err == nil && got != "old" {
				st.t.Errorf("a row that is about to be kept for longer is %q", got)
			}
		})
		st.expect("a", "old")
	})
}

func TestBugAReadOfACellThatExpiresWhileAMoveWaitsForRoomWaitsToo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.whileAChangeWaitsForRoom(func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) }, func() {
			if got, err := get(st.within(15*time.Second), st.admin, "a"); err != nil || got != "" {
				st.t.Errorf("a row that has expired is %q: %v", got, err)
			}
		})
	})
}

const smallLogTable = "firmware"

// smallLogSetting has disks of 16 MiB.
func smallLogSetting() setting {
	s := calm()
	s.capacity = 16 << 20
	return s
}

// smallLogFill gives many rows the same value, as when one file is sent to many devices. The log holds that value
// once for each batch, and a sorted file once for each row. It stops at 20 MB, or when a write is refused.
func smallLogFill(st *stage) (acknowledged int) {
	const rows = 25
	st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}))
	st.must(st.admin.Move(st.ctx, smallLogTable, []byte("d"), st.owner.Name))
	value := make([]byte, 40<<10)
	_, _ = rand.Read(value)
	for range 20 {
		var batch tern.Batch
		for i := range rows {
			batch.Put(fmt.Appendf(nil, "device-%05d", acknowledged+i), "f", nil, 1000, value)
		}
		if err := st.admin.Table(smallLogTable).Write(st.within(5*time.Second), &batch); err != nil {
			st.diary.add("a write: %v", err)
			break
		}
		acknowledged += rows
		time.Sleep(100 * time.Millisecond)
	}
	return acknowledged
}

// Writes may be refused as the disks fill, but what was acknowledged must be recovered.
func TestBugLogSmallerThanItsFlushStopsRecovery(t *testing.T) {
	testkit.Slow(t)
	onStage(t, smallLogSetting(), func(st *stage) {
		acknowledged := smallLogFill(st)
		st.owner.kill()()
		st.eventually(serviceLimit, func(ctx context.Context) error {
			if _, err := st.admin.Table(smallLogTable).Get(ctx, []byte("device-00000")); err != nil {
				return fmt.Errorf("%d rows were acknowledged, and their tablet is not recovered: %w", acknowledged, err)
			}
			return nil
		})
	})
}

// To drop the table is the way out that docs/operating/storage.md gives.
func TestBugRecoveryThatCannotWriteStopsTheDropOfItsTable(t *testing.T) {
	testkit.Slow(t)
	onStage(t, smallLogSetting(), func(st *stage) {
		smallLogFill(st)
		st.owner.kill()()
		time.Sleep(5 * time.Second)
		if err := st.admin.DropTable(st.within(serviceLimit), smallLogTable); err != nil {
			st.must(fmt.Errorf("the table cannot be dropped: %w", err))
		}
	})
}

// Whatever keeps a recovery worker from writing a table's files, the table can be dropped.
func TestBugATableThatCannotBeSavedHoldsUpItsDrop(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		cuts := bytes.Fields([]byte("b c d e f g h i")) // Enough for each survivor to inherit some.
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}, cuts...))
		for _, row := range cuts {
			st.must(st.admin.Move(st.ctx, smallLogTable, row, st.owner.Name))
			st.must(st.admin.Table(smallLogTable).Put(st.ctx, row, "f", nil, row))
		}
		defer st.always(world.Lose, step(st.receiver.Host, "store.put", nil))()
		st.owner.kill()()
		time.Sleep(5 * time.Second)
		st.must(st.admin.DropTable(st.within(serviceLimit), smallLogTable))
	})
}

// Several servers each take what would fit if it were alone.
func TestBugServersTogetherTakeMoreThanTheyCanFlush(t *testing.T) {
	onStage(t, smallLogSetting(), func(st *stage) {
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: smallLogTable, Families: []tern.Family{{Name: "f"}}}, []byte("1"), []byte("2")))
		value := make([]byte, 40<<10)
		_, _ = rand.Read(value)
		for i, server := range st.servers {
			st.must(st.admin.Move(st.ctx, smallLogTable, fmt.Append(nil, i, "-"), server.Name))
		}
		var writers sync.WaitGroup
		for i := range st.servers {
			writers.Go(func() {
				for n := 0; n < 500; n += 25 {
					var batch tern.Batch
					for row := range 25 {
						batch.Put(fmt.Appendf(nil, "%d-%05d", i, n+row), "f", nil, 1000, value)
					}
					if st.admin.Table(smallLogTable).Write(st.within(5*time.Second), &batch) != nil {
						return
					}
				}
			})
		}
		writers.Wait()
		st.must(st.admin.Flush(st.within(serviceLimit), smallLogTable))
	})
}

// B115. No one tablet's buffer is large for the room that is left, but the file that they share is. The flush wins the race in most trials.
func TestBugAFlushOfManyTabletsTakesItsLogsRoom(t *testing.T) {
	const tablets, trials = 32, 6
	for trial := range trials {
		t.Run(fmt.Sprint(trial), func(t *testing.T) {
			onStage(t, smallDisks(), func(st *stage) {
				var cuts [][]byte
				for i := 1; i < tablets; i++ {
					cuts = append(cuts, number(i))
				}
				st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: bulk, Families: []tern.Family{{Name: "f"}}}, cuts...))
				var b tern.Batch
				for i := range tablets {
					st.must(st.admin.Move(st.ctx, bulk, number(i), st.owner.Name))
					value := make([]byte, 9<<20/tablets)
					_, _ = rand.Read(value)
					b.Put(number(i), "f", nil, 1000, value)
				}
				before := st.incarnations()
				for _, n := range st.stores {
					defer st.delayLogs(n, 50*time.Millisecond, "write", "sync")()
				}
				err := st.admin.Table(bulk).Write(st.within(serviceLimit), &b) // Some of it may be refused.
				time.Sleep(15 * time.Second)
				if fenced := st.fenced(before); len(fenced) > 0 {
					t.Errorf("%v gave up its log, and the write ended with: %v", fenced, err)
				}
			})
		})
	}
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

// B61. What was logged while room was ample is not padded. The room then shrinks to a dozen times that log, which is less than its files.
func TestBugALogFromAmpleTimesOutgrowsItsReserve(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		smallLogFill(st)
		st.shrunk.Store(smallLogSetting().capacity)
		all(st.owner.kill(), st.stores[0].kill(), st.stores[1].kill(), st.stores[2].kill())()
		_, err := st.admin.Table(smallLogTable).Get(st.within(serviceLimit), []byte("device-00000"))
		if errors.Is(err, context.DeadlineExceeded) {
			testkit.KnownBug(t, 61)("the tablet is not served: %v", err)
			return
		}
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
