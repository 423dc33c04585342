package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// onLostCommits makes commits that only two storage nodes get, and loses those two and the catalog's server. Row "a" is then
// written, by a server that does not know. The scenario is given the step by which a person accepts the loss.
func onLostCommits(t *testing.T, commit func(*stage), scenario func(st *stage, accept func())) {
	onLostCommitsIn(t, calm(), func(*stage) {}, commit, scenario)
}

// onLostCommitsIn also takes a step whose commits are not lost.
func onLostCommitsIn(t *testing.T, s setting, before, commit func(*stage), scenario func(st *stage, accept func())) {
	s.Stores = 7
	onStage(t, s, func(st *stage) {
		st.put("c", "before")
		before(st)
		lagging, lost := st.holdersOfTheCatalogsLog()
		time.Sleep(time.Second)

		heal := st.Cut(hostsOf(st.cataloger), hostsOf(lagging))
		commit(st)
		st.expect("c", "before") // So the client knows where the tablet is.
		st.expect("a", "")
		st.loseWithTheCataloger(lost, heal)
		if s.capacity == 0 { // Full disks take no write.
			st.put("a", "while in doubt")
		}
		time.Sleep(10 * time.Second)
		scenario(st, func() {
			st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
		})
	})
}

func moveNotes(st *stage) {
	st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
}

// B24. The catalog forgets that the tablet has left, and so leads to another log than the one that has the writes.
func TestBugAnAcceptedLossOfTheCatalogsLogKeepsWhatServersHold(t *testing.T) {
	split := func(st *stage) { st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b"))) }
	for name, commit := range map[string]func(*stage){
		"a move":             moveNotes,
		"a split and a move": func(st *stage) { split(st); moveNotes(st) },
		"a merge":            func(st *stage) { st.must(st.admin.Merge(st.within(serviceLimit), notes, []byte("a"))) },
	} {
		t.Run(name, func(t *testing.T) {
			onLostCommits(t, commit, func(st *stage, accept func()) {
				accept()
				st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a2", "after") })
				time.Sleep(20 * time.Second) // For the collector.
				for _, n := range st.servers {
					n.kill()()
				}
				st.expect("a", "while in doubt")
				st.expect("a2", "after")
				st.expect("c", "before")
				st.requireCover(notes)
			})
		})
	}
}

// B24. Nobody who runs knows of the lost commit, though the receiver's log is sound.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersClaim(t *testing.T) {
	onLostCommits(t, moveNotes, func(st *stage, accept func()) {
		st.receiver.kill()()
		accept()
		st.expect("a", "while in doubt")
	})
}

// B24. The lost commits are those that made a table, so the catalog has no row of it at all.
func TestBugAnAcceptedLossOfTheCatalogsLogKeepsANewTable(t *testing.T) {
	rows := [][]byte{[]byte("a"), []byte("z")}
	create := func(st *stage) {
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}, []byte("m")))
		for _, row := range rows {
			st.must(st.admin.Move(st.within(serviceLimit), "new", row, st.receiver.Name))
			st.must(st.admin.Table("new").Put(st.within(serviceLimit), row, "f", nil, row))
		}
	}
	onLostCommits(t, create, func(st *stage, accept func()) {
		accept()
		st.expect("c", "before")
		for _, row := range rows {
			found, err := st.admin.Table("new").Get(st.within(serviceLimit), row)
			if st.must(err); len(found.Cells) != 1 {
				t.Errorf("row %s of the new table has %d cells", row, len(found.Cells))
			}
		}
		st.requireCover("new")
	})
}

// B24. The master that has asked the servers for their rows dies before the catalog can take them.
func TestBugAnAcceptedLossOfTheCatalogsLogOutlivesItsMaster(t *testing.T) {
	onLostCommits(t, moveNotes, func(st *stage, accept func()) {
		heal := st.always(world.Lose, step(nil, string(control.Open), nil))
		accept()
		st.killMasters()()
		heal()
		st.expect("a", "while in doubt")
		st.expect("c", "before")
	})
}

// B24. The lost commit is a flush, and its server has trimmed its log and died without another write to that tablet.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersFlush(t *testing.T) {
	flush := func(st *stage) {
		st.put("z", "flushed")
		oldRecordsWrite(st)
		st.must(st.admin.Table(notes).Delete(st.within(serviceLimit), []byte("a")))
		for _, row := range st.rows(notes) {
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, row.Location))
		}
		time.Sleep(1100 * time.Millisecond) // For the trim.
	}
	onLostCommitsIn(t, oldRecordsSetting(), func(*stage) {}, flush, func(st *stage, accept func()) {
		st.owner.kill()()
		accept()
		st.expect("z", "flushed")
	})
}

