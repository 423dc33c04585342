package tern

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Timestamp tells the versions of a column apart. It counts microseconds since 1970.
type Timestamp int64

const (
	// ServerTime asks the server to stamp a cell with the time of the write. Two such puts to a column that are
	// made a millisecond or more apart are two versions, also in one [Batch] or [BulkWriter].
	ServerTime = Timestamp(cell.ServerTime)
	// Forever is the end of a range of timestamps that has none.
	Forever = Timestamp(cell.Forever)
)

// At returns the timestamp of a time.
func At(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Time returns the time of a timestamp.
func (ts Timestamp) Time() time.Time { return time.UnixMicro(int64(ts)) }

// Mutation is one change to a row. It refers to the slices it was made from.
//
// A delete removes what was written before it, whatever the timestamps, and
// hides nothing that is written later.
type Mutation struct {
	family           string
	qualifier, value []byte
	timestamp        Timestamp
	kind             cell.Kind
	made             bool // So that a zero Mutation does not delete a row.
}

// Put writes a version of a column, replacing any with the same timestamp.
func Put(family string, qualifier []byte, ts Timestamp, value []byte) Mutation {
	return Mutation{family: family, qualifier: qualifier, value: value, timestamp: ts, kind: cell.Put, made: true}
}

// Add folds n into the version of a column that has this timestamp, by its family's
// [Aggregate]. If there is none, n becomes its value. Unlike a put, an addition to a
// sum that is sent twice counts twice.
func Add(family string, qualifier []byte, ts Timestamp, n int64) Mutation {
	value := binary.BigEndian.AppendUint64(nil, uint64(n))
	return Mutation{family: family, qualifier: qualifier, value: value, timestamp: ts, kind: cell.Add, made: true}
}

// DeleteVersions deletes the versions of a column with from <= timestamp < until.
func DeleteVersions(family string, qualifier []byte, from, until Timestamp) Mutation {
	c := cell.Deletion(nil, nil, nil, int64(from), int64(until))
	return Mutation{family: family, qualifier: qualifier, value: c.Value, timestamp: from, kind: c.Kind, made: true}
}

// DeleteColumn deletes every version of a column.
func DeleteColumn(family string, qualifier []byte) Mutation {
	return DeleteVersions(family, qualifier, 0, Forever)
}

// DeleteFamily deletes every column that the row has in a family.
func DeleteFamily(family string) Mutation {
	return Mutation{family: family, kind: cell.DeleteFamily, made: true}
}

// DeleteRow deletes the whole row.
func DeleteRow() Mutation { return Mutation{kind: cell.DeleteRow, made: true} }

// cell returns the mutation in the form that is sent. The zero Mutation becomes
// a put to no family, which every table refuses.
func (m *Mutation) cell(row []byte) cell.Cell {
	kind := m.kind
	if !m.made {
		kind = cell.Put
	}
	return cell.Cell{Row: row, Family: []byte(m.family), Qualifier: m.qualifier, Value: m.value, Timestamp: int64(m.timestamp), Kind: kind}
}

// Batch is a list of writes, each to one row. It copies what it is given. The
// zero Batch is empty, and one that is reused allocates nothing. It is not safe
// for concurrent use. One of over 4 GiB is refused.
type Batch struct {
	cells   block.Block
	entries []int // The number of cells in each write.
	// made says when each write was added, if it asks for the server's time. It ends with the last that does.
	made []client.Moment
}

// Add adds a write, whose mutations will be applied in order and atomically.
func (b *Batch) Add(row []byte, mutations ...Mutation) {
	stamped := false
	for i := range mutations {
		c := mutations[i].cell(row)
		b.cells.Add(&c)
		stamped = stamped || c.NeedsStamp()
	}
	b.entries = append(b.entries, len(mutations))
	if stamped {
		b.setMade(client.Now())
	}
}

// setMade says when the last write was added.
func (b *Batch) setMade(at client.Moment) {
	for len(b.made) < len(b.entries) {
		b.made = append(b.made, at)
	}
}

// Put adds a write of one cell.
func (b *Batch) Put(row []byte, family string, qualifier []byte, ts Timestamp, value []byte) {
	b.cells.Add(&cell.Cell{Row: row, Family: []byte(family), Qualifier: qualifier, Value: value, Timestamp: int64(ts), Kind: cell.Put})
	b.entries = append(b.entries, 1)
	if ts == ServerTime {
		b.setMade(client.Now())
	}
}

// Len returns the number of writes.
func (b *Batch) Len() int { return len(b.entries) }

// Size returns about how many bytes the batch holds.
func (b *Batch) Size() int { return b.cells.Size() }

// Reset empties the batch, keeping its memory.
func (b *Batch) Reset() {
	b.cells.Reset()
	b.entries, b.made = b.entries[:0], b.made[:0]
}

// Retain removes all writes but those for whose index keep is true. It is for
// sending again the part of a batch that a [BatchError] says was refused.
func (b *Batch) Retain(keep func(i int) bool) {
	var kept Batch
	for i, write := range b.spans() {
		if keep(i) {
			kept.addSpan(write, b.made, i)
		}
	}
	*b = kept
}

// spans returns the cells of each write.
func (b *Batch) spans() []block.Span {
	spans, from := make([]block.Span, len(b.entries)), 0
	for i, cells := range b.entries {
		spans[i] = block.Span{Block: &b.cells, From: from, To: from + cells}
		from += cells
	}
	return spans
}

// addSpan adds write i of another batch, whose field of that name is made.
func (b *Batch) addSpan(write block.Span, made []client.Moment, i int) {
	b.cells.AddSpan(write)
	b.entries = append(b.entries, write.To-write.From)
	if i < len(made) {
		b.setMade(made[i])
	}
}

// Write sends a batch to all its servers at once. Each write succeeds or fails
// by itself, and those to one row are applied in order. Any error is a
// [*BatchError]. The batch is left as it was.
func (t *Table) Write(ctx context.Context, b *Batch) error {
	failures := t.inner.WriteWith(ctx, &b.cells, b.entries, client.WriteOptions{Made: b.made})
	if failures == nil {
		return nil
	}
	for i, err := range failures {
		failures[i] = classifiedWrite(err)
	}
	return &BatchError{Errors: failures}
}

// keptBatchBytes is the size over which a batch's memory is not worth pooling.
const keptBatchBytes = 1 << 20

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Apply changes one row, applying the mutations in order and atomically.
func (t *Table) Apply(ctx context.Context, row []byte, mutations ...Mutation) error {
	b := batches.Get().(*Batch)
	b.Add(row, mutations...)
	failures := t.inner.Write(ctx, &b.cells, b.entries)
	if b.Size() <= keptBatchBytes {
		b.Reset()
		batches.Put(b)
	}
	if failures == nil {
		return nil
	}
	return classifiedWrite(failures[0])
}

// Put writes one cell, stamped with the server's time.
func (t *Table) Put(ctx context.Context, row []byte, family string, qualifier, value []byte) error {
	return t.Apply(ctx, row, Put(family, qualifier, ServerTime, value))
}

// Delete deletes a row.
func (t *Table) Delete(ctx context.Context, row []byte) error { return t.Apply(ctx, row, DeleteRow()) }

// CheckAndMutate applies then if the filter lets any cell of the row through,
// and otherwise the other list, all atomically. It reports whether a cell passed.
func (t *Table) CheckAndMutate(ctx context.Context, row []byte, check Filter, then, otherwise []Mutation) (bool, error) {
	matched, err := t.inner.CheckAndMutate(ctx, row, check.sent(), cellsOf(then), cellsOf(otherwise))
	return matched, classifiedWrite(err)
}

// PutIfAbsent atomically applies each [Put] whose column has no version with its timestamp, which must not be [ServerTime].
// It does not tell what it found, so it needs no right to read.
func (t *Table) PutIfAbsent(ctx context.Context, row []byte, puts ...Mutation) error {
	return classifiedWrite(t.inner.PutIfAbsent(ctx, row, cellsOf(puts)))
}

func cellsOf(mutations []Mutation) []cell.Cell {
	cells := make([]cell.Cell, len(mutations))
	for i := range mutations {
		cells[i] = mutations[i].cell(nil)
	}
	return cells
}

// Increment atomically adds to the newest value of a column, which must be
// absent or a big-endian int64, and returns the sum.
func (t *Table) Increment(ctx context.Context, row []byte, family string, qualifier []byte, by int64) (int64, error) {
	value, err := t.modify(ctx, row, wire.Step{Family: []byte(family), Qualifier: qualifier, Increment: &by})
	if err != nil {
		return 0, err
	}
	if len(value) != 8 {
		return 0, classifiedWrite(errs.New(errs.Corrupt, "the server gave a sum of %d bytes", len(value)))
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// Append atomically extends the newest value of a column, and returns the result.
func (t *Table) Append(ctx context.Context, row []byte, family string, qualifier, suffix []byte) ([]byte, error) {
	return t.modify(ctx, row, wire.Step{Family: []byte(family), Qualifier: qualifier, Append: suffix})
}

func (t *Table) modify(ctx context.Context, row []byte, step wire.Step) ([]byte, error) {
	cells, err := t.inner.Modify(ctx, row, []wire.Step{step})
	if err == nil && len(cells) != 1 {
		err = errs.New(errs.Corrupt, "the server gave %d cells for one column", len(cells))
	}
	if err != nil {
		return nil, classifiedWrite(err)
	}
	return cells[0].Value, nil
}
