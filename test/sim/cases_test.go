package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// These are scenarios from test/sim/failures.md, and the bugs of journal/060.

// cramped is a calm cluster whose servers have little memory and a short log.
func cramped() setting {
	s := calm()
	s.BufferBytes, s.LogBytes = 1<<20, 64<<10
	return s
}

// noise returns a value that takes up as much room in a log as anywhere.
func noise(bytes int) string {
	value := make([]byte, bytes)
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	return string(value)
}

// logBytes returns the size of the closed segments of the log that the first notes go to.
func (st *stage) logBytes() (total int64) {
	segments, err := st.registry.Segments(st.ctx, ids.Log{Writer: st.rows(notes)[0].Owner.Incarnation, Group: ids.DataGroup})
	st.must(err)
	for _, s := range segments {
		total += s.Bytes
	}
	return total
}

// churn writes ten times the cap on the log to the second tablet, and lets the log be trimmed.
func (st *stage) churn() {
	for i := range 10 * st.LogBytes / 4096 {
		st.put(fmt.Sprint("z", i%4), noise(4096))
	}
	time.Sleep(3 * time.Second)
}

func TestAFailedFlushKeepsItsBuffer(t *testing.T) {
	onStage(t, cramped(), func(st *stage) {
		st.put("a", "first")
		mend := st.always(world.Lose, step(nil, "rename", nil))
		if st.admin.Flush(st.within(3*time.Second), notes) == nil || st.admin.Move(st.within(3*time.Second), notes, []byte("a"), st.receiver.Name) == nil {
			st.t.Error("no file can be finished, and yet a flush or a move succeeded")
		}
		st.put("b", "second")
		st.expect("a", "first")
		mend()
		// A move leaves the log behind, so what is not in a file then is gone.
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
		st.expect("a", "first")
		st.expect("b", "second")
	})
}

func TestTheLastWriteWinsThroughRecoveriesSplitsMovesAndMerges(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx, row := st.within(10*serviceLimit), []byte("d")
		crash := func() error { st.named(st.rows(notes)[0].Owner.Name).kill()(); return nil }
		for i, change := range []func() error{
			crash,
			func() error { return st.admin.Split(ctx, notes, []byte("c")) },
			crash,
			func() error { return st.admin.Move(ctx, notes, row, st.receiver.Name) },
			func() error { return st.admin.Merge(ctx, notes, []byte("a")) },
			crash,
			func() error { return st.admin.Compact(ctx, notes) },
		} {
			st.put(string(row), "stale")
			st.put(string(row), fmt.Sprint(i))
			st.must(change())
			st.expect(string(row), fmt.Sprint(i))
			st.awaitRepair()
		}
	})
}

// The put is in a segment that another tablet keeps, and the delete has been compacted away.
func TestReplayRevivesNothingThatWasDeleted(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		st.must(st.admin.Table(st.traffic.Contested).Delete(ctx, inside))
		st.put("a", "doomed")
		st.put("b", "doomed")
		st.must(st.admin.Table(notes).Delete(ctx, []byte("a")))
		st.must(st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))) // This leaves no trace in the log.
		st.must(st.admin.Compact(ctx, notes))
		st.put("c", "kept")
		st.owner.kill()
		st.expect("c", "kept")
		st.expect("a", "")
		st.expect("b", "")
	})
}

func TestASlowTabletDoesNotPinTheLog(t *testing.T) {
	onStage(t, cramped(), func(st *stage) {
		st.put("a", "alone")
		st.churn()
		if bytes := st.logBytes(); bytes > 2*st.LogBytes {
			st.t.Errorf("the log has %d bytes, and its cap is %d", bytes, st.LogBytes)
		}
		st.owner.kill()
		st.expect("a", "alone")
	})
}

// deletions counts the sorted files that storage nodes delete from now on.
func (st *stage) deletions() *atomic.Int64 {
	count := new(atomic.Int64)
	st.Intercept(func(s world.Step) world.Fate {
		if s.What == "remove" && strings.HasSuffix(s.On, ".sorted") {
			count.Add(1)
		}
		return world.Proceed
	})
	return count
}

