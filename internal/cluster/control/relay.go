package control

import (
	"context"
	"strings"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// TryBucket has a server read and write the cluster's bucket, and say which has failed.
const TryBucket = rpc.Method[rpc.None, BucketFaults]("control.try-bucket")

// BucketFaults are the kinds of request to a bucket that fail.
type BucketFaults struct{ Reads, Writes bool }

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
