package once

import (
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxReplyBytes bounds the values in a reply that is repeated. Only an append to a large cell has more.
const maxReplyBytes = 1 << 20

// Handler returns one that calls work for the first copy of each name, and repeats its reply to the others.
// The request embeds a late.Carrier. One without terms has no name, and is worked on each time.
func Handler[Request, Reply any](m *Memory, work func(context.Context, *Request) (*Reply, error)) func(context.Context, *Request) (*Reply, error) {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		terms := late.CarrierOf(request).Validity
		if terms == nil {
			return work(ctx, request)
		}
		name := terms.Name
		first, declined := m.Claim(ctx, terms.BootID, name)
		if declined != nil {
			return nil, declined
		}
		if !first {
			return ReplyOf[Reply](m.Await(ctx, name))
		}
		reply, err := work(ctx, request)
		if errs.KindOf(err).Final() && errors.Is(context.Cause(ctx), rpc.ErrHungUp) { // That may be all that was wrong with it.
			err = errs.New(errs.Busy, "the request's connection broke, and it was not applied: try again")
		}
		if err != nil {
			return nil, m.Settle(name, wire.Done{}, err)
		}
		done, unkept := doneOf(reply)
		_ = m.Settle(name, done, unkept) // This copy has the reply itself.
		return reply, nil
	}
}

func doneOf(reply any) (done wire.Done, unkept error) {
	switch r := reply.(type) {
	case *wire.LogMark:
		return wire.Done{Logged: *r}, nil
	case *wire.WriteReply:
		if len(r.Failures) == 0 {
			return wire.Done{Logged: r.Logged}, nil
		}
	case *wire.ModifyReply:
		size := 0
		for i := range r.Cells {
			size += r.Cells[i].Size()
		}
		if size > maxReplyBytes {
			return done, errReplyGone
		}
	}
	return wire.Done{Reply: codec.Marshal(reply)}, nil
}

// ReplyOf turns an outcome back into the reply of the method that it is the outcome of.
func ReplyOf[Reply any](done wire.Done, err error) (*Reply, error) {
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if done.Reply == nil {
		switch r := any(reply).(type) {
		case *wire.LogMark:
			*r = done.Logged
			return reply, nil
		case *wire.WriteReply:
			r.Logged = done.Logged
			return reply, nil
		}
	}
	if err := codec.Unmarshal(done.Reply, reply); err != nil {
		return nil, &errs.Error{Kind: errs.Unknown, Message: "the request has the name of one of another kind", Outcome: true}
	}
	return reply, nil
}
