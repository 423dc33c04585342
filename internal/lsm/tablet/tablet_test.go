package tablet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func (r *rig) open(rule schema.Rule) *Tablet {
	return Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f", Rule: rule}}})
}

func (r *rig) expectTimestamps(t *Tablet, upTo ids.Position, want ...int64) {
	r.Helper()
	v := t.View(upTo)
	defer v.Close()
	var got []int64
	for _, c := range r.scan(v, everything, false) {
		got = append(got, c.Timestamp)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("got timestamps %v, want %v", got, want)
	}
}

// deleteFrom applies a prepared delete. Closing the view stands for its fsync.
func (r *rig) deleteFrom(t *Tablet, from int64) *View {
	v := t.View(Latest)
	prepared, err := v.Prepare(r.Context(), []cell.Cell{cell.Deletion([]byte("r"), []byte("f"), nil, from, cell.Forever)})
	r.check(err)
	r.apply(t, prepared...)
	return v
}

var newestOrRecent = schema.Rule{Intersection: []schema.Rule{{MaxVersions: 1}, {MaxAge: time.Millisecond}}}

func TestPushedOutVersionDoesNotReturn(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxVersions: 1})
	r.apply(tab, put("r", "f", "", 1, ""))
	r.flush(tab)
	r.apply(tab, put("r", "f", "", 2, ""))
	r.deleteFrom(tab, 2).Close()
	r.expectTimestamps(tab, Latest)
}

func TestCompactionSparesWhatANewerDeletePromoted(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(newestOrRecent)
	r.apply(tab, put("r", "f", "", 1, ""), put("r", "f", "", 2, ""))
	r.flush(tab)
	r.deleteFrom(tab, 2).Close()
	r.horizon.Store(5000)
	r.compact(tab, 0, 1)
	r.expectTimestamps(tab, Latest, 1)
}

func TestJoinDoesNotLendOneSideTheOthersHorizon(t *testing.T) {
	for _, compacting := range []bool{false, true} {
		r := newRig(t, 1<<20)
		empty := Contents{Families: schema.Families{{Name: "f", Rule: newestOrRecent}}}
		left, right := Open(r.env, keys.Range{End: []byte("m")}, empty), Open(r.env, keys.Range{Start: []byte("m")}, empty)
		r.apply(right, put("r", "f", "", 1, ""), put("r", "f", "", 2, ""))
		r.flush(right)
		r.deleteFrom(right, 2).Close()
		r.horizon.Store(5000)
		r.apply(left, put("a", "f", "", 7, ""))
		left.Horizon()
		r.flush(left)
		r.flush(right)
		v := left.View(Latest)
		done, err := v.Compact(t.Context(), Job{From: 0, To: 1}, r.create())
		r.check(err)
		v.Close()
		c, ok := Join(left.Contents(), right.Contents())
		if compacting {
			c, ok = c.WithCompacted(keys.Range{}, done)
		}
		if !ok {
			t.Fatal("refused")
		}
		joined := Open(r.env, keys.Range{}, c)
		r.compact(joined, 0, 2) // All but the delete.
		r.expectTimestamps(joined, Latest, 7, 1)
	}
}

func TestHorizonWaitsForAPreparedWrite(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(newestOrRecent)
	r.apply(tab, put("r", "f", "", 1, ""), put("r", "f", "", 2, ""))
	first := r.deleteFrom(tab, 2)
	r.horizon.Store(5000)
	r.expectTimestamps(tab, 1, 2, 1) // Were 1 hidden now, it would come back with the delete.
	second := r.deleteFrom(tab, 9)
	first.Close()
	r.horizon.Store(6000)
	if h := tab.Horizon(); h != 5000 {
		t.Fatalf("the horizon is %d; overlapping writes should let it reach 5000 and no further", h)
	}
	second.Close()
	r.expectTimestamps(tab, Latest, 1)
}

func TestCompactionThatOutlivedItsEraIsRefused(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxAge: time.Millisecond})
	r.apply(tab, put("r", "f", "", 1, ""))
	r.flush(tab)
	forever := tab.Contents().WithFamilies(schema.Families{{Name: "f"}}, tab.Horizon())
	r.horizon.Store(5000) // While that is being committed.
	v := tab.View(Latest)
	defer v.Close()
	done, err := v.Compact(t.Context(), Job{From: 0, To: 1}, r.create())
	r.check(err)
	if _, ok := forever.WithCompacted(tab.r, done); ok {
		t.Fatal("a cell was dropped under a rule that had ended")
	}
}

