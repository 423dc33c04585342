package client

import (
	"testing"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

func TestACallSaysWhetherItMayWaitForASync(t *testing.T) {
	// partOf returns one row of a write that has so many, for so many servers.
	partOf := func(rows, servers int) *part {
		w := &write{cells: new(block.Block), entries: rows}
		for range rows {
			w.cells.Add(&cell.Cell{Row: []byte("a"), Kind: cell.Put})
		}
		p := &part{destination: destination{tablets: new(locate.Map)}, write: w, width: servers}
		p.add(entry{to: 1})
		return p
	}
	var r request
	for name, test := range map[string]struct {
		parts  []*part
		urgent bool
	}{
		"one single write":            {[]*part{partOf(1, 1)}, false},
		"several single writes":       {[]*part{partOf(1, 1), partOf(1, 1)}, true},
		"narrow batches":              {[]*part{partOf(9, 3), partOf(9, 3)}, false},
		"wide batches":                {[]*part{partOf(99, 50), partOf(99, 50)}, false},
		"a wide batch and a lone row": {[]*part{partOf(99, 50), partOf(1, 1)}, false},
	} {
		if r.encode(test.parts); r.message.Urgent != test.urgent {
			t.Errorf("%s: urgent is %v", name, r.message.Urgent)
		}
	}
}
