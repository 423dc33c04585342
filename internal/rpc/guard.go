package rpc

import (
	"context"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/rpc/access"
)

// Guarded is a connection whose caller may not make every call. The server finds
// out by itself whether those of its listener are.
type Guarded interface {
	// OfNode returns nil if the caller is a node. It is asked before a call that
	// only nodes make has been read.
	OfNode() error
	// Caller says whose share of the cores a call is to have, before it is decoded. It grants no right.
	Caller() access.Caller
	// Authorize is asked before any handler runs, and returns the handler's context.
	Authorize(ctx context.Context, method string, request any) (context.Context, error)
	// Admitted reports whether the caller would still be let in. It is asked while a
	// supervised call runs, from another goroutine.
	Admitted() bool
}

// Methods is answered by every server with the names of all that it answers, so
// that an audit of who may call what can miss none.
const Methods = Method[None, []string]("rpc.methods")

func (s *Server) handleMethods() {
	Methods.Handle(s, func(context.Context, *None) (*[]string, error) {
		all := maps.Clone(s.methods)
		if s.Next != nil {
			next, err := s.Next()
			if err != nil {
				return nil, err
			}
			maps.Copy(all, next.methods)
		}
		return new(slices.Sorted(maps.Keys(all))), nil
	})
}

// find is Server.find for this caller.
func (s *session) find(head []byte) (*method, error) {
	m, err := s.port.find(head)
	if guard, ok := s.Conn.(Guarded); ok && err == nil && m.ofNode {
		err = guard.OfNode()
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

func (s *session) authorize(ctx context.Context, method string, request any) (context.Context, error) {
	if guard, ok := s.Conn.(Guarded); ok {
		ctx, err := guard.Authorize(ctx, method, request)
		if err == nil {
			caller := access.CallerOf(ctx)
			s.token = caller.Identity()
			s.trace.About(request, caller.Name())
		}
		return ctx, err
	}
	s.trace.About(request, "")
	return ctx, nil
}
