// Package block stores a run of cells by column. The one format serves as a
// client's write batch, a log record, a block of a sorted file and an answer.
//
// Each column of each block picks its own encoding from what it holds, knowing
// nothing of what the bytes mean. docs/formats/block.md describes the result.
package block

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/terntables/tern/internal/model/cell"
)

// A block over either limit can be built and encoded, but Open refuses it.
const (
	// MaxBytes bounds Size. It leaves room for the largest write to one row.
	MaxBytes = 300 << 20
	// MaxCells bounds Len, and with it the memory that Size does not count.
	MaxCells = 1 << 22
)

// MaxHeldBytes is what the 32-bit places of a column can reach. The cells of a block
// that was built any larger cannot be trusted.
const MaxHeldBytes = math.MaxUint32

const timestampBytes = 8

// Block is a list of cells in any order. The zero value is an empty block.
// A Block keeps its memory when reused, and is not safe for concurrent use,
// except that any number of goroutines may call Row and Cell on a loaded one.
type Block struct {
	count int
	size  int

	rows, families, qualifiers, values column
	timestamps                         column // Little-endian.
	kinds                              column

	missing missing // Which of the columns above are still to be decoded.

	// Set by Open, and dropped by any change to the cells.
	encoded []byte
	rest    []byte // The part of encoded that holds the missing columns.
	version Version
	summary Summary // As the header declares it; Load checks it.
	stored  stored
	// Unless that range is empty, Load may leave out the values of the cells outside [narrowFrom, narrowTo).
	narrowFrom, narrowTo int
	valueField           field                  // See NarrowValues.
	trusted              bool                   // See TrustSummary.
	borrowed             bool                   // See OpenVerified.
	fetch                func() ([]byte, error) // Returns the encoded values of a parked block.

	resets uint64
}

// Identity tells the cells that a Block holds from those that it held before a Reset or an Open.
type Identity struct {
	Block  *Block // Only for comparing.
	resets uint64
}

// Identity needs no Load.
func (b *Block) Identity() Identity { return Identity{b, b.resets} }

type missing uint8

const (
	missingNothing missing = iota
	missingValues
	missingAllButRows
	missingAll
)

// Summary is what can be known of a block without decoding it.
type Summary struct {
	// The timestamps of the puts. If there are none, MinTimestamp is
	// math.MaxInt64 and MaxTimestamp is math.MinInt64.
	MinTimestamp, MaxTimestamp int64

	Deletes  bool // Some cell is not a Put.
	Versions bool // Two adjacent cells share row, family and qualifier.
}

func (b *Block) columns() [6]*column {
	return [...]*column{&b.rows, &b.families, &b.qualifiers, &b.values, &b.timestamps, &b.kinds}
}

// Reset empties the block.
func (b *Block) Reset() {
	for _, c := range b.columns() {
		c.reset()
	}
	b.count, b.size, b.missing = 0, 0, missingNothing
	b.encoded, b.rest, b.borrowed, b.trusted = nil, nil, false, false
	b.narrowFrom, b.narrowTo, b.valueField = 0, 0, field{}
	b.fetch, b.stored = nil, stored{}
	b.resets++
}

// Len returns the number of cells.
func (b *Block) Len() int { return b.count }

// Size returns the sum of the cells' sizes. After Open it is what the header
// declares, and loading fails rather than decode more.
func (b *Block) Size() int { return b.size }

// Encoded returns what Open was given, or nil if the block was built, has
// been changed in memory or is a part of another.
func (b *Block) Encoded() []byte { return b.encoded }

// Borrowed reports whether the block was opened as such: see OpenVerified.
func (b *Block) Borrowed() bool { return b.borrowed }

// Row returns the key of cell i. It needs LoadRows. Like the slices of a cell,
// the key is read-only, and valid until Reset or Open.
func (b *Block) Row(i int) []byte { return b.rows.at(i) }

// NextRepeat returns the first cell from i > 0 on that is of the same row as the one
// before it, or Len if there is none. It needs LoadRows, and is quicker than comparing.
func (b *Block) NextRepeat(i int) int { return b.rows.nextRepeat(i) }

// RowEnd returns the first cell after i that is of another row, or else limit. It needs LoadRows.
func (b *Block) RowEnd(i, limit int) int { return b.rows.runEnd(i, limit) }

// NextRepeatBefore is NextRepeat, but returns limit if there is none before that.
func (b *Block) NextRepeatBefore(i, limit int) int {
	rows := b.rows
	rows.count = limit
	return rows.nextRepeat(i)
}

// Cell sets c to cell i. It needs Load, or else LoadKeys, and then leaves the value empty.
func (b *Block) Cell(i int, c *cell.Cell) {
	c.Row = b.rows.at(i)
	c.Family = b.families.at(i)
	c.Qualifier = b.qualifiers.at(i)
	c.Value = b.values.at(i)
	c.Timestamp = b.Timestamp(i)
	c.Kind = b.kind(i)
}

// Qualifier returns that of cell i. It needs Load.
func (b *Block) Qualifier(i int) []byte { return b.qualifiers.at(i) }

// Value returns that of cell i. It needs Load.
func (b *Block) Value(i int) []byte { return b.values.at(i) }

// CellSize returns the Size of cell i. It needs Load.
func (b *Block) CellSize(i int) int {
	return b.rows.length(i) + b.families.length(i) + b.qualifiers.length(i) + b.values.length(i) + timestampBytes
}

// Family returns that of cell i. It needs Load.
func (b *Block) Family(i int) []byte { return b.families.at(i) }

// OneFamily reports whether all the cells are known to be of one family. It needs Load.
func (b *Block) OneFamily() bool { return b.families.constant() }

