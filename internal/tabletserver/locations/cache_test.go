package locations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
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
	reads, answered := 0, 0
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
		known := slices.Clone(rows[holding(key()):])
		c.Changed(change())
		if requireRightTenures(t, &c, arrival, known[:min(len(known), 15)], rows[holding(known[0].Range.Start):]) {
			answered++
		}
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
	if reads > lookUps/2 || answered == 0 {
		t.Errorf("%d look-ups took %d reads, and %d stretches were answered", lookUps, reads, answered)
	}
}

// requireRightTenures asks about the tablets that a client knows, and reports whether it was answered.
func requireRightTenures(t *testing.T, c *Cache, arrival uint64, known, now []catalog.Row) bool {
	s := wire.Stretch{Start: known[0].Range.Start, Tablets: len(known)}
	for _, row := range known {
		s.Ends += wire.HashEnd(row.Range.End)
	}
	if last := known[len(known)-1].Range.Start; len(last) > 0 {
		if beyond, _ := c.Tenures(2, keys.Range{End: last}, arrival, []wire.Stretch{s}); beyond[0] != nil {
			t.Fatal("a stretch is answered beyond a cut in the catalog")
		}
	}
	tenures, addrs := c.Tenures(2, keys.Range{}, arrival, []wire.Stretch{s})
	for i, got := range tenures[0].All() {
		if !known[i].Range.Equal(now[i].Range) || got.Epoch != now[i].Epoch || addrs[got.Owner] != now[i].Owner.Addr {
			t.Fatalf("%v is said to be at %q, but the catalog has %v", known[i].Range, addrs[got.Owner], now[i].Location)
		}
	}
	return tenures[0] != nil
}
