package wire

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc"
)

// Reduce has the owner of some tablets scan them, and answer with a reduction of their rows.
const Reduce = rpc.Method[ReduceRequest, ReduceReply]("reduce")

// MaxReduceRanges keeps a request and its reply to a few MiB, even with the longest keys.
const MaxReduceRanges = 256

// Reduction says what to make of the rows. The numbers are part of the protocol.
type Reduction uint8

// The reductions.
const (
	CountRows Reduction = iota + 1
	LastRows            // The last row of each range.
	BucketSeries
)

// ReduceRequest asks for ranges that are independent of one another. Of each the server takes what lies in one
// tablet: that of its first key, or for LastRows its last. Neighbours in the list that are of one tablet share a snapshot.
type ReduceRequest struct {
	Table     ids.Table      `cbor:"1,keyasint"`
	Reduction Reduction      `cbor:"2,keyasint"`
	Ranges    []keys.Range   `cbor:"3,keyasint"`
	Filter    *filter.Tree   `cbor:"4,keyasint,omitempty"`
	Series    *reduce.Series `cbor:"5,keyasint,omitempty"`
	Once      bool           `cbor:"6,keyasint,omitempty"` // As in a ReadRequest.
	// Spare is how many more calls the caller could make to this server at once. See Outcome.Cuts.
	Spare int `cbor:"7,keyasint,omitempty"`
	// Pulses lets the server send empty replies ahead of the real one, to show that it is getting on within a huge row.
	Pulses bool `cbor:"8,keyasint,omitempty"`
}

// ReduceReply reduces exactly those rows that its Outcomes say have been dealt with. So a caller that takes
// each reply whole or not at all, and asks again for the rest, counts no row twice and skips none.
type ReduceReply struct {
	// Outcomes are for the first ranges of the request, and at least one. The server has not begun the others.
	Outcomes []Outcome `cbor:"1,keyasint"`
	Rows     int64     `cbor:"2,keyasint,omitempty"` // For CountRows.
	Cells    []byte    `cbor:"3,keyasint,omitempty"` // For LastRows: an encoded block.
	Buckets  []byte    `cbor:"4,keyasint,omitempty"` // For BucketSeries: see reduce.Buckets.
	Logged   LogMark   `cbor:"5,keyasint,omitzero"`  // As in a Chunk.
	Rests    []byte    `cbor:"6,keyasint,omitempty"` // Of the Buckets, if they have integers beyond 2^53.
}

// Outcome is what became of one range.
type Outcome struct {
	// Rest is the part that is still to be asked for, or nil.
	Rest *keys.Range `cbor:"1,keyasint,omitempty"`
	// NotServing says that nothing was done, because the tablet is not served here.
	NotServing bool `cbor:"2,keyasint,omitempty"`
	// From and To are the cells of the range's last row, if they differ.
	From int `cbor:"3,keyasint,omitempty"`
	To   int `cbor:"4,keyasint,omitempty"`
	// Large says that nothing was done, because the last row is too large for a reply. A Read can stream it.
	Large bool `cbor:"5,keyasint,omitempty"`
	// Cuts, if there are any, say that nothing was done, because the range would be quicker in parts, asked for side by side. Each begins one.
	Cuts [][]byte `cbor:"6,keyasint,omitempty"`
}

// Left returns what is still to be asked for of a range that was served.
func (o *Outcome) Left(asked keys.Range) (left []keys.Range) {
	if o.Rest != nil {
		return []keys.Range{*o.Rest}
	} else if len(o.Cuts) == 0 {
		return nil
	}
	for _, cut := range o.Cuts {
		left, asked.Start = append(left, keys.Range{Start: asked.Start, End: cut}), cut
	}
	return append(left, asked)
}
