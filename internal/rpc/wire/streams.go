package wire

import (
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls about change streams, to the leading master.
const (
	// EnableStream returns once every later write to the table is in its stream. If it has one, only Keep may change.
	EnableStream = rpc.Method[StreamChange, rpc.None]("enable-stream")
	// DisableStream deletes a table's stream, if it has one.
	DisableStream = rpc.Method[StreamChange, rpc.None]("disable-stream")
	// WatchStream says how far a stream can be read, and where.
	WatchStream = rpc.Method[WatchStreamRequest, StreamView]("watch-stream")
)

// The limits of a stream's retention, and what it is unless one is given.
const (
	MinKeep     = time.Minute
	DefaultKeep = 24 * time.Hour
	MaxKeep     = 366 * 24 * time.Hour
)

// StreamChange is aimed at one definition of a table, as an AlterTableRequest is.
type StreamChange struct {
	late.Carrier
	Name    string
	ID      ids.Table     `cbor:",omitempty"`
	Version uint64        `cbor:",omitempty"`
	Keep    time.Duration `cbor:",omitempty"` // Zero leaves it as it is.
}

// WatchStreamRequest is held for a few seconds, unless the watermark is or gets beyond After.
type WatchStreamRequest struct {
	Name  string
	After stream.Stamp `cbor:",omitempty"`
	// Now asks for StreamView.Now, which takes a whole round.
	Now bool `cbor:",omitempty"`
}

// StreamView is what a reader needs.
type StreamView struct {
	Cluster string
	// Layout has a generation, and all those that are kept of the batches up to Watermark.
	Layout stream.Layout
	// Watermark says that every batch named up to it is published, and that no other can arise. A new leader may tell a lower one.
	Watermark stream.Stamp
	// AsOf is the cluster's time, in microseconds, at which the watermark's round began, or earlier.
	AsOf int64 `cbor:",omitempty"`
	// Now is no lower than the stamp of any change that was acknowledged before the call.
	Now stream.Stamp `cbor:",omitempty"`

	Table      ids.Table
	Version    uint64             // The table's. It may not be in force yet.
	History    schema.History     `cbor:",omitzero"`  // It comes with Now.
	Milestones []stream.Milestone `cbor:",omitempty"` // Likewise.
}

// StreamStatus describes the change stream of a table.
type StreamStatus struct {
	Table string  `json:"table"`
	KeepS float64 `json:"keep_s"`
	// AgeS is how long ago a change may have been acknowledged that readers cannot get yet.
	AgeS       float64 `json:"age_s"`
	Partitions int     `json:"partitions"`
	// Broken, unless it is empty, says why the stream has ended with an error.
	Broken string `json:"broken,omitempty"`
}
