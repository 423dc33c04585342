package fleet

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestExportAllowsOnlyWhatWasOnItsWay(t *testing.T) {
	const acked, begun = 1200, 1203
	f := Fleet{Seed: 7, Devices: 30}
	shape := Messy{Fleet: f}
	table := func(applied int64) (rows []*Row) {
		for id := range f.Devices {
			for d, n := f.Device(id), int64(0); n < applied; n++ {
				if row := NewRow(shape); carrier(shape, d, n) < applied {
					shape.Fill(row, d, n)
					rows = append(rows, row)
				}
			}
		}
		slices.SortFunc(rows, func(a, b *Row) int { return bytes.Compare(a.Key, b.Key) })
		return rows
	}
	check := func(rows []*Row) error {
		e := NewExport(f, shape, func(Device) int64 { return acked }, func(Device) int64 { return begun })
		for _, row := range rows {
			if err := e.Row(row); err != nil {
				return err
			}
		}
		return e.End()
	}
	for applied := int64(acked); applied <= begun; applied++ {
		if err := check(table(applied)); err != nil {
			t.Errorf("with %d turns applied: %v", applied, err)
		}
	}
	for name, spoil := range map[string]func([]*Row) []*Row{
		"a gap":         func(rows []*Row) []*Row { return slices.Delete(rows, 5000, 5001) },
		"a repeat":      func(rows []*Row) []*Row { return slices.Insert(rows, 5000, rows[5000]) },
		"an early end":  func(rows []*Row) []*Row { return rows[:len(rows)-1] },
		"a wrong value": func(rows []*Row) []*Row { rows[9].Values[2][0]++; return rows },
		"a wrong stamp": func(rows []*Row) []*Row { rows[9].Micros++; return rows },
		"unsent rows":   func([]*Row) []*Row { return table(begun + 1) },
	} {
		if err := check(spoil(table(acked))); !errors.Is(err, ErrWrong) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
