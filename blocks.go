package tern

import (
	"context"
	"iter"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// Block is the cells of one or more whole rows, in the order of a scan, numbered from 0. It and
// the slices that it returns are read-only, and valid only until the next iteration.
type Block struct {
	cells    *block.Block
	from, to int
	names    *names
}

// ScanBlocks is [Table.Scan] many rows at a time. It builds no [Row], so a program that looks at
// only some parts of many cells spends little on the others. How rows fall into blocks may differ from scan to scan.
func (t *Table) ScanBlocks(ctx context.Context, rows RowSet, options ...ReadOption) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		sink := newRowSink(nil)
		defer sink.release()
		sink.yieldBlock = yield
		if err := t.read(ctx, rows, options, sink); err != nil {
			yield(Block{}, err)
		}
	}
}

// Len returns the number of cells.
func (b Block) Len() int { return b.to - b.from }

func (b Block) index(i int) int {
	if uint(i) >= uint(b.to-b.from) {
		panic("tern: the block has no such cell")
	}
	return b.from + i
}

// RowEnd returns the first cell after i that is of another row, or else Len.
func (b Block) RowEnd(i int) int { return b.cells.RowEnd(b.index(i), b.to) - b.from }

// Key returns that of the row of cell i.
func (b Block) Key(i int) []byte { return b.cells.Row(b.index(i)) }

// Timestamp returns that of cell i.
func (b Block) Timestamp(i int) Timestamp { return Timestamp(b.cells.Timestamp(b.index(i))) }

// Value returns that of cell i.
func (b Block) Value(i int) []byte { return b.cells.PutValue(b.index(i)) }

// Cell returns all of cell i.
func (b Block) Cell(i int) (c Cell) {
	var stored cell.Cell
	b.cells.Cell(b.index(i), &stored)
	b.names.convert(&stored, &c)
	return c
}
