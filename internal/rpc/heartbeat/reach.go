package heartbeat

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
)

// Reach has a node call some others, and say of each whether it stayed silent. Every node answers it, whatever its incarnation.
const Reach = rpc.Method[Question, []bool]("control.reach")

// Question is the request of Reach.
type Question struct {
	Addrs []string
	// Within is how long they get to answer a small message. Without it they get ReachTimeout, and some messages are large.
	Within time.Duration `cbor:",omitempty"`
}

const (
	// ReachTimeout is the round trip beyond which a link counts as cut.
	ReachTimeout = 2 * time.Second
	// maxReaching is more nodes than a cluster has.
	maxReaching = 4096
)

// CallReach tries again for as long as there is no answer and ctx lasts. One connection
// that breaks, or has broken while it was idle, shows nobody to be cut off.
func CallReach(ctx context.Context, pool *rpc.Pool, addr string, others []string) (silent *[]bool, err error) {
	err = backoff.While(ctx, errs.Silent, func() error { silent, err = Reach.Call(ctx, pool, addr, &Question{Addrs: others}); return err })
	return silent, err
}

// echo is answered with its request.
const echo = rpc.Method[[]byte, []byte]("control.echo")

// padding is larger than a jumbo frame. A link that loses only large packets, as between mismatched MTUs, carries no real work.
var padding = make([]byte, 9500)

// FullProbeRounds is how many rounds of probes share one with padding, while all are answered. So a sound cluster sends little.
const FullProbeRounds = 5

// Silent calls some nodes, and says of each whether it failed to answer a large message within ReachTimeout.
func Silent(ctx context.Context, pool *rpc.Pool, addrs []string) []bool {
	return silent(ctx, pool, addrs, padding, ReachTimeout)
}

// SilentToSmall is Silent with a message of a few bytes, and any timeout.
func SilentToSmall(ctx context.Context, pool *rpc.Pool, addrs []string, within time.Duration) []bool {
	return silent(ctx, pool, addrs, nil, within)
}

func silent(ctx context.Context, pool *rpc.Pool, addrs []string, message []byte, within time.Duration) []bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return parallel.Map(maxReaching, addrs, func(addr string) bool {
		return errs.Silent(backoff.While(ctx, errs.Silent, func() error { _, err := echo.Call(ctx, pool, addr, &message); return err }))
	})
}

// HandleReach has a node answer Reach.
func HandleReach(calls *rpc.Server, pool *rpc.Pool) {
	echo.Handle(calls, func(_ context.Context, message *[]byte) (*[]byte, error) { return message, nil })
	var sound atomic.Int64 // Calls in a row for which every node has answered.
	Reach.Handle(calls, func(ctx context.Context, q *Question) (*[]bool, error) {
		if q.Within > 0 {
			return new(SilentToSmall(ctx, pool, q.Addrs, min(q.Within, 2*ReachTimeout))), nil
		}
		var message []byte
		if len(q.Addrs) > 0 && sound.Add(1)%FullProbeRounds == 1 {
			message = padding
		}
		missed := silent(ctx, pool, q.Addrs, message, ReachTimeout)
		if slices.Contains(missed, true) {
			sound.Store(0)
		}
		return &missed, nil
	})
}
