package tabletserver

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const rollCallsAtOnce = 64

// rollCaller takes a clock.RollCall after each of a server's publications of the time, for its next. It is safe for concurrent use.
type rollCaller struct {
	busy atomic.Bool
	last atomic.Pointer[clock.RollCall] // Nil, or the latest that all have answered. Its Run is less the follower's elapsed time.
}

// begin takes the run count that has just been published. A server that joins later starts from there.
func (c *rollCaller) begin(s *server, in *incarnation, published int64) {
	if c.busy.Swap(true) {
		return
	}
	go func() {
		defer c.busy.Store(false)
		ctx, cancel := context.WithTimeout(in.ctx, watermarkStandBy)
		defer cancel()
		servers := s.awaitedServers(ctx)
		if !slices.ContainsFunc(servers, func(one registry.Server) bool { return one.Incarnation == in.owner.Incarnation }) {
			return
		}
		all := clock.RollCall{Heard: published, Run: math.MaxInt64}
		for _, its := range parallel.Map(rollCallsAtOnce, servers, func(one registry.Server) clock.RollCall { return s.callOn(ctx, one) }) {
			all.Heard, all.Run = min(all.Heard, its.Heard), min(all.Run, its.Run)
		}
		if all.Heard != 0 {
			c.last.Store(&all)
		}
	}()
}

// result returns the latest roll call as it stands at an elapsed time of the follower's, or zero.
func (c *rollCaller) result(elapsed time.Duration) clock.RollCall {
	if last := c.last.Load(); last != nil {
		return clock.RollCall{Heard: last.Heard, Run: last.Run + elapsed.Microseconds()}
	}
	return clock.RollCall{}
}

// callOn returns one server's part of rollCaller.last, or zero.
func (s *server) callOn(ctx context.Context, other registry.Server) clock.RollCall {
	reading, err := wire.ReadClock.Call(ctx, s.Pool, other.Addr, &rpc.None{})
	if err != nil || reading.Incarnation != other.Incarnation || reading.Server.Aged == 0 {
		return clock.RollCall{}
	}
	return clock.RollCall{Heard: reading.Server.Published, Run: reading.Server.Aged - s.time.Elapsed().Microseconds()}
}

// awaitedServers returns those that are not sealed, and those whose silence a leader has yet to settle.
// It returns none if any of them has no lease, or if the time is in doubt.
func (s *server) awaitedServers(ctx context.Context) []registry.Server {
	incarnations, err := s.Registry.Incarnations(ctx)
	if err != nil {
		return nil
	}
	left, _, err := s.Registry.Time(ctx) // Second, since a server is listed here before it is sealed.
	if err != nil || left.Gap {
		return nil
	}
	awaited := map[ids.Incarnation]bool{}
	for _, id := range left.Silent {
		awaited[id] = true
	}
	for _, in := range incarnations {
		if in.Fate != registry.Sealed {
			awaited[in.ID] = true
		}
	}
	servers, err := s.Registry.Servers(ctx)
	servers = slices.DeleteFunc(servers, func(one registry.Server) bool { return !awaited[one.Incarnation] })
	if err != nil || len(servers) < len(awaited) {
		return nil
	}
	return servers
}