// B24. The lost commit is a compaction, whose inputs have been deleted. Its server has not written to the tablet since.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsADeadServersCompaction(t *testing.T) {
	flush := func(st *stage) {
		for _, row := range []string{"y", "z"} {
			st.put(row, "flushed")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("x")))
	}
	compact := func(st *stage) {
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		time.Sleep(1500 * time.Millisecond) // For the collector.
	}
	onLostCommitsIn(t, calm(), flush, compact, func(st *stage, accept func()) {
		st.owner.kill()()
		accept()
		st.expect("y", "flushed")
		st.expect("z", "flushed")
	})
}

// fillAfterNotes writes row "z" into a segment that is then closed, and fills the storage nodes.
func fillAfterNotes(st *stage) {
	st.createBulk()
	st.put("z", "flushed")
	oldRecordsWrite(st)
	st.must(st.admin.Table(notes).Delete(st.within(serviceLimit), []byte("a")))
	for i, refused := 0, 0; refused < 5; i++ {
		if refused++; st.putBulk(st.within(2*time.Second), st.receiver, i, 32<<10) == nil {
			refused = 0
		}
		time.Sleep(time.Duration(refused) * time.Second) // A trim may make room again.
	}
}

// B24. While the storage nodes were full, a server trimmed its log without logging its rows again.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsAFlushOnFullDisks(t *testing.T) {
	s := oldRecordsSetting()
	s.capacity = 9 << 20 // All but one of those are its reserve.
	flush := func(st *stage) {
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(1100 * time.Millisecond) // For the trim.
	}
	onLostCommitsIn(t, s, fillAfterNotes, flush, func(st *stage, accept func()) {
		st.owner.kill()()
		// The lost nodes' volumes need others with room.
		st.stores = append(st.stores, st.addNodes("spare", 3, func(ctx context.Context, p clustertest.Parts, on *world.Process) error {
			return st.runStore(ctx, p, on, calm())
		})...)
		accept()
		st.expect("z", "flushed")
	})
}

// loseCommitsToAHole runs a step whose commits are then destroyed in a closed segment, and kills the catalog's server.
func (st *stage) loseCommitsToAHole(commit func()) {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
	commit()
	writer := roots[0].Location.Owner.Incarnation
	for i := 0; len(st.segmentsOf(writer, ids.CatalogGroup)) == 1; i++ { // The rows of a table with long keys fill a segment.
		var cuts [][]byte
		for range 100 {
			cuts = append(cuts, []byte(noise(2000)))
		}
		schema := tern.Schema{Name: fmt.Sprint("filler", i), Families: []tern.Family{{Name: "f"}}}
		st.must(st.admin.CreateTable(st.within(serviceLimit), schema, cuts...))
	}
	time.Sleep(3 * time.Second)
	st.zeroEverywhere(st.segmentsOf(writer, ids.CatalogGroup)[0].File, 0)
	st.cataloger.kill()()
	time.Sleep(10 * time.Second)
}

// B24. A recovery worker already has the catalog's tablet when the loss is accepted, and is stuck at the hole.
func TestBugAHoleThatAnHeirIsStuckAtStrandsAMovedTablet(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.loseCommitsToAHole(func() {
			moveNotes(st)
			st.put("a", "moved")
		})
		st.must(st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name))
		time.Sleep(10 * time.Second)
		for _, n := range st.servers {
			n.kill()()
		}
		st.expect("a", "moved")
	})
}

// B24. A server dies as its compaction is committed, and the inputs are deleted before any recovery worker has the row.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsALastCompaction(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		for _, row := range []string{"y", "z"} {
			st.put(row, "flushed")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name)) // A dead owner's own files would be kept.
		var allowWorkers func()
		st.loseCommitsToAHole(func() {
			allowWorkers = st.always(world.Lose, step(nil, string(control.Open), nil))
			last := st.rows(notes)[1].Location
			killed := st.before(func(s world.Step) bool { return s.What == "sync" && strings.HasSuffix(s.On, ".log1") }, st.receiver.kill)
			_ = st.order(st.within(time.Second), control.Order{Verb: control.Compact}, last)
			st.await(killed)
			time.Sleep(lapse + 10*time.Second) // For the seal and the collector.
		})
		allowWorkers()
		time.Sleep(10 * time.Second)
		st.must(st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name))
		st.expect("y", "flushed")
	})
}

// withoutSpare is a storage node's way to etcd, on which it says nothing of its reserve once it is full.
type withoutSpare struct{ kv.Store }

var maxWriteField = regexp.MustCompile(`,"MaxWrite":\d+`)

