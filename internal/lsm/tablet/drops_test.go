package tablet

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func TestTheIndexOfDropsAgreesWithLookingAtEach(t *testing.T) {
	const rows = 60
	random := testkit.Rand(t)
	key := func(n int) []byte {
		if n <= 0 || n >= rows {
			return nil
		}
		return []byte{byte(n)}
	}
	someRange := func() keys.Range {
		from := random.IntN(rows)
		return keys.Range{Start: key(from), End: key(from + 1 + random.IntN(1<<random.IntN(6)))}
	}
	for range 1000 {
		v := &View{t: new(Tablet), edition: new(pinnedContents)}
		for n := range random.IntN(12) {
			v.edition.Drops = append(v.edition.Drops, Drop{Range: someRange(), Number: n + 1})
		}
		dropped := func(row []byte) bool {
			return slices.ContainsFunc(v.edition.Drops, func(d Drop) bool { return d.Range.Contains(row) })
		}
		for n := range rows {
			r := someRange()
			got, want := v.edition.dropsWithin(r), dropsWithin(v.edition.Drops, r)
			if slices.SortFunc(got, func(a, b Drop) int { return cmp.Compare(a.Number, b.Number) }); !reflect.DeepEqual(got, want) {
				t.Fatalf("of %v, %v has %v, not %v", v.edition.Drops, r, got, want)
			}
			around, intact := v.stretchAt(key(n))
			for other := range rows {
				if row := key(other); other == n && !around.Contains(row) || around.Contains(row) && intact == dropped(row) {
					t.Fatalf("with %v, the stretch at %d is %v, and intact is %v: see row %d", v.edition.Drops, n, around, intact, other)
				}
			}
		}
	}
}

// A list of keys has been dropped, and the slices are yet to be rewritten.
func BenchmarkGetAmongDrops(b *testing.B) {
	const devices, readings = 400, 100
	r := newRig(b, 1<<30)
	tab := r.open(schema.Rule{})
	fillReadings(r, tab, devices, 0, readings)
	r.flush(tab)
	var listed []keys.Range
	for i := range devices * readings / 4 {
		listed = append(listed, keys.Single(readingKey(i%devices, 1+i/devices*4)))
	}
	tab.Install(tab.Contents().Without(listed...), nil)
	for i := 0; b.Loop(); i++ {
		v := tab.View(Latest)
		if block.FirstRow(v.ScanForClient(b.Context(), keys.Set{keys.Single(readingKey(i*7%devices, i*2%readings))}, ScanOptions{})) == nil {
			b.Fatal("a row is missing")
		}
		v.Close()
	}
}
