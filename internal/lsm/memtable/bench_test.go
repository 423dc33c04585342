package memtable

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// textRecord is a row like YCSB's: ten fields of 100 bytes of text, which compress about threefold.
func textRecord(device, n uint64) (cells []cell.Cell) {
	row := fmt.Appendf(nil, "user%d", mix(int(device<<32+n)))
	for field := range 10 {
		c := put(row, 1000, fmt.Appendf(nil, "%s:field%d", row, field))
		c.Qualifier = fmt.Appendf(nil, "field%d", field)
		for len(c.Value) < 100 {
			c.Value = fmt.Appendf(c.Value, ":%d", int32(crc32.ChecksumIEEE(c.Value)))
		}
		c.Value = c.Value[:100]
		cells = append(cells, c)
	}
	return cells
}

var rowShapes = map[string]blocktest.Shape{"readings": blocktest.Fleet, "messy": blocktest.Messy, "text": textRecord}

// BenchmarkPointRead loads a memtable with no reads, and then reads random rows. It
// runs Pack and MergeRuns when they are due, as a server does after each read.
func BenchmarkPointRead(b *testing.B) {
	const devices, cells = 400, 400_000
	for _, shape := range slices.Sorted(maps.Keys(rowShapes)) {
		for _, mode := range []string{"unpacked", "packed"} {
			b.Run(shape+"/"+mode, func(b *testing.B) {
				budget := new(Budget)
				w := writer{Memtable: New(nil, budget)}
				var rows [][]byte
				for n := uint64(0); w.size.Written < cells*128; n++ {
					for device := range uint64(devices) {
						row := rowShapes[shape](device, n)
						w.write(row...)
						rows = append(rows, row[0].Row)
					}
					if mode != "unpacked" && w.unpackedBytes() > 16<<20 {
						w.pack(w.pos)
					}
				}
				if mode != "unpacked" {
					w.pack(w.pos)
				}
				budget.Limit = 1 << 30
				for i := 0; b.Loop(); i++ {
					w.BeforeRead()
					s := w.Snapshot(w.pos)
					each(s, keys.Single(rows[mix(i)%uint64(len(rows))]), false, func(block.Span) {})
					s.Close()
					if w.MergeDue() {
						w.pack(w.pos)
					}
				}
				b.ReportMetric(float64(w.Size().Memory)/float64(len(rows)), "B/row")
			})
		}
	}
}

// BenchmarkPack appends records of 20 rows to a memtable of 400 devices, packs it, and reports both parts.
func BenchmarkPack(b *testing.B) {
	const devices, perRecord = 400, 20
	for _, shape := range slices.Sorted(maps.Keys(rowShapes)) {
		b.Run(shape, func(b *testing.B) {
			var records []*block.Block
			for n, size := uint64(0), 0; size < 10<<20; n++ {
				for first := uint64(0); first < devices; first += perRecord {
					var record []cell.Cell
					for i := range uint64(perRecord) {
						record = append(record, rowShapes[shape]((first+i)*7919%devices, n)...)
					}
					records = append(records, blocktest.Block(record))
					size += records[len(records)-1].Size()
				}
			}
			all := make([]int32, records[0].Len()*2)
			for i := range all {
				all[i] = int32(i)
			}
			var packing time.Duration
			b.ReportAllocs()
			for b.Loop() {
				w := writer{Memtable: New(nil, new(Budget))}
				for _, record := range records {
					w.append(record, all[:record.Len()])
				}
				start := time.Now()
				w.pack(w.pos)
				packing += time.Since(start)
			}
			rows := float64(b.N * len(records) * perRecord)
			b.ReportMetric(float64(b.Elapsed()-packing)/rows, "append-ns/row")
			b.ReportMetric(float64(packing)/rows, "pack-ns/row")
		})
	}
}
