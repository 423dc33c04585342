// Package replay says what a table server's log records hold, and shares out the
// work of reading a dead server's log among the recovery workers that take its tablets.
//
// It is a merge sort across machines. The segments are the units of work. Each is
// read once, by one worker, who sorts it into compressed runs, a few for each
// tablet, and keeps them until their workers have fetched them. Every worker fetches
// in log order and collects the runs, as they came, in edit sets. When the log ends, or memory
// is short, an edit set is merged into one slice. No cell passes through the memtables
// of the worker's own writers.
//
// Nothing here is state that matters. If the worker who should cut a segment is
// dead, silent or has forgotten, whoever needs the piece reads the segment itself.
package replay

import (
	"encoding/binary"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	// format is the first byte of a record: see docs/formats/record.md.
	format = 1
	// HeaderBytes is the most that comes before a record's cells.
	HeaderBytes = 1 + 2*binary.MaxVarintLen64
)

// Record is one atomic write. It names a table and no tablet, because tablets
// can split between the write and its replay.
type Record struct {
	Table ids.Table
	Now   int64  // The timestamp of puts that ask for cell.ServerTime, or zero.
	Cells []byte // An encoded block, in the order of application.
}

// AppendHeader appends what comes before Cells in the log.
func (r *Record) AppendHeader(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(dst, format), uint64(r.Table)), uint64(r.Now))
}

// Filler returns a record that has no cells, and is of no table.
func Filler() []byte { return new(block.Block).Encode(new(Record).AppendHeader(nil), block.Fast) }

// Parse returns a record that shares memory with stored.
func Parse(stored []byte) (Record, error) {
	if len(stored) == 0 || stored[0] != format {
		return Record{}, errs.New(errs.Corrupt, "a log record is not of format %d, the only one that this program knows", format)
	}
	table, n := binary.Uvarint(stored[1:])
	now, m := binary.Uvarint(stored[1+max(n, 0):])
	if n <= 0 || m <= 0 {
		return Record{}, errs.New(errs.Corrupt, "a log record's header is cut short")
	}
	return Record{Table: ids.Table(table), Now: int64(now), Cells: stored[1+n+m:]}, nil
}

// Stamp gives a record's Now to those of its puts that ask for the server's time.
func Stamp(cells *block.Block, now int64) {
	if now == 0 {
		return
	}
	var c cell.Cell
	for i := range cells.Len() {
		if cells.Cell(i, &c); c.Kind == cell.Put && c.Timestamp == cell.ServerTime {
			cells.SetTimestamp(i, now)
		}
	}
}
