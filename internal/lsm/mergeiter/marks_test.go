package mergeiter_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

// deadRows yields a deleted row in each span.
type deadRows struct{ next, end int }

func (d *deadRows) Close() {}

func (d *deadRows) Next() (block.Span, error) {
	if d.next == d.end {
		return block.Span{}, io.EOF
	}
	d.next++
	return block.Span{Block: blocktest.Block([]cell.Cell{{Row: fmt.Appendf(nil, "%04d", d.next), Kind: cell.DeleteRow}}), To: 1}, nil
}

func TestBugAMarkPassesThroughNestedMergesAtOnce(t *testing.T) {
	rows := &deadRows{end: 1000}
	var cells block.Cursor = rows
	for range 6 {
		cells = mergeiter.New(t.Context(), []mergeiter.Layer{{Cursor: cells}}, mergeiter.Options{Patience: new(block.Patience)})
	}
	defer cells.Close()
	if s, err := cells.Next(); err != nil || !s.Mark || rows.next > 4 {
		t.Errorf("after %d rows: mark %v, error %v", rows.next, s.Mark, err)
	}
}

func TestBugDeadKeysShareOnePatience(t *testing.T) {
	for _, nested := range []bool{false, true} {
		patience, marked := new(block.Patience), false
		for key := range 10 {
			var cells block.Cursor = &deadRows{key, key + 1}
			if nested {
				cells = mergeiter.New(t.Context(), []mergeiter.Layer{{Cursor: cells}}, mergeiter.Options{Patience: patience.Inner()})
			}
			cells = mergeiter.New(t.Context(), []mergeiter.Layer{{Cursor: cells}}, mergeiter.Options{Patience: patience})
			s, err := cells.Next()
			if cells.Close(); err != nil && !errors.Is(err, io.EOF) {
				t.Fatal(err)
			}
			marked = marked || s.Mark
		}
		if !marked {
			t.Errorf("nested %v: ten dead keys gave no mark", nested)
		}
	}
}
