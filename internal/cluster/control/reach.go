package control

import (
	"context"
	"strings"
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

// CallReach tries again for as long as there is no answer and ctx lasts. One connection
// that breaks, or has broken while it was idle, shows nobody to be cut off.
func CallReach(ctx context.Context, pool *rpc.Pool, addr string, others []string) (silent *[]bool, err error) {
	err = backoff.While(ctx, errs.Silent, func() error { silent, err = Reach.Call(ctx, pool, addr, &others); return err })
	return silent, err
}

// Silent calls some nodes, and says of each whether it stayed silent for ReachTimeout.
func Silent(ctx context.Context, pool *rpc.Pool, addrs []string) []bool {
	ctx, cancel := context.WithTimeout(ctx, ReachTimeout)
	defer cancel()
	return parallel.Map(maxReaching, addrs, func(addr string) bool {
		_, err := CallReach(ctx, pool, addr, nil)
		return errs.Silent(err)
	})
}

// HandleReach has a node answer Reach.
func HandleReach(calls *rpc.Server, pool *rpc.Pool) {
	Reach.Handle(calls, func(ctx context.Context, addrs *[]string) (*[]bool, error) {
		return new(Silent(ctx, pool, *addrs)), nil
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
