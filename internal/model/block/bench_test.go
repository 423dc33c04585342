package block_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

// arrivals returns readings of one device in 48 of a fleet in the order they are
// taken. One device in a hundred reports twenty times as often as the others.
func arrivals(count int) []cell.Cell {
	var cells []cell.Cell
	for device := uint64(0); device < 20_000; device += 48 {
		shape, from, to := blocktest.Fleet, uint64(4000), uint64(4020)
		if device/200 == 50 {
			shape, from, to = blocktest.FleetEvery(1000), from*20, to*20
		}
		for n := from; n < to; n++ {
			cells = append(cells, shape(device, n)...)
		}
	}
	slices.SortFunc(cells, func(a, b cell.Cell) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return cells[:count]
}

// byRow lays cells out one after another, with the row key once for each row.
func byRow(cells []cell.Cell) (flat []byte) {
	var row []byte
	for _, c := range cells {
		key := c.Row
		if string(key) == string(row) {
			key = nil
		}
		for _, field := range [][]byte{key, c.Family, c.Qualifier, c.Value} {
			flat = append(binary.AppendUvarint(flat, uint64(len(field))), field...)
		}
		flat, row = binary.BigEndian.AppendUint64(flat, uint64(c.Timestamp)), c.Row
	}
	return flat
}

type sample struct {
	name   string
	effort block.Effort
	cells  []cell.Cell
	rows   int
}

func samples() []sample {
	rows := blocktest.Shape.Rows
	return []sample{
		{"fleet", block.Small, rows(blocktest.Fleet, 1, 4000, 4310), 310},
		{"fleet-10-devices", block.Small, rows(blocktest.Fleet, 10, 4000, 4031), 310},
		{"fleet-batch", block.Fast, arrivals(330), 330},
		{"fleet-one", block.Fast, arrivals(1), 1},
		{"unaligned", block.Small, rows(blocktest.Unaligned, 1, 4000, 4600), 600},
		{"messy", block.Small, rows(blocktest.Messy, 1, 4000, 4100), 100},
		{"messy-batch", block.Fast, rows(blocktest.Messy, 330, 4000, 4001), 330},
		{"noise", block.Small, rows(blocktest.Noise, 1, 0, 32), 32},
	}
}

func BenchmarkBlock(b *testing.B) {
	for _, s := range samples() {
		built := blocktest.Block(s.cells)
		encoded := built.Encode(nil, s.effort)
		var scratch block.Block
		var buf []byte
		run := func(step string, f func() error) {
			b.Run(s.name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					if err := f(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.rows), "ns/row")
				b.ReportMetric(float64(len(encoded))/float64(s.rows), "B/row")
			})
		}
		run("add", func() error {
			scratch.Reset()
			for i := range s.cells {
				scratch.Add(&s.cells[i])
			}
			return nil
		})
		run("encode", func() error { buf = built.Encode(buf[:0], s.effort); return nil })
		run("decode", func() error { return scratch.Decode(encoded) })
		run("rows", func() error { return cmp.Or(scratch.Open(encoded), scratch.LoadRows()) })
	}
}
