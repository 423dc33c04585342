package tabletgroup

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/storage/wal"
)

// cellOverheadBytes is about what a memtable adds to each cell.
const cellOverheadBytes = 32

// cellBytesPerLogByte is the most that a record's compression saves it of the limits on a segment and on the log.
// A recovery decodes every record that is left, flushed or not, and each segment on one core.
const cellBytesPerLogByte = 16

// record is what goes into the log in one step, with its cells shared out among tablets.
type record struct {
	table   ids.Table
	cells   *block.Block
	encoded []byte
	parts   []part
	rows    []late.Row

	flight    *flight       // May be nil.
	urgent    bool          // As in wal.Contents.
	carriage  *wal.Carriage // The same.
	notBefore int64         // The least timestamp that it may be given: see writeTime.

	tablets tablets
	partOf  []int32 // For each of tablets, one more than its index in parts, or zero.
}

// part is the cells of a record that go to one tablet.
type part struct {
	*tabletState
	gate    *gate // Under which the cells were checked.
	cells   []int32
	bytes   int  // About what they will take in the memtable.
	stamped bool // Some put may ask for the server's time.
	due     memtable.Due
}

func (rec *record) reset(table ids.Table, ts tablets) {
	for i := range rec.parts {
		rec.parts[i] = part{cells: rec.parts[i].cells[:0]}
	}
	*rec = record{
		table: table, flight: rec.flight, urgent: rec.urgent, tablets: ts, parts: rec.parts[:0], rows: rec.rows[:0],
		partOf: slices.Grow(rec.partOf[:0], len(ts))[:len(ts)],
	}
	clear(rec.partOf)
}

// addPart gives one of rec.tablets a part, unless it has one.
func (rec *record) addPart(index int) {
	if rec.partOf[index] == 0 {
		tab := rec.tablets[index]
		n := len(rec.parts)
		rec.parts = slices.Grow(rec.parts, 1)[:n+1]
		rec.parts[n] = part{tabletState: tab, gate: tab.writeGate(), cells: rec.parts[n].cells[:0]}
		rec.partOf[index] = int32(n + 1)
	}
}

// partAt returns the part that addPart has made. It is valid until the next addPart.
func (rec *record) partAt(index int) *part { return &rec.parts[rec.partOf[index]-1] }

func (p *part) add(from, to int) {
	for i := from; i < to; i++ {
		p.cells = append(p.cells, int32(i))
	}
}

// seal ends the gathering of parts.
func (rec *record) seal(cells *block.Block, encoded []byte) {
	rec.cells, rec.encoded = cells, encoded
	rec.parts = slices.DeleteFunc(rec.parts, func(p part) bool { return len(p.cells) == 0 })
}

func (rec *record) gatesUnchanged() bool {
	return !slices.ContainsFunc(rec.parts, func(p part) bool { return p.tabletState.gate.Load() != p.gate })
}

// errRecordOutdated says that a record must be gathered again.
var errRecordOutdated = errors.New("the record's tablets or rows have changed hands")

// commit appends a record to the log and applies it, unless its gates have changed or check refuses it.
// Both are done under one hold of tg.mu. stamped has the puts that ask for the server's time.
func (tg *Group) commit(rec *record, stamped []stampedColumn, check func() error) (pos ids.Position, _ error) {
	if err := tg.available(); err != nil {
		return 0, err
	}
	tg.mu.Lock()
	err := errRecordOutdated
	if rec.gatesUnchanged() {
		err = check()
	}
	switch {
	case err != nil:
		tg.mu.Unlock()
		return 0, err
	case slices.ContainsFunc(rec.parts, func(p part) bool { return p.stamped }):
		pos = tg.commitStamped(rec)
	default:
		pos = tg.append(rec, 0, clock.Instant{})
	}
	tg.noteStamps(stamped)
	tg.mu.Unlock()
	tg.afterCommit(rec, tg.Log.Durable())
	return pos, nil
}

