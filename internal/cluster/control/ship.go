package control

import (
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Ship has a server add to the off-site copy those of its tablets that it has not yet added in this round.
// Until some time after the last such call, the server also uploads its new files and log in the background.
const Ship = rpc.Method[For[ShipRequest], ShipReply]("control.ship")

// ShipRequest has an empty URL if the copy has been stopped.
type ShipRequest struct {
	URL        string
	Generation uint64 // As in registry.Offsite.
	Settings   wire.OffsiteSettings
	Round      uint64           // Random.
	Heard      []offsite.Object // The server's parts of this round that the caller has.
	Barred     []ids.Volume     // The sources that no part may name. A tablet that has files there is shipped once it has fetched them.
	// Audit, unless it is zero, rises by one whenever the servers are to see that the bucket still has all that they have sent.
	Audit uint64
	// Thorough says that somebody waits. An audit then reads at full speed, and has ended only when it has read every object through.
	Thorough bool `cbor:",omitempty"`
}

// ShipReply has the other parts. Each has every write to its keys that was acknowledged before the round's first call.
type ShipReply struct {
	Parts []ShippedPart
	Error *errs.Error // Why some tablets were left out, if it is known.
}

// ShippedPart describes an offsite.Part that is in the copy, with all that it needs.
type ShippedPart struct {
	Object  offsite.Object
	Spans   []offsite.Span
	Sources []ids.Volume // The off-site volumes that its rows name.
	// AuditsBehind is by how much the last audit that had ended before the part was made is below the round's.
	AuditsBehind uint64
	Unread       int64 `cbor:",omitempty"` // The bytes that the round's audit has yet to read.
}
