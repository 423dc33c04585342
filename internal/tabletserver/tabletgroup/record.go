package tabletgroup

import (
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// record is what goes into the log in one step, with its cells shared out among tablets. It implements commit.Tablets.
type record struct {
	commit.Record
	group   *Group
	parts   []part
	rows    []late.Row
	stamped []stampedColumn // Its puts that ask for the server's time.
	plainOf *write          // Unless it is nil, the record has those entries of a write that hold no row lock.

	notBefore int64 // The least timestamp that it may be given: see writeTime.
	// Prepare chooses these, if some part is stamped.
	stamp int64
	now   clock.Instant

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

// reset empties the record, and keeps its memory.
func (rec *record) reset(ts tablets) {
	for i := range rec.parts {
		rec.parts[i] = part{cells: rec.parts[i].cells[:0]}
	}
	*rec = record{
		tablets: ts, parts: rec.parts[:0], rows: rec.rows[:0], stamped: rec.stamped[:0],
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
	rec.Cells, rec.Encoded = cells, encoded
	rec.parts = slices.DeleteFunc(rec.parts, func(p part) bool { return len(p.cells) == 0 })
}

// commit is commit.Pipeline.Commit for the record.
func (rec *record) commit(attempt commit.Attempt) (ids.Position, error) {
	return rec.commitBy(func(p *commit.Pipeline) (ids.Position, error) { return p.Commit(&rec.Record, rec, attempt, rec.rows) })
}

// commitBy does what comes before and after the commit step.
func (rec *record) commitBy(step func(*commit.Pipeline) (ids.Position, error)) (ids.Position, error) {
	tg := rec.group
	if err := tg.available(); err != nil {
		return 0, err
	}
	pos, err := step(tg.commits)
	if err != nil {
		return 0, err
	}
	durable := tg.Log.Durable()
	for _, p := range rec.parts {
		if p.due.Tidy {
			go p.Data.Tidy(durable)
		}
		if p.due.Pack {
			tg.maintenance.PackSoon(&p.Tablet)
		}
	}
	tg.admission.Applied()
	tg.reviews.worked(rec.Cells.Len() + rec.Cells.Size()/bytesPerWork)
	return pos, nil
}

// Ready refuses the record if one of its gates has changed, or if a row that it has not locked now needs a lock.
func (rec *record) Ready() error {
	if slices.ContainsFunc(rec.parts, func(p part) bool { return p.tabletState.gate.Load() != p.gate }) {
		return commit.ErrOutdated
	}
	if w := rec.plainOf; w != nil && (w.markLocked() || w.markRestamped()) {
		return commit.ErrOutdated
	}
	return rec.readyForStream()
}

// Arrival returns the latest of its parts'.
func (rec *record) Arrival(epoch uint64) (arrived uint64, _ error) {
	for i := range rec.parts {
		p := &rec.parts[i]
		its, err := p.arrivalFor(rec.Cells, p.cells, epoch)
		if err != nil {
			return 0, err
		}
		arrived = max(arrived, its)
	}
	return arrived, nil
}

// Prepare chooses the record's timestamp and its place in a stream, and logs the catalog rows that it rests on.
func (rec *record) Prepare() int64 {
	if slices.ContainsFunc(rec.parts, func(p part) bool { return p.stamped }) {
		rec.chooseStamp()
	}
	if id := rec.stream(); id != 0 {
		rec.Mark = rec.group.batches.Stamp(id, rec.group.now().Micros)
		rec.Mark.Version = rec.parts[0].gate.version
	}
	rec.logRows()
	return rec.stamp
}

// Apply puts the record into its tablets' memtables.
func (rec *record) Apply(pos, durable ids.Position) {
	if rec.Mark.Stream != 0 {
		rec.group.batches.Logged(rec.Mark, pos, rec.Cells.Size(), len(rec.Encoded))
	}
	replay.Stamp(rec.Cells, rec.stamp)
	for i := range rec.parts {
		rec.prefetchAfter(i)
		p := &rec.parts[i]
		p.Clock.Raise(rec.stamp, rec.now)
		p.loggedStamp = max(p.loggedStamp, rec.stamp)
		p.due = p.Data.Apply(pos, durable, rec.Cells, p.cells)
		p.Meter.Wrote(len(p.cells), p.bytes, func() []byte { return rec.Cells.Row(int(p.cells[rand.IntN(len(p.cells))])) })
	}
	elapsed := rec.group.Late.Elapsed()
	for i := range rec.parts {
		rec.parts[i].written = elapsed
	}
	if len(rec.stamped) > 0 {
		rec.group.stamps.add(rec.stamped, rec.group.now())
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
