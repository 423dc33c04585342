package offsite

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// Cover sorts some items that have ranges of one table's keys, and calls take, unless it is nil, with parts of them that
// hold no key twice. It returns the keys that none has. Ranges overlap when a tablet moves or splits during a round.
// Each was shipped by its owner after the round began, so any of them will do.
func Cover[T any](items []T, rangeOf func(T) keys.Range, take func(T, keys.Range)) (gaps []keys.Range) {
	slices.SortFunc(items, func(a, b T) int {
		x, y := rangeOf(a), rangeOf(b)
		return cmp.Or(bytes.Compare(x.Start, y.Start), keys.CompareEnds(y.End, x.End))
	})
	var rest keys.Range
	for i := range items {
		r := rangeOf(items[i]).Intersect(rest)
		if r.Empty() {
			continue
		}
		if !bytes.Equal(r.Start, rest.Start) {
			gaps = append(gaps, keys.Range{Start: rest.Start, End: r.Start})
		}
		if take != nil {
			take(items[i], r)
		}
		if len(r.End) == 0 {
			return gaps
		}
		rest.Start = r.End
	}
	return append(gaps, rest)
}
