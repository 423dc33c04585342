// Package heartbeat has the calls by which nodes find out whether others run: a node's heartbeat, and the question whether it reaches some others.
package heartbeat

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/rpc"
)

// beats has a master or a server send a health.Beat each health.BeatEvery, until the caller hangs up.
//
// A timer sends them, and no request: an overloaded node is slow to read its sockets long before its timers are late.
const beats = rpc.Stream[rpc.None]("control.beats")

// redialAfter is how long a stream may be silent before the fault is sought in its connection.
const redialAfter = 4 * health.BeatEvery

// Handle has a node send heartbeats with the readings of its meter.
func Handle(calls *rpc.Server, meter *health.Meter) {
	beats.Handle(calls, func(ctx context.Context, _ *rpc.None, peer *rpc.Peer) error {
		for {
			if err := peer.Send(codec.Marshal(meter.Beat(time.Now()))); err != nil {
				return err
			}
			if err := backoff.Sleep(ctx, health.BeatEvery); err != nil {
				return err
			}
		}
	})
}

// Follow feeds the pool's record of a node with its heartbeats, until ctx ends. It calls refused whenever the node's port is found closed.
func Follow(ctx context.Context, pool *rpc.Pool, addr string, refused func()) {
	var retry backoff.Backoff
	for limit := redialAfter; ctx.Err() == nil; _ = retry.Wait(ctx) {
		heard, err := listen(ctx, pool, addr, limit)
		if errors.Is(err, syscall.ECONNREFUSED) {
			refused()
		}
		if heard {
			retry = backoff.Backoff{}
		}
		if errors.Is(err, errQuiet) { // A node that stalls must be able to get a word in.
			limit = min(2*limit, 8*redialAfter)
		}
	}
}

var errQuiet = errors.New("no heartbeat")

// listen follows one stream until it breaks, or has been quiet for a limit.
func listen(ctx context.Context, pool *rpc.Pool, addr string, limit time.Duration) (heard bool, _ error) {
	call, err := beats.Open(ctx, pool, addr, &rpc.None{})
	if err != nil {
		return false, err
	}
	defer call.Close()
	for due := time.Now(); ; heard = true {
		message, late, err := call.RecvBy(due.Add(limit))
		if late {
			return heard, errQuiet
		}
		var beat health.Beat
		if err == nil {
			err = codec.Unmarshal(message, &beat)
		}
		if err != nil {
			return heard, err
		}
		now := time.Now()
		if !heard { // The first has taken a round trip.
			due = now
		}
		pool.Health(addr).HearBeat(now, now.Sub(due), beat)
		due = now.Add(health.BeatEvery)
	}
}
