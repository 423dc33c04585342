package rowcodec

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/model/cell"
)

// Head is the start of an encoded request of the data API, which may break off anywhere. What it tells is only a guess.
type Head []byte

// The numbers of fields.
const (
	tableField                        = 1 // Of every request.
	entriesField, entryMutationsField = 2, 2
	mutationsField                    = 3 // Of a MutateRowRequest.
	setField, addField, mergeField    = 1, 5, 6
	timestampField                    = 3
)

// first returns what has come of a field's first value, and what follows that. It returns nil if there is none.
func (h Head) first(wanted protowire.Number) (value, rest Head) {
	for {
		number, kind, n := protowire.ConsumeTag(h)
		if n < 0 {
			return nil, nil
		}
		h = h[n:]
		size := protowire.ConsumeFieldValue(number, kind, h)
		if number == wanted {
			if size >= 0 {
				h, rest = h[:size], h[size:]
			}
			if _, n := protowire.ConsumeVarint(h); kind == protowire.BytesType && n > 0 {
				h = h[n:]
			}
			return h, rest
		}
		if size < 0 {
			return nil, nil
		}
		h = h[size:]
	}
}

// TableID returns the last part of the table's name.
func (h Head) TableID() []byte {
	name, _ := h.first(tableField)
	return name[bytes.LastIndexByte(name, '/')+1:]
}

// HasSeveralEntries is for a MutateRowsRequest.
func (h Head) HasSeveralEntries() bool {
	_, rest := h.first(entriesField)
	second, _ := rest.first(entriesField)
	return second != nil
}

// Idempotent is that of a Batch, by the first mutation of a MutateRowsRequest or, unless it is of a batch, a MutateRowRequest.
func (h Head) Idempotent(batch bool) bool {
	mutation, _ := h.first(mutationsField)
	if batch {
		entry, _ := h.first(entriesField)
		mutation, _ = entry.first(entryMutationsField)
	}
	add, _ := mutation.first(addField)
	merge, _ := mutation.first(mergeField)
	set, _ := mutation.first(setField)
	timestamp, _ := set.first(timestampField)
	micros, _ := protowire.ConsumeVarint(timestamp)
	return add == nil && merge == nil && int64(micros) != cell.ServerTime
}
