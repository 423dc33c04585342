package wire

import (
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls to the owner of a tablet. A server that does not serve the row just now,
// whether it never did or has paused for a moment, says errs.NotServing.
//
// An error whose kind is Refused means that nothing was or will be written.
const (
	Write          = rpc.Method[WriteRequest, WriteReply]("write")
	CheckAndMutate = rpc.Method[CheckAndMutateRequest, CheckAndMutateReply]("check-and-mutate")
	Modify         = rpc.Method[ModifyRequest, ModifyReply]("modify")
	PutIfAbsent    = rpc.Method[PutIfAbsentRequest, LogMark]("put-if-absent")
	// Inquire asks what became of an attempt at one of those, or of a relayed share. See once.Memory.Ask.
	Inquire = rpc.Method[Inquiry, Done]("inquire")
	// Read answers with a stream of Chunks.
	Read = rpc.Stream[ReadRequest]("read")
)

// Remembered reports whether the owner remembers what became of the attempts at a method, so that Inquire can tell.
func Remembered(method string) bool {
	return method == string(Write) || method == string(CheckAndMutate) || method == string(Modify) || method == string(PutIfAbsent)
}

// Inquiry names an attempt. The name is a secret of its sender's, and so its own authority.
type Inquiry struct {
	BootID uint64    `cbor:"1,keyasint"`
	Name   late.Name `cbor:"2,keyasint"`
	// Void refuses the attempt for good if it has not come, and otherwise waits for its outcome.
	Void bool `cbor:"3,keyasint,omitempty"`
}

// Done is the outcome of an attempt that was not refused whole.
type Done struct {
	Logged LogMark `cbor:"1,keyasint,omitzero"`
	// Reply is the encoded reply of its method. It is nil for a write whose entries were all applied.
	Reply []byte `cbor:"2,keyasint,omitempty"`
}

// WriteRequest holds entries: each is a list of mutations to one row, applied
// in order and atomically. They may be for any of the server's tablets. Entries
// for one row that are accepted are applied in the order given.
type WriteRequest struct {
	late.Carrier
	Table ids.Table `cbor:"1,keyasint"`
	// Cells is an encoded block with the entries end to end. If all are
	// accepted, these very bytes go into the log.
	Cells []byte `cbor:"2,keyasint"`
	// Entries has the number of cells in each entry. Empty means one each.
	// It is negated for an entry that is to be refused, when the others come again to take their place.
	Entries Entries `cbor:"3,keyasint,omitzero"`

	// Urgent keeps the write from waiting to share a sync, as a large one otherwise may.
	Urgent bool `cbor:"5,keyasint,omitempty"`
	// Batch, unless it is zero, is random, and the same in all the requests into which a client has cut one write.
	// Only the first of them waits for its token's limit.
	Batch uint64 `cbor:"6,keyasint,omitempty"`
	// Milliseconds says that the writer has no finer timestamps, so each names the version that lies in its millisecond.
	Milliseconds bool `cbor:"7,keyasint,omitempty"`
	// Follower is zero but in the writes of a replica's follower.
	Follower schema.Follower `cbor:"9,keyasint,omitempty"`
}

// WriteReply acknowledges every entry that it does not list.
type WriteReply struct {
	Failures []Failure `cbor:"1,keyasint,omitempty"`
	// Logged is the last of the write's records.
	Logged LogMark `cbor:"2,keyasint,omitzero"`
}

// Failure is an error that some entries share. They are given by index.
type Failure struct {
	Entries []int       `cbor:"1,keyasint"`
	Error   *errs.Error `cbor:"2,keyasint"`
}

// CheckAndMutateRequest applies one of two lists of mutations, by whether the
// predicate lets any cell of the row through. The cells' own Row is ignored.
type CheckAndMutateRequest struct {
	late.Carrier
	Table     ids.Table
	Row       []byte
	Predicate *filter.Tree // Nil lets every cell through.
	Then      []cell.Cell
	Else      []cell.Cell
	// Milliseconds is as in WriteRequest.
	Milliseconds bool `cbor:",omitempty"`
	// Version, unless it is zero, takes the predicate's place, and the row is not read. Then is applied unless
	// the table has a later version, which gives errs.Precondition.
	Version uint64 `cbor:",omitempty"`
}

// CheckAndMutateReply says which list was applied.
type CheckAndMutateReply struct {
	Matched bool
	Logged  LogMark `cbor:",omitzero"` // The last record that it wrote or can have read.
}

// PutIfAbsentRequest applies each put whose column has no version with its timestamp. The cells' own Row is ignored.
type PutIfAbsentRequest struct {
	late.Carrier
	Table ids.Table
	Row   []byte
	Puts  []cell.Cell
}

// ModifyRequest changes the newest values of some columns, in order and atomically.
type ModifyRequest struct {
	late.Carrier
	Table ids.Table
	Row   []byte
	Steps []Step
}

// Step appends to a value, or adds to one that holds a big-endian int64. An
// absent value counts as empty, or as zero.
type Step struct {
	Family    []byte
	Qualifier []byte
	Append    []byte
	Increment *int64 // If nil, the step appends.
}

// ModifyReply has the new cell of each column that changed, in order.
type ModifyReply struct {
	Cells  []cell.Cell
	Logged LogMark `cbor:",omitzero"` // As in a CheckAndMutateReply.
}

// ReadRequest reads from one tablet: the one that holds the first key of Ranges
// in the direction of the scan. What lies outside that tablet is left out.
type ReadRequest struct {
	Table   ids.Table    `cbor:"1,keyasint"`
	Ranges  keys.Set     `cbor:"2,keyasint"`
	Reverse bool         `cbor:"3,keyasint,omitempty"`
	Limit   int64        `cbor:"4,keyasint,omitempty"` // In rows; zero means none.
	Filter  *filter.Tree `cbor:"5,keyasint,omitempty"`
	Once    bool         `cbor:"6,keyasint,omitempty"` // Add nothing to the server's cache.
	// Keeps is how many blocks the caller keeps for later parts to name. Zero is one, and no part that runs backwards.
	Keeps int `cbor:"7,keyasint,omitempty"`
	// For is the host for which a gateway reads. It is only shown to people.
	For string `cbor:"20,keyasint,omitempty"`

	// ByKey says that the ranges are up to MaxKeyedRows single rows, in any of the server's tablets. Reverse, Limit and Once then
	// mean nothing. The last chunk has Rows, and at most one part.
	ByKey bool `cbor:"21,keyasint,omitempty"`
	// ForOthers counts the rows of such a read that are for other hosts than For.
	ForOthers map[string]int `cbor:"22,keyasint,omitempty"`
}

// MaxKeyedRows take a server about a millisecond.
const MaxKeyedRows = 128

// KeyedRow is the answer for one key of a read by key.
type KeyedRow struct {
	_ struct{} `cbor:",toarray"`
	// Answered is false for a row that must be read by itself, for whatever reason. The rest is then zero.
	Answered bool
	From, To int // Its cells in the chunk's part.
	// Seen and Files are as in ReadStats.
	Seen, Files int
}

// Chunk is a piece of the answer to a ReadRequest. All chunks of one answer come
// from one snapshot. A row may run on from one chunk into the next; it is whole
// once another row has begun, or the Last chunk has come.
type Chunk struct {
	Parts []Part `cbor:"1,keyasint,omitempty"`
	// Last ends the answer: at the end of the tablet, at the limit, or between
	// any two rows when the server has done enough for one call.
	Last bool `cbor:"2,keyasint,omitempty"`
	// Rest, in the Last chunk, holds all the keys that the scan has yet to
	// reach: the caller goes on with that part of its ranges. Nil means none.
	Rest *keys.Range `cbor:"3,keyasint,omitempty"`
	// Stats, in the Last chunk, is what the answer cost.
	Stats ReadStats `cbor:"4,keyasint,omitzero"`
	// Logged is a durable record of the server's log, and the snapshot has no later one.
	Logged LogMark `cbor:"5,keyasint,omitzero"`
	// Rows has an element for each range of a read by key.
	Rows []KeyedRow `cbor:"15,keyasint,omitempty"`
}

// Pieces returns the encoded chunk in pieces, among which are its blocks, uncopied.
func (c *Chunk) Pieces() [][]byte {
	others := *c
	others.Parts = nil
	fields := codec.Marshal(&others) // A map, whose first byte counts its few entries.
	pieces := make([][]byte, 0, 2*len(c.Parts)+1)
	heads := append(make([]byte, 0, 16*len(c.Parts)+64), fields[0]+1, 1)
	heads = codec.AppendHead(heads, codec.Array, len(c.Parts))
	for _, p := range c.Parts {
		heads = codec.AppendHead(codec.AppendHead(heads, codec.Array, 3), codec.Bytes, len(p.Block))
		pieces = append(pieces, heads, p.Block)
		heads = codec.AppendHead(codec.AppendHead(heads[len(heads):], codec.Number, p.From), codec.Number, p.To)
	}
	return append(pieces, append(heads, fields[1:]...))
}

// ReadStats counts the work behind an answer.
type ReadStats struct {
	_         struct{} `cbor:",toarray"`
	Files     int      // Sorted files from which blocks were needed.
	RowsSeen  int64    // Before the filter.
	CellsSeen int64
}

// Add adds the work behind another answer.
func (s *ReadStats) Add(other ReadStats) {
	s.Files, s.RowsSeen, s.CellsSeen = s.Files+other.Files, s.RowsSeen+other.RowsSeen, s.CellsSeen+other.CellsSeen
}
