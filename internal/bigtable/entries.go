package bigtable

import (
	"cmp"
	"encoding/binary"
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/schema"
)

// entriesRequest is a MutateRowsRequest whose entries go straight into a batch.
type entriesRequest struct {
	bigtablepb.MutateRowsRequest // All but the entries.

	batch              *batch
	entries, mutations int
	refusals           map[int]error // Of the entries that are not in the batch, by index.
}

// decode implements selfDecoding.
func (r *entriesRequest) decode(encoded []byte) error {
	var others []byte
	for f := fields(encoded); len(f) > 0; {
		entry := f.bytes(requestEntryTag)
		if entry == nil {
			number, kind, n := protowire.ConsumeField(f)
			if n < 0 {
				return protowire.ParseError(n)
			}
			field := f[:n]
			if f = f[n:]; protowire.EncodeTag(number, kind) != uint64(requestEntryTag) {
				others = append(others, field...)
				continue
			}
			_, _, n = protowire.ConsumeTag(field) // It is longer than it need be.
			entry, _ = protowire.ConsumeBytes(field[n:])
		}
		if err := r.decodeEntry(entry); err != nil {
			return err
		}
		r.entries++
	}
	return proto.Unmarshal(others, &r.MutateRowsRequest)
}

func (r *entriesRequest) decodeEntry(encoded []byte) error {
	if n := r.batch.addPuts(encoded, cell.MaxMutations-r.mutations); n > 0 {
		r.mutations += n
		return nil
	}
	var entry bigtablepb.MutateRowsRequest_Entry
	if err := proto.Unmarshal(encoded, &entry); err != nil {
		return err
	}
	if r.mutations += len(entry.Mutations); max(r.mutations, r.entries) > cell.MaxMutations {
		return nil // The whole request will be refused.
	}
	if err := r.batch.addEntry(&entry); err != nil {
		if r.refusals == nil {
			r.refusals = make(map[int]error)
		}
		r.refusals[r.entries] = err
	}
	return nil
}

// check says what is wrong with the request as a whole, or else names its table.
func (r *entriesRequest) check() (table string, err error) {
	table, err = tableOf(r)
	if err = cmp.Or(checkKnown(r.ProtoReflect()), err); err == nil && r.mutations == 0 {
		err = invalid(noMutations)
	}
	return table, cmp.Or(err, checkMutationCount(max(r.mutations, r.entries)))
}

// addPuts is addEntry for an encoded entry, if all that it does is to set cells, no
// more than the limit, and nothing is wrong with it. It returns how many it has added.
func (b *batch) addPuts(entry fields, limit int) int {
	row := entry.bytes(entryKeyTag)
	cells, size := b.scratch[:0], 0
	ok := schema.CheckRowKey(row) == nil
	for ok && len(entry) > 0 {
		cells = append(cells, cell.Cell{})
		c := &cells[len(cells)-1]
		c.Row = row
		ok = readPut(c, entry.bytes(entryMutationTag)) && len(cells) <= limit
		size += c.Size()
	}
	if !ok || len(cells) == 0 || size > cell.MaxRowBytes {
		clear(cells)
		return 0
	}
	b.addCells(cells)
	return len(cells)
}

// readPut reports whether a mutation is a valid SetCell, and nothing more.
func readPut(c *cell.Cell, mutation fields) bool {
	origin := mutation.varint(mutationOriginTag, 0) // Go writes it first, and others last.
	set := fields(mutation.bytes(mutationSetTag))
	origin = mutation.varint(mutationOriginTag, origin)
	if set == nil || len(mutation) > 0 || origin > uint64(bigtablepb.Mutation_CLIENT_AUTO_GENERATED) {
		return false
	}
	c.Kind = cell.Put
	c.Family = set.bytes(setFamilyTag)
	c.Qualifier = set.bytes(setQualifierTag)
	micros := int64(set.varint(setTimestampTag, 0))
	c.Value = set.bytes(setValueTag)
	var err error
	c.Timestamp, err = toTimestamp(micros, bigtablepb.Mutation_TimestampOrigin(origin))
	return len(set) == 0 && err == nil && utf8.Valid(c.Family)
}

// sendResults answers for every entry, given what became of those in the batch: nil,
// or a slot for each. It keeps each response small. A client that found one too large
// would fail the call with RESOURCE_EXHAUSTED, which means that nothing was applied.
func (r *entriesRequest) sendResults(written []error, send func(any) error) error {
	const usualResultBytes = 8
	response := make(encodedMessage, 0, min(r.entries*usualResultBytes, responseBytes))
	for i := range r.entries {
		result := r.refusals[i]
		if result == nil && written != nil {
			result, written = written[0], written[1:]
		}
		var status []byte // An empty one is OK.
		var err error
		if result != nil {
			if status, err = proto.Marshal(statusOf(result).Proto()); err != nil {
				return err
			}
		}
		response = appendResult(response, i, status)
		if len(response) >= responseBytes || i == r.entries-1 {
			if err := send(response); err != nil {
				return err
			}
			response = response[:0]
		}
	}
	return nil
}

func appendResult(dst []byte, index int, status []byte) []byte {
	size := 1 + protowire.SizeVarint(uint64(index)) + 1 + protowire.SizeBytes(len(status))
	dst = binary.AppendUvarint(append(dst, responseResultTag), uint64(size))
	dst = binary.AppendUvarint(append(dst, resultIndexTag), uint64(index))
	dst = binary.AppendUvarint(append(dst, resultStatusTag), uint64(len(status)))
	return append(dst, status...)
}
