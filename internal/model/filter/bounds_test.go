package filter

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

func someTree(r *rand.Rand, depth int) Tree {
	if depth < 3 && r.IntN(depth+1) == 0 {
		t := of([]Op{Chain, Chain, Chain, Interleave, Condition}[r.IntN(5)])
		for n := r.IntN(4); len(t.Parts) < n || t.Op == Condition && len(t.Parts) < 3; {
			t.Parts = append(t.Parts, someTree(r, depth+1))
		}
		return t
	}
	some := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	leaves := []Tree{
		{}, of(Sink), of(StripValue), count(RowOffset, 1), count(RowLimit, 2), count(ColumnLimit, 1), text(ValueRegex, "[a-e]"),
		text(FamilyRegex, some("A", "B", "A|B")), text(QualifierRegex, some("x", "y", ".")),
		{Op: TimeRange, From: r.Int64N(4), Until: r.Int64N(5)},
		{Op: ColumnRange, Text: []byte(some("A", "B")), Range: between(some("", "y"), some("", "y", "z"))},
	}
	return leaves[r.IntN(len(leaves))]
}

func TestCellsOutsideTheBoundsMakeNoDifference(t *testing.T) {
	r, all, spared := testkit.Rand(t), sample(), 0
	for range 30_000 {
		tree := someTree(r, 0)
		want, err := apply(&tree, all, 0)
		b := tree.Bounds()
		if err != nil || b == nil {
			continue
		}
		var some block.Block
		var last cell.Cell
		rank := 0
		for i := range all.Len() {
			var c cell.Cell
			all.Cell(i, &c)
			if rank++; !bytes.Equal(c.Row, last.Row) || !bytes.Equal(c.Family, last.Family) || !bytes.Equal(c.Qualifier, last.Qualifier) {
				rank = 0
			}
			last = c
			if (b.Versions == 0 || rank < b.Versions) && !b.Misses(c.Timestamp, c.Timestamp) && b.Columns.Contains(cell.ColumnKey(c.Family, c.Qualifier)) || r.IntN(4) == 0 {
				some.Add(&c)
			}
		}
		spared += all.Len() - some.Len()
		if got, _ := apply(&tree, &some, 0); got != want {
			t.Fatalf("%+v gives %q, but %q within %+v", tree, want, got, *b)
		}
	}
	if spared < 10_000 {
		t.Errorf("the bounds left out only %d cells", spared)
	}
}
