package memtable

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// BenchmarkOverwriteHotRows writes rows of four columns, whose chances are as one over their ranks.
func BenchmarkOverwriteHotRows(b *testing.B) {
	const batches, batchRows, rows, columns = 2000, 100, 3000, 4
	r, blocks, all := rand.New(rand.NewPCG(1, 1)), make([]block.Block, batches), make([]int32, batchRows*columns)
	for i := range all {
		all[i] = int32(i)
	}
	for n := range batches * batchRows {
		row := fmt.Appendf(nil, "state/%08d", int(math.Pow(rows, r.Float64()))*1009%rows)
		for q := range byte(columns) {
			blocks[n/batchRows].Add(&cell.Cell{Row: row, Family: []byte("f"), Qualifier: []byte{'q', q}, Timestamp: int64(n), Value: row, Kind: cell.Put})
		}
	}
	for _, versions := range []int{1, 0} {
		b.Run(fmt.Sprint("versions=", versions), func(b *testing.B) {
			for b.Loop() {
				m := New(schema.Families{{Name: "f", Rule: schema.Rule{MaxVersions: versions}}}, new(Budget))
				for i := range blocks {
					if due, _ := m.Append(ids.Position(i+1), ids.Position(i), &blocks[i], all); due.Tidy {
						m.Tidy(ids.Position(i))
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batches*batchRows), "ns/row")
		})
	}
}