func TestNothingIsCollectedWhileAnythingIsInDoubt(t *testing.T) {
	for _, question := range []string{"catalog.list", "control.writing", "control.in-use"} {
		t.Run(question, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				for _, row := range []string{"a", "b"} {
					st.put(row, "kept")
					flushOnce(st, notes)
				}
				tablet, deleted := st.rows(notes)[0].Location, st.deletions()
				answer := st.always(world.Lose, step(nil, question, st.master.Host))
				st.must(st.order(st.ctx, control.Order{Verb: control.Compact}, tablet))
				if time.Sleep(longAbsence); deleted.Load() > 0 {
					st.t.Errorf("%d copies were deleted", deleted.Load())
				}
				answer()
				if time.Sleep(longAbsence); deleted.Load() == 0 {
					st.t.Error("there was no garbage, so the test proves nothing")
				}
				st.awaitRepair()
			})
		})
	}
}

func TestAServerThatOnlySeemsDeadKeepsItsLogAndFiles(t *testing.T) {
	for name, c := range map[string]struct {
		holdUp func(*stage) (heal func())
		fenced bool
	}{
		"its commits are lost":           {func(st *stage) func() { return st.always(world.Lose, step(st.owner.Host, "catalog.swap", nil)) }, false},
		"it is cut off from the catalog": {func(st *stage) func() { return st.sever(hostsOf(st.owner), hostsOf(st.cataloger)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "in a file")
				tablet, before := st.rows(notes)[0].Location, st.incarnations()
				// Its commit is held up, so for now nothing in the catalog names its file.
				heal := all(st.sever(hostsOf(st.owner), hostsOf(st.masters...)), c.holdUp(st))
				st.inBackground(func(ctx context.Context) { _ = st.order(ctx, control.Order{Verb: control.Compact}, tablet) })
				time.Sleep(time.Second)
				st.put("z", "in the log")
				time.Sleep(2 * longAbsence)
				heal()
				time.Sleep(longAbsence)
				if fenced := st.fenced(before); len(fenced) > 0 != c.fenced {
					st.t.Errorf("%v were fenced, so this is not the case that it is meant to be", fenced)
				}
				st.owner.kill()
				st.expect("a", "in a file")
				st.expect("z", "in the log")
			})
		})
	}
}

func TestAnIncrementWhoseAnswerIsLostCountsOnceThoughItsTabletMoves(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx, row := st.within(serviceLimit), []byte("a")
		st.once(world.Lose, step(st.owner.Host, "modify", nil))
		defer st.unasked()()
		if _, err := st.admin.Table(notes).Increment(ctx, row, "f", nil, 1); !errors.Is(err, tern.ErrUnknown) {
			st.t.Errorf("the outcome is %v, and should be unknown", err)
		}
		st.must(st.admin.Move(ctx, notes, row, st.receiver.Name))
		if n, err := st.admin.Table(notes).Increment(ctx, row, "f", nil, 1); err != nil || n != 2 {
			st.t.Errorf("two increments made %d: %v", n, err)
		}
	})
}

// The one server that is left must recover the catalog, and take its own flushes'
// commits, while its buffers are full and it has more to replay than fits in them.
func TestTheCatalogIsRecoveredByAServerWhoseBuffersAreFull(t *testing.T) {
	s := calm()
	s.BufferBytes = 64 << 10
	onStage(t, s, func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.expect("a", "")
		st.expect("z", "")
		// No flush can commit now, and no recovery can begin.
		resume := all(st.masters[0].Pause(), st.masters[1].Pause())
		st.cataloger.kill()
		written := map[string]string{}
		for _, prefix := range []string{"a", "z"} {
			for i := 0; ; i++ {
				row, value := fmt.Sprint(prefix, i), noise(8<<10)
				if put(st.within(time.Second), st.admin, row, value) != nil {
					break
				}
				if written[row] = value; i > 100 {
					st.t.Fatal("the buffers take far more than their budget")
				}
			}
		}
		st.owner.kill()
		resume()
		for row, value := range written {
			st.expect(row, value)
		}
		if len(written) < 4 {
			st.t.Errorf("only %d rows were written, so the test proves nothing", len(written))
		}
	})
}

// createLate makes a table that is cut at "m". The master's first write of its rows is
// still on the way when this returns: it has given up on that, and sent another.
func (st *stage) createLate(ctx context.Context, name string) {
	late := st.once(world.Late, step(st.master.Host, "catalog.swap", nil))
	st.must(st.admin.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}, []byte("m")))
	st.await(late)
}

