package memtable

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const devices = 800

func mix(i int) uint64 { return rand.NewPCG(uint64(i), 0).Uint64() }

func words(a, b uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a), b)
}

// shapes makes the i'th row key of different kinds of table.
var shapes = map[string]func(i int) []byte{
	"readings": func(i int) []byte { return words(uint64(i*331%devices), uint64(1_800_000_000_000+i/devices*20_000)) },
	"random":   func(i int) []byte { return words(mix(i), mix(-i)) },
	"rising":   func(i int) []byte { return fmt.Appendf(nil, "event/%012d", i) },
	"text": func(i int) []byte {
		return fmt.Appendf(nil, "fleet/europe/vehicle-%d/reading/%d", i*331%devices, 1_800_000_000_000+i/devices*20_000)
	},
	"nested": func(i int) []byte { // Prefixes of each other, and of the padding.
		n := mix(i)
		return fmt.Appendf(nil, "k%s%s", strings.Repeat("\x00\xff"[n&1:][:1], int(n>>8%40)), strings.Repeat("\x00", int(n>>32%3)))
	},
}

type writer struct {
	*Memtable
	pos ids.Position
}

func (w *writer) write(cells ...cell.Cell) {
	var b block.Block
	all := make([]int32, len(cells))
	for i := range cells {
		b.Add(&cells[i])
		all[i] = int32(i)
	}
	w.append(&b, all)
}

func (w *writer) append(b *block.Block, cells []int32) {
	w.pos++
	due, _ := w.Append(w.pos, w.pos-1, b, cells)
	if due.Tidy {
		w.Tidy(w.pos - 1)
	}
	if due.Pack {
		w.pack(w.pos - 1)
	}
}

func (w *writer) pack(durable ids.Position) {
	w.Settle(durable)
	if err := errors.Join(w.Pack(context.Background(), false), w.MergeRuns(context.Background(), false)); err != nil {
		panic(err)
	}
}

func put(row []byte, ts int64, value []byte) cell.Cell {
	return cell.Cell{Row: row, Family: []byte("f"), Qualifier: []byte("q"), Timestamp: ts, Value: value, Kind: cell.Put}
}

// oneLayer merges the packed and the unpacked cells of a snapshot.
func oneLayer(s *Snapshot, r keys.Range, reverse bool) block.Cursor {
	if len(s.packed) == 0 {
		return s.scanUnpacked(r, reverse, nil)
	}
	layers := s.AppendLayers(nil, r, sstable.ScanOptions{Reverse: reverse})
	return mergeiter.New(context.Background(), layers, mergeiter.Options{Reverse: reverse, KeepDeletes: true})
}

func each(s Snapshot, r keys.Range, reverse bool, visit func(block.Span)) {
	cursor := oneLayer(&s, r, reverse)
	defer cursor.Close()
	for span, err := range block.Spans(cursor) {
		if err != nil {
			panic(err)
		}
		visit(span)
	}
}

func read(s Snapshot, r keys.Range, reverse bool) (cells []cell.Cell) {
	each(s, r, reverse, func(span block.Span) {
		for i := span.From; i < span.To; i++ {
			var c cell.Cell
			span.Block.Cell(i, &c)
			cells = append(cells, c.Clone())
		}
	})
	return cells
}

func TestScansAreSortedForAnyKeys(t *testing.T) {
	for name, key := range shapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(1, 2))
			w, model := writer{Memtable: New(nil, new(Budget))}, map[string]string{}
			for i := range 40_000 {
				w.write(put(key(i), 1, fmt.Append(nil, i)))
				if i < 5000 && rng.IntN(10) == 0 {
					w.Snapshot(w.pos)
					w.BeforeRead()
				}
				if rng.IntN(20+i/3) == 0 || i == 39_999 {
					s := w.Snapshot(w.pos - 1)
					for _, r := range []keys.Range{{}, {Start: key(rng.IntN(i + 1)), End: key(rng.IntN(i + 1))}, keys.Single(key(i / 2)), {Start: []byte("f"), End: []byte("l")}} {
						s.ExpectScans(make(keys.Set, rng.IntN(10)))
						expect(t, s, model, r, rng.IntN(2) == 0)
					}
				}
				model[string(key(i))] = fmt.Sprint(i)
			}
		})
	}
}

