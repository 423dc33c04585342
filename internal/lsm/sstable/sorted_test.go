package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

var fleet = blocktest.Shape(blocktest.Fleet)

// randomCells has values big enough to fill several partitions with few cells,
// and some rows that span blocks or partitions.
func randomCells(r *rand.Rand) []cell.Cell {
	var cells []cell.Cell
	value := make([]byte, maxBlockBytes+1)
	valueBytes := len(value) >> r.IntN(5)
	for range 1 + r.IntN(150) {
		row, width := randomKey(r, 4), 1+r.IntN(3)
		if r.IntN(40) == 0 {
			width = r.IntN(200) + 1
		}
		for range width {
			cells = append(cells, cell.Cell{
				Row: row, Family: []byte{"fg"[r.IntN(2)]}, Qualifier: randomKey(r, 3), Timestamp: r.Int64N(5),
				Kind: cell.Put - cell.Kind(r.IntN(10)/9), Value: value[:r.IntN(valueBytes+1)],
			})
		}
	}
	return blocktest.Sort(cells)
}

func TestScansMatchAModel(t *testing.T) {
	r := testkit.Rand(t)
	var f file
	caches := []*Cache{NewCache(&f, 0), NewCache(&f, 20<<10), NewCache(&f, ampleBytes)}
	for range 12 {
		cells := randomCells(r)
		s, _ := f.add(t, cells)
		for i := range 30 {
			rows := randomRange(r, cells)
			if i < 2 {
				rows = keys.Range{}
			}
			checkScan(t, caches[r.IntN(3)], s, cells, rows, ScanOptions{Reverse: i%2 == 0, Bulk: r.IntN(4) == 0, Rows: i / 2 % 4})
		}
	}
}

func TestConcurrentScansKeepTheCacheBounded(t *testing.T) {
	const limit = 64 << 10
	var f file
	cells := fleet.Rows(20, 0, 1000)
	s, _ := f.add(t, cells)
	c := NewCache(&f, limit)
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			if got, err := drain(c.Scan(t.Context(), s, keys.Range{}, ScanOptions{Reverse: i%2 == 0})); err != nil || len(got) != len(cells) {
				t.Errorf("scan gave %d cells and %v", len(got), err)
			}
		})
	}
	wg.Wait()
	if c.pieces.CleanUp(); c.pieces.WeightedSize() > limit || c.pieces.WeightedSize() == 0 {
		t.Errorf("cache holds %d bytes", c.pieces.WeightedSize())
	}
}

func TestReverseScanStreamsAWideRow(t *testing.T) {
	var cells []cell.Cell
	for row, width := range []uint64{1, 150_000, 1} {
		for i := range width {
			cells = append(cells, cell.Cell{Row: []byte{byte(row)}, Qualifier: binary.BigEndian.AppendUint64(nil, i), Kind: cell.Put})
		}
	}
	var f file
	s, _ := f.add(t, cells)
	c := NewCache(&f, ampleBytes)
	var stats ReadStats
	cur := c.Scan(t.Context(), s, keys.Range{}, ScanOptions{Reverse: true, Stats: &stats})
	defer cur.Close()
	for range 2 {
		_, err := cur.Next()
		must(t, err)
	}
	if stats.Blocks.Load() > 3 {
		t.Errorf("reaching the wide row's first cell took %d blocks", stats.Blocks.Load())
	}
	checkScan(t, c, s, cells, keys.Range{}, ScanOptions{Reverse: true})
}

