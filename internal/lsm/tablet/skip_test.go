package tablet

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestALimitSkipsTheRestOfAColumnOrRowInEveryLayer(t *testing.T) {
	const versions = 30_000
	r := newRig(t, 1<<20)
	tablet := Open(r.env, keys.Range{}, Contents{})
	for layer := range int64(3) {
		for ts := layer; ts < versions; ts += 3 {
			r.apply(tablet, put("r1", "f", "a", ts, "value"), put("r1", "f", "b", ts, "value"), put("r2", "f", "a", ts, "value"))
		}
		switch layer {
		case 0:
			r.flush(tablet)
		case 1:
			r.pack(tablet, r.pos|1)
		}
	}
	for _, c := range []struct {
		op    filter.Op
		cells int
	}{{filter.ColumnLimit, 6}, {filter.RowLimit, 4}} {
		for _, reverse := range []bool{false, true} {
			v, stats, got := tablet.View(Latest), new(sstable.ReadStats), 0
			wanted := (&filter.Tree{Op: c.op, Count: 2}).Bounds()
			r.each(v.Scan(t.Context(), everything, ScanOptions{Reverse: reverse, Wanted: wanted, Stats: stats}), func(one *cell.Cell) {
				if one.Timestamp != int64(versions-1-got%2) {
					t.Fatalf("%+v: cell %d has the timestamp %d", c, got, one.Timestamp)
				}
				got++
			})
			if blocks := stats.Blocks.Load(); got != c.cells || blocks > 8 || v.MemtableCells() > versions*2/3 {
				t.Errorf("%+v, reverse %v: got %d cells, from %d blocks and %d cells of memtables", c, reverse, got, blocks, v.MemtableCells())
			}
			v.Close()
		}
	}
}

func TestScansStartAfterTheDeletedHeadOfAQueueUntilAPutEndsTheGap(t *testing.T) {
	const deleted = 2 * defaultGapCells
	r := newRig(t, 1<<20)
	r.env.gapCells = defaultGapCells
	tablet := Open(r.env, keys.Range{}, Contents{})
	row := func(n int) string { return fmt.Sprintf("%05d", n) }
	for n := range deleted + 10 {
		r.apply(tablet, put(row(n), "f", "", 1, "job"))
	}
	for n := range deleted {
		r.apply(tablet, cell.Cell{Row: []byte(row(n)), Kind: cell.DeleteRow})
	}
	head := func(v *View, want int, cheap bool) {
		t.Helper()
		defer v.Close()
		if got := r.scan(v, everything, false)[0].Row; string(got) != row(want) || cheap != (v.MemtableCells() < defaultGapCells) {
			t.Errorf("the first row is %s, after %d cells; want %s", got, v.MemtableCells(), row(want))
		}
	}
	r.apply(tablet, put(row(1500), "f", "", 1, "not yet durable"))
	head(tablet.View(r.pos-1), deleted, false)
	head(tablet.View(r.pos), 1500, false)
	head(tablet.View(r.pos), 1500, true)
	head(tablet.View(0), int(tablet.durable)-deleted-10, false) // It lacks the last deletes.

	r.apply(tablet, cell.Cell{Row: []byte(row(1500)), Kind: cell.DeleteRow})
	tablet.Install(tablet.Contents(), nil)
	before := tablet.View(r.pos)
	r.apply(tablet, put(row(1200), "f", "", 1, "while a scan runs"))
	head(before, deleted, false)
	head(tablet.View(r.pos), 1200, false)
	r.apply(tablet, put(row(3), "f", "", 1, "into the gap"))
	head(tablet.View(r.pos), 3, false)
}

