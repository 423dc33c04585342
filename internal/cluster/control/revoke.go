package control

import (
	"context"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
)

// Revoke tells a server or a master that the token with a hash has been revoked. It holds for the process, whatever its incarnation.
const Revoke = rpc.Method[For[access.Hash], rpc.None]("control.revoke")

// Keyring is a node's copy of the tokens.
type Keyring interface {
	// Revoke refuses a token from now on, whatever etcd has said or will say.
	Revoke(access.Hash)
	// CatchUp returns once the copy has every change from before the call.
	CatchUp(context.Context) error
}

// HandleRevoke answers Revoke. The keyring is nil for a node that checks no tokens.
func HandleRevoke(calls *rpc.Server, keyring Keyring) {
	Revoke.Handle(calls, func(_ context.Context, call *For[access.Hash]) (*rpc.None, error) {
		if keyring != nil {
			keyring.Revoke(call.Request)
		}
		return nil, nil
	})
}
