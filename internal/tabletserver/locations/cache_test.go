package locations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
)

// Tablets move, split and merge between look-ups, and also while one reads. Now and then they do so while the catalog is on another server.
func TestALookUpShowsEveryChangeBeforeIt(t *testing.T) {
	r := testkit.Rand(t)
	key := func() []byte { return fmt.Appendf(nil, "%03d", r.IntN(300)) }
	var c Cache
	var arrival uint64
	rows := make([]catalog.Row, 1)
	rows[0].Table, rows[0].Version = 2, 1
	holding := func(key []byte) int {
		return slices.IndexFunc(rows, func(row catalog.Row) bool { return row.Range.Contains(key) })
	}
	change := func() []catalog.Edit {
		at := key()
		i, n := holding(at), 1
		left, right := rows[i], rows[i]
		next := []*catalog.Row{&left}
		switch kind := r.IntN(20); {
		case kind < 2 && string(at) != string(left.Range.Start):
			left.Range.End, right.Range.Start, next = at, at, append(next, &right)
		case kind == 2 && i+1 < len(rows):
			left.Range.End, n = rows[i+1].Range.End, 2
		default:
			left.Owner.Addr = string(key())
		}
		edits := catalog.Replace(rows[i:i+n], next).Edits
		rows = slices.Replace(rows, i, i+n, []catalog.Row{left, right}[:len(next)]...)
		return edits
	}
	reads := 0
	read := func(key, end []byte) (heads []catalog.Head, _ error) {
		for _, row := range rows[holding(key):] {
			if heads = append(heads, row.Head); len(heads) == 10 || keys.CompareEnds(row.Range.End, end) >= 0 {
				break
			}
		}
		for range 3 {
			c.Changed(change())
		}
		reads++
		return heads, nil
	}
	const lookUps = 5000
	for i := range lookUps {
		if i%500 == 0 {
			for range 100 {
				change()
			}
			arrival++
		}
		c.Changed(change())
		at := key()
		want := slices.Clone(rows[holding(at):])
		got, err := c.Append(nil, 2, at, 5, arrival, read)
		if err != nil || len(got) == 0 {
			t.Fatalf("got %v, %v", got, err)
		}
		for j, l := range got {
			if now := rows[holding(l.Range.Start)]; !l.Range.Equal(want[j].Range) || l.Owner != want[j].Owner && now.Version == want[j].Version {
				t.Fatalf("look-up %d gave %v in place of %v", i, l, want[j].Location)
			}
		}
	}
	if reads > lookUps/2 {
		t.Errorf("%d look-ups took %d reads", lookUps, reads)
	}
}