func TestExpiredSlicesAreDroppedUnlessTheyHideSomething(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxAge: time.Millisecond})
	for _, c := range []cell.Cell{
		put("r", "f", "", 1, ""), put("r", "f", "", 9000, ""), {Row: []byte("r"), Kind: cell.DeleteRow}, put("r", "f", "", 2, ""),
	} {
		r.apply(tab, c)
		r.flush(tab)
	}
	for horizon, want := range map[int64]int{0: 4, 5000: 2, 20000: 0} {
		if c, dropped := tab.Contents().WithoutExpired(horizon); len(c.Slices) != want || dropped != (want < 4) {
			t.Errorf("at %d, %d slices are left (%v), want %d", horizon, len(c.Slices), dropped, want)
		}
	}
}

func TestCutsAreEven(t *testing.T) {
	const rows = 60_000
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{})
	for i := range rows {
		r.applyTidy(tab, put(fmt.Sprintf("%05d", i*7919%rows), "f", "", 1, fmt.Sprint(i*i)))
		if i == rows/2 {
			r.flush(tab)
		}
	}
	half := keys.Range{Start: []byte("30000")}
	tab = tab.Split([]keys.Range{half}, []Contents{tab.Contents().Restrict(half)})[0]
	v := tab.View(Latest)
	defer v.Close()
	cuts, err := v.Cuts(t.Context(), 2)
	r.check(err)
	if len(cuts) != 2 {
		t.Fatalf("got %d cuts, want 2", len(cuts))
	}
	for i, cut := range cuts {
		near := keys.Range{Start: fmt.Append(nil, 38000+10000*i), End: fmt.Append(nil, 42000+10000*i)}
		if !near.Contains(cut) {
			t.Errorf("cut %d is at %s", i, cut)
		}
	}
}

func (r *rig) applyTidy(t *Tablet, cells ...cell.Cell) {
	if r.apply(t, cells...) {
		t.Tidy(r.pos - 1)
	}
}

func TestMillionCellRowIsStreamed(t *testing.T) {
	const cells, layers, batch = 1_000_000, 4, 1000
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxVersions: 1})
	r.apply(tab, put("a", "f", "", 1, ""), put("z", "f", "", 1, ""))
	record := slices.Repeat([]cell.Cell{put("wide", "f", "", 1, string(make([]byte, 50)))}, batch)
	for layer := range layers {
		r.flush(tab)
		for i := 0; i < cells/layers; i += batch {
			for j := range record {
				record[j].Qualifier = binary.BigEndian.AppendUint32(nil, uint32((i+j)*layers+layer))
			}
			r.applyTidy(tab, record...)
		}
	}
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	v := tab.View(Latest)
	defer v.Close()
	for _, reverse := range []bool{false, true} {
		before, n := heap(), uint32(0)
		r.each(v.Scan(t.Context(), everything, ScanOptions{Reverse: reverse}), func(c *cell.Cell) {
			if len(c.Row) == 1 {
				return
			}
			if got := binary.BigEndian.Uint32(c.Qualifier); got != n {
				t.Fatalf("cell %d is %d", n, got)
			}
			if n++; n%(cells/4) == 0 && heap()-before > 8<<20 {
				t.Fatalf("the scan holds %d bytes at cell %d", heap()-before, n)
			}
		})
		if n != cells {
			t.Fatalf("got %d cells", n)
		}
	}
}