func (w withoutSpare) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	ops = slices.Clone(ops)
	for i, op := range ops {
		if bytes.Contains(op.Value, []byte(`"Full":true`)) {
			ops[i].Value = maxWriteField.ReplaceAll(op.Value, nil)
		}
	}
	return w.Store.Txn(ctx, conditions, ops...)
}

// B24. Not even the reserves had room for the row of a flush, and its server trimmed its log all the same.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsAFlushThatNoLogHadRoomFor(t *testing.T) {
	s := oldRecordsSetting()
	s.capacity, s.noSpare = 9<<20, true
	onStage(t, s, func(st *stage) {
		st.put("z", "flushed")
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		first := st.segmentsOf(st.rows(notes)[1].Owner.Incarnation, ids.DataGroup)[0]
		fillAfterNotes(st)
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.eventually(serviceLimit, func(context.Context) error {
			if st.segmentsOf(first.File.Writer, ids.DataGroup)[0].File == first.File {
				return errors.New("the log has not been trimmed")
			}
			return nil
		})
		segments := st.segmentsOf(roots[0].Location.Owner.Incarnation, ids.CatalogGroup)
		restart := []func(){st.owner.kill(), st.cataloger.kill()}
		st.zeroEverywhere(segments[len(segments)-1].File, 0)
		all(restart...)()
		time.Sleep(lapse + 10*time.Second)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
		st.expect("z", "flushed")
	})
}

// The end of the catalog's log is lost with two storage nodes, and a person accepts that, as docs/operating/storage.md says to.
// It had one record: a flush by a server that has come to no harm. That server then takes a write. Its next commit
// is a conflict, so it forgets the tablet, with that write in it, and stays the tablet's owner in the catalog.
func TestBugAnAcceptedLossOfTheCatalogsLogStrandsLiveTablets(t *testing.T) {
	testkit.Slow(t)
	s := calm()
	s.Stores, s.LogBytes = 7, 256<<10
	onStage(t, s, func(st *stage) {
		st.put("a", "before")
		lagging, lost := st.holdersOfTheCatalogsLog()
		time.Sleep(time.Second)

		heal := st.Cut(hostsOf(st.cataloger), hostsOf(lagging))
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.loseWithTheCataloger(lost, heal)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
		time.Sleep(10 * time.Second)

		st.put("b", "acknowledged after the loss")
		time.Sleep(3 * time.Minute) // An idle tablet is flushed after a minute.
		if _, err := get(st.within(serviceLimit), st.admin, "b"); err != nil {
			t.Errorf("the tablet is not served: %v", err)
		}

		// The server's other tablets go on, so its log rolls and is trimmed. Then a person restarts it.
		for range 20 {
			st.put("z", noise(32<<10))
		}
		st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, st.rows(notes)[1].Location))
		time.Sleep(5 * time.Second)
		st.owner.kill()()
		st.expect("b", "acknowledged after the loss")
	})
}

// The rows of a table of 600 tablets are made by two calls, and the catalog's log is lost from the second on.
func TestBugAnAcceptedLossOfHalfANewTableStopsAllTables(t *testing.T) {
	s := calm()
	s.Stores = 7
	onStage(t, s, func(st *stage) {
		st.put("c", "before")
		lagging, lost := st.holdersOfTheCatalogsLog()
		time.Sleep(time.Second)

		var begun atomic.Bool
		var heal func()
		cut := make(chan struct{})
		stop := st.Intercept(func(s world.Step) world.Fate {
			switch {
			case s.Host != st.master.Host || s.To != st.cataloger.Host:
			case s.What == string(catalog.Swap) && !begun.Swap(true):
				time.AfterFunc(200*time.Millisecond, func() { heal = st.Cut(hostsOf(st.cataloger), hostsOf(lagging)); close(cut) })
			case begun.Load():
				<-cut
			}
			return world.Proceed
		})
		var cuts [][]byte
		for i := 1; i < 600; i++ {
			cuts = append(cuts, fmt.Appendf(nil, "%03d", i))
		}
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}, cuts...))
		stop()
		ends := [][]byte{[]byte("000"), []byte("599")}
		for _, row := range ends {
			st.must(st.admin.Move(st.within(serviceLimit), "new", row, st.receiver.Name))
			st.must(st.admin.Table("new").Put(st.within(serviceLimit), row, "f", nil, row))
		}

		st.loseWithTheCataloger(lost, heal)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })

		st.expect("c", "before")
		found, err := st.admin.Table("new").GetMany(st.within(serviceLimit), ends)
		if st.must(err); len(found) != len(ends) {
			t.Errorf("the new table has %d of its %d rows", len(found), len(ends))
		}
		st.requireCover("new")
	})
}

