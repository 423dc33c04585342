// Package update works out what a conditional write, an increment, an append or
// an addition to an aggregate should write, given the row as it is.
package update

import (
	"encoding/binary"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Matches reports whether the predicate lets any cell of a row through.
func Matches(row block.Cursor, predicate *filter.Program) (bool, error) {
	var passed block.Block
	for span, err := range block.Spans(row) {
		if err == nil {
			err = predicate.Feed(span, &passed)
		}
		if err != nil || passed.Len() > 0 {
			return err == nil, err
		}
	}
	err := predicate.End(&passed)
	return passed.Len() > 0, err
}

// Modify returns the puts that carry out the steps, one for each column, in
// order. Each bears the time now, or that of the version it replaces if later.
func Modify(row block.Cursor, key []byte, steps []wire.Step, now int64, account *charge.Account) ([]cell.Cell, error) {
	columns := make([]cell.Cell, len(steps))
	for i, step := range steps {
		columns[i] = cell.Cell{Row: key, Family: step.Family, Qualifier: step.Qualifier, Timestamp: now, Kind: cell.Put}
	}
	slices.SortFunc(columns, compareColumns)
	columns = slices.CompactFunc(columns, func(a, b cell.Cell) bool { return compareColumns(a, b) == 0 })
	if err := readNewest(row, columns, account); err != nil {
		return nil, err
	}
	for _, step := range steps {
		i, _ := slices.BinarySearchFunc(columns, cell.Cell{Family: step.Family, Qualifier: step.Qualifier}, compareColumns)
		if err := apply(step, &columns[i]); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

// Modified returns the cells that Modify has a use for.
func Modified(steps []wire.Step) (wanted []cell.Bounds) {
	for _, step := range steps {
		wanted = append(wanted, cell.Bounds{Until: cell.Forever, Columns: keys.Single(cell.ColumnKey(step.Family, step.Qualifier)), Versions: 1})
	}
	return wanted
}

func compareColumns(a, b cell.Cell) int {
	a.Kind, a.Timestamp = b.Kind, b.Timestamp
	return cell.CompareInRow(&a, &b)
}

// readNewest gives those of the columns that exist their values, never nil.
func readNewest(row block.Cursor, columns []cell.Cell, account *charge.Account) error {
	const copies = 5 // As it is read, appended to, gathered for the log, encoded and answered.
	size := 0
	for c, err := range block.Cells(row) {
		if err != nil {
			return err
		}
		for ; len(columns) > 0 && compareColumns(columns[0], *c) <= 0; columns = columns[1:] {
			if column := &columns[0]; compareColumns(*column, *c) == 0 {
				if size += len(c.Value); size > cell.MaxRowBytes {
					return errs.New(errs.Invalid, "the cells to change hold over %d bytes: change fewer at once", cell.MaxRowBytes)
				}
				if err := account.Add(copies * int64(len(c.Value))); err != nil {
					return err
				}
				column.Value, column.Timestamp = append([]byte{}, c.Value...), max(column.Timestamp, c.Timestamp)
			}
		}
		if len(columns) == 0 {
			break
		}
	}
	return nil
}

// apply changes a column, whose value is nil only while it is unset.
func apply(step wire.Step, column *cell.Cell) error {
	if step.Increment == nil {
		if column.Value == nil {
			column.Value = []byte{} // Appending nothing sets it too.
		}
		column.Value = append(column.Value, step.Append...)
		return nil
	}
	if column.Value == nil {
		column.Value = make([]byte, 8)
	}
	if len(column.Value) != 8 {
		return errs.New(errs.Invalid, "cannot increment %s:%s: it holds %d bytes, and a counter is a big-endian integer of 8",
			step.Family, keys.Quote(step.Qualifier), len(column.Value))
	}
	binary.BigEndian.PutUint64(column.Value, binary.BigEndian.Uint64(column.Value)+uint64(*step.Increment))
	return nil
}