// The master has marked a table as being dropped, and then says nothing to etcd for a
// while. Its successor finishes the drop, and makes a new table of the same name.
func TestADeposedMastersDropSparesTheNextTableOfThatName(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		masters, err := st.registry.Masters(ctx)
		st.must(err)
		marked := st.before(
			func(s world.Step) bool {
				return s.To == st.master.Host && s.What == "txn" && s.On == "/tern/tables/"+notes
			},
			func() func() { return all(st.master.Delude(), st.Cut(hostsOf(st.master), []*world.Host{st.Etcd})) })
		stop := st.inBackground(func(ctx context.Context) { _ = st.admin.DropTable(ctx, notes) })
		st.await(marked)
		for _, m := range masters {
			if m.Name == st.master.Name {
				st.must(st.Store().Revoke(ctx, m.Lease))
			}
		}
		time.Sleep(time.Second)
		newcomer, err := st.connect(ctx)
		st.must(err)
		st.must(newcomer.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
		st.must(put(ctx, newcomer, "a", "kept"))

		defer st.master.Delude()() // So it is slow to learn that it no longer leads.
		marked.end()
		time.Sleep(longAbsence)
		stop()
		if value, err := get(st.within(time.Second), newcomer, "a"); err != nil || value != "kept" {
			st.t.Errorf("the new table has %q: %v", value, err)
		}
	})
}

func TestALateCreationRevivesNoMergedTablet(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		st.createLate(ctx, "t")
		st.must(st.admin.Table("t").Put(ctx, []byte("z"), "f", nil, []byte("kept")))
		st.must(st.admin.Merge(ctx, "t", []byte("a")))
		time.Sleep(longAbsence)
		newcomer, err := st.connect(ctx)
		st.must(err)
		if row, err := newcomer.Table("t").Get(ctx, []byte("z")); err != nil || len(row.Cells) != 1 {
			st.t.Errorf("the row is %v: %v", row, err)
		}
		st.requireCover("t")
	})
}

func TestALateCreationRevivesNoDroppedTable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx, bystander := st.within(2*serviceLimit), st.traffic.Admin().Table("t")
		st.createLate(ctx, "t")
		st.must(bystander.Put(ctx, []byte("z"), "f", nil, nil))
		st.must(st.admin.DropTable(ctx, "t"))
		time.Sleep(longAbsence)
		if _, err := bystander.Get(ctx, []byte("z")); !errors.Is(err, tern.ErrNotFound) {
			st.t.Errorf("a client that knew the table is told: %v", err)
		}
	})
}

// The rows are so large that an answer comes in many chunks, and each is lost in turn.
func TestAScanWhoseAnswerBreaksOffAnywhereIsExact(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const cells = 3
		before := st.incarnations()
		rows, value := strings.Fields("a b c m n z"), []byte(noise(200<<10))
		for _, row := range rows {
			for i := range cells {
				st.must(st.admin.Table(notes).Put(st.ctx, []byte(row), "f", []byte{byte(i)}, value))
			}
		}
		for _, options := range [][]tern.ReadOption{nil, {tern.Reverse()}} {
			for skip, struck := 0, true; struck; skip++ {
				chunk := st.lieInWait(skip, step(st.owner.Host, "read", nil), func(world.Step) (world.Fate, func()) { return world.Late, st.owner.ResetConnections })
				time.AfterFunc(time.Second/2, chunk.end) // By then the chunks before it have arrived.
				var got []string
				for row, err := range st.admin.Table(notes).Scan(st.within(serviceLimit), tern.All(), options...) {
					if st.must(err); len(row.Cells) == cells {
						got = append(got, string(row.Key))
					}
				}
				if !slices.Equal(got, rows) {
					st.t.Fatalf("with message %d lost, the whole rows are %q", skip, got)
				}
				struck = chunk.hasSprung()
				time.Sleep(time.Second)
			}
			slices.Reverse(rows)
		}
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v were fenced, so the later messages were never lost", fenced)
		}
	})
}