func expect(t *testing.T, s Snapshot, model map[string]string, r keys.Range, reverse bool) {
	t.Helper()
	want := slices.DeleteFunc(slices.Collect(maps.Keys(model)), func(row string) bool { return !r.Contains([]byte(row)) })
	if slices.Sort(want); reverse {
		slices.Reverse(want)
	}
	got := read(s, r, reverse)
	if !slices.EqualFunc(got, want, func(c cell.Cell, row string) bool { return string(c.Row) == row && string(c.Value) == model[row] }) {
		t.Fatalf("scanning %v (reverse %v) of %d rows: got %d, want %d, or they differ", r, reverse, len(model), len(got), len(want))
	}
}

// randomWrite returns a few cells of one row, or more than can follow one leader, or too large to.
func randomWrite(rng *rand.Rand, row []byte) []cell.Cell {
	cells := make([]cell.Cell, 1+rng.IntN(8))
	if rng.IntN(100) == 0 {
		cells = make([]cell.Cell, maxFollowers+rng.IntN(4))
	}
	for i := range cells {
		c := put(row, rng.Int64N(3), fmt.Append(nil, rng.Uint32()))
		c.Qualifier = fmt.Append(nil, rng.IntN(len(cells)))
		switch n := rng.IntN(400); {
		case n == 0:
			c.Value = append(c.Value, make([]byte, followerBit-rng.IntN(200))...)
		case n < 4:
			c = cell.Cell{Row: row, Kind: cell.DeleteRow}
		case n < 12:
			c = cell.Deletion(row, c.Family, c.Qualifier, 0, cell.Forever)
		}
		cells[i] = c
	}
	return cells
}

// sifted is what a scan should make of some cells, given in the order of writing.
func sifted(written []cell.Cell, r keys.Range, reverse bool) (cells []cell.Cell) {
	var ages []mergeiter.Age
	for i := range written {
		if r.Contains(written[i].Row) {
			ages = append(ages, mergeiter.Age(i+1))
		}
	}
	slices.SortFunc(ages, func(a, b mergeiter.Age) int {
		x, y := &written[a-1], &written[b-1]
		rows := bytes.Compare(x.Row, y.Row)
		if reverse {
			rows = -rows
		}
		return cmp.Or(rows, mergeiter.Order(x, y, a, b))
	})
	var garbageFilter mergeiter.GarbageFilter
	for _, age := range ages {
		if garbageFilter.Keep(&written[age-1], age) {
			cells = append(cells, written[age-1])
		}
	}
	return cells
}

func FuzzRowsOfManyCells(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	names := slices.Sorted(maps.Keys(shapes))
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		key, rows := shapes[names[seed%uint64(len(names))]], []int{2, 100, 5000}[seed%3]
		w := writer{Memtable: New(nil, new(Budget))}
		var durable []cell.Cell
		for range 300 {
			var record []cell.Cell
			for range 1 + rng.IntN(8) {
				record = append(record, randomWrite(rng, key(rng.IntN(rows)))...)
			}
			w.write(record...)
			if seed%2 == 0 {
				w.BeforeRead()
			}
			if s := w.Snapshot(w.pos - 1); rng.IntN(20) == 0 {
				row, reverse := key(rng.IntN(rows)), rng.IntN(2) == 0
				r := []keys.Range{{}, {Start: row}, keys.Single(row)}[rng.IntN(3)]
				s.ExpectScans(make(keys.Set, rng.IntN(2*maxTailReads)))
				if got, want := read(s, r, reverse), sifted(durable, r, reverse); !slices.EqualFunc(got, want, blocktest.Equal) {
					t.Fatalf("scanning %v (reverse %v): got %d cells, want %d, or they differ", r, reverse, len(got), len(want))
				}
			}
			durable = append(durable, record...)
		}
	})
}

func TestCellsOfOneWriteShareItsKey(t *testing.T) {
	const rows, columns, keyBytes = 500, 10, 1000
	w := writer{Memtable: New(nil, new(Budget))}
	for i := range rows {
		cells := make([]cell.Cell, columns)
		for j := range cells {
			cells[j] = put(fmt.Appendf(nil, "%0*d", keyBytes, i), int64(j), nil)
		}
		w.write(cells...)
	}
	if got := w.Size().Memory / rows; got > 3*keyBytes {
		t.Fatalf("a row takes %d bytes", got)
	}
}

