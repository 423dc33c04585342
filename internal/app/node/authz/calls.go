package authz

import (
	"context"
	"crypto/tls"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Admit is a secure.Admit for a master or a server.
func (k *Keyring) Admit(ctx context.Context, state *tls.ConnectionState, secret string) (rpc.Guarded, error) {
	caller, err := k.Identify(ctx, state, secret)
	if err != nil {
		return nil, err
	} else if caller.Token == nil {
		return node{}, nil
	}
	return bearer{k, access.HashOf(secret)}, nil
}

// AdmitNodes is a secure.Admit for a storage node, which has no use for clients.
func AdmitNodes(_ context.Context, state *tls.ConnectionState, secret string) (rpc.Guarded, error) {
	if secret != "" || len(state.VerifiedChains) == 0 {
		return nil, errs.New(errs.Unauthenticated, "this is a storage node, which only other nodes may call")
	}
	return node{}, nil
}

// node guards the connection of a node, which may do anything.
type node struct{}

func (node) OfNode() error { return nil }

func (node) Caller() access.Caller { return access.Caller{} }

func (node) Admitted() bool { return true }

func (node) Authorize(ctx context.Context, _ string, _ any) (context.Context, error) { return ctx, nil }

// bearer guards the connection of a client. It looks the token up for every call,
// since it may have been revoked since the last.
type bearer struct {
	keyring *Keyring
	hash    access.Hash
}

func (b bearer) OfNode() error {
	if token := b.keyring.find(b.hash); token != nil {
		return access.Caller{Token: token}.Check(access.Node, access.All)
	}
	return errBadToken
}

func (b bearer) Caller() access.Caller { return access.Caller{Token: b.keyring.find(b.hash)} }

func (b bearer) Admitted() bool { return b.keyring.Holds(b.hash) }

func (b bearer) Authorize(ctx context.Context, method string, request any) (context.Context, error) {
	caller := access.Caller{Token: b.keyring.find(b.hash)}
	if caller.Token == nil {
		return nil, errBadToken
	}
	if names := b.keyring.names.Load(); names != nil {
		caller.Tables = *names
	}
	if err := check(caller, method, wire.NeedOf(method, request)); err != nil {
		return nil, err
	}
	return access.WithCaller(ctx, caller), nil
}

func check(caller access.Caller, method string, need wire.Need) error {
	name, found := caller.Tables[need.ID]
	switch {
	case need.ID == 0:
		return caller.Check(need.Right, need.Table)
	case caller.May(need.Right, name):
		return nil
	case found && caller.Sees(need.ID):
		return caller.Check(need.Right, name)
	case found: // Even its name is none of the caller's business.
		return errs.New(errs.Denied, "the token %q has no right on table %d", caller.Token.Name, need.ID)
	}
	// The table has been dropped, or is too new to have been heard of. Either way the
	// client should look it up again, by its name, and these are the errors that make it.
	kind := errs.NotServing
	if method == string(wire.Locate) {
		kind = errs.NotFound
	}
	return errs.New(kind, "this node knows of no table %d", need.ID)
}
