package tabletgroup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

func TestARouterAgreesWithASearchOfTheTablets(t *testing.T) {
	random := testkit.Rand(t)
	for range 2000 {
		prefix := []string{"", "p", "a prefix of some length"}[random.IntN(3)]
		someKey := func() []byte {
			key := []byte(prefix)
			if random.IntN(20) == 0 {
				key = key[:random.IntN(len(key)+1)]
			}
			for range random.IntN(12) {
				key = append(key, []byte{0, 0, 0, 0, 1, 0xff}[random.IntN(6)])
			}
			return key
		}
		starts := [][]byte{nil}
		for range random.IntN(30) {
			starts = append(starts, someKey())
		}
		slices.SortFunc(starts, bytes.Compare)
		starts = slices.CompactFunc(starts, bytes.Equal)
		var ts tablets
		for i, end := range append(slices.Clone(starts[1:]), nil) {
			if random.IntN(4) > 0 {
				ts = append(ts, &tabletState{Tablet: maintenance.Tablet{Keys: keys.Range{Start: starts[i], End: end}}})
			}
		}
		r := newRouter(ts)
		for range 50 {
			starts = append(starts, someKey())
		}
		for _, row := range starts {
			if got, want := r.index(row), ts.index(row); got != want {
				t.Fatalf("row %q is routed to tablet %d of %d, and lies in %d", row, got, len(ts), want)
			}
		}
	}
}
