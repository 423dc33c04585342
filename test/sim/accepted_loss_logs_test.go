package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/test/sim/world"
)

// zeroEverywhere damages every copy of a file, from a share of its length on.
func (st *stage) zeroEverywhere(file ids.File, from float64) {
	for _, store := range st.stores {
		store.Disk().Damage(func(name string, data []byte) []byte {
			if parsed, ours := storefmt.ParseName(name); ours && parsed.File == file {
				data = slices.Clone(data)
				clear(data[int(from*float64(len(data))):])
			}
			return data
		})
	}
}

func (st *stage) segmentsOf(writer ids.Incarnation, group ids.TabletGroup) []wal.Segment {
	segments, err := st.registry.Segments(st.ctx, ids.Log{Writer: writer, Group: group})
	st.must(err)
	return segments
}

// The second half of a segment in the middle of a log has no copy. Only a person gives that up, and nothing else is lost.
func TestBugAHoleInALogLeavesNoWayBack(t *testing.T) {
	t.Run("every copy is damaged", func(t *testing.T) { holeInALog(t, false) })
	t.Run("one is on a node that is gone", func(t *testing.T) { holeInALog(t, true) })
}

func holeInALog(t *testing.T, nodeGone bool) {
	s := calm()
	s.rate, s.LogBytes = 1, 1<<20
	onStage(t, s, func(st *stage) {
		writer := st.rows(notes)[0].Owner.Incarnation
		st.put("a", "before")
		for i := 0; len(st.segmentsOf(writer, ids.DataGroup)) < 3; i++ {
			st.put(fmt.Sprint("b", i), noise(4<<10))
		}
		st.put("c", "after")
		st.put("z", "after")
		time.Sleep(3 * time.Second) // For the third copy.
		st.zeroEverywhere(st.segmentsOf(writer, ids.DataGroup)[1].File, 0.5)
		if nodeGone {
			defer st.stores[0].kill()()
		}
		st.owner.kill()()
		time.Sleep(serviceLimit)
		if value, err := get(st.within(5*time.Second), st.admin, "a"); err == nil {
			st.t.Errorf("a tablet with a hole in its log answers %q", value)
		}
		if nodeGone {
			if st.admin.AcceptLoss(st.within(serviceLimit), st.owner.Name) == nil {
				st.t.Error("records were given up that a node which is away might have")
			}
			st.must(st.admin.ForgetStore(st.within(serviceLimit), st.stores[0].Name))
			time.Sleep(time.Second)
		}
		st.must(st.admin.AcceptLoss(st.within(serviceLimit), st.owner.Name))
		st.expect("a", "before")
		st.expect("c", "after")
		st.expect("z", "after")
	})
}

// holeInTheCatalogsLog kills the catalog's server, whose first segment has no copy. The notes a, d and z have been written.
func (st *stage) holeInTheCatalogsLog() {
	roots, err := st.registry.Roots(st.ctx)
	st.must(err)
	st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, roots[0].Location))
	writer := roots[0].Location.Owner.Incarnation
	roll := func() { // The rows of a table with long keys fill a segment.
		for n := len(st.segmentsOf(writer, ids.CatalogGroup)); len(st.segmentsOf(writer, ids.CatalogGroup)) == n; {
			var cuts [][]byte
			for range 100 {
				cuts = append(cuts, []byte(noise(2000)))
			}
			name := fmt.Sprint("filler", time.Now().UnixMilli())
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}, cuts...))
		}
	}
	st.put("a", "flushed")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("c")))
	roll()
	st.put("d", "flushed later")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	st.put("z", "logged")
	time.Sleep(3 * time.Second)
	st.zeroEverywhere(st.segmentsOf(writer, ids.CatalogGroup)[0].File, 0)
	st.cataloger.kill()()
	time.Sleep(serviceLimit)
}

// The hole has the commits of a flush and a split. The running servers' rows take their place.
func TestBugAHoleInTheCatalogsLogLeavesNoWayBack(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.holeInTheCatalogsLog()
		st.must(st.admin.AcceptLoss(st.within(serviceLimit), st.cataloger.Name))
		st.expect("a", "flushed")
		st.expect("d", "flushed later")
		st.expect("z", "logged")
	})
}

// Once the tables whose rows it had are dropped, the file must leave the catalog, or that could never be compacted again.
func TestALostFileLeavesTheCatalogWithItsTables(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		root := func() catalog.Row {
			roots, err := st.registry.Roots(st.ctx)
			st.must(err)
			row, err := catalog.Decode[catalog.Row](roots[0].Stored)
			st.must(err)
			return row
		}
		create := func(name string) {
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		}
		flush := func() {
			st.must(st.order(st.within(serviceLimit), control.Order{Verb: control.Flush}, root().Location))
		}
		flush()
		sound := len(root().Contents.Slices)
		for _, name := range []string{"one", "two", "three"} {
			create(name)
		}
		flush()
		lost := root().Contents.Slices[sound].Section.File
		create("later")
		st.put("a", "kept")
		st.must(st.admin.Table("later").Put(st.within(serviceLimit), []byte("a"), "f", nil, []byte("kept")))
		st.zeroEverywhere(lost, 0)
		st.cataloger.kill()()
		st.owner.kill()()
		st.expect("a", "kept") // Tables that have no row in that file are recovered meanwhile.
		for _, name := range []string{"two", "three", "one"} {
			st.must(st.admin.DropTable(st.within(serviceLimit), name))
		}
		if slices.Contains(slices.Collect(root().Contents.Files()), lost) {
			st.t.Error("the catalog still needs the lost file")
		}
		st.expect("a", "kept")
		if row, err := st.admin.Table("later").Get(st.within(serviceLimit), []byte("a")); err != nil || len(row.Cells) != 1 {
			st.t.Errorf("a later table has %v, %v", row, err)
		}
	})
}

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