func TestAMultiGetOpensEachBlockOnce(t *testing.T) {
	r := newRig(t, 0)
	tablet := Open(r.env, keys.Range{}, Contents{})
	var set keys.Set
	for n := range 300 {
		c := put(fmt.Sprintf("%05d", n), "f", "", 1, fmt.Sprint("value ", n))
		if r.apply(tablet, c); n%10 == 0 {
			set = append(set, keys.Single(c.Row))
		}
	}
	r.flush(tablet)
	v := tablet.View(Latest)
	defer v.Close()
	cells, opened := v.Scan(t.Context(), set, ScanOptions{Once: true}), map[block.Identity]bool{}
	defer cells.Close()
	for s, err := range block.Spans(cells) {
		r.check(err)
		opened[s.Block.Identity()] = true
	}
	if len(opened) != 1 {
		t.Errorf("the one block was opened %d times", len(opened))
	}
}

func TestTheBlocksOfAWideRowInSeveralLayersAreSentAsStored(t *testing.T) {
	const versions = 3000
	r := newRig(t, 1<<20)
	tablet := Open(r.env, keys.Range{}, Contents{})
	for ts := range int64(versions) {
		if r.apply(tablet, put("r", "f", "a", ts, fmt.Sprint(ts)), put("r", "f", "b", ts, fmt.Sprint(ts))); ts%500 == 499 {
			r.flush(tablet)
		}
	}
	v := tablet.View(Latest)
	defer v.Close()
	s := r.answer(v, &wire.ReadRequest{Ranges: everything, Keeps: wire.MaxKeeps, Filter: &filter.Tree{Op: filter.TimeRange, Until: versions}})
	if len(s.answer) != 2*versions || s.named != versions/500 {
		t.Errorf("got %d cells, and %d parts that named an earlier block", len(s.answer), s.named)
	}
}

func TestAReadOfSomeColumnsOfAWideRowTakesOnlyThoseFromEachLayer(t *testing.T) {
	const width = 400
	random, narrowed := testkit.Rand(t), 0
	name := func() (family, qualifier string) {
		return []string{"f", "ff"}[random.IntN(2)], fmt.Sprintf("%03d", random.IntN(width))
	}
	for trial := range 40 {
		r := newRig(t, 1<<20)
		tablet := Open(r.env, keys.Range{}, Contents{})
		for layer := range 4 {
			for range random.IntN(width) {
				var cells []cell.Cell
				for n, row := random.IntN(4), fmt.Sprint("r", random.IntN(3)); n >= 0; n-- {
					family, qualifier := name()
					if cells = append(cells, put(row, family, qualifier, random.Int64N(2), fmt.Sprint(layer))); trial%2 == 1 && random.IntN(300) == 0 {
						cells = append(cells, cell.Cell{Row: []byte(row), Family: []byte(family), Kind: cell.DeleteFamily})
					}
				}
				r.apply(tablet, cells...)
			}
			if layer < 2 {
				r.flush(tablet)
			} else if layer == 2 {
				r.pack(tablet, r.pos|1)
			}
		}
		v := tablet.View(Latest)
		for range 10 {
			family, qualifier := name()
			start := cell.ColumnKey([]byte(family), []byte(qualifier))
			wanted := cell.Bounds{Until: cell.Forever, Columns: []keys.Range{keys.Prefix(start[:len(start)-1]), {Start: start}, {End: start}}[random.IntN(3)]}
			outside := func(c cell.Cell) bool { return !wanted.Columns.Contains(cell.ColumnKey(c.Family, c.Qualifier)) }
			set := []keys.Set{everything, {keys.Single([]byte("r1"))}}[random.IntN(2)]
			var got []cell.Cell
			r.each(v.Scan(t.Context(), set, ScanOptions{Wanted: &wanted}), func(c *cell.Cell) { got = append(got, c.Clone()) })
			if !slices.ContainsFunc(got, outside) {
				narrowed++
			}
			if got, want := slices.DeleteFunc(got, outside), slices.DeleteFunc(r.scan(v, set, false), outside); !slices.EqualFunc(got, want, blocktest.Equal) {
				t.Fatalf("columns %v of %v: got %d cells that are not the %d of the whole scan", wanted.Columns, set, len(got), len(want))
			}
		}
		v.Close()
	}
	if narrowed < 20 {
		t.Errorf("only %d reads yielded nothing but their columns", narrowed)
	}
}
