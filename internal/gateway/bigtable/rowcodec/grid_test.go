package rowcodec

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// storedDay returns the blocks of some rows of text.
func storedDay(rows int) (blocks [][]byte) {
	const blockRows = 166
	d := rand.New(rand.NewPCG(1, 0))
	var b block.Block
	for n := range rows {
		millis, speed := 1.8e12+int64(n)*20_000+d.Int64N(1000), d.IntN(130)
		for i, value := range [][]byte{
			fmt.Appendf(nil, `{"fw":"2.7","seq":%d,"odometer":%d,"heading":%d,"temp":%.1f,"sig":"%x"}`, n, 8e6+n*300, d.IntN(360), 80+d.Float64()*9, d.Uint64()),
			fmt.Append(nil, 999-n/5), fmt.Appendf(nil, "%.7f,%.7f", 53+d.Float64()/100, 12+d.Float64()/100),
			binary.BigEndian.AppendUint64(nil, uint64(speed)), []byte([]string{"parked", "moving", "speeding"}[speed/50]),
		} {
			b.Add(&cell.Cell{
				Kind: cell.Put, Row: fmt.Appendf(nil, "lisbon/417-van#%d", millis), Family: []byte("r"),
				Qualifier: []byte([]string{"diag", "fuel", "pos", "speed", "state"}[i]), Timestamp: millis * 1000, Value: value,
			})
		}
		if (n+1)%blockRows == 0 {
			blocks = append(blocks, b.EncodeUpTo(nil, block.Small, block.Newest))
			b.Reset()
		}
	}
	return blocks
}

func BenchmarkChunksOfStoredBlocks(b *testing.B) {
	const rows, rowsInSpan = 4316, 50
	blocks := storedDay(rows)
	var (
		w      Writer
		g      block.Grid
		stored block.Block
		key    []byte
		sent   int
	)
	for b.Loop() {
		sent = 0
		w.start(func(m any) error { sent += len(m.([]byte)); return nil }, SplitRowBytes)
		for _, encoded := range blocks {
			if err := stored.Open(encoded); err != nil || !g.Set(&stored) {
				b.Fatal("a block is no grid: ", err)
			}
			for from := 0; from < g.Rows(); from += rowsInSpan {
				to := min(from+rowsInSpan, g.Rows())
				key = g.AppendKey(g.AppendKey(key[:0], from)[:0], to-1)
				if err := w.Rows(&g, from, to, key); err != nil {
					b.Fatal(err)
				}
			}
		}
		testkit.Check(b, w.Whole(nil))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
	b.ReportMetric(float64(sent)/rows, "B/row")
}
