package control

import (
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The calls that are only for people to see. No decision rests on their answers.
const (
	// TakePulse is given the Mark of the last Pulse, or zero.
	TakePulse = rpc.Method[For[uint64], Pulse]("control.pulse")
	// Examine fails unless the server has the tablet, with just that range and epoch.
	Examine = rpc.Method[For[wire.Location], wire.Condition]("control.examine")
)

// MaxEvents is the most in one Pulse.
const MaxEvents = 128

// Pulse has a size that does not depend on the number of tablets.
type Pulse struct {
	Writes, Reads metrics.Times // Since the process began.
	Heat          []heat.Band
	Replays       []replay.Progress
	Events        []event.Event
	Mark          uint64
}
