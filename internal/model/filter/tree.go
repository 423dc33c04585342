// Package filter picks and transforms the cells of a row, as Bigtable's row
// filters do.
//
// A client sends a Tree. The server compiles it into a Program and feeds that
// the cells of a scan.
package filter

import "github.com/terntables/tern/internal/model/keys"

// Bigtable's documented limits.
const (
	MaxBytes = 20 << 10 // Of a whole tree.
	MaxDepth = 20       // How many other filters one may lie within.
)

// Op says what a filter does, and which fields of its Tree it reads. The
// numbers are part of the protocol.
type Op uint8

// A pattern is RE2 over raw bytes, and has to match the whole of its subject. A
// dot does not match a newline; \C matches any byte.
const (
	PassAll  Op = iota // Lets every cell through.
	BlockAll           // Lets no cell through.

	Chain      // Applies each of Parts to the output of the one before.
	Interleave // Applies each of Parts to the input and merges the outputs, keeping duplicates.
	Condition  // Applies Parts[1] to a row if Parts[0] lets any of it through, or else Parts[2].
	Sink       // Sends its input straight to the answer, past the filters that follow.

	RowSample      // Keeps each row with Probability.
	RowRegex       // Keeps the rows whose key matches the pattern in Text.
	FamilyRegex    // Keeps the cells whose family matches the pattern in Text.
	QualifierRegex // Keeps the cells whose qualifier matches the pattern in Text.
	ValueRegex     // Keeps the cells whose value matches the pattern in Text.

	ColumnRange  // Keeps the cells of the family in Text whose qualifier is in Range.
	TimeRange    // Keeps the cells with From <= timestamp < Until.
	ValueRange   // Keeps the cells whose value is in Range.
	ValueBitmask // Keeps the cells whose value is as long as Text and has all its bits set.

	RowOffset   // Drops the first Count cells of each row.
	RowLimit    // Keeps the first Count cells of each row.
	ColumnLimit // Keeps the first Count cells of each column, which are the newest.

	StripValue // Makes every value empty.
	Label      // Marks every cell with Text.

	RowShard // Keeps the rows whose key's XXH64, modulo Count, is From. Bigtable has no such filter.
)

// Tree is a filter as a client sends it. The zero Tree lets every cell through.
type Tree struct {
	Op          Op         `cbor:"1,keyasint,omitempty"`
	Parts       []Tree     `cbor:"2,keyasint,omitempty"`
	Text        []byte     `cbor:"3,keyasint,omitempty"`
	Range       keys.Range `cbor:"4,keyasint,omitzero"`
	From        int64      `cbor:"5,keyasint,omitempty"` // Microseconds.
	Until       int64      `cbor:"6,keyasint,omitempty"` // Zero means no end.
	Count       int        `cbor:"7,keyasint,omitempty"`
	Probability float64    `cbor:"8,keyasint,omitempty"`
}

// contains reports whether t, or any filter within it, does op.
func (t *Tree) contains(op Op) bool {
	for i := range t.Parts {
		if t.Parts[i].contains(op) {
			return true
		}
	}
	return t.Op == op
}