// Each record sets all the columns of a row to its position.
func TestReadersSeeWholeRecordsWhileAllElseGoesOn(t *testing.T) {
	t.Parallel()
	const rows, records = 5, 6000
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxVersions: 1})
	var durable atomic.Int64
	var wg sync.WaitGroup
	until := func(work func()) {
		wg.Go(func() {
			for durable.Load() < records && !t.Failed() {
				work()
			}
		})
	}
	for _, reverse := range []bool{false, true} {
		until(func() {
			upTo := durable.Load()
			v := tab.View(ids.Position(upTo))
			defer v.Close()
			got := r.scan(v, everything, reverse)
			if upTo >= rows && len(got) != 2*rows {
				t.Errorf("at %d: %d cells", upTo, len(got))
			}
			for pair := range slices.Chunk(got, 2) {
				if ts := pair[0].Timestamp; ts != pair[1].Timestamp || ts <= upTo-rows || ts > durable.Load() {
					t.Errorf("at %d: a row has %d and %d", upTo, ts, pair[1].Timestamp)
				}
			}
		})
	}
	until(func() {
		r.pack(tab, ids.Position(durable.Load()))
		runtime.Gosched()
	})
	until(func() {
		f := tab.Freeze()
		for f != nil && durable.Load() < min(int64(f.Last())+500, records) {
			tab.Tidy(ids.Position(durable.Load()))
			runtime.Gosched()
		}
		r.finishFlush(tab, f, r.create())
	})
	for pos := int64(1); pos <= records; pos++ {
		r.applyTidy(tab, put(fmt.Sprint(pos%rows), "f", "a", pos, ""), put(fmt.Sprint(pos%rows), "f", "b", pos, ""))
		runtime.Gosched()
		durable.Store(pos)
	}
	wg.Wait()
}

func TestContentsAreStoredAsEver(t *testing.T) {
	const golden = "testdata/contents.cbor"
	want := Contents{
		Families: schema.Families{{Name: "f", Born: 1, Rule: newestOrRecent}},
		Slices: []Slice{{
			Section: sstable.Section{File: ids.File{Volume: 1, Writer: 2, Seq: 3}, Offset: 4, Length: 5},
			Range:   keys.Range{Start: []byte("a"), End: []byte("b")},
			Bytes:   6, Cells: 7, Deletes: 8, MinTimestamp: 9, MaxTimestamp: 10, Families: []string{"f", "g"},
			Versions: true, Written: 11, Judged: 12, RuleVersion: 13,
		}},
		RuleVersion: 14,
		Retired:     []RuleVersion{{Families: schema.Families{{Name: "g", Born: 1}}, Dropped: []string{"g"}, Horizon: 15}},
	}
	r := newRig(t, 1<<20)
	encoded, err := cbor.Marshal(want)
	r.check(err)
	stored := testkit.Golden(t, golden, encoded)
	var got Contents
	r.check(cbor.Unmarshal(stored, &got))
	if !reflect.DeepEqual(got, want) || !bytes.Equal(stored, encoded) {
		t.Fatalf("the golden file holds %+v", got)
	}
}

// fillReadings writes a reading for every device in turn, over and over.
func fillReadings(r *rig, t *Tablet, devices, from, to int) {
	record := slices.Repeat([]cell.Cell{put("", "f", "v", 0, string(make([]byte, 80)))}, devices)
	for n := from; n < to; n++ {
		for d := range record {
			record[d].Row, record[d].Timestamp = readingKey(d, n), int64(n)
		}
		r.applyTidy(t, record...)
	}
}

func readingKey(device, n int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(device)), uint64(1_800_000_000_000+n*20_000))
}

func TestScanPassesStoredBlocksThrough(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{Union: []schema.Rule{{MaxVersions: 1}, {MaxAge: time.Hour}}})
	for n := 0; n < 3000; n += 1000 {
		fillReadings(r, tab, 3, n, n+1000)
		r.flush(tab)
	}
	v := tab.View(Latest)
	defer v.Close()
	stored := 0
	cursor := v.Scan(t.Context(), keys.Set{{Start: readingKey(1, 0), End: readingKey(2, 0)}}, ScanOptions{})
	defer cursor.Close()
	for s, err := range block.Spans(cursor) {
		if r.check(err); s.Block.Encoded() != nil {
			stored += s.To - s.From
		}
	}
	if stored < 2950 {
		t.Fatalf("only %d of 3000 rows came in their stored blocks", stored)
	}
}

// A day of one device, from six slices and a memtable.
func BenchmarkDayScan(b *testing.B) {
	const devices, day, layer = 400, 4320, 620
	r := newRig(b, 1<<30)
	tab := r.open(schema.Rule{MaxVersions: 1})
	for n := 0; n < day; n += layer {
		r.flush(tab)
		fillReadings(r, tab, devices, n, min(n+layer, day))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		v, d, rows := tab.View(Latest), i*7%devices, 0
		cursor := v.Scan(b.Context(), keys.Set{{Start: readingKey(d, 0), End: readingKey(d, day)}}, ScanOptions{})
		for s, err := cursor.Next(); err == nil; s, err = cursor.Next() {
			rows += s.To - s.From
		}
		cursor.Close()
		v.Close()
		if rows != day {
			b.Fatalf("got %d rows", rows)
		}
	}
}