func TestStats(t *testing.T) {
	var f file
	_, got := f.add(t, []cell.Cell{
		{Row: []byte("b"), Kind: cell.DeleteRow},
		{Row: []byte("b"), Family: []byte("y"), Kind: cell.Put, Timestamp: 7},
		{Row: []byte("c"), Family: []byte("x"), Kind: cell.DeleteFamily},
		{Row: []byte("d"), Family: []byte("y"), Kind: cell.Put, Timestamp: 3},
	})
	want := Stats{
		Range: keys.Range{Start: []byte("b"), End: []byte("d\x00")}, Rows: 3, Cells: 4, Deletes: 2, RowDeletes: 2,
		Families: []string{"x", "y"}, MinTimestamp: 3, MaxTimestamp: 7, MedianTimestamp: 7, Spread: 4, LatestFiner: 7, TimestampChanges: 1,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if s, _ := f.add(t, nil); s.Length != 0 {
		t.Errorf("an empty section takes %d bytes", s.Length)
	}
}

func TestWriterChecksOrder(t *testing.T) {
	put := func(row string, ts int64) cell.Cell {
		return cell.Cell{Row: []byte(row), Timestamp: ts, Kind: cell.Put}
	}
	for _, second := range []cell.Cell{put("ba", 5), put("b", 5), put("bb", 5), put("bb", 6), {Row: []byte("bb")}} {
		b := blocktest.Block([]cell.Cell{put("bb", 5), second})
		w := newWriter(io.Discard)
		must(t, w.Add(block.Span{Block: b, From: 0, To: 1}))
		err := w.Add(block.Span{Block: b, From: 1, To: 2})
		if _, _, later := w.Finish(); !errs.Is(err, errs.Invalid) || later == nil {
			t.Errorf("%+v gave %v, and then %v", second, err, later)
		}
	}
}

func TestWriterReportsAFailedWrite(t *testing.T) {
	pr, pw := io.Pipe()
	must(t, pr.Close())
	w := newWriter(pw)
	must(t, w.Add(block.Span{Block: blocktest.Block(blocktest.Fleet(0, 0)), To: 1}))
	if _, _, err := w.Finish(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Finish returned %v", err)
	}
}

func TestStoredBytes(t *testing.T) {
	var f file
	cells := fleet.Rows(50, 4000, 4400)
	if s, _ := f.add(t, cells); s.Length > 17*int64(len(cells)) {
		t.Errorf("%d rows take %d bytes", len(cells), s.Length)
	}
	if s, _ := f.add(t, cells[:1]); s.Length > 220 {
		t.Errorf("one row takes %d bytes", s.Length)
	}
}

func TestWhatScansAskOfTheSource(t *testing.T) {
	var f file
	tiny, _ := f.add(t, fleet.Rows(30, 0, 10))
	cells := fleet.Rows(10, 0, 4320)
	big, _ := f.add(t, cells)
	day := keys.Range{Start: cells[4320].Row, End: cells[2*4320].Row}
	c := NewCache(&f, ampleBytes)
	expect := func(what string, s Section, r keys.Range, o ScanOptions, reads int64) {
		t.Helper()
		_, err := drain(c.Scan(t.Context(), s, r, o))
		must(t, err)
		if got := f.reads.Swap(0); got != reads {
			t.Errorf("%s took %d reads, want %d", what, got, reads)
		}
	}
	expect("a tiny section, once", tiny, keys.Range{}, ScanOptions{Once: true}, 1)
	expect("a tiny section", tiny, keys.Range{}, ScanOptions{}, 1)
	expect("once more", tiny, keys.Range{}, ScanOptions{Once: true}, 0)
	expect("a bulk scan", big, keys.Range{}, ScanOptions{Bulk: true}, 1)
	expect("a cold day: footer, index and blocks", big, day, ScanOptions{}, 3)
	expect("the same again", big, day, ScanOptions{Reverse: true}, 0)
	expect("the next day, backwards", big, keys.Range{Start: day.End, End: cells[3*4320].Row}, ScanOptions{Reverse: true}, 1)

	f.bytesRead.Store(0)
	cur := c.Scan(t.Context(), big, keys.Range{Start: cells[3*4320+1000].Row}, ScanOptions{})
	defer cur.Close()
	_, err := cur.Next()
	must(t, err)
	if got := f.bytesRead.Load(); got > firstReadBytes {
		t.Errorf("the first row of an endless scan took %d bytes", got)
	}
}

func TestFilterSparesPointReads(t *testing.T) {
	r := testkit.Rand(t)
	var cells []cell.Cell
	key := func() []byte { return binary.BigEndian.AppendUint64(nil, r.Uint64()) }
	for range 5000 {
		cells = append(cells, cell.Cell{Row: key(), Value: make([]byte, 500), Kind: cell.Put})
	}
	cells = blocktest.Sort(cells)
	var f file
	s, _ := f.add(t, cells)
	c := NewCache(&f, ampleBytes)
	var absent ReadStats
	for i := range cells {
		if i%10 == 0 {
			checkScan(t, c, s, cells[i:i+1], keys.Single(cells[i].Row), ScanOptions{})
		}
		checkScan(t, c, s, nil, keys.Single(key()), ScanOptions{Stats: &absent})
	}
	if absent.Blocks.Load() > int64(len(cells)/50) {
		t.Errorf("%d absent rows needed %d blocks", len(cells), absent.Blocks.Load())
	}
}

func TestEstimates(t *testing.T) {
	var f file
	cells := fleet.Rows(100, 0, 1000)
	s, _ := f.add(t, cells)
	c := NewCache(&f, ampleBytes)
	const from, to = 3000, 97_000
	r := keys.Range{Start: cells[from].Row, End: cells[to].Row}
	near := func(got, want int64) bool { return got > want*9/10 && got < want*11/10 }
	total, err := c.BytesIn(t.Context(), s, r)
	must(t, err)
	if want := s.Length * (to - from) / int64(len(cells)); !near(total, want) {
		t.Errorf("BytesIn is %d, want about %d", total, want)
	}
	for _, n := range []int{1, 10} {
		samples, err := c.Samples(t.Context(), s, r, n)
		must(t, err)
		if len(samples) != n || totalBytes(samples) != total {
			t.Fatalf("%d samples of %d bytes, want %d of %d", len(samples), totalBytes(samples), n, total)
		}
		for i, sample := range samples {
			before := len(answer(cells, keys.Range{Start: r.Start, End: sample.Row}, false))
			if !r.Contains(sample.Row) || !near(sample.Bytes, total/int64(n)) || i > 0 && !near(int64(before), int64(i*(to-from)/n)) {
				t.Errorf("sample %d of %d has %d bytes, and %d rows before it", i, n, sample.Bytes, before)
			}
		}
	}
}

// Every byte of a section is damaged in turn. With a sound copy to fall back on,
// answers are right. With none, they are right or they are errors.
func TestDamage(t *testing.T) {
	var f file
	cells := fleet.Rows(2, 0, 3)
	for i := range cells {
		cells[i].Value = make([]byte, targetBlockBytes/2)
	}
	s, _ := f.add(t, cells)
	for i := range f.Len() {
		f.firstCopy = bytes.Clone(f.Bytes())
		f.firstCopy[i] ^= 0x10
		alone := &file{Buffer: *bytes.NewBuffer(f.firstCopy)}
		noticed := false
		for _, r := range []keys.Range{{}, keys.Single(cells[3].Row)} {
			checkScan(t, NewCache(&f, ampleBytes), s, cells, r, ScanOptions{Bulk: i%2 == 0})
			got, err := drain(NewCache(alone, ampleBytes).Scan(t.Context(), s, r, ScanOptions{}))
			if errs.Is(err, errs.Corrupt) {
				noticed = true
			} else if !slices.EqualFunc(got, answer(cells, r, false), blocktest.Equal) {
				t.Fatalf("damage at byte %d changed an answer: %v", i, err)
			}
		}
		if !noticed {
			t.Fatalf("damage at byte %d of %d went unnoticed", i, f.Len())
		}
	}
}

func TestGoldenFile(t *testing.T) {
	cells := blocktest.Shape(blocktest.Messy).Rows(20, 0, 10)
	var current file
	salted, _ := current.add(t, cells)
	older, err := os.ReadFile("testdata/messy-version-1.section")
	must(t, err)
	unsalted, err := os.ReadFile("testdata/messy.section")
	must(t, err)
	var bare bytes.Buffer
	w, b := newWriter(&bare), blocktest.Block(cells)
	w.NoFilters = true
	must(t, w.Add(block.Span{Block: b, To: b.Len()}))
	_, _, err = w.Finish()
	must(t, err)
	noFilters := testkit.Golden(t, "testdata/messy-no-filters.section", bare.Bytes())
	for i, stored := range [][]byte{testkit.Golden(t, "testdata/messy-salted.section", current.Bytes()), unsalted, older, noFilters} {
		c, s := NewCache(&file{Buffer: *bytes.NewBuffer(stored)}, ampleBytes), Section{Length: int64(len(stored))}
		if i == 0 {
			s = salted
		}
		found, err := c.Sections(t.Context(), s.File, s.Length)
		if must(t, err); !slices.Equal(found, []Section{s}) {
			t.Errorf("without the catalog, %v is found for %v", found, s)
		}
		checkScan(t, c, s, cells, keys.Range{}, ScanOptions{Wanted: new(cell.Unbounded())})
		for i := 0; i < len(cells); i += 5 {
			checkScan(t, c, s, cells, keys.Single(cells[i].Row), ScanOptions{})
		}
	}
}

// The bytes change after the footer and the indexes have been cached, or before.
func TestAnotherSectionOfTheSameLayoutIsDamage(t *testing.T) {
	cells := fleet.Rows(20, 0, 200)
	for _, otherSalt := range []uint32{0, 1} {
		for _, warm := range []bool{false, true} {
			var src file
			s, _ := src.add(t, cells)
			c := NewCache(&src, ampleBytes)
			if warm {
				checkScan(t, c, s, cells, keys.Single(cells[0].Row), ScanOptions{})
			}
			src.Reset()
			w, b := newWriter(&src), blocktest.Block(cells)
			w.Salt = otherSalt
			must(t, w.Add(block.Span{Block: b, To: b.Len()}))
			length, _, err := w.Finish()
			must(t, err)
			testkit.Equal(t, "the other section's length", length, s.Length)
			if got, err := drain(c.Scan(t.Context(), s, keys.Single(cells[len(cells)-1].Row), ScanOptions{})); !errs.Is(err, errs.Corrupt) {
				t.Errorf("salt %d, warm %v: read %d cells, with the error %v", otherSalt, warm, len(got), err)
			}
		}
	}
}

// FuzzSection gives the pieces good checksums, so as to reach the parsers.
func FuzzSection(f *testing.F) {
	cells := fleet.Rows(2, 0, 2)
	data := blocktest.Block(cells).Encode(nil, block.Small)
	var inner, top indexBuilder
	inner.add(cells[0].Row, cells[3].Row, blockStats{newest: 9, columns: &keys.Range{}}, int64(len(data)), 0, 0)
	innerLength := int64(len(inner.encoded) + checksumBytes)
	top.add(inner.first, inner.last, opaque(), int64(len(data))+5+innerLength, 5, innerLength)
	f.Add([]byte{0xff}, inner.encoded, top.encoded, []byte{byte(len(top.encoded) + checksumBytes), 8, 0, 1, 0, 0, 1, 1})
	f.Fuzz(func(t *testing.T, filter, inner, top, footer []byte) {
		footer = append(binary.LittleEndian.AppendUint16(slices.Clip(footer), uint16(len(footer)+trailerBytes)), version)
		var src file
		src.Write(data)
		for _, piece := range [][]byte{filter, inner, top, footer} {
			src.Write(seal(slices.Clip(piece)))
		}
		c, s := NewCache(&src, ampleBytes), Section{Length: int64(src.Len())}
		for _, r := range []keys.Range{{}, keys.Single(cells[1].Row), {Start: cells[1].Row, End: cells[3].Row}} {
			_, _ = drain(c.Scan(t.Context(), s, r, ScanOptions{}))
			_, _ = drain(c.Scan(t.Context(), s, r, ScanOptions{Reverse: true}))
			_, _ = c.Samples(t.Context(), s, r, 3)
		}
	})
}

// Two sections are written into a third, some of their blocks whole and some in pieces.
func TestAMergeTakesBlocksWholeOrInPieces(t *testing.T) {
	r := testkit.Rand(t)
	var f, out file
	cells := blocktest.Sort(slices.Concat(randomCells(r), fleet.Rows(40, 0, 300)))
	from, want := f.add(t, cells)
	w := newWriter(&out)
	w.Merging = true
	cur := NewCache(&f, 0).Scan(t.Context(), from, keys.Range{}, ScanOptions{})
	defer cur.Close()
	whole := 0
	for span, err := cur.Next(); err != io.EOF; span, err = cur.Next() {
		must(t, err)
		if cut := r.IntN(4 * span.To); cut > 0 && cut < span.To {
			must(t, w.Add(block.Span{Block: span.Block, To: cut}))
			span.From = cut
		} else if w.takesWhole(span) {
			whole++
		}
		must(t, w.Add(span))
	}
	length, got, err := w.Finish()
	must(t, err)
	if whole == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d blocks went whole, and the stats are %+v, not %+v", whole, got, want)
	}
	for i := range 30 {
		checkScan(t, NewCache(&out, 0), Section{Length: length}, cells, randomRange(r, cells), ScanOptions{Reverse: i%2 == 0})
	}
	checkScan(t, NewCache(&out, 0), Section{Length: length}, cells, keys.Range{}, ScanOptions{})
}

