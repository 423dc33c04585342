package rowcodec

import (
	"encoding/binary"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// putReader reads the entries of a request that only set cells. Most set the columns of the entry before, whose names are then
// compared and not decoded. It points into the request.
type putReader struct {
	cells []cell.Cell // Of the latest entry. None if that has not been read here.
	alike bool        // They have the columns of the entry before.

	names []byte // The encoded families and qualifiers of cells, one after another.
	ends  []int  // Of each in names. Empty until they are needed.
}

// read returns the cells of an encoded entry, if all that it does is to set them, they are no more than the limit, and nothing is wrong with it.
func (r *putReader) read(entry fields, limit int) []cell.Cell {
	row := entry.bytes(entryKeyTag)
	if r.alike = len(r.cells) > 0 && len(r.cells) <= limit && r.readAlike(row, entry); r.alike {
		return r.cells
	}
	r.forget()
	if r.cells = readPuts(r.cells, row, &entry, entryMutationTag, limit, cell.MaxRowBytes); len(entry) > 0 {
		r.forget()
	}
	return r.cells
}

func (r *putReader) forget() {
	clear(r.cells)
	r.cells, r.names, r.ends = r.cells[:0], r.names[:0], r.ends[:0]
}

// maxAlikeBytes keeps an entry within cell.MaxRowBytes, even with a copy of the longest key in each of its shortest mutations.
const maxAlikeBytes = 128 << 10

// readAlike reports whether an entry's mutations set the columns of r.cells, in the usual encoding. It may change their other fields even if not.
func (r *putReader) readAlike(row, entry []byte) bool {
	if len(entry) > maxAlikeBytes || schema.CheckRowKey(row) != nil {
		return false
	}
	// What was found for the cell before.
	var field, origin uint64
	var timestamp int64
	at, name := 0, 0
	for i := range r.cells {
		from, end := fieldAt(entry, at, entryMutationTag)
		if end > len(entry) {
			return false
		}
		its := uint64(0)
		if at = end; entry[from] == mutationOriginTag && end-from > 2 {
			its, from = uint64(entry[from+1]), from+2
		}
		from, to := fieldAt(entry, from, mutationSetTag)
		if to+2 == end && entry[to] == mutationOriginTag && its < 0x80 {
			its = uint64(entry[to+1])
		} else if to != end {
			return false
		}
		c := &r.cells[i]
		if i == len(r.ends) {
			r.names = appendUnlessEmpty(appendUnlessEmpty(r.names, setFamilyTag, c.Family), setQualifierTag, c.Qualifier)
			r.ends = append(r.ends, len(r.names))
		}
		names := r.names[name:r.ends[i]]
		if len(names) > to-from || string(entry[from:from+len(names)]) != string(names) || its > uint64(bigtablepb.Mutation_CLIENT_AUTO_GENERATED) {
			return false
		}
		from, name = from+len(names), r.ends[i]
		// A time of this century takes eight bytes, of which only the last has no high bit.
		if rest := entry[from:to]; len(rest) > 8 && rest[0] == setTimestampTag && field != 0 && binary.LittleEndian.Uint64(rest[1:]) == field && its == origin {
			from += 1 + 8
		} else {
			f := fields(rest)
			var err error
			if timestamp, err = translate.ToTimestamp(int64(f.varint(setTimestampTag, 0)), bigtablepb.Mutation_TimestampOrigin(its)); err != nil {
				return false
			}
			if from, field, origin = to-len(f), 0, its; len(rest)-len(f) == 1+8 {
				field = binary.LittleEndian.Uint64(rest[1:])
			}
		}
		if from < to {
			if from, end = fieldAt(entry, from, setValueTag); end != to {
				return false
			}
		}
		c.Row, c.Timestamp, c.Value = row, timestamp, entry[from:to]
	}
	return at == len(entry)
}

// fieldAt returns where the contents of a field lie, if they have under 16 KiB and begin within the message. Otherwise they end past it, as they may anyway.
func fieldAt(message []byte, at int, tag byte) (from, to int) {
	if at+2 < len(message) && message[at] == tag {
		if n := int(message[at+1]); n < 0x80 {
			return at + 2, at + 2 + n
		} else if high := int(message[at+2]); uint(high-1) < 0x7f {
			return at + 3, at + 3 + n - 0x80 + high<<7
		}
	}
	return 0, len(message) + 1
}

func appendUnlessEmpty(dst []byte, tag byte, contents []byte) []byte {
	if len(contents) == 0 {
		return dst
	}
	return append(binary.AppendUvarint(append(dst, tag), uint64(len(contents))), contents...)
}
