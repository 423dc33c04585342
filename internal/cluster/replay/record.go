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
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

// The first byte of a record is its format: see docs/formats/record.md.
const (
	formatPlain       = 1
	formatUnversioned = 2 // Is formatStreamed without the table's version, and is no longer written.
	formatStreamed    = 3
)

// In formatStreamed, a byte after the numbers says what follows.
const (
	kindCells = iota
	kindDrop
)

// HeaderBytes is the most that comes before a record's cells.
const HeaderBytes = 2 + 6*binary.MaxVarintLen64

// Record is one atomic write. It names a table and no tablet, because tablets
// can split between the write and its replay.
type Record struct {
	Table ids.Table
	Now   int64  // The timestamp of puts that ask for cell.ServerTime, or zero.
	Cells []byte // An encoded block, in the order of application.

	stream.Mark
	// Dropped, unless it is nil, takes the place of Cells in a streamed record. Those rows have already left their tablets' files.
	Dropped *keys.Range
}

// AppendHeader appends all of the record but Cells, which follow it in the log.
func (r *Record) AppendHeader(dst []byte) []byte {
	if r.Stream == 0 {
		return binary.AppendUvarint(binary.AppendUvarint(append(dst, formatPlain), uint64(r.Table)), uint64(r.Now))
	}
	dst = append(dst, formatStreamed)
	for _, n := range [...]uint64{uint64(r.Table), uint64(r.Now), uint64(r.Stream), uint64(r.Batch), uint64(r.Stamp - r.Batch), r.Version} {
		dst = binary.AppendUvarint(dst, n)
	}
	if r.Dropped != nil {
		return stream.AppendRange(append(dst, kindDrop), *r.Dropped)
	}
	return append(dst, kindCells)
}

// Filler returns a record that has no cells, and is of no table.
func Filler() []byte { return new(block.Block).Encode(new(Record).AppendHeader(nil), block.Fast) }

var errHeader = errs.New(errs.Corrupt, "a log record's header is cut short, or makes no sense")

// Parse returns a record that shares memory with stored.
func Parse(stored []byte) (Record, error) {
	if len(stored) == 0 || stored[0] < formatPlain || stored[0] > formatStreamed {
		return Record{}, errs.New(errs.Corrupt, "a log record is not of format %d to %d, which are all that this program knows", formatPlain, formatStreamed)
	}
	rest, whole := stored[1:], true
	next := func() uint64 {
		number, n := binary.Uvarint(rest)
		rest, whole = rest[max(n, 0):], whole && n > 0
		return number
	}
	r := Record{Table: ids.Table(next()), Now: int64(next())}
	if stored[0] == formatPlain && whole {
		r.Cells = rest
		return r, nil
	}
	r.Stream, r.Batch = ids.Stream(next()), stream.Stamp(next())
	later := next()
	if stored[0] == formatStreamed {
		r.Version = next()
	}
	if !whole || r.Stream == 0 || later >= uint64(stream.BatchSpan) || len(rest) == 0 || rest[0] > kindDrop {
		return Record{}, errHeader
	}
	if r.Stamp = r.Batch + stream.Stamp(later); rest[0] == kindCells {
		r.Cells = rest[1:]
		return r, nil
	}
	dropped, err := stream.ParseRange(rest[1:])
	if err != nil {
		return Record{}, errHeader
	}
	r.Dropped = &dropped
	return r, nil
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
