package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// B1122
func TestBugOffsetsAreAllHeldBeforeTheyAreMeasured(t *testing.T) {
	for name, c := range map[string]struct {
		format      string
		least, most int
	}{
		"long topics":          {`{"Topic":"%01000d"}`, 600, 700},
		"partitions":           {`{"Topic":"t","Partition":%d}`, 10_000, 20_000},
		"one offset, repeated": {`{"Topic":"t","Next":%d}`, 10_000, 20_000},
	} {
		sink := offsetSink{feeds: map[schema.Feed]schema.Feed{}, room: schema.MaxOffsetsBytes}
		var err error
		for i := 0; err == nil && i < c.most; i++ {
			err = sink.Cells(block.Span{Block: blocktest.Block([]cell.Cell{{Row: []byte("r"), Kind: cell.Put, Value: fmt.Appendf(nil, c.format, i)}}), To: 1})
		}
		if !errors.Is(err, errTooManyOffsets) || len(sink.offsets) < c.least {
			t.Errorf("%s: it holds %d offsets, and says %v", name, len(sink.offsets), err)
		}
	}
}
