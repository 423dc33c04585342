package block_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

var efforts = []block.Effort{block.Raw, block.Fast, block.Small, block.Light}

// randomNumbers returns a sequence with some mixture of the patterns that the
// encoder looks for, and of the extremes at which its arithmetic wraps.
func randomNumbers(r *rand.Rand) func() uint64 {
	anySize := func() uint64 { return r.Uint64() >> r.IntN(65) }
	x := []uint64{0, math.MaxInt64, math.MaxUint64, anySize()}[r.IntN(4)]
	step := []uint64{0, 1, -anySize(), 1 << 63, math.MaxInt64}[r.IntN(5)]
	scale := []uint64{1, 1, 1000, anySize()}[r.IntN(4)]
	jitter, jumps, walks := []int{64, 63, r.IntN(65)}[r.IntN(3)], r.IntN(3)*5, r.IntN(2) == 0
	return func() uint64 {
		noise := r.Uint64() >> jitter
		if r.IntN(100) < jumps {
			noise = anySize()
		}
		if walks {
			x += (step + noise) * scale
			return x
		}
		return x + noise*scale
	}
}

func randomItems(r *rand.Rand) func() []byte {
	var lanes []func() uint64
	for range 5 {
		lanes = append(lanes, randomNumbers(r))
	}
	order := []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}[r.IntN(2)]
	width, style, repeats := r.IntN(41), r.IntN(5), r.IntN(2)*r.IntN(101)
	var last []byte
	return func() []byte {
		if last != nil && r.IntN(100) < repeats {
			return last
		}
		var item []byte
		for _, next := range lanes {
			item = order.AppendUint64(item, next())
		}
		switch style {
		case 0:
			last = item[:r.IntN(width+1)]
		case 1:
			last = append(bytes.Clone(last[:max(0, len(last)-r.IntN(5))]), item[:r.IntN(4)]...)
		case 2:
			last = []byte("a few names")[:r.IntN(width%11+1)]
		default:
			last = item[:width]
		}
		return last
	}
}

func randomCells(r *rand.Rand) []cell.Cell {
	rows, families, qualifiers, values := randomItems(r), randomItems(r), randomItems(r), randomItems(r)
	times, kinds := randomNumbers(r), r.IntN(2)
	cells := make([]cell.Cell, r.IntN(1<<r.IntN(10)))
	for i := range cells {
		cells[i] = cell.Cell{
			Row: rows(), Family: families(), Qualifier: qualifiers(), Value: values(),
			Timestamp: int64(times()), Kind: cell.Kind(int(cell.Put) + kinds*(r.IntN(5)-3)),
		}
	}
	return cells
}

