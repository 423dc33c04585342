package tabletgroup

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/tabletserver/split"
)

// Clients need not say which of their requests are bulk work. This file tells.

const (
	// A read is bulk work after so many cells. A device's day has a tenth to a half as many.
	longReadCells = 100_000
	// sweepCells takes its place for a read that looks long from the start. It spares small tables, and pages of rows.
	sweepCells = 4096
	// yieldCells is how many cells a bulk read takes between two looks at the clock.
	yieldCells = 256

	// floodCellsPerS is the rate, at one server, from which the writes to a table can be bulk work.
	floodCellsPerS = 50_000
	// cellCost is about what a written cell costs a machine in all, with its log, flush and compactions.
	cellCost = 1500 * time.Nanosecond
)

// readClass is the class of a snapshot's scans, which begin as interactive.
type readClass struct {
	workclass.Class
	cells, yielded int                        // How many it has read, and how many it had at its last yield.
	blocks         struct{ cells, bytes int } // The sums over the blocks of its spans.
	task           workclass.Task             // Once it is bulk work.
	swept          bool                       // It looked long from the start, and only its tablet was short.
}

// isSweep reports whether a scan is a piece of one that is too long to be interactive: it takes all of its tablet, or has no end.
func isSweep(set keys.Set, of keys.Range, reverse bool) bool {
	if len(set) != 1 {
		return false
	}
	end := set[0].End
	if reverse {
		end = set[0].Start
	}
	return len(end) == 0 || set[0].Intersect(of).Equal(of)
}

// classedCursor makes a long scan yield to other work.
type classedCursor struct {
	block.Cursor
	ctx       context.Context
	snapshot  *Snapshot
	bulkAfter int // Cells.
}

func (c *classedCursor) Next() (block.Span, error) {
	class := &c.snapshot.class
	if class.Class != workclass.Bulk && class.cells >= c.bulkAfter {
		class.Class, class.task = workclass.Bulk, c.snapshot.group.Scheduler.Begin(c.ctx)
	} else if class.Class == workclass.Bulk && class.cells-class.yielded >= yieldCells {
		class.yielded = class.cells
		if waited := class.task.Yield(); waited > 0 {
			slowlog.Of(c.ctx).Within("bulk", waited)
		}
	}
	span, err := c.Cursor.Next()
	class.cells += span.To - span.From
	if span.Block != nil {
		class.blocks.cells, class.blocks.bytes = class.blocks.cells+span.Block.Len(), class.blocks.bytes+span.Block.Size()
	}
	class.swept = err == io.EOF && c.bulkAfter == sweepCells
	return span, err
}

// Sent is told how long it took to send a part of the answer. A slow caller must not use up the other bulk tasks' turns.
func (s *Snapshot) Sent(took time.Duration) {
	const maxSendCost = 200 * time.Microsecond // That copies half a MiB into a socket.
	s.class.task.Excuse(max(took-maxSendCost, 0))
}

// tableRates is the traffic of each table.
type tableRates map[ids.Table]split.Rates

// flooded returns the tables whose writes are bulk work: those that are written fast, while nine reads in ten are of other tables.
// So the writers of a table never wait for its own readers, nor for anyone while cores are idle.
func (r tableRates) flooded() (tables []ids.Table) {
	var reads float64
	for _, rates := range r {
		reads += rates.ReadsPerS
	}
	for table, rates := range r {
		if rates.WritesPerS >= floodCellsPerS && reads >= 1 && rates.ReadsPerS < reads/10 {
			tables = append(tables, table)
		}
	}
	return tables
}

// scheduleWrite comes before a write takes any memory or lock.
func (tg *Group) scheduleWrite(ctx context.Context, table ids.Table, cells int, longest time.Duration) {
	if cells > 1 && slices.Contains(tg.totals.Load().flooded, table) {
		ctx, cancel := context.WithTimeout(ctx, longest)
		defer cancel()
		tg.Scheduler.Charge(ctx, time.Duration(cells)*cellCost)
		slowlog.Of(ctx).Spent("bulk")
	} else {
		tg.Scheduler.NoteInteractive()
	}
}