// checkValidity refuses a record that its sender may have given up. It is a check for commit.
func (tg *Group) checkValidity(rec *record, validity *late.Validity, turn *late.Turn) error {
	var arrived uint64
	for i := range rec.parts {
		p := &rec.parts[i]
		its, err := p.arrivalFor(rec.cells, p.cells, validity)
		if err != nil {
			return err
		}
		arrived = max(arrived, its)
	}
	if validity != nil {
		if err := tg.Late.Check(validity, arrived); err != nil {
			return err
		}
	}
	return tg.history.Add(turn, rec.rows)
}

// append is commit once the timestamp has been chosen. That is zero if no put asks for one.
func (tg *Group) append(rec *record, stamp int64, now clock.Instant) ids.Position {
	tg.logRows(rec)
	tg.padLog(rec)
	logged := replay.Record{Table: rec.table, Now: stamp}
	var header [replay.HeaderBytes]byte
	pos := tg.Log.AppendWith(wal.Contents{Cells: rec.cells.Len(), Urgent: rec.urgent, Carriage: rec.carriage}, logged.AppendHeader(header[:0]), rec.encoded)
	if surplus := (rec.cells.Size()+rec.cells.Len()*cellOverheadBytes)/cellBytesPerLogByte - len(rec.encoded); surplus > 0 {
		tg.Log.Weigh(int64(surplus))
	}
	rec.apply(pos, min(tg.Log.Durable(), pos-1), stamp, now)
	if rec.flight != nil {
		rec.flight.last = pos
	}
	elapsed := tg.Late.Elapsed()
	for i := range rec.parts {
		rec.parts[i].written = elapsed
	}
	return pos
}

const (
	// minPaddingBytes is too little to be worth a record.
	minPaddingBytes = 4 << 10
	maxPaddingBytes = 1 << 20 // Of one record.
)

// padding has no zeros, which would cost the write a second sync.
var padding = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0xff}, maxPaddingBytes) })

// padLog makes up for a record's compression while the storage nodes are short of room. They keep as much room
// for flushes as the logs take, and only they see all servers' logs. But a file may be as large as the cells.
func (tg *Group) padLog(rec *record) {
	if tg.System || tg.Log.MaxWrite() == 0 {
		return
	}
	var ofNoTable replay.Record
	for left := rec.cells.Size() - len(rec.encoded); left >= minPaddingBytes; left -= maxPaddingBytes {
		tg.Log.Append(ofNoTable.AppendHeader(nil), padding()[:min(left, maxPaddingBytes)])
	}
}

// apply puts a record into its tablets' memtables.
func (rec *record) apply(pos, durable ids.Position, stamp int64, now clock.Instant) {
	replay.Stamp(rec.cells, stamp)
	for i := range rec.parts {
		rec.prefetchAfter(i)
		p := &rec.parts[i]
		p.Clock.Raise(stamp, now)
		p.loggedStamp = max(p.loggedStamp, stamp)
		p.due = p.Data.Apply(pos, durable, rec.cells, p.cells)
		p.Meter.Wrote(len(p.cells), p.bytes, func() []byte { return rec.cells.Row(int(p.cells[rand.IntN(len(p.cells))])) })
	}
}

// prefetchAfter starts to fetch the memory of the parts that are applied soon after part i.
func (rec *record) prefetchAfter(i int) {
	const distance = 3 // So many parts take longer than a cache miss.
	if next := i + 2*distance; next < len(rec.parts) {
		p := &rec.parts[next]
		p.Data.PrefetchSelf()
		prefetch.ForWrite(prefetch.Of(&p.Meter), 1)
	}
	if next := i + distance; next < len(rec.parts) {
		rec.parts[next].Data.Prefetch()
	}
}

// afterCommit does what need not be done under tg.mu, while the log is synced.
func (tg *Group) afterCommit(rec *record, durable ids.Position) {
	for _, p := range rec.parts {
		if p.due.Tidy {
			go p.Data.Tidy(durable)
		}
		if p.due.Pack {
			tg.maintenance.PackSoon(&p.Tablet)
		}
	}
	tg.admission.Applied()
	tg.reviews.worked(rec.cells.Len() + rec.cells.Size()/bytesPerWork)
}
