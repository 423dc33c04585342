package wire

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
)

// The calls that an import makes to the server of the catalog's first tablet.
const (
	// ClusterTime returns the time by which that server stamps puts.
	ClusterTime = rpc.Method[TimeRequest, ServerTime]("cluster-time")
	// LastDrop returns the highest ticket that any of a table's tablets has, plus all their counts of drops.
	LastDrop = rpc.Method[LastDropRequest, ids.Ticket]("last-drop")
	// ReserveTimestamps returns where each span starts, once it has been moved past those of other callers and the one before it.
	ReserveTimestamps = rpc.Method[ReserveTimestampsRequest, []int64]("reserve-timestamps")
)

// TimeRequest is for the catalog's server, unless it has Other.
type TimeRequest struct {
	Other bool `cbor:",omitempty"` // It is for one of ServerTime.Others.
	// Of is one of those that the caller cannot reach. The catalog's server asks it, and passes the answer on.
	Of string `cbor:",omitempty"`
}

// ServerTime is what one server takes for the cluster's time.
type ServerTime struct {
	Micros int64    // Zero from one of the Others that no master has told the time, and that so has no tablet.
	Others []string `cbor:",omitempty"` // The catalog's server gives the addresses of the other servers.
	// Unlisted says that a server which is not among those may stamp puts, or has just done so.
	Unlisted bool `cbor:",omitempty"`
}

// LastDropRequest names a table.
type LastDropRequest struct {
	Table ids.Table
}

// These bound one span, and the spans of one request.
const (
	MaxReservedMicros = 1_000_000
	MaxReservedSpans  = 1024
)

// ReserveTimestampsRequest asks for spans of a table's timestamps, in order.
type ReserveTimestampsRequest struct {
	Name  string
	Spans []TimeSpan
}

// TimeSpan is so many timestamps in a row.
type TimeSpan struct {
	From, Micros int64
}