func check(t *testing.T, b *block.Block, want []cell.Cell) {
	t.Helper()
	size, summary := 0, block.Summary{MinTimestamp: math.MaxInt64, MaxTimestamp: math.MinInt64}
	if b.Len() != len(want) {
		t.Fatalf("block has %d cells, want %d", b.Len(), len(want))
	}
	for i, w := range want {
		var c cell.Cell
		if b.Cell(i, &c); !blocktest.Equal(c, w) || cap(c.Value) != len(c.Value) {
			t.Fatalf("cell %d of %d is %v, want %v", i, len(want), c, w)
		}
		size += w.Size()
		if w.Kind == cell.Put {
			summary.MinTimestamp, summary.MaxTimestamp = min(summary.MinTimestamp, w.Timestamp), max(summary.MaxTimestamp, w.Timestamp)
		}
		summary.Deletes = summary.Deletes || w.Kind != cell.Put
		if p := want[max(0, i-1)]; i > 0 && bytes.Equal(p.Row, w.Row) && bytes.Equal(p.Family, w.Family) && bytes.Equal(p.Qualifier, w.Qualifier) {
			summary.Versions = true
		}
	}
	if b.Size() != size || b.Summary() != summary {
		t.Fatalf("size and summary are %d and %+v, want %d and %+v", b.Size(), b.Summary(), size, summary)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCellsSurviveEveryEffort(t *testing.T) {
	r := testkit.Rand(t)
	var b block.Block
	for range 1500 {
		cells := randomCells(r)
		built := blocktest.Block(cells)
		for _, effort := range efforts {
			must(t, b.Open(built.Encode([]byte("before"), effort)[len("before"):]))
			if b.Len() != built.Len() || b.Size() != built.Size() || b.Summary() != built.Summary() {
				t.Fatal("the header does not describe the block")
			}
			must(t, b.LoadRows())
			for i, c := range cells {
				if !bytes.Equal(b.Row(i), c.Row) {
					t.Fatalf("row %d is %q, want %q", i, b.Row(i), c.Row)
				}
			}
			must(t, b.Load())
			check(t, &b, cells)
		}
	}
}

func TestANarrowedBlockHasTheCellsThatWereAskedFor(t *testing.T) {
	r := testkit.Rand(t)
	var b, part block.Block
	for range 1500 {
		cells := randomCells(r)
		if len(cells) == 0 {
			continue
		}
		encoded := blocktest.Block(cells).Encode(nil, efforts[r.IntN(len(efforts))])
		from := r.IntN(len(cells))
		to := from + 1 + r.IntN(len(cells)-from)
		must(t, b.Open(encoded))
		b.Narrow(from, to)
		must(t, b.Load())
		part.Reset()
		part.AddSpan(block.Span{Block: &b, From: from, To: to})
		check(t, &part, cells[from:to])
		must(t, b.Decode(encoded))
		check(t, &b, cells)
	}
}

func TestChangingADecodedBlock(t *testing.T) {
	r := testkit.Rand(t)
	var b, other block.Block
	for range 500 {
		cells, more := randomCells(r), randomCells(r)
		if r.IntN(2) == 0 {
			more = slices.Clone(cells)
		}
		if len(more) == 0 {
			continue
		}
		encoded := blocktest.Block(cells).Encode(nil, block.Fast)
		original := bytes.Clone(encoded)
		must(t, b.Decode(encoded))
		must(t, other.Decode(blocktest.Block(more).Encode(nil, block.Small)))
		for range 3 {
			from := r.IntN(len(more))
			to := from + 1 + r.IntN(len(more)-from)
			switch r.IntN(3) {
			case 0:
				b.AddSpan(block.Span{Block: &other, From: from, To: to})
				cells = append(cells, more[from:to]...)
			case 1:
				b.Add(&more[from])
				cells = append(cells, more[from])
			default:
				b.Add(&more[from])
				cells = append(cells, more[from])
				i := r.IntN(len(cells))
				cells[i].Timestamp = r.Int64()
				b.SetTimestamp(i, cells[i].Timestamp)
			}
			check(t, &b, cells)
		}
		if b.Encoded() != nil || !bytes.Equal(encoded, original) {
			t.Fatal("a changed block must forget its encoding, and leave it alone")
		}
		must(t, other.Decode(b.Encode(nil, block.Small)))
		check(t, &other, cells)
	}
}

// No encoder of ours puts timestamps in groups, nor kinds in runs, but the format allows both.
func TestAnyColumnMayHaveAnyEncoding(t *testing.T) {
	const constant, runs, groups, stored = 0, 6, 7, 0
	empty := []byte{constant, 0, stored}
	var b block.Block
	must(t, b.Decode(withChecksum(slices.Concat(
		[]byte{1, 3, 2, 16}, empty, empty, empty, empty, // Two deletes, of no bytes but their timestamps.
		[]byte{groups, 2, stored, 1, 0},
		[]byte{constant, 8, stored, 5, 0, 0, 0, 0, 0, 0, 0}, []byte{constant, 8, stored, 9, 0, 0, 0, 0, 0, 0, 0},
		[]byte{runs, 1, 0, 0, 4, constant, 1, stored, byte(cell.DeleteFamily)},
	))))
	check(t, &b, []cell.Cell{{Timestamp: 9, Kind: cell.DeleteFamily}, {Timestamp: 5, Kind: cell.DeleteFamily}})
}

// No encoder of ours gives jumps to numbers that are not differences, but the format allows it.
func TestJumpsWithoutDifferences(t *testing.T) {
	const constant, lanes, stored, scaledWithJumps = 0, 3, 0, 4 | 8
	empty := []byte{constant, 0, stored}
	var b block.Block
	must(t, b.Decode(withChecksum(slices.Concat(
		[]byte{1, 3, 3, 24}, empty, empty, empty, empty, // Three deletes.
		[]byte{lanes, 8, scaledWithJumps, 8, 2 * 7, 10}, // An origin of 7 and a scale of 10.
		[]byte{1, 2 * 50, 0}, []byte{1, 2, 3},           // A jump of 50 at the second, and the residuals.
		[]byte{constant, 1, stored, byte(cell.DeleteRow)},
	))))
	check(t, &b, []cell.Cell{{Timestamp: 17}, {Timestamp: 527}, {Timestamp: 537}})
}

func TestLargestCell(t *testing.T) {
	value := make([]byte, cell.MaxValueBytes)
	copy(value[len(value)/2:], "not all zeros")
	cells := []cell.Cell{{Row: []byte("a"), Value: value, Kind: cell.Put}}
	built := blocktest.Block(cells)
	var b block.Block
	for _, effort := range efforts {
		must(t, b.Decode(built.Encode(nil, effort)))
		check(t, &b, cells)
	}
}

func TestSizes(t *testing.T) {
	limits := map[string]float64{
		"fleet": 15.3, "fleet-10-devices": 17, "fleet-batch": 33, "fleet-one": 130, "unaligned": 20, "noise": 1004,
	}
	level1, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	must(t, err)
	for _, s := range samples() {
		got := float64(len(blocktest.Block(s.cells).Encode(nil, s.effort))) / float64(s.rows)
		usual := float64(len(level1.EncodeAll(byRow(s.cells), nil))) / float64(s.rows)
		t.Logf("%s: %.1f B a row; zstd over rows, %.1f", s.name, got, usual)
		if limit, ok := limits[s.name]; ok && got > limit || s.effort == block.Small && got > usual {
			t.Errorf("%s is too big", s.name)
		}
	}
}

// The pools outlive any one bubble, so what they hold must belong to none.
func TestUseAcrossSynctestBubbles(t *testing.T) {
	cells := blocktest.Shape(blocktest.Messy).Rows(2, 0, 500)
	roundTrip := func(t *testing.T) {
		var b block.Block
		must(t, b.Decode(blocktest.Block(cells).Encode(nil, block.Small)))
	}
	synctest.Test(t, roundTrip)
	synctest.Test(t, roundTrip)
	roundTrip(t)
}

func TestGoldenFiles(t *testing.T) {
	for name, s := range goldenSamples() {
		encoded := testkit.Golden(t, "testdata/"+name+".block", blocktest.Block(s.cells).Encode(nil, s.effort))
		var b block.Block
		must(t, b.Decode(encoded))
		check(t, &b, s.cells)
	}
}

// goldenSamples use every encoding between them.
func goldenSamples() map[string]sample {
	rows := blocktest.Shape.Rows
	deletes := append(rows(blocktest.Fleet, 1, 0, 2), cell.Cell{Row: []byte("gone")}, cell.Deletion([]byte("r"), []byte("f"), nil, 1, 2))
	return map[string]sample{
		"fleet":     {effort: block.Small, cells: rows(blocktest.Fleet, 2, 0, 30)},
		"unaligned": {effort: block.Small, cells: rows(blocktest.Unaligned, 1, 0, 100)},
		"messy":     {effort: block.Small, cells: rows(blocktest.Messy, 3, 0, 10)},
		"batch":     {effort: block.Fast, cells: rows(blocktest.Messy, 20, 0, 1)},
		"deletes":   {effort: block.Raw, cells: deletes},
	}
}

func TestAnyDamageIsNoticed(t *testing.T) {
	encoded := blocktest.Block(arrivals(20)).Encode(nil, block.Fast)
	var b block.Block
	for i := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[i] ^= 1
		if !errs.Is(b.Open(damaged), errs.Corrupt) || !errs.Is(b.Open(encoded[:i]), errs.Corrupt) {
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
}

func withChecksum(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(body), crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
}

func TestOpenRefusesWhatIsOverTheLimits(t *testing.T) {
	var b block.Block
	for _, c := range []struct {
		cells, size uint64
		ok          bool
	}{{block.MaxCells, block.MaxBytes, true}, {block.MaxCells + 1, block.MaxBytes, false}, {1, block.MaxBytes + 1, false}} {
		header := binary.AppendUvarint(binary.AppendUvarint([]byte{1, 0}, c.cells), c.size)
		if err := b.Open(withChecksum(header)); (err == nil) != c.ok {
			t.Errorf("Open of %d cells in %d bytes returned %v", c.cells, c.size, err)
		}
	}
}

// decodeHostile checks that a block with a good checksum is either refused, or
// holds just what its header declares.
func decodeHostile(t *testing.T, b *block.Block, body []byte) {
	const admittedBytes = 1 << 20
	if b.Open(withChecksum(body)) != nil || b.Size() > admittedBytes {
		return
	}
	openHostilePart(t, b, len(body))
	if b.LoadRows() == nil {
		size := 0
		for i := range b.Len() {
			size += len(b.Row(i))
		}
		if size > b.Size() {
			t.Fatalf("rows take %d bytes of a declared %d", size, b.Size())
		}
	}
	if len(body)%2 == 0 && b.LoadKeys() != nil || b.Load() != nil {
		return
	}
	cells := make([]cell.Cell, b.Len())
	for i := range cells {
		b.Cell(i, &cells[i])
	}
	check(t, b, cells)
	var again block.Block
	must(t, again.Decode(b.Encode(nil, block.Fast)))
	check(t, &again, cells)
}

func TestHostileBlocks(t *testing.T) {
	r := testkit.Rand(t)
	var b block.Block
	for range 300 {
		encoded := blocktest.Block(randomCells(r)).Encode(nil, efforts[r.IntN(3)])
		for range 30 {
			body := bytes.Clone(encoded[:len(encoded)-4])
			for range 1 + r.IntN(3) {
				body[r.IntN(1+r.IntN(len(body)))] = byte(r.Uint32() >> (24 + r.IntN(8)))
			}
			decodeHostile(t, &b, body)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, s := range goldenSamples() {
		encoded := blocktest.Block(s.cells).Encode(nil, s.effort)
		f.Add(encoded[:len(encoded)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) { decodeHostile(t, new(block.Block), body) })
}
