package catalog

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

// Stream is what a row has of its table's change stream. Copies of a row share it, so it is replaced and never modified.
type Stream struct {
	ID ids.Stream `cbor:"1,keyasint"`
	// Stamp is at least that of every record of the tablet that Replay does not point to.
	Stamp stream.Stamp `cbor:"2,keyasint,omitempty"`
	// Unlogged has rows that have been dropped from Contents, and whose drop may be in no log yet. They take no writes until it is.
	Unlogged keys.Set `cbor:"3,keyasint,omitempty"`
}

// StreamID returns zero if the tablet's writes go into no stream.
func (r *Row) StreamID() ids.Stream {
	if r.Stream == nil {
		return 0
	}
	return r.Stream.ID
}

// RaiseStamp does nothing to a row that has no stream.
func (r *Row) RaiseStamp(stamp stream.Stamp) {
	if r.Stream != nil && r.Stream.Stamp < stamp {
		r.Stream = new(*r.Stream)
		r.Stream.Stamp = stamp
	}
}

// AddUnlogged notes that some rows have been dropped, if the row has a stream.
func (r *Row) AddUnlogged(dropped keys.Set) {
	if dropped = dropped.Intersect(r.Range); r.Stream != nil && len(dropped) > 0 {
		r.Stream = new(*r.Stream)
		r.Stream.Unlogged = keys.NewSet(slices.Concat(r.Stream.Unlogged, dropped)...)
	}
}

// HasUnlogged reports whether some drop may be in no log.
func (r *Row) HasUnlogged() bool { return r.Stream != nil && len(r.Stream.Unlogged) > 0 }

// ClearUnlogged is for a row that HasUnlogged, once those drops are durable in its owner's log.
func (r *Row) ClearUnlogged() { r.Stream = &Stream{ID: r.Stream.ID, Stamp: r.Stream.Stamp} }

// follow begins a stream, or none. Nothing of another stream carries over.
func (r *Row) follow(id ids.Stream) {
	if id == 0 {
		r.Stream = nil
	} else if id != r.StreamID() {
		r.Stream = &Stream{ID: id}
	}
}
