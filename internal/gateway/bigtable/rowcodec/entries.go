package rowcodec

import (
	"encoding/binary"
	"errors"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/cell"
)

// Request is a MutateRowsRequest whose entries go straight into a batch.
type Request struct {
	bigtablepb.MutateRowsRequest // All but the entries.

	Batch     *Batch                    // Empty before Decode.
	RateLimit *bigtablepb.RateLimitInfo // For its answer. May be nil.

	entries, mutations int
	refusals           []error // By index, up to the last entry that is not in the batch.
	told               errs.Refusals

	admit     func() bool // Nil once it has been called.
	allowance int         // What may be charged until then.
}

// Everyday puts take little more memory than their bytes did. They are decoded without asking for room, until an entry has over
// freeCells, or they have been charged more than the request's size: for each entry and each cell, and for the copies of keys.
const freeCells, entryCharge, cellCharge = 1024, 24, 4

var errNoRoom = errors.New("there is no room to decode the request")

// Decode keeps nothing that points into encoded. Before it decodes anything that may swell, it calls admit, once, and stops unless that agrees.
func (r *Request) Decode(encoded []byte, admit func() bool) error {
	r.admit, r.allowance = admit, len(encoded)
	defer r.Batch.puts.forget()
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

func (r *Request) decodeEntry(encoded []byte) error {
	limit := cell.MaxMutations - r.mutations
	if r.admit != nil {
		limit = min(limit, freeCells)
	}
	cells := r.Batch.puts.read(encoded, limit)
	if admit := r.admit; admit != nil && !r.charge(cells) {
		r.Batch.puts.forget()
		if r.admit = nil; !admit() {
			return errNoRoom
		}
		return r.decodeEntry(encoded)
	}
	if len(cells) > 0 {
		r.mutations += len(cells)
		r.Batch.addRow(cells, r.Batch.puts.alike)
		return nil
	}
	var entry bigtablepb.MutateRowsRequest_Entry
	if err := proto.Unmarshal(encoded, &entry); err != nil {
		return err
	}
	if r.mutations += len(entry.Mutations); max(r.mutations, r.entries) > cell.MaxMutations {
		return nil // The whole request will be refused.
	}
	if err := r.Batch.Add(&entry); err != nil {
		r.refusals = append(r.refusals, make([]error, r.entries+1-len(r.refusals))...)
		r.refusals[r.entries] = r.told.Share(err)
	}
	return nil
}

// charge reports whether an entry is of puts, and within the allowance.
func (r *Request) charge(puts []cell.Cell) bool {
	if len(puts) == 0 {
		return false
	}
	r.allowance -= entryCharge + len(puts)*cellCharge + (len(puts)-1)*len(puts[0].Row)
	return r.allowance >= 0
}

// Table says what is wrong with the request as a whole, or else names its table.
func (r *Request) Table() (translate.TablePath, error) {
	return translate.CheckMutateRows(&r.MutateRowsRequest, r.entries, r.mutations)
}

// SendResults answers for every entry, given what became of those in the batch: nil,
// or a slot for each. It keeps each response small. A client that found one too large
// would fail the call with RESOURCE_EXHAUSTED, which means that nothing was applied.
func (r *Request) SendResults(written []error, send func(any) error) error {
	const usualResultBytes = 8
	response := make([]byte, 0, min(r.entries*usualResultBytes, responseBytes))
	if r.RateLimit != nil {
		var err error
		if response, err = (proto.MarshalOptions{}).MarshalAppend(response, &bigtablepb.MutateRowsResponse{RateLimitInfo: r.RateLimit}); err != nil {
			return err
		}
	}
	var encoded error
	var status []byte
	for i := range r.entries {
		var result error
		if i < len(r.refusals) {
			result = r.refusals[i]
		}
		if result == nil && written != nil {
			result, written = written[0], written[1:]
		}
		if result != encoded { //nolint:errorlint // The entries of a refused batch share one error, which is encoded once.
			var err error
			if status, err = encodeStatus(result); err != nil {
				return err
			}
			encoded = result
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

func encodeStatus(result error) ([]byte, error) {
	if result == nil {
		return nil, nil // An empty one is OK.
	}
	return proto.Marshal(translate.StatusOf(result).Proto())
}

func appendResult(dst []byte, index int, status []byte) []byte {
	size := 1 + protowire.SizeVarint(uint64(index)) + 1 + protowire.SizeBytes(len(status))
	dst = binary.AppendUvarint(append(dst, responseResultTag), uint64(size))
	dst = binary.AppendUvarint(append(dst, resultIndexTag), uint64(index))
	dst = binary.AppendUvarint(append(dst, resultStatusTag), uint64(len(status)))
	return append(dst, status...)
}
