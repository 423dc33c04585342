// Package cell defines the one unit of data, which serves as a mutation in a
// write, as an entry in a buffer or a file, and as part of an answer.
package cell

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
)

// Bigtable's documented limits.
const (
	MaxRowKeyBytes    = 4 << 10
	MaxQualifierBytes = 16 << 10
	MaxValueBytes     = 100 << 20
	MaxRowBytes       = 256 << 20 // Of one write to a row.
	MaxMutations      = 100_000   // In one request.
)

// ServerTime as the timestamp of a Put asks the server to choose one.
const ServerTime int64 = -1

// Millisecond is the granularity of the Bigtable API's timestamps, and of those that servers choose.
const Millisecond int64 = 1000

// Kind says what a cell does. The numbers are stored. Within a column, kinds
// sort in this order, so a reader meets a delete before anything it covers.
type Kind uint8

const (
	// DeleteRow has only a Row.
	DeleteRow Kind = iota
	// DeleteFamily has a Row and a Family.
	DeleteFamily
	// DeleteCells removes some or all versions of one column: see Deletion.
	DeleteCells
	// Put is a value.
	Put
	// Labelled is a Put that a filter has marked, and occurs only in answers.
	// See WithLabel.
	Labelled
	// Add folds its value, a big-endian int64, into the version that has its
	// timestamp. It occurs only in requests: the server logs the resulting Put.
	Add
)

// Cell is a value or a delete. Whoever hands one out says how long its slices
// stay valid.
//
// A cell has no sequence number. Which of two cells was written first follows
// from where they are: their order in the log, or the age of their layers.
type Cell struct {
	Row       []byte `cbor:"1,keyasint,omitempty"`
	Family    []byte `cbor:"2,keyasint,omitempty"`
	Qualifier []byte `cbor:"3,keyasint,omitempty"`
	Value     []byte `cbor:"4,keyasint,omitempty"`
	Timestamp int64  `cbor:"5,keyasint,omitempty"` // Microseconds.
	Kind      Kind   `cbor:"6,keyasint,omitempty"`
}

// Compare orders cells by row, family, qualifier and kind, then newest first.
func Compare(a, b *Cell) int {
	if c := bytes.Compare(a.Row, b.Row); c != 0 {
		return c
	}
	return CompareInRow(a, b)
}

// CompareInRow is Compare for two cells of one row.
func CompareInRow(a, b *Cell) int {
	if c := bytes.Compare(a.Family, b.Family); c != 0 {
		return c
	}
	if c := bytes.Compare(a.Qualifier, b.Qualifier); c != 0 {
		return c
	} else if a.Kind != b.Kind {
		return cmp.Compare(a.Kind, b.Kind)
	}
	return cmp.Compare(b.Timestamp, a.Timestamp)
}

// Size is about how many bytes the cell takes before compression.
func (c *Cell) Size() int {
	return len(c.Row) + len(c.Family) + len(c.Qualifier) + len(c.Value) + 8
}

// Clone returns a copy that shares no memory with c.
func (c *Cell) Clone() Cell {
	buf := make([]byte, 0, c.Size())
	keep := func(b []byte) []byte {
		buf = append(buf, b...)
		return buf[len(buf)-len(b) : len(buf) : len(buf)]
	}
	return Cell{keep(c.Row), keep(c.Family), keep(c.Qualifier), keep(c.Value), c.Timestamp, c.Kind}
}

// Forever is the end of a Deletion that has none.
const Forever int64 = math.MaxInt64

// Deletion returns the cell that deletes a column's versions in [from, until).
func Deletion(row, family, qualifier []byte, from, until int64) Cell {
	c := Cell{Row: row, Family: family, Qualifier: qualifier, Timestamp: from, Kind: DeleteCells}
	if until != Forever {
		c.Value = binary.BigEndian.AppendUint64(nil, uint64(until))
	}
	return c
}

// Deleted returns the timestamps that a DeleteCells covers.
func (c *Cell) Deleted() (from, until int64) {
	if len(c.Value) != 8 {
		return c.Timestamp, Forever
	}
	return c.Timestamp, int64(binary.BigEndian.Uint64(c.Value))
}

// WithLabel returns a Put as a Labelled cell. The label is under 256 bytes.
func (c *Cell) WithLabel(label string) Cell {
	out := *c
	out.Kind = Labelled
	out.Value = append(append([]byte{byte(len(label))}, label...), c.Value...)
	return out
}

// Label returns the label, if any, and the value of a cell in an answer.
func (c *Cell) Label() (label, value []byte) {
	if c.Kind != Labelled || len(c.Value) == 0 {
		return nil, c.Value
	}
	end := min(1+int(c.Value[0]), len(c.Value))
	return c.Value[1:end], c.Value[end:]
}

// InColumnOf reports whether c has the family and the qualifier of another cell.
func (c *Cell) InColumnOf(other *Cell) bool {
	return bytes.Equal(c.Qualifier, other.Qualifier) && bytes.Equal(c.Family, other.Family)
}
