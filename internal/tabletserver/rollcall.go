package tabletserver

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// rollCallWait is how long a roll call may hold up an advance of the watermark. One that takes longer serves the next.
	rollCallWait = 20 * time.Millisecond
	// rollCallTimeout allows for dialing every server.
	rollCallTimeout = 3 * time.Second
	rollCallsAtOnce = 64
)

// rollCall advances clock.Record.Heard while no master leads. One goroutine uses it.
type rollCall struct {
	term   int64      // Of the record on which the call under way began.
	result chan int64 // Nil unless one is under way.
}

// heard returns a run count at which every server had the time, or zero.
func (c *rollCall) heard(ctx context.Context, s *server, record clock.Record) int64 {
	if c.result == nil || c.term != record.Term {
		result := make(chan int64, 1)
		c.term, c.result = record.Term, result
		go func() {
			defer close(result)
			ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
			defer cancel()
			if s.allHaveTheTime(ctx, record) {
				result <- record.Run
			}
		}()
	}
	select {
	case heard := <-c.result:
		c.result = nil
		return heard
	case <-time.After(rollCallWait):
		return 0
	}
}

// allHaveTheTime reports whether every server that expiry waits for answers, counts as this one does, and has missed no time since it was last heard.
func (s *server) allHaveTheTime(ctx context.Context, record clock.Record) bool {
	awaited, err := s.awaitedServers(ctx)
	if err != nil {
		return false
	}
	servers, err := s.Registry.Servers(ctx)
	if err != nil {
		return false
	}
	if servers = slices.DeleteFunc(servers, func(other registry.Server) bool { return !awaited[other.Incarnation] }); len(servers) < len(awaited) {
		return false
	}
	return !slices.Contains(parallel.Map(rollCallsAtOnce, servers, func(other registry.Server) bool {
		earliest := s.time.Standing().Run - clock.MaxDelay.Microseconds()
		reading, err := wire.ReadClock.Call(ctx, s.Pool, other.Addr, &rpc.None{})
		if err != nil || reading.Incarnation != other.Incarnation {
			return false
		}
		its, latest := reading.Server, s.time.Standing().Run+clock.MaxOffset.Microseconds()
		return earliest <= its.Run && its.Run <= latest && its.Slipped <= record.Heard && its.Published >= record.Last(clock.Move)
	}), false)
}

// awaitedServers returns those that are not sealed, and those whose silence the last leader has left unsettled.
func (s *server) awaitedServers(ctx context.Context) (map[ids.Incarnation]bool, error) {
	incarnations, err := s.Registry.Incarnations(ctx)
	if err != nil {
		return nil, err
	}
	left, _, err := s.Registry.Time(ctx)
	awaited := map[ids.Incarnation]bool{}
	for _, id := range left.Silent {
		awaited[id] = true
	}
	for _, in := range incarnations {
		if in.Fate != registry.Sealed {
			awaited[in.ID] = true
		}
	}
	return awaited, err
}
