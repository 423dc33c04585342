package gets

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

func TestOnlyTheRightAnswerPasses(t *testing.T) {
	f := fleet.Fleet{Seed: 1, Devices: 200}
	for name, spoil := range map[string]func([]fleet.Row) []fleet.Row{
		"":                func(rows []fleet.Row) []fleet.Row { return rows },
		"a lost row":      func(rows []fleet.Row) []fleet.Row { return rows[:len(rows)-1] },
		"a row too many":  func(rows []fleet.Row) []fleet.Row { return append(rows, rows[0]) },
		"a lost cell":     func(rows []fleet.Row) []fleet.Row { rows[3].Values = rows[3].Values[:4]; return rows },
		"another's cells": func(rows []fleet.Row) []fleet.Row { rows[3].Values = rows[4].Values; return rows },
		"a wrong time":    func(rows []fleet.Row) []fleet.Row { rows[3].Micros++; return rows },
		"a wrong order":   func(rows []fleet.Row) []fleet.Row { slices.Reverse(rows); return rows },
	} {
		q := newQuestion(f, fleet.Messy{Fleet: f}, 200, 0)
		if q.next(); len(q.want) == len(q.keys) {
			t.Fatal("no key is absent")
		}
		var rows []fleet.Row
		for _, row := range q.want {
			rows = append(rows, *row)
		}
		var err error
		for _, row := range spoil(rows) {
			for i, value := range row.Values {
				err = cmp.Or(err, q.Cell(row.Key, fleet.Family, []byte(q.columns[i]), row.Micros, value))
			}
			err = cmp.Or(err, q.EndRow())
		}
		if err = cmp.Or(err, q.end()); errors.Is(err, fleet.ErrWrong) != (name != "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
