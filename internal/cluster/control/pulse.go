package control

import (
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Examine fails unless the server has the tablet, with just that range and epoch. It is only for people to see.
const Examine = rpc.Method[For[wire.Location], wire.Condition]("control.examine")

// MaxEvents is the most in one Pulse.
const MaxEvents = 128

// Pulse is only for people to see, and comes with some reports. It has a size that does not depend on the number of tablets.
type Pulse struct {
	Writes, Reads metrics.Times // Since the process began.
	Heat          []heat.Band
	Busiest       top.Report // Its callers are those since the last Pulse.
	Replays       []replay.Progress
	Events        []event.Event
	Mark          uint64
}