// flushCatalog leaves no commit that only the catalog's log has.
func (st *stage) flushCatalog() {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
}

// acceptLossOfTheCatalogsLog destroys the open segment of that log, kills its server and some others, and accepts the loss.
func (st *stage) acceptLossOfTheCatalogsLog(alsoKill []*node, beforeRestart func()) {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	segments := st.segmentsOf(roots[0].Location.Owner.Incarnation, ids.CatalogGroup)
	restart := []func(){st.cataloger.kill()}
	for _, n := range alsoKill {
		restart = append(restart, n.kill())
	}
	st.zeroEverywhere(segments[len(segments)-1].File, 0)
	beforeRestart()
	all(restart...)()
	time.Sleep(lapse + 10*time.Second)
	st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, st.cataloger.Name) })
}

// B24. A tablet leaves its server, which then trims its log. No other server has logged the row by then.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsATabletThatLeft(t *testing.T) {
	for name, leave := range map[string]func(*stage){
		"a release": func(st *stage) {
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Release}, st.rows(notes)[1].Location))
		},
		"a handover whose receiver dies": func(st *stage) {
			killed := st.before(func(s world.Step) bool { return s.What == "sync" && strings.HasSuffix(s.On, ".log1") }, st.receiver.kill)
			_ = st.admin.Move(st.within(time.Second), notes, []byte("z"), st.receiver.Name)
			st.await(killed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, oldRecordsSetting(), func(st *stage) {
				st.put("z", "flushed")
				oldRecordsWrite(st)
				st.flushCatalog()
				rows := st.rows(notes)
				first := st.segmentsOf(rows[1].Owner.Incarnation, ids.DataGroup)[0]
				allowWorkers := st.always(world.Lose, func(s world.Step) bool {
					return s.What == string(control.Open) && slices.ContainsFunc(st.masters, func(n *node) bool { return n.Host == s.Host })
				})
				leave(st)
				st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, rows[0].Location))
				time.Sleep(5 * time.Second)
				if st.segmentsOf(first.File.Writer, ids.DataGroup)[0].File == first.File {
					t.Fatal("the log has not been trimmed")
				}
				st.acceptLossOfTheCatalogsLog(nil, allowWorkers)
				st.expect("z", "flushed")
			})
		})
	}
}

// B24. The dead server's log is deleted before the rows of its recovery are durable in the recovery workers' logs.
func TestBugAnAcceptedLossOfTheCatalogsLogForgetsARecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "recovered")
		st.flushCatalog()
		dead := st.rows(notes)[1].Owner.Incarnation
		mend := st.always(world.Late, func(s world.Step) bool { return s.What == "pwrite" && strings.HasSuffix(s.On, ".log0") })
		st.owner.kill()
		st.awaitWorkers()
		time.Sleep(5 * time.Second) // Less than world.Lateness.
		if len(st.segmentsOf(dead, ids.DataGroup)) > 0 {
			t.Fatal("the dead server's log has not been deleted")
		}
		st.acceptLossOfTheCatalogsLog([]*node{st.receiver}, mend)
		st.expect("z", "recovered")
	})
}

// Full disks are freed by a drop, though every trim and every delete must first have the catalog flushed.
func TestADropFreesDisksThatHaveNoRoomForRows(t *testing.T) {
	s := oldRecordsSetting()
	s.capacity, s.noSpare = 16<<20, true
	onStage(t, s, func(st *stage) {
		fillAfterNotes(st)
		st.receiver.kill()()
		time.Sleep(time.Minute)
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.DropTable(ctx, bulk) })
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z2", "after") })
		st.expect("z", "flushed")
	})
}

// holdersOfTheCatalogsLog returns the three storage nodes of its last segment.
func (st *stage) holdersOfTheCatalogsLog() (first *node, others []*node) {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	segments, err := wal.Segments(st.ctx, st.registry, ids.Log{Writer: roots[0].Location.Owner.Incarnation, Group: ids.CatalogGroup})
	st.must(err)
	holders := segments[len(segments)-1].Holders
	return st.named(holders[0].Name), []*node{st.named(holders[1].Name), st.named(holders[2].Name)}
}

// loseWithTheCataloger restarts the catalog's server while two holders of its log lose their disks, and forgets those.
func (st *stage) loseWithTheCataloger(lost []*node, heal func()) {
	st.cataloger.ResetConnections()
	restart := st.cataloger.kill()
	for _, n := range lost {
		n.kill()
		n.SwapDisk(disk.NewMemory())
	}
	heal()
	restart()
	time.Sleep(10 * time.Second)
	for _, n := range lost {
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetStore(ctx, n.Name) })
	}
}
