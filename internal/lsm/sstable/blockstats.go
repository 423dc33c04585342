package sstable

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// blockStats is what an index says of the cells of a block or a partition, so that a
// scan with bounds can leave it unread.
type blockStats struct {
	oldest, newest int64
	// columns is nil unless the cells are all of one row. Others are cut by row, and
	// so have a little of every column.
	columns *keys.Range
}

// opaque is the statistics record of what has a delete, which may matter to any read.
func opaque() blockStats { return blockStats{oldest: math.MinInt64, newest: math.MaxInt64} }

func (g *blockStats) misses(b *cell.Bounds) bool {
	return b != nil && (b.Misses(g.oldest, g.newest) || g.columns != nil && !g.columns.Overlaps(b.Columns))
}

func blockStatsOf(b *block.Block, s block.Summary) blockStats {
	if s.Deletes {
		return opaque()
	}
	g := blockStats{oldest: s.MinTimestamp, newest: s.MaxTimestamp}
	var first, last cell.Cell
	b.Cell(0, &first)
	if b.Cell(b.Len()-1, &last); bytes.Equal(first.Row, last.Row) {
		g.columns = &keys.Range{Start: cell.ColumnKey(first.Family, first.Qualifier), End: keys.After(cell.ColumnKey(last.Family, last.Qualifier))}
	}
	return g
}

// followedBy returns the statistics record of g's cells and those that follow them.
func (g blockStats) followedBy(next blockStats, sameRow bool) blockStats {
	joined := blockStats{oldest: min(g.oldest, next.oldest), newest: max(g.newest, next.newest)}
	if sameRow && g.columns != nil && next.columns != nil {
		joined.columns = &keys.Range{Start: g.columns.Start, End: next.columns.End}
	}
	return joined
}

// The forms of a stored statistics record.
const (
	formOpaque = iota
	formTimes
	formColumns
)

func appendBlockStats(dst []byte, g blockStats) []byte {
	if g.oldest < 0 {
		return append(dst, formOpaque)
	}
	form := len(dst)
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, formTimes), uint64(g.oldest)), uint64(g.newest-g.oldest))
	if g.columns != nil {
		dst[form] = formColumns
		dst = appendKey(appendKey(dst, g.columns.Start, nil), g.columns.End, g.columns.Start)
	}
	return dst
}

func (p *parser) stats() blockStats {
	form := p.number(formColumns)
	if form == formOpaque {
		return opaque()
	}
	g := blockStats{oldest: p.number(math.MaxInt64)}
	g.newest = g.oldest + p.number(math.MaxInt64-g.oldest)
	if form == formColumns {
		start := p.key(nil, nil)
		g.columns = &keys.Range{Start: start, End: p.key(nil, start)}
	}
	return g
}