func TestHotRowKeepsFewEntries(t *testing.T) {
	row := []byte("counter")
	for name, c := range map[string]struct {
		rule  schema.Rule
		write func(i int64) []cell.Cell
	}{
		"one version": {schema.Rule{MaxVersions: 1}, func(i int64) []cell.Cell { return []cell.Cell{put(row, i, fmt.Append(nil, i))} }},
		"overwritten": {schema.Rule{}, func(i int64) []cell.Cell { return []cell.Cell{put(row, 0, fmt.Append(nil, i))} }},
		"replaced": {schema.Rule{}, func(i int64) []cell.Cell {
			return []cell.Cell{{Row: row, Kind: cell.DeleteRow}, put(row, i, fmt.Append(nil, i))}
		}},
	} {
		w := writer{Memtable: New(schema.Families{{Name: "f", Rule: c.rule}}, new(Budget))}
		for i := range int64(2000) {
			w.write(c.write(i + 1)...)
			w.BeforeRead()
			got := read(w.Snapshot(w.pos-1), keys.Single(row), false) // The last write is not durable.
			got = slices.DeleteFunc(got, func(c cell.Cell) bool { return c.Kind != cell.Put })
			if i > 0 && !bytes.Equal(got[0].Value, fmt.Append(nil, i)) {
				t.Fatalf("%s: read %s, want %d", name, got[0].Value, i)
			}
			if n := len(slices.Concat(w.runs...)) + len(w.tail); n > 400 {
				t.Fatalf("%s: after %d writes a read passes %d entries", name, i, n)
			}
		}
	}
}

func TestSmallBufferIsSmall(t *testing.T) {
	w := writer{Memtable: New(nil, new(Budget))}
	w.write(put([]byte("row"), 1, make([]byte, 80)))
	if w.unpackedBytes() > 512 || w.Size().Memory > 1024 {
		t.Fatalf("one cell takes %d bytes", w.Size().Memory)
	}
}

const benchCells = 500_000

func records(key func(int) []byte) (blocks []block.Block, all []int32) {
	const perRecord = 20
	blocks = make([]block.Block, benchCells/perRecord)
	for i := range benchCells {
		c := put(key(i), int64(i), make([]byte, 80))
		blocks[i/perRecord].Add(&c)
	}
	for i := range int32(perRecord) {
		all = append(all, i)
	}
	return blocks, all
}

func BenchmarkFillAndDrain(b *testing.B) {
	for _, name := range []string{"readings", "random", "rising", "text"} {
		b.Run(name, func(b *testing.B) {
			blocks, all := records(shapes[name])
			var draining time.Duration
			for b.Loop() {
				w := writer{Memtable: New(nil, new(Budget))}
				for i := range blocks {
					w.append(&blocks[i], all)
				}
				start := time.Now()
				each(w.Snapshot(w.pos), keys.Range{}, false, func(block.Span) {})
				draining += time.Since(start)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchCells), "ns/cell")
			b.ReportMetric(float64(draining)/float64(b.N*benchCells), "drain-ns/cell")
		})
	}
}

func BenchmarkScanOneDevice(b *testing.B) {
	blocks, all := records(shapes["readings"])
	w := writer{Memtable: New(nil, new(Budget))}
	for i := range blocks {
		w.append(&blocks[i], all)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		each(w.Snapshot(w.pos), keys.Prefix(words(mix(i)%devices, 0)[:8]), false, func(block.Span) {})
	}
}

func TestBuffersThatAreWrittenAlikeDoNotGrowTogether(t *testing.T) {
	const cells, settled = 1000, 100
	arenas, c := make([]arena, 400), put([]byte("row"), 1, make([]byte, 80))
	var before int64
	for n := range cells {
		var total int64
		for i := range arenas {
			arenas[i].add(&c)
			total += arenas[i].bytes
		}
		if n >= settled && total > before*11/10 {
			t.Fatalf("one more cell in each took them from %d bytes to %d", before, total)
		}
		before = total
	}
}
