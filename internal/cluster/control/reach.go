package control

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Reach has a server or a master call the nodes at some addresses, and say of each whether it stayed silent
// for ReachTimeout. Any incarnation answers it, and so does none. A storage node refuses it, which is an answer too.
const (
	Reach        = rpc.Method[[]string, []bool]("control.reach")
	ReachTimeout = 2 * time.Second
	// maxReaching is more nodes than a cluster has.
	maxReaching = 4096
)

// TryBucket has a server read and write the cluster's bucket, and say which has failed.
const TryBucket = rpc.Method[rpc.None, BucketFaults]("control.try-bucket")

// BucketFaults are the kinds of request to a bucket that fail.
type BucketFaults struct{ Reads, Writes bool }

// CallReach tries again for as long as there is no answer and ctx lasts. One connection
// that breaks, or has broken while it was idle, shows nobody to be cut off.
func CallReach(ctx context.Context, pool *rpc.Pool, addr string, others []string) (silent *[]bool, err error) {
	err = backoff.While(ctx, errs.Silent, func() error { silent, err = Reach.Call(ctx, pool, addr, &others); return err })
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
	return silent(ctx, pool, addrs, padding)
}

// SilentToSmall is Silent with a message of a few bytes.
func SilentToSmall(ctx context.Context, pool *rpc.Pool, addrs []string) []bool {
	return silent(ctx, pool, addrs, nil)
}

func silent(ctx context.Context, pool *rpc.Pool, addrs []string, message []byte) []bool {
	ctx, cancel := context.WithTimeout(ctx, ReachTimeout)
	defer cancel()
	return parallel.Map(maxReaching, addrs, func(addr string) bool {
		return errs.Silent(backoff.While(ctx, errs.Silent, func() error { _, err := echo.Call(ctx, pool, addr, &message); return err }))
	})
}

// HandleReach has a node answer Reach.
func HandleReach(calls *rpc.Server, pool *rpc.Pool) {
	echo.Handle(calls, func(_ context.Context, message *[]byte) (*[]byte, error) { return message, nil })
	var sound atomic.Int64 // Calls in a row for which every node has answered.
	Reach.Handle(calls, func(ctx context.Context, addrs *[]string) (*[]bool, error) {
		probe := SilentToSmall
		if len(*addrs) > 0 && sound.Add(1)%FullProbeRounds == 1 {
			probe = Silent
		}
		missed := probe(ctx, pool, *addrs)
		if slices.Contains(missed, true) {
			sound.Store(0)
		}
		return &missed, nil
	})
}

// relay has a server make one of this package's calls to another, which the leader cannot reach.
const relay = rpc.Method[relayRequest, relayReply]("control.relay")

type relayRequest struct {
	Addr, Method string
	Request      codec.Raw
}

// relayReply keeps the error of the relayed call apart from those of the relay.
type relayReply struct {
	Reply codec.Raw   `cbor:",omitempty"`
	Error *errs.Error `cbor:",omitempty"`
}

// CallVia is method.Call through the server at via.
func CallVia[Request, Reply any](
	ctx context.Context, pool *rpc.Pool, via string, method rpc.Method[Request, Reply], addr string, request *Request,
) (*Reply, error) {
	relayed, err := relay.Call(ctx, pool, via, &relayRequest{Addr: addr, Method: string(method), Request: codec.Marshal(request)})
	switch {
	case errs.KindOf(err).Refused():
		return nil, errs.New(errs.Unreachable, "cannot reach %s through %s: %w", addr, via, err)
	case err != nil:
		return nil, err
	case relayed.Error != nil:
		return nil, relayed.Error
	}
	reply := new(Reply)
	if len(relayed.Reply) == 0 {
		return reply, nil
	}
	return reply, codec.Unmarshal(relayed.Reply, reply)
}

// HandleRelay has a server answer CallVia.
func HandleRelay(calls *rpc.Server, pool *rpc.Pool) {
	relay.HandleLong(calls, func(ctx context.Context, r *relayRequest) (*relayReply, error) {
		if !strings.HasPrefix(r.Method, "control.") && r.Method != string(wire.ReadClock) || r.Method == string(relay) {
			return nil, errs.New(errs.Invalid, "malformed request: %.64q cannot be relayed", r.Method)
		}
		reply, err := rpc.Method[codec.Raw, codec.Raw](r.Method).Call(ctx, pool, r.Addr, &r.Request)
		if err != nil {
			return &relayReply{Error: errs.From(err)}, nil
		}
		return &relayReply{Reply: *reply}, nil
	})
	calls.WaitForNodes(string(relay))
}
