package sstable

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const ampleBytes = 1 << 30

// file is a Source of one file, whatever name it is asked for.
type file struct {
	bytes.Buffer
	firstCopy        []byte // If not nil, tried before the sound one.
	reads, bytesRead atomic.Int64
}

func (f *file) ReadAt(_ context.Context, _ ids.File, off int64, p []byte, verify func([]byte) error) error {
	f.reads.Add(1)
	f.bytesRead.Add(int64(len(p)))
	if f.firstCopy != nil {
		if copy(p, f.firstCopy[off:]); verify(p) == nil {
			return nil
		}
	}
	if copy(p, f.Bytes()[off:]) < len(p) {
		return io.ErrUnexpectedEOF
	}
	return verify(p)
}

// add appends a section, handing its cells over in spans of many lengths.
func (f *file) add(t testing.TB, cells []cell.Cell) (Section, Stats) {
	t.Helper()
	s := Section{Offset: int64(f.Len()), Salt: 0x5a17 + uint32(f.Len())}
	w, b := newWriter(f), blocktest.Block(cells)
	w.Salt = s.Salt
	for from, n := 0, 1; from < len(cells); from, n = from+n, n*7%1009 {
		must(t, w.Add(block.Span{Block: b, From: from, To: min(from+n, len(cells))}))
	}
	length, stats, err := w.Finish()
	must(t, err)
	if s.Length = length; s.Offset+length != int64(f.Len()) {
		t.Fatalf("Finish returned %d, having written %d", length, int64(f.Len())-s.Offset)
	}
	return s, stats
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func drain(cur block.Cursor) ([]cell.Cell, error) {
	defer cur.Close()
	var cells []cell.Cell
	for {
		s, err := cur.Next()
		if errors.Is(err, io.EOF) {
			return cells, nil
		}
		if err == nil {
			err = s.Block.Load()
		}
		if err != nil {
			return cells, err
		}
		if s.From >= s.To {
			return cells, errors.New("empty span")
		}
		for i := s.From; i < s.To; i++ {
			var c cell.Cell
			s.Block.Cell(i, &c)
			cells = append(cells, c.Clone())
		}
	}
}

// answer is the model of a scan.
func answer(cells []cell.Cell, r keys.Range, reverse bool) []cell.Cell {
	var want []cell.Cell
	for _, c := range cells {
		if r.Contains(c.Row) {
			want = append(want, c)
		}
	}
	if reverse {
		slices.SortStableFunc(want, func(a, b cell.Cell) int { return bytes.Compare(b.Row, a.Row) })
	}
	return want
}

func checkScan(t *testing.T, c *Cache, s Section, cells []cell.Cell, r keys.Range, o ScanOptions) {
	t.Helper()
	got, err := drain(c.Scan(t.Context(), s, r, o))
	must(t, err)
	if want := answer(cells, r, o.Reverse); !slices.EqualFunc(got, want, blocktest.Equal) {
		t.Fatalf("scan of %v with %+v gave %d cells that are not the %d wanted", r, o, len(got), len(want))
	}
}

// randomKey draws from so few bytes that keys are often prefixes of each other,
// next to each other, or full of delimiters.
func randomKey(r *rand.Rand, maxBytes int) []byte {
	key := make([]byte, 1+r.IntN(maxBytes))
	for i := range key {
		key[i] = "\x00\x01\x02#$%\xfe\xff"[r.IntN(8)]
	}
	return key
}

// randomRange returns a range whose ends are at or near rows of cells.
func randomRange(r *rand.Rand, cells []cell.Cell) keys.Range {
	near := func(row []byte) []byte {
		key := slices.Clip(row[:len(row)-r.IntN(2)*r.IntN(len(row)+1)])
		if r.IntN(2) == 0 {
			key = append(key, randomKey(r, 3)...)
		}
		return key
	}
	row := cells[r.IntN(len(cells))].Row
	start := near(row)
	switch r.IntN(5) {
	case 0:
		return keys.Single(start)
	case 1:
		return keys.Range{Start: start, End: keys.Prefix(start[:r.IntN(len(start)+1)]).End}
	case 2:
		return keys.Range{Start: start, End: near(cells[r.IntN(len(cells))].Row)}
	}
	return keys.Range{Start: start, End: near(row)}
}
