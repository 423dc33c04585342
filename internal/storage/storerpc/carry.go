package storerpc

import (
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Carry appends to many writers' quiet segments in one commit, for as long as their Append streams are open. It returns how many bytes
// of each the node has acknowledged, as those streams would. That is less than was sent if the node has not taken them, for whatever reason.
const Carry = rpc.Method[CarryRequest, []int64]("store.carry")

// CarryRequest is from a relay.
type CarryRequest struct {
	_ struct{} `cbor:",toarray"`
	To
	Run     registry.Run // Any other run of the node refuses.
	Extents []Extent     // Those of one segment are in order.
}

// Extent is one record of a segment. Its writer may also send them itself.
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Name   storefmt.Name
	Offset int64
	Data   []byte
}

// End returns the offset after the extent.
func (e *Extent) End() int64 { return e.Offset + int64(len(e.Data)) }

// Holder is the run of a node that has a copy of an open segment.
type Holder struct {
	_ struct{} `cbor:",toarray"`
	To
	Run  registry.Run
	Addr string
}

// Parcel is a log record that its writer asks a relay to take to some of the segment's holders.
type Parcel struct {
	_       struct{} `cbor:",toarray"`
	Extent  Extent
	Holders []Holder
}
