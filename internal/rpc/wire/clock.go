package wire

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
)

// ReadClock returns a node's clocks. Every kind of node answers it, to the leading master.
const ReadClock = rpc.Method[rpc.None, ClockReading]("clock.read")

// ClockReading is a clock.Machine at one moment.
type ClockReading struct {
	Wall      int64
	Uptime    clock.Uptime
	AwaitsNTP bool `cbor:",omitempty"`

	// These are zero unless the node is a table server.
	Incarnation ids.Incarnation `cbor:",omitempty"`
	Server      clock.Standing  `cbor:",omitzero"`

	// Arrivals is zero unless it is a storage node.
	Arrivals Arrivals `cbor:",omitzero"`
}

// Arrivals says when log records last reached a storage node.
type Arrivals struct {
	Ago  map[ids.Incarnation]time.Duration `cbor:",omitempty"` // By writer.
	Span time.Duration                     // No other writer has sent any for so long.
}

// ReadingOf reads a machine's clocks.
func ReadingOf(machine clock.Machine) *ClockReading {
	awaits := machine.AwaitsNTP() // First, or a time from before NTP's step could pass for one that is set.
	return &ClockReading{Wall: machine.Wall(), Uptime: machine.Uptime(), AwaitsNTP: awaits}
}

// HandleReadClock answers ReadClock for a master.
func HandleReadClock(calls *rpc.Server, machine clock.Machine) {
	ReadClock.Handle(calls, func(context.Context, *rpc.None) (*ClockReading, error) { return ReadingOf(machine), nil })
}

// ConfirmTimeRequest is a person's word on the time of day.
type ConfirmTimeRequest struct {
	Micros int64
	Expire bool `cbor:",omitempty"` // End the lag of expiry too.
	DryRun bool `cbor:",omitempty"` // Change nothing.
}

// Overdue is what the lag of expiry keeps, and ending it deletes.
type Overdue struct {
	Cells   []OverdueCells `json:"cells"`
	Backups []string       `json:"backups"`
}

// OverdueCells are those of a family that an age limit covers, with timestamps from From until Until.
type OverdueCells struct {
	Table  string        `json:"table"`
	Family string        `json:"family"`
	MaxAge time.Duration `json:"max_age_ns"`
	From   time.Time     `json:"from"`
	Until  time.Time     `json:"until"`
}