func TestAKeyCountsOnceInABlockUnlessItIsLong(t *testing.T) {
	for _, keyBytes := range []int{sharedKeyBytes, cell.MaxRowKeyBytes} {
		var f file
		var cells []cell.Cell
		for i := range 5000 {
			cells = append(cells, cell.Cell{Row: fmt.Appendf(nil, "%0*d", keyBytes, i/10), Qualifier: []byte{byte(i % 10)}, Kind: cell.Put})
		}
		s, _ := f.add(t, cells)
		cur := NewCache(&f, 0).Scan(t.Context(), s, keys.Range{}, ScanOptions{})
		span, err := cur.Next()
		must(t, err)
		if size := span.Block.Size(); size > maxBlockBytes != (keyBytes == sharedKeyBytes) {
			t.Errorf("with keys of %d bytes, a block has %d", keyBytes, size)
		}
		if w := (Writer{Merging: true}); !w.takesWhole(span) {
			t.Errorf("with keys of %d bytes, a merge would cut the block again", keyBytes)
		}
		cur.Close()
	}
}

// A merge must cut up even the blocks that it would otherwise take whole.
func TestAFineWriterMakesSmallBlocksOfLargeOnes(t *testing.T) {
	var f file
	cells := fleet.Rows(5, 0, 1000)
	coarse, _ := f.add(t, cells)
	c := NewCache(&f, ampleBytes)
	fine, w := Section{Offset: int64(f.Len())}, newWriter(&f)
	w.Merging, w.Fine = true, true
	from := c.Scan(t.Context(), coarse, keys.Range{}, ScanOptions{Bulk: true})
	defer from.Close()
	for span, err := range block.Spans(from) {
		must(t, err)
		must(t, w.Add(span))
	}
	var err error
	fine.Length, _, err = w.Finish()
	must(t, err)

	checkScan(t, c, fine, cells, keys.Range{}, ScanOptions{})
	written := c.Scan(t.Context(), fine, keys.Range{}, ScanOptions{})
	defer written.Close()
	for span, err := range block.Spans(written) {
		must(t, err)
		if must(t, span.Block.Load()); span.Block.Size() > maxBlockBytes/fineness {
			t.Fatalf("a block has %d bytes", span.Block.Size())
		}
	}
}

