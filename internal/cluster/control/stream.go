package control

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
)

// The calls of a round of the change streams: see docs/design/streams.md. If one fails, or is given up, what it has published stays so.
const (
	// Publish succeeds once the server has published every batch of its log that is named up to Round.Through, and can begin no other such.
	Publish = rpc.Method[For[Round], Published]("control.publish")
	// PublishSealed has any server do the same for the log of a sealed incarnation.
	PublishSealed = rpc.Method[For[SealedRound], Published]("control.publish-sealed")
)

// Round is what the leader asks of every log.
type Round struct {
	Through stream.Stamp
	// Layouts has every stream that can have a batch up to Through, with the generations of those. The records of any other stream are passed over, for good.
	Layouts []stream.Layout
}

// SealedRound is a Round for a sealed log.
type SealedRound struct {
	Round
	Writer ids.Incarnation
	After  stream.Stamp // The log's batches up to this are known to be published. It is the watermark, or the Through of an earlier success.
}

// Published says what a round has done for a log, and what is left.
type Published struct {
	// Counter is no lower than any stamp that the log had when the call arrived. For a sealed log, that is all it will ever have.
	Counter stream.Stamp
	// Backlog is about the bytes of the batches after Round.Through. It is zero only if there are none.
	// Until then they are kept, and a sealed log may not be forgotten.
	Backlog int64 `cbor:",omitempty"`
	// Bytes is what the call has written, by hidden table and partition.
	Bytes map[ids.Table][]int64 `cbor:",omitempty"`
}
