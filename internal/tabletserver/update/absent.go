package update

import (
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// BoundsOfPuts returns the cells that Absent has a use for. It refuses all but puts that have their own timestamps.
func BoundsOfPuts(puts []cell.Cell) (wanted []cell.Bounds, _ error) {
	if n := len(puts); n == 0 || n > cell.MaxMutations {
		return nil, errs.New(errs.Invalid, "give 1 to %d puts, not %d", cell.MaxMutations, n)
	}
	for i := range puts {
		put := &puts[i]
		if put.Kind != cell.Put || put.Timestamp < 0 || put.Timestamp == cell.Forever {
			return nil, errs.New(errs.Invalid, "only a put with its own timestamp can be made if its cell is absent")
		}
		wanted = append(wanted, versionOf(put))
	}
	return wanted, nil
}

// Absent returns the puts whose columns have no versions with their timestamps in a row.
func Absent(row block.Cursor, puts []cell.Cell) (absent []cell.Cell, _ error) {
	puts = slices.Clone(puts)
	slices.SortStableFunc(puts, func(a, b cell.Cell) int { return cell.CompareInRow(&a, &b) })
	for c, err := range block.Cells(row) {
		if err != nil {
			return nil, err
		}
		for ; len(puts) > 0 && cell.CompareInRow(&puts[0], c) <= 0; puts = puts[1:] {
			if cell.CompareInRow(&puts[0], c) < 0 {
				absent = append(absent, puts[0])
			}
		}
	}
	return append(absent, puts...), nil
}
