package tablet

import (
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/keys"
)

// BenchmarkApplyToManyTablets gives each of some tablets one row of a record, and prefetches as a server does.
func BenchmarkApplyToManyTablets(b *testing.B) {
	const tablets, rows, distance = 6000, 300, 3
	r, all := newRig(b, 0), make([]*Tablet, tablets)
	record := blocktest.Block(blocktest.Shape(blocktest.Fleet).Rows(rows, 0, 1))
	for i := range all {
		all[i] = Open(r.env, keys.Range{}, Contents{})
	}
	var chosen [rows + 2*distance]*Tablet
	for b.Loop() {
		r.pos++
		all[r.pos%tablets].Close() // As a flush would.
		all[r.pos%tablets] = Open(r.env, keys.Range{}, Contents{})
		for i := range chosen {
			chosen[i] = all[rand.IntN(tablets)]
		}
		for i := range int32(rows) {
			chosen[i+2*distance].PrefetchSelf()
			chosen[i+distance].Prefetch()
			chosen[i].Apply(r.pos, r.pos-1, record, []int32{i})
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
