package update

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// Accumulate returns the mutations of one row, which have passed the families'
// checks, with each Add replaced by a Put of what its cell then holds. So nothing
// below the log knows of aggregates, and a record that is replayed counts once.
func Accumulate(row block.Cursor, families schema.Families, mutations []cell.Cell) ([]cell.Cell, error) {
	totals := totalsFor(mutations)
	if err := totals.read(row); err != nil {
		return nil, err
	}
	// Clearing these is quick even if each of 50,000 deletes covers 50,000 totals.
	exists := make([]bool, len(totals))
	for i := range totals {
		exists[i] = totals[i].Value != nil
	}
	mutations = slices.Clone(mutations)
	for i := range mutations {
		m := &mutations[i]
		if m.Kind != cell.Add {
			from, to := totals.deletedBy(m)
			clear(exists[from:to])
			continue
		}
		at := totals.from(*m)
		total, n := &totals[at], m.Value
		if exists[at] {
			folded := families.Find(m.Family).Aggregate.Fold(number(total.Value), number(n))
			n = binary.BigEndian.AppendUint64(nil, uint64(folded))
		}
		total.Value, m.Value, m.Kind = n, n, cell.Put
		exists[at] = true
	}
	return mutations, nil
}

// AddedTo returns as much of the row as Accumulate needs.
func AddedTo(mutations []cell.Cell) (wanted []cell.Bounds) {
	for _, m := range mutations {
		if m.Kind == cell.Add {
			wanted = append(wanted, versionOf(&m))
		}
	}
	return wanted
}

// versionOf returns the bounds that hold just the version that a put or an addition names.
func versionOf(c *cell.Cell) cell.Bounds {
	return cell.Bounds{From: c.Timestamp, Until: c.Timestamp + 1, Columns: keys.Single(cell.ColumnKey(c.Family, c.Qualifier))}
}

func number(value []byte) int64 { return int64(binary.BigEndian.Uint64(value)) }

// totals are the versions that a write adds to, as puts in the order of a row.
// One that is not in the stored row starts with a nil Value.
type totals []cell.Cell

func compareVersions(a, b cell.Cell) int {
	a.Kind = b.Kind
	return cell.CompareInRow(&a, &b)
}

func totalsFor(mutations []cell.Cell) (ts totals) {
	for _, m := range mutations {
		if m.Kind == cell.Add {
			ts = append(ts, cell.Cell{Family: m.Family, Qualifier: m.Qualifier, Timestamp: m.Timestamp, Kind: cell.Put})
		}
	}
	slices.SortFunc(ts, compareVersions)
	return slices.CompactFunc(ts, func(a, b cell.Cell) bool { return compareVersions(a, b) == 0 })
}

// from returns the index of the first total that does not come before c.
func (ts totals) from(c cell.Cell) int {
	return sort.Search(len(ts), func(i int) bool { return compareVersions(ts[i], c) >= 0 })
}

// read goes no further into the row than the last of the totals.
func (ts totals) read(row block.Cursor) error {
	for c, err := range block.Cells(row) {
		if err != nil {
			return err
		}
		if ts = ts[ts.from(*c):]; len(ts) > 0 && compareVersions(ts[0], *c) == 0 {
			if len(c.Value) != 8 {
				return errs.New(errs.Corrupt, "a cell of aggregate family %s holds %d bytes, not 8", c.Family, len(c.Value))
			}
			ts[0].Value, ts = slices.Clone(c.Value), ts[1:]
		}
		if len(ts) == 0 {
			break
		}
	}
	return nil
}

// deletedBy returns the indexes [from, to) of the totals that a mutation deletes.
func (ts totals) deletedBy(m *cell.Cell) (from, to int) {
	switch m.Kind {
	case cell.DeleteRow:
		return 0, len(ts)
	case cell.DeleteFamily:
		nextFamily := append(slices.Clip(m.Family), 0)
		return ts.from(cell.Cell{Family: m.Family, Timestamp: cell.Forever}), ts.from(cell.Cell{Family: nextFamily, Timestamp: cell.Forever})
	case cell.DeleteCells:
		oldest, until := m.Deleted()
		below := func(timestamp int64) int {
			return ts.from(cell.Cell{Family: m.Family, Qualifier: m.Qualifier, Timestamp: timestamp - 1})
		}
		return below(until), below(oldest)
	default:
		return 0, 0
	}
}
