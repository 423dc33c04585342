package console

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
)

// These bound a plot's search for its columns. It says if it has not seen all.
const (
	maxColumns    = 1000
	surveyTimeout = plotTimeout / 3
)

// tally counts a column's cells.
type tally struct{ cells, numbers int }

// eachCell is a client.Sink that may be shown a cell twice.
type eachCell func(*cell.Cell) error

func (visit eachCell) Cells(s block.Span) (err error) {
	var c cell.Cell
	for i := s.From; i < s.To && err == nil; i++ {
		s.Block.Cell(i, &c)
		err = visit(&c)
	}
	return err
}

func (eachCell) Whole(*keys.Range) error { return nil }
func (eachCell) Restart() error          { return nil }

// numericColumns returns, in order, those of which at least half the cells in a stretch of time hold a number, and those of which fewer do.
func numericColumns(ctx context.Context, table *client.Table, rows keys.Set, times filter.Tree, held reduce.Number) (mostly, partly []string, _ error) {
	columns, began := map[string]*tally{}, time.Now()
	var name []byte
	_, err := table.Read(ctx, client.Query{Ranges: rows, Filter: &times, Reverse: true}, eachCell(func(c *cell.Cell) error {
		name = append(append(append(name[:0], c.Family...), ':'), c.Qualifier...)
		seen := columns[string(name)]
		if seen == nil {
			seen = new(tally)
			columns[string(name)] = seen
		}
		if _, ok := held.In(c.Value); ok {
			seen.numbers++
		}
		if seen.cells++; len(columns) > maxColumns || time.Since(began) > surveyTimeout {
			return errPageFull
		}
		return nil
	}))
	for _, column := range slices.Sorted(maps.Keys(columns)) {
		if seen := columns[column]; 2*seen.numbers >= seen.cells {
			mostly = append(mostly, keys.Escape([]byte(column)))
		} else if seen.numbers > 0 {
			partly = append(partly, keys.Escape([]byte(column)))
		}
	}
	if errors.Is(err, errPageFull) {
		return mostly, append(partly, "…"), nil
	}
	return mostly, partly, err
}
