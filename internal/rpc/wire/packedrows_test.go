package wire

import (
	"fmt"
	"sort"
	"testing"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func TestTheRowsOfTheLargestDropAreReadBack(t *testing.T) {
	for keyBytes, count := range map[int]int{6: 1 << 20, cell.MaxRowKeyBytes: 10_000} {
		rows := make(keys.Set, count)
		for i := range rows {
			rows[i] = keys.Single(fmt.Appendf(nil, "%0*x", keyBytes, i))
		}
		rows = rows[:sort.Search(count, func(n int) bool { return CheckPackable(rows[:n+1]) != nil })]
		if read, err := PackRows(rows).Unpack(); err != nil || len(read) != len(rows) || len(rows) < 1000 {
			t.Errorf("of %d keys of %d bytes, %d are read: %v", len(rows), keyBytes, len(read), err)
		}
	}
}
