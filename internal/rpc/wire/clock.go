package wire

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/rpc"
)

// ReadClock returns a node's wall clock. Every kind of node answers it, to other nodes.
const ReadClock = rpc.Method[ReadClockRequest, ClockReading]("clock.read")

// ReadClockRequest is empty when it comes from an older master.
type ReadClockRequest struct {
	Boot bool `cbor:",omitempty"` // The caller can read ClockReading.Boot.
}

// ClockReading is sent as a bare number unless it has Boot, since older nodes send and read only that.
type ClockReading struct {
	Wall   int64         // In microseconds.
	Boot   string        // As in clock.Uptime. Containers on one host have the same.
	Uptime time.Duration `cbor:",omitempty"` // Since that boot. Older nodes leave it out.
	Unset  bool          `cbor:",omitempty"` // As in clock.Machine. Older nodes leave it out too.
}

type wholeClockReading ClockReading

// MarshalCBOR implements cbor.Marshaler.
func (r ClockReading) MarshalCBOR() ([]byte, error) {
	if r.Boot == "" {
		return codec.Marshal(r.Wall), nil
	}
	return codec.Marshal(wholeClockReading(r)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ClockReading) UnmarshalCBOR(data []byte) error {
	if codec.Unmarshal(data, &r.Wall) == nil {
		return nil
	}
	return codec.Unmarshal(data, (*wholeClockReading)(r))
}

// HandleReadClock answers ReadClock.
func HandleReadClock(calls *rpc.Server, machine clock.Machine) {
	ReadClock.Handle(calls, func(_ context.Context, request *ReadClockRequest) (*ClockReading, error) {
		unset := request.Boot && machine.Unset() // First, or a time from before NTP's step could pass for one that is set.
		reading := &ClockReading{Wall: machine.Wall(), Unset: unset}
		if request.Boot {
			uptime := machine.Uptime()
			reading.Boot, reading.Uptime = uptime.Boot, uptime.Elapsed
		}
		return reading, nil
	})
}

// ConfirmTimeRequest is a person's word on the time of day.
type ConfirmTimeRequest struct{ Micros int64 }
