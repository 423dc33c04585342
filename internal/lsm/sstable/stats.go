package sstable

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// maxTimeSamples is how many puts are kept, to find their median timestamp and their TimeSuffix.
const maxTimeSamples = 128

// Stats says what a section holds.
type Stats struct {
	Range      keys.Range // The tightest that holds every row.
	Rows       int64
	Cells      int64 // Deletes included.
	Deletes    int64
	RowDeletes int64    // Those of Deletes that take a whole row or family.
	Families   []string // Of puts and deletes, in order.
	Versions   bool     // Some column has more than one cell.

	// The timestamps of the puts. If there are none, MinTimestamp is
	// math.MaxInt64 and MaxTimestamp is math.MinInt64.
	MinTimestamp, MaxTimestamp int64
	MedianTimestamp            int64 // Of a sample. Zero if that met no put.
	Spread                     int64 // From the tenth to the ninetieth percentile of that sample.
	LatestFiner                int64 // See block.Span.LatestFiner.

	Suffix *TimeSuffix // Nil unless the row keys follow the timestamps.

	// TimestampChanges counts the cells whose timestamp differs from that of the cell before them in their row.
	TimestampChanges int64
	// Qualifiers holds those of all cells, in any family. It is nil if it was not asked for, or the rows are narrow.
	Qualifiers *keys.Range
}

// putSample is one put. Its row is cut to what a tail can see.
type putSample struct {
	timestamp int64
	row       []byte
}

// statsBuilder is shown the cells of a section in order.
type statsBuilder struct {
	Stats
	samples   []putSample // Evenly spaced, however many puts there are.
	rows      []byte      // The memory of the samples' rows.
	gap, skip int         // How many cells lie between two samples, and before the next.

	leastQualifier, mostQualifier []byte // Cut to maxTailBytes.
	hasQualifiers, narrowRows     bool
}

func newStatsBuilder() statsBuilder {
	return statsBuilder{Stats: Stats{MinTimestamp: math.MaxInt64, MaxTimestamp: math.MinInt64}}
}

// add takes a loaded span. The Writer sets Rows and Versions, since it compares neighbours anyway.
func (s *statsBuilder) add(span block.Span) {
	s.Cells += int64(span.To - span.From)
	least, most, deletes := span.Timestamps()
	s.MinTimestamp, s.MaxTimestamp = min(s.MinTimestamp, least), max(s.MaxTimestamp, most)
	s.LatestFiner = max(s.LatestFiner, span.LatestFiner())
	if deletes {
		s.countDeletes(span)
	}
	s.addFamilies(span)

	var c cell.Cell
	for s.skip < span.To-span.From {
		span.Block.Cell(span.From+s.skip, &c)
		span.From += s.skip + 1
		s.sample(&c)
	}
	s.skip -= span.To - span.From
}

func (s *statsBuilder) countDeletes(span block.Span) {
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		if c.Kind != cell.Put {
			s.Deletes++
		}
		if c.Kind != cell.Put && c.Kind != cell.DeleteCells {
			s.RowDeletes++
		}
	}
}

func (s *statsBuilder) addFamilies(span block.Span) {
	if span.Block.OneFamily() {
		span.To = span.From + 1
	}
	var previous []byte
	for i := span.From; i < span.To; i++ {
		family := span.Block.Family(i)
		if len(family) == 0 || bytes.Equal(family, previous) {
			continue
		}
		previous = family
		at := 0
		for at < len(s.Families) && s.Families[at] < string(family) {
			at++
		}
		if at == len(s.Families) || s.Families[at] != string(family) {
			s.Families = slices.Insert(s.Families, at, string(family))
		}
	}
}

// addQualifiers follows add. It gives up on narrow rows, whose reads would gain nothing for its cost.
func (s *statsBuilder) addQualifiers(span block.Span) {
	const graceRows, leastCellsPerRow = 16, 16
	s.narrowRows = s.narrowRows || (s.Rows-graceRows)*leastCellsPerRow > s.Cells
	if s.narrowRows {
		return
	}
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		qualifier := tailOf(c.Qualifier, 0)
		if !s.hasQualifiers || bytes.Compare(qualifier, s.leastQualifier) < 0 {
			s.leastQualifier = append(s.leastQualifier[:0], qualifier...)
		}
		if bytes.Compare(qualifier, s.mostQualifier) > 0 {
			s.mostQualifier = append(s.mostQualifier[:0], qualifier...)
		}
		s.hasQualifiers = true
	}
}

func (s *statsBuilder) sample(c *cell.Cell) {
	if c.Kind == cell.Put {
		start := len(s.rows)
		s.rows = append(s.rows, c.Row[:min(len(c.Row), maxAnchorOffset+maxTailBytes)]...)
		s.samples = append(s.samples, putSample{c.Timestamp, s.rows[start:]})
	}
	if len(s.samples) == maxTimeSamples {
		for i := range maxTimeSamples / 2 {
			s.samples[i] = s.samples[2*i]
		}
		s.samples, s.gap = s.samples[:maxTimeSamples/2], 2*s.gap+2 // An odd stride meets every column.
	}
	s.skip = s.gap
}

// finish leaves the samples in the order of their timestamps.
func (s *statsBuilder) finish(rows keys.Range) Stats {
	s.Range = rows
	if s.hasQualifiers && !s.narrowRows {
		s.Qualifiers = &keys.Range{Start: s.leastQualifier, End: keys.After(s.mostQualifier)}
		if len(s.mostQualifier) == maxTailBytes { // It may have been cut.
			s.Qualifiers.End = keys.Prefix(s.mostQualifier).End
		}
	}
	if n := len(s.samples); n > 0 {
		slices.SortFunc(s.samples, func(a, b putSample) int { return cmp.Compare(a.timestamp, b.timestamp) })
		s.MedianTimestamp = s.samples[n/2].timestamp
		s.Spread = s.samples[n-1-n/10].timestamp - s.samples[n/10].timestamp
	}
	return s.Stats
}
