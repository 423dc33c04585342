package reduce

import (
	"cmp"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
)

// BenchmarkMonth reduces one device's 129,600 rows from their encoded blocks.
func BenchmarkMonth(b *testing.B) {
	const rows, bucket = 129_600, 2_592_000_000
	for name, c := range map[string]struct {
		shape  blocktest.Shape
		series *Series
	}{
		"count":        {blocktest.Fleet, nil},
		"count messy":  {blocktest.Messy, nil},
		"series":       {blocktest.Fleet, &Series{Family: "r", Qualifier: []byte("v"), Encoding: "uint64le", Offset: 40, Bucket: bucket}},
		"series messy": {blocktest.Messy, &Series{Family: "r", Qualifier: []byte("speed"), Encoding: "uint16be", Bucket: bucket}},
	} {
		var blocks [][]byte
		for from := uint64(0); from < rows; from += 400 {
			blocks = append(blocks, blocktest.Block(blocktest.Sort(c.shape.Rows(1, from, from+400))).EncodeUpTo(nil, block.Small, block.Newest))
		}
		b.Run(name, func(b *testing.B) {
			var opened block.Block
			for b.Loop() {
				var reducer Reducer = new(Counter)
				var err error
				if c.series != nil {
					reducer, err = NewBucketer(c.series, nil)
				}
				for i := 0; i < len(blocks) && err == nil; i++ {
					err = cmp.Or(opened.Open(blocks[i]), opened.LoadRows(), reducer.Add(block.Span{Block: &opened, To: opened.Len()}))
				}
				testkit.Check(b, err)
			}
		})
	}
}
