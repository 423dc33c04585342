package replay

import (
	"bytes"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
)

func TestARowIsNeededJustIfItsTabletsFilesLackTheRecord(t *testing.T) {
	random := testkit.Rand(t)
	for range 1000 {
		prefix := []string{"", "p", "a prefix of some length"}[random.IntN(3)]
		rows := [][]byte{nil}
		for range 60 {
			row := []byte(prefix)
			if random.IntN(20) == 0 {
				row = row[:random.IntN(len(row)+1)]
			}
			for range random.IntN(12) {
				row = append(row, []byte{0, 0, 0, 0, 1, 0xff}[random.IntN(6)])
			}
			rows = append(rows, row)
		}
		starts := slices.CompactFunc(slices.SortedFunc(slices.Values(rows[:1+random.IntN(30)]), bytes.Compare), bytes.Equal)
		plan := new(Plan)
		for i, end := range append(slices.Clone(starts[1:]), nil) {
			if random.IntN(4) > 0 || end == nil && len(plan.Assignments) == 0 {
				plan.Assignments = append(plan.Assignments, Assignment{Range: keys.Range{Start: starts[i], End: end}, After: ids.Position(i % 2)})
			}
		}
		random.Shuffle(len(plan.Assignments), func(i, j int) { plan.Assignments[i], plan.Assignments[j] = plan.Assignments[j], plan.Assignments[i] })
		ls := newSplitter(plan, everyWorker)
		for _, row := range rows {
			want := slices.ContainsFunc(plan.Assignments, func(a Assignment) bool { return a.Range.Contains(row) && a.After == 0 })
			if got := ls.needs(ls.tables[0], row, 1); got != want {
				t.Fatalf("needs(%q) is %v with the tablets %v", row, got, plan.Assignments)
			}
		}
	}
}
