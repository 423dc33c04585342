package sstable

import (
	"errors"
	"io"
	"testing"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/keys"
)

func BenchmarkWrite(b *testing.B) {
	const devices, rowsEach = 100, 400
	for name, shape := range blocktest.Shapes() {
		b.Run(name, func(b *testing.B) {
			cells := blocktest.Block(shape.Rows(devices, 4000, 4000+rowsEach))
			var length int64
			for b.Loop() {
				w := newWriter(io.Discard)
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

// BenchmarkIndexMemory weighs each kind of piece but the blocks, as the cache holds it,
// for a section of the old history of 33 devices. docs/operating/sizing.md uses the figures.
func BenchmarkIndexMemory(b *testing.B) {
	const devices, days, day = 33, 20, 4320
	var f file
	w := newWriter(&f)
	for device := range uint64(devices) {
		var cells block.Block
		for n := range uint64(days * day) {
			cells.Add(&blocktest.Fleet(device, n)[0])
		}
		must(b, w.Add(block.Span{Block: &cells, To: cells.Len()}))
	}
	length, stats, err := w.Finish()
	must(b, err)
	var footerBytes, tops, indexes, filters uint32
	for b.Loop() {
		r := reader{ctx: b.Context(), cache: NewCache(&f, ampleBytes), section: Section{Length: length}}
		end, err := r.footer()
		must(b, err)
		top, err := r.partitions(end)
		must(b, err)
		footerBytes, tops, indexes, filters = weigh(pieceKey{}, piece{footer: end}), weigh(pieceKey{}, piece{index: top}), 0, 0
		for i := range top {
			blocks, err := r.blocks(&top[i])
			must(b, err)
			filter, err := r.filter(&top[i])
			must(b, err)
			indexes, filters = indexes+weigh(pieceKey{}, piece{index: blocks}), filters+weigh(pieceKey{}, piece{bytes: filter})
		}
	}
	b.ReportMetric(float64(length)/float64(stats.Rows), "stored-B/row")
	b.ReportMetric(float64(footerBytes), "footer-B")
	for unit, bytes := range map[string]uint32{"top-MB/GB": tops, "index-MB/GB": indexes, "filter-MB/GB": filters} {
		b.ReportMetric(1000*float64(bytes)/float64(length), unit)
	}
}