func TestATabletOfOneRowIsNotCutHoweverLarge(t *testing.T) {
	s := calm()
	s.tablets.TabletBytes = 64 << 10
	onStage(t, s, func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		for i := range 16 {
			st.must(st.admin.Table(notes).Put(ctx, []byte("m"), "f", []byte{byte(i)}, []byte(noise(32<<10))))
		}
		flushOnce(st, notes)
		st.tablets.Automatic = true
		st.must(st.admin.SetSettings(ctx, &st.tablets))
		time.Sleep(longAbsence)
		if st.admin.Split(ctx, notes, []byte("m")) == nil {
			st.t.Error("a tablet was cut at its own start")
		}
		if rows := st.rows(notes); len(rows) != 2 {
			st.t.Errorf("the tablets are %+v", locations(rows))
		}
	})
}

// The delete is in the log but not durable when its caller gives up. It was prepared
// while the older version was alive, so that must not be seen to expire before it lands.
func TestNoVersionComesBackWhenADeleteOutlivesItsCaller(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const name, life = "aging", time.Minute
		rule := tern.Rule{Intersection: []tern.Rule{{MaxVersions: 1}, {MaxAge: life}}}
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f", Rule: rule}}}))
		table, row := st.admin.Table(name), []byte("a")
		older, newer := tern.At(time.Now().Add(time.Second-life)), tern.At(time.Now())
		st.must(table.Apply(st.ctx, row, tern.Put("f", nil, older, nil), tern.Put("f", nil, newer, nil)))
		versions := func() (found []tern.Timestamp) {
			got, err := table.Get(st.within(serviceLimit), row)
			st.must(err)
			for _, c := range got.Cells {
				found = append(found, c.Timestamp)
			}
			return found
		}
		at := st.rows(name)[0].Location
		deletion := cell.Deletion(row, []byte("f"), nil, int64(newer), int64(newer)+1)
		request := &wire.WriteRequest{Table: at.Table, Cells: blocktest.Block([]cell.Cell{deletion}).Encode(nil, block.Fast)}

		var resume []func()
		for _, n := range st.stores {
			resume = append(resume, n.Disk().Stall())
		}
		// It is sent without terms, as the first clients did. With them, the read below would wait for it.
		if _, err := wire.Write.Call(st.within(200*time.Millisecond), st.pool, at.Owner.Addr, request); !errs.Is(err, errs.Unknown) {
			t.Errorf("a delete that could not be synced gave %v", err)
		}
		time.Sleep(4 * time.Second)
		before := versions()
		all(resume...)()
		time.Sleep(4 * time.Second)
		if after := versions(); !slices.Equal(after, []tern.Timestamp{older}) || !slices.Contains(before, older) {
			t.Errorf("the versions were %v before the delete of %v landed, and %v after", before, newer, after)
		}
	})
}

func TestATabletThatCannotBeMergedKeepsNoOtherWaiting(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const broken = "broken"
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: broken, Families: []tern.Family{{Name: "f"}}}))
		st.must(st.admin.Move(st.ctx, broken, []byte("a"), st.owner.Name))
		deepen := func(table string, flushes int) {
			for range flushes {
				st.must(st.admin.Table(table).Put(st.within(serviceLimit), []byte("a"), "f", nil, nil))
				st.must(st.admin.Flush(st.within(serviceLimit), table))
			}
		}
		deepen(broken, compaction.MaxDepth)
		time.Sleep(time.Second) // For the third copies.
		for file := range st.rows(broken)[0].Contents.Files() {
			for _, n := range st.stores {
				n.Disk().Damage(func(name string, data []byte) []byte {
					if name == storefmt.Sorted(file).String() {
						clear(data)
					}
					return data
				})
			}
		}
		deepen(broken, 2)
		deepen(notes, compaction.MaxDepth+1)
		st.eventually(10*time.Second, func(context.Context) error {
			if depth := compaction.Depth(st.rows(notes)[0].Contents); depth > compaction.MaxDepth {
				return fmt.Errorf("a sound tablet is still %d deep", depth)
			}
			return nil
		})
		if depth := compaction.Depth(st.rows(broken)[0].Contents); depth <= compaction.MaxDepth+1 {
			t.Errorf("the broken tablet is only %d deep, and so was never in the way", depth)
		}
		st.must(st.admin.DropTable(st.ctx, broken))
	})
}