// SameColumn reports whether two cells have one family and qualifier. It needs Load.
func (b *Block) SameColumn(i, j int) bool {
	return b.qualifiers.place(i) == b.qualifiers.place(j) && b.families.place(i) == b.families.place(j) || b.compareColumns(i, j) == 0
}

func (b *Block) compareColumns(i, j int) int {
	if !b.OneFamily() {
		if order := bytes.Compare(b.families.at(i), b.families.at(j)); order != 0 {
			return order
		}
	}
	x, y := b.qualifiers.at(i), b.qualifiers.at(j)
	if len(x) > 0 && len(y) > 0 && x[0] != y[0] {
		return int(x[0]) - int(y[0])
	}
	return bytes.Compare(x, y)
}

// Timestamp returns that of cell i. It needs Load.
func (b *Block) Timestamp(i int) int64 {
	return int64(binary.LittleEndian.Uint64(b.timestamps.data[i*b.timestamps.stride:]))
}

func (b *Block) kind(i int) cell.Kind { return cell.Kind(b.kinds.data[i*b.kinds.stride]) }

// Add appends a copy of c. An opened block needs Load first.
func (b *Block) Add(c *cell.Cell) {
	b.change()
	b.rows.addKey(c.Row)
	b.addBesideKey(c)
}

func (b *Block) addBesideKey(c *cell.Cell) {
	if !b.families.addRepeat(c.Family) {
		b.families.addName(c.Family)
	}
	if !b.qualifiers.addRepeat(c.Qualifier) {
		b.qualifiers.addName(c.Qualifier)
	}
	if !b.values.addFixed(c.Value) {
		b.values.add(c.Value)
	}
	b.timestamps.addWord(uint64(c.Timestamp))
	if b.count > 0 && b.kinds.stride == 0 && b.kind(0) == c.Kind {
		b.kinds.count++
	} else {
		b.kinds.add([]byte{byte(c.Kind)})
	}
	b.count++
	b.size += c.Size()
}

// AddSpan appends a copy of the cells of another block, which needs Load.
func (b *Block) AddSpan(s Span) {
	b.change()
	s.Block.mustBeLoaded()
	b.rows.addKeys(&s.Block.rows, s.From, s.To)
	b.families.addNames(&s.Block.families, s.From, s.To)
	b.qualifiers.addNames(&s.Block.qualifiers, s.From, s.To)
	b.values.addRange(&s.Block.values, s.From, s.To)
	b.timestamps.addRange(&s.Block.timestamps, s.From, s.To)
	b.kinds.addRange(&s.Block.kinds, s.From, s.To)
	b.count += s.To - s.From
	b.size = b.measure()
}

// SetTimestamp changes the timestamp of cell i. It needs Load.
func (b *Block) SetTimestamp(i int, ts int64) {
	b.change()
	b.timestamps.spread()
	binary.LittleEndian.PutUint64(b.timestamps.at(i), uint64(ts))
}

func (b *Block) change() {
	b.mustBeLoaded()
	if b.encoded != nil {
		b.encoded, b.rest = nil, nil
	}
}

func (b *Block) mustBeLoaded() {
	if b.missing != missingNothing {
		panic("block: used before Load")
	}
}

func (b *Block) measure() int {
	return b.rows.size() + b.families.size() + b.qualifiers.size() + b.values.size() + b.timestamps.size()
}

// Summary needs no Load. What it says of a block from an untrusted sender is
// only a claim until Load has succeeded.
func (b *Block) Summary() Summary {
	if b.encoded != nil || b.missing != missingNothing {
		return b.summary
	}
	return b.summarize()
}

func (b *Block) summarize() Summary {
	least, most, deletes := Span{Block: b, To: b.count}.Timestamps()
	return Summary{MinTimestamp: least, MaxTimestamp: most, Deletes: deletes, Versions: b.hasVersions()}
}

// Timestamps returns the first three fields of a Summary for the span alone. It needs Load.
func (s Span) Timestamps() (least, most int64, deletes bool) {
	least, most = math.MaxInt64, math.MinInt64
	b := s.Block
	times, stride := b.timestamps.data, b.timestamps.stride
	allPuts := b.count > 0 && b.kinds.constant() && b.kind(0) == cell.Put
	if allPuts && stride == timestampBytes {
		for rest := times[s.From*stride : s.To*stride]; len(rest) >= timestampBytes; rest = rest[timestampBytes:] {
			ts := int64(binary.LittleEndian.Uint64(rest))
			least, most = min(least, ts), max(most, ts)
		}
		return least, most, false
	}
	for i := s.From; i < s.To; i++ {
		if !allPuts && b.kind(i) != cell.Put {
			deletes = true
			continue
		}
		ts := int64(getWord(times, i*stride))
		least, most = min(least, ts), max(most, ts)
	}
	return least, most, deletes
}

// LatestFiner returns the latest timestamp that is no whole millisecond, or zero.
func (s Span) LatestFiner() (latest int64) {
	for i := s.From; i < s.To; i++ {
		if ts := s.Block.Timestamp(i); ts%cell.Millisecond != 0 {
			latest = max(latest, ts)
		}
	}
	return latest
}

func (b *Block) hasVersions() bool {
	if n := b.qualifiers.cycle(); n < b.count {
		start := b.qualifiers
		if start.count = n + 1; start.nextRepeat(1) > n {
			return false
		}
	}
	// Either the rows or the qualifiers seldom repeat, so each skips ahead in turn.
	for i := b.rows.nextRepeat(1); i < b.count; i = b.rows.nextRepeat(i) {
		switch next := b.qualifiers.nextRepeat(i); {
		case next > i:
			i = next
		case bytes.Equal(b.families.at(i), b.families.at(i-1)):
			return true
		default:
			i++
		}
	}
	return false
}
