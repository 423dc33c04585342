package stream

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// These are part of the format, and count bytes before compression: whoever publishes a batch again must write just the same rows and columns.
const (
	// pieceBytes ends a piece. A row's change is cut only if it is this large by itself.
	pieceBytes = 1 << 20
	// hugeBytes is the size from which a piece is stored as two cells, since the largest value does not fit in one with its header.
	hugeBytes = 32 << 20
)

var family, secondHalf = []byte(Family), []byte{1}

// Cutter makes the pieces of one stream's batches. They depend only on the records and the generation.
// The zero value is ready for Begin.
type Cutter struct {
	// Rows gains the cells of each finished piece, as they are written to the hidden table. The caller empties it.
	Rows block.Block

	generation *Generation
	batch      Stamp
	writer     ids.Incarnation
	open       []openPiece // By partition.
	key, value []byte
}

type openPiece struct {
	Piece
	number uint32
}

// Begin starts a batch. What End has not finished of the last one is dropped.
func (c *Cutter) Begin(g *Generation, batch Stamp, writer ids.Incarnation) {
	c.generation, c.batch, c.writer = g, batch, writer
	c.open = slices.Grow(c.open[:0], g.Partitions())[:g.Partitions()]
	for i := range c.open {
		c.open[i].reset()
		c.open[i].number = 0
	}
}

// AddCells takes those of a record. They are loaded, and have their timestamps.
func (c *Cutter) AddCells(m Mark, cells *block.Block) {
	for from, n := 0, cells.Len(); from < n; {
		to := cells.RowEnd(from, n)
		partition := c.generation.PartitionOf(cells.Row(from))
		if c.open[partition].cells.Size() >= pieceBytes {
			c.finish(partition, kindCells)
		}
		for cells.Size() >= pieceBytes {
			cut := firstPart(cells, from, to)
			if cut == to {
				break
			}
			c.open[partition].add(m, block.Span{Block: cells, From: from, To: cut})
			c.finish(partition, kindContinued)
			from = cut
		}
		c.open[partition].add(m, block.Span{Block: cells, From: from, To: to})
		from = to
	}
}

// firstPart returns where some cells reach pieceBytes, or else their end.
func firstPart(cells *block.Block, from, to int) int {
	for size := 0; from < to && size < pieceBytes; from++ {
		size += cells.CellSize(from)
	}
	return from
}

func (p *Piece) add(m Mark, cells block.Span) {
	p.cells.AddSpan(cells)
	if n := len(p.runs); n == 0 || p.runs[n-1].stamp != m.Stamp {
		p.runs = append(p.runs, run{stamp: m.Stamp, version: m.Version})
	}
	p.runs[len(p.runs)-1].end = p.cells.Len()
}

// AddDrop takes a drop of rows. Each partition that has some of them gets a piece with only that.
func (c *Cutter) AddDrop(m Mark, dropped keys.Range) {
	for partition := range c.open {
		if its := c.generation.Range(partition).Intersect(dropped); !its.Empty() {
			c.finish(partition, kindCells)
			p := &c.open[partition]
			p.runs, p.dropped = append(p.runs, run{stamp: m.Stamp, version: m.Version}), its
			c.finish(partition, kindDrop)
		}
	}
}

// End finishes the batch's pieces.
func (c *Cutter) End() {
	for partition := range c.open {
		c.finish(partition, kindCells)
	}
}

// finish moves a partition's open piece to Rows, unless it is empty.
func (c *Cutter) finish(partition int, kind byte) {
	p := &c.open[partition]
	if len(p.runs) == 0 {
		return
	}
	p.kind = kind
	c.key = Key{Partition: uint8(partition), Batch: c.batch, Writer: c.writer, Number: p.number}.Append(c.key[:0])
	c.value = p.encode(c.value[:0], c.batch)
	put := cell.Cell{Row: c.key, Family: family, Value: c.value, Kind: cell.Put}
	if p.cells.Size() >= hugeBytes {
		half := len(c.value) / 2
		put.Value = c.value[:half]
		c.Rows.Add(&put)
		put.Qualifier, put.Value = secondHalf, c.value[half:]
	}
	c.Rows.Add(&put)
	p.reset()
	p.number++
}
