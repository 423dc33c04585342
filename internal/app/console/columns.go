package console

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
)

// maxColumns bounds those that a plot looks into. It says if there are more.
const maxColumns = 500

// column is one that a plot's stretch of time has, with the counts of a sample of its cells.
type column struct {
	name              string
	family, qualifier []byte
	cells, numbers    int
}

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

// numericColumns returns, in order, those of which at least half the first and last cells in a stretch of time hold a number, and those of which fewer do.
func numericColumns(ctx context.Context, table *client.Table, rows keys.Set, times filter.Tree, held reduce.Number) (mostly, partly []string, _ error) {
	columns, more, err := columnsOf(ctx, table, rows, times)
	if err != nil {
		return nil, nil, err
	}
	err = parallel.Try(ctx, maxQuestions, columns, func(ctx context.Context, c *column) error { return c.sample(ctx, table, rows, times, held) })
	for _, c := range columns {
		if c.numbers > 0 && 2*c.numbers >= c.cells {
			mostly = append(mostly, c.name)
		} else if c.numbers > 0 {
			partly = append(partly, c.name)
		}
	}
	if more {
		partly = append(partly, "…")
	}
	return mostly, partly, err
}

// columnsOf returns them in order, and whether there are over maxColumns.
func columnsOf(ctx context.Context, table *client.Table, rows keys.Set, times filter.Tree) (_ []*column, more bool, _ error) {
	found := map[string]*column{}
	var name []byte
	where := &filter.Tree{Op: filter.Chain, Parts: []filter.Tree{times, {Op: filter.ColumnLimit, Count: 1}, {Op: filter.StripValue}}}
	_, err := table.Read(ctx, client.Query{Ranges: rows, Filter: where}, eachCell(func(c *cell.Cell) error {
		if name = append(append(append(name[:0], c.Family...), ':'), c.Qualifier...); found[string(name)] != nil {
			return nil
		}
		if more = len(found) == maxColumns; more {
			return errPageFull
		}
		found[string(name)] = &column{name: keys.Escape(name), family: slices.Clone(c.Family), qualifier: slices.Clone(c.Qualifier)}
		return nil
	}))
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return slices.SortedFunc(maps.Values(found), func(a, b *column) int { return strings.Compare(a.name, b.name) }), more, err
}

func (c *column) sample(ctx context.Context, table *client.Table, rows keys.Set, times filter.Tree, held reduce.Number) error {
	where := &filter.Tree{Op: filter.Chain, Parts: []filter.Tree{
		{Op: filter.ColumnRange, Text: c.family, Range: keys.Single(c.qualifier)}, times, {Op: filter.ColumnLimit, Count: pageRows},
	}}
	count := eachCell(func(found *cell.Cell) error {
		if _, ok := held.In(found.Value); ok {
			c.numbers++
		}
		c.cells++
		return nil
	})
	for _, reverse := range []bool{false, true} {
		if _, err := table.Read(ctx, client.Query{Ranges: rows, Filter: where, Reverse: reverse, Limit: pageRows}, count); err != nil {
			return err
		}
	}
	return nil
}