func TestRowsOfAnyWidthAreCountedAndCheckedCellByCell(t *testing.T) {
	r := testkit.Rand(t)
	for range 200 {
		var cells []cell.Cell
		width, names, times := 1+r.IntN(1<<r.IntN(12)), 1+r.IntN(1<<r.IntN(12)), 1+r.Int64N(1<<r.IntN(8))
		for i := range 2 + r.IntN(3000) {
			cells = append(cells, cell.Cell{
				Kind: cell.Put, Row: fmt.Append(nil, i/width), Family: []byte("f"), Qualifier: fmt.Append(nil, r.IntN(names)),
				Timestamp: r.Int64N(times), Value: make([]byte, r.IntN(60)),
			})
		}
		cells = blocktest.Sort(cells)
		var want Stats
		for i := 1; i < len(cells); i++ {
			if c, before := cells[i], cells[i-1]; bytes.Equal(c.Row, before.Row) {
				want.Versions = want.Versions || bytes.Equal(c.Qualifier, before.Qualifier)
				want.TimestampChanges += min(max(c.Timestamp-before.Timestamp, before.Timestamp-c.Timestamp), 1)
			}
		}
		w, b, cut := newWriter(io.Discard), blocktest.Block(cells), r.IntN(len(cells))
		testkit.Check(t, errors.Join(w.Add(block.Span{Block: b, To: cut}), w.Add(block.Span{Block: b, From: cut, To: len(cells)})))
		_, got, err := w.Finish()
		testkit.Check(t, err)
		testkit.Equal(t, "versions, and changes", fmt.Sprint(got.Versions, got.TimestampChanges), fmt.Sprint(want.Versions, want.TimestampChanges))

		repeated := blocktest.Block(slices.Insert(cells, cut, cells[cut]))
		if newWriter(io.Discard).Add(block.Span{Block: repeated, To: repeated.Len()}) == nil {
			t.Fatalf("cell %d of %d was taken twice", cut, len(cells))
		}
	}
}
