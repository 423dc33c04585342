package memtable

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func TestEachCapacityOfAPoolHasAClassOfItsOwn(t *testing.T) {
	capacities := map[int]int{}
	for n := range maxPooled + 1 {
		class, capacity := classOf(n)
		if known, ok := capacities[class]; class >= classes || ok && known != capacity || capacity < n || capacity > max(n*5/4, minPooled) {
			t.Fatalf("%d elements get class %d, with room for %d", n, class, capacity)
		}
		capacities[class] = capacity
	}
}

// Several memtables pass memory to one another through the pools, while now and then one of
// them has an open snapshot, or only an open cursor.
func TestMemoryIsUsedAgainOnlyOnceItsReadersHaveClosed(t *testing.T) {
	rng := testkit.Rand(t)
	writers, written := make([]writer, 4), make([][]cell.Cell, 4)
	for i := range writers {
		writers[i].Memtable = New(nil, new(Budget))
	}
	churn := func() {
		for range 12 {
			i := rng.IntN(len(writers))
			w := &writers[i]
			for range rng.IntN(150) {
				written[i] = append(written[i], reading(i*100+rng.IntN(100), len(written[i])))
				w.write(written[i][len(written[i])-1])
			}
			switch rng.IntN(3) {
			case 0:
				w.pack(w.pos - min(w.pos, 3))
			case 1:
				w.untidy = true
				w.Tidy(w.pos - min(w.pos, 3))
			}
		}
	}
	for round := range 60 {
		i := rng.IntN(len(writers))
		s, want := writers[i].Snapshot(writers[i].pos), blocktest.Sort(slices.Clone(written[i]))
		var cursor block.Cursor
		if round%2 == 0 {
			cursor = oneLayer(&s, keys.Range{}, false)
			s.Close()
		}
		churn()
		if cursor == nil {
			cursor = oneLayer(&s, keys.Range{}, false)
		}
		n := 0
		for c, err := range block.Cells(cursor) {
			if err != nil || n == len(want) || !blocktest.Equal(*c, want[n]) {
				t.Fatalf("round %d: cell %d of %d is %v: %v", round, n, len(want), c, err)
			}
			n++
		}
		cursor.Close()
		s.Close()
		if readers := writers[i].readers.Load(); n != len(want) || readers != 0 {
			t.Fatalf("round %d: read %d cells of %d, and %d readers are left", round, n, len(want), readers)
		}
	}
}