// A read of the whole row, then a write to it.
func BenchmarkCounter(b *testing.B) {
	r := newRig(b, 1<<20)
	tab := r.open(schema.Rule{MaxVersions: 1})
	for i := int64(0); b.Loop(); i++ {
		v := tab.View(Latest)
		r.scan(v, keys.Set{keys.Single([]byte("r"))}, false)
		v.Close()
		r.applyTidy(tab, put("r", "f", "", i, "12345678"))
	}
}

func BenchmarkCompact(b *testing.B) {
	const layers, cells = 10, 1_000_000
	for name, fill := range map[string]func(*rig, *Tablet, int){
		"readings": func(r *rig, t *Tablet, layer int) { fillReadings(r, t, 400, layer*250, (layer+1)*250) },
		"random": func(r *rig, t *Tablet, layer int) {
			for i := range uint64(cells / layers) {
				key := binary.BigEndian.AppendUint64(nil, (i*layers+uint64(layer))*0x9E3779B97F4A7C15)
				r.applyTidy(t, put(string(key), "f", "v", 1, string(make([]byte, 80))))
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, 1<<20)
			tab := r.open(schema.Rule{MaxVersions: 1})
			for layer := range layers {
				fill(r, tab, layer)
				r.flush(tab)
			}
			v := tab.View(Latest)
			for b.Loop() {
				_, err := v.Compact(b.Context(), Job{From: 0, To: layers}, &file{})
				r.check(err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*cells), "ns/cell")
		})
	}
}

// What is durable may rise, and a prepared write let go of the horizon, at any moment.
func TestAReaderHasItsHorizonBeforeItAsksWhatIsDurable(t *testing.T) {
	r := newRig(t, 1<<20)
	r.horizon.Store(1)
	v := r.open(schema.Rule{}).DurableView(func() ids.Position { r.horizon.Store(2); return r.pos })
	defer v.Close()
	if v.horizon.Micros != 1 {
		t.Errorf("the view has horizon %d, which is later than its records", v.horizon)
	}
}

// The write is as large as one may be, and each of its deletes of the row covers all of its columns.
func BenchmarkPrepareAmongDeletes(b *testing.B) {
	r := newRig(b, 1<<20)
	v := r.open(schema.Rule{MaxVersions: 1}).View(Latest)
	defer v.Close()
	var mutations []cell.Cell
	for i := range cell.MaxMutations / 2 {
		mutations = append(mutations, cell.Deletion([]byte("r"), []byte("f"), fmt.Append(nil, i), 1, 2), cell.Cell{Row: []byte("r"), Kind: cell.DeleteRow})
	}
	for b.Loop() {
		_, err := v.Prepare(b.Context(), mutations)
		r.check(err)
	}
}

func TestAScanLetsGoOfMemtablesThatItHasNoUseFor(t *testing.T) {
	for name, c := range map[string]struct {
		rows  keys.Set
		cells int
		kept  bool
	}{
		"old rows":        {keys.Set{keys.Prefix([]byte("a"))}, 2, false},
		"packed rows too": {keys.Set{{End: []byte("c")}}, 3, true},
		"all rows":        {keys.Set{{}}, 4, true},
		"a later range":   {keys.Set{keys.Prefix([]byte("a")), keys.Prefix([]byte("c"))}, 3, true},
	} {
		r := newRig(t, 1<<20)
		tab := Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f"}}})
		r.apply(tab, put("a1", "f", "", 1, "stored"), put("a2", "f", "", 1, "stored"))
		r.flush(tab)
		r.apply(tab, put("b", "f", "", 1, "packed"))
		r.pack(tab, r.durable())
		r.apply(tab, put("c", "f", "", 1, "unpacked"))
		v := tab.View(Latest)
		cursor := v.ScanForClient(t.Context(), c.rows, ScanOptions{})
		first, err := cursor.Next()
		r.check(err)
		cells := first.To - first.From
		v.LastScanBegun()
		r.flush(tab)
		kept := v.OutdatedMemory() > 0
		r.each(cursor, func(*cell.Cell) { cells++ })
		if v.Close(); kept != c.kept || cells != c.cells {
			t.Errorf("%s: it has read %d cells, and kept the memtable: %v", name, cells, kept)
		}
	}
}
