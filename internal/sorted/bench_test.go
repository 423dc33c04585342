package sorted

import (
	"errors"
	"io"
	"testing"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/block/blocktest"
	"github.com/terntables/tern/internal/keys"
)

func BenchmarkWrite(b *testing.B) {
	const devices, rowsEach = 100, 400
	for name, shape := range blocktest.Shapes() {
		b.Run(name, func(b *testing.B) {
			cells := blocktest.Block(shape.Rows(devices, 4000, 4000+rowsEach))
			var length int64
			for b.Loop() {
				w := NewWriter(io.Discard)
				must(b, w.Add(block.Span{Block: cells, To: cells.Len()}))
				length, _, _ = w.Finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*devices*rowsEach), "ns/row")
			b.ReportMetric(float64(length)/(devices*rowsEach), "B/row")
		})
	}
}

// BenchmarkCachedRead reads from six sections that hold a day between them, and
// six that hold the day before.
func BenchmarkCachedRead(b *testing.B) {
	const devices, day = 30, 4320
	var f file
	var sections []Section
	for n := uint64(0); n < 2*day; n += day / 6 {
		s, _ := f.add(b, fleet.Rows(devices, n, n+day/6))
		sections = append(sections, s)
	}
	c := NewCache(&f, ampleBytes)
	run := func(name string, r keys.Range, load func(*block.Block) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, s := range sections {
					cur := c.Scan(b.Context(), s, r, ScanOptions{})
					span, err := cur.Next()
					for ; err == nil && load(span.Block) == nil; span, err = cur.Next() {
					}
					if cur.Close(); !errors.Is(err, io.EOF) {
						b.Fatal(err)
					}
				}
			}
		})
	}
	row := func(n uint64) []byte { return blocktest.Fleet(devices/2, n)[0].Row }
	run("day", keys.Range{Start: row(day), End: row(2 * day)}, (*block.Block).LoadRows)
	run("row", keys.Single(row(day+100)), (*block.Block).Load)
}
