package wire

import (
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
)

// Reassigned is answered by every master and server, with what the leader has lately said of its recoveries.
const Reassigned = rpc.Method[ReassignedRequest, ReassignedReply]("reassigned")

// ReassignedRequest asks for the reassignments of one table.
type ReassignedRequest struct {
	Table ids.Table
	Next  uint64 `cbor:",omitempty"` // That of the last reply, from any node. An unknown number stands for the beginning.
}

// ReassignedReply is a hint, as all locations are.
type ReassignedReply struct {
	Reassignments []Reassignment `cbor:",omitempty"` // Oldest first.
	Next          uint64
	// Recovering has the addresses of the dead servers of which more are to come. They may have started again.
	Recovering []string `cbor:",omitempty"`
}

// Reassignment says that the tablets which a dead server had in a range are served by another. Others' tablets lie between them.
type Reassignment struct {
	_        struct{} `cbor:",toarray"`
	Table    ids.Table
	Range    keys.Range
	From, To string        // Addresses.
	Age      time.Duration // Since they have been served there.
	// Margin is zero unless From has started again. What was looked up less than so long before they were served may be of its new tablets.
	Margin time.Duration
}
