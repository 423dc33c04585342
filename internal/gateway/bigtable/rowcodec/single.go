package rowcodec

import (
	"unicode/utf8"

	"github.com/terntables/tern/internal/model/cell"
)

// A Single is too small to need room for its fields, or for the copies of its key.
const maxSingleCells, maxSingleBytes = 128, 16 << 10

// Single is an everyday request that sets some cells of one row. It points into the encoded request.
type Single struct {
	Table []byte // Its full name, which has not been checked.
	cells []cell.Cell
}

// ReadMutateRow reports whether a MutateRowRequest is a Single, with its fields in their usual order.
func (s *Single) ReadMutateRow(encoded []byte) bool {
	f := fields(encoded)
	s.Table = f.bytes(requestTableTag)
	s.cells = readPuts(s.cells[:0], f.bytes(rowKeyTag), &f, rowMutationTag, maxSingleCells, maxSingleBytes)
	return s.ends(f, rowProfileTag)
}

// ReadMutateRows does the same for a MutateRowsRequest.
func (s *Single) ReadMutateRows(encoded []byte) bool {
	f := fields(encoded)
	s.Table = f.bytes(requestTableTag)
	entry := fields(f.bytes(requestEntryTag))
	s.cells = readPuts(s.cells[:0], entry.bytes(entryKeyTag), &entry, entryMutationTag, maxSingleCells, maxSingleBytes)
	return len(entry) == 0 && s.ends(f, requestProfileTag)
}

func (s *Single) ends(rest fields, profileTag byte) bool {
	profile := rest.bytes(profileTag)
	return len(s.cells) > 0 && len(rest) == 0 && utf8.Valid(profile) && utf8.Valid(s.Table)
}

// Row returns its key.
func (s *Single) Row() []byte { return s.cells[0].Row }

// Idempotent is as for a Batch.
func (s *Single) Idempotent() bool { return !asksForServerTime(s.cells) }

// AddSingle appends it as an entry.
func (b *Batch) AddSingle(s *Single) { b.addRow(s.cells, false) }

var acknowledged = appendResult(nil, 0, nil)

// SingleResult returns the MutateRowsResponse for a request of one entry. It must only be read.
func SingleResult(result error) ([]byte, error) {
	if result == nil {
		return acknowledged, nil
	}
	status, err := encodeStatus(result)
	return appendResult(nil, 0, status), err
}
