package admission

import (
	"cmp"
	"context"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/rpc/access"
)

// ClientFor returns the client that acts for the bearer of a token, which may be
// empty. The gateway lends nobody a right: what that client may not do, fails.
type ClientFor func(ctx context.Context, token string) (*client.Client, error)

// PerCaller makes a service's handlers for one call, around its caller's client.
type PerCaller func(*client.Client) any

// handlersFor returns what is to serve a call, if its caller is known.
func (s *Server) handlersFor(ctx context.Context, a *arrival) (any, error) {
	c, err := s.clientFor(ctx, tokenOf(a.Stream))
	if around, ok := a.method.handlers.(PerCaller); ok && err == nil {
		return around(c), nil
	}
	return a.method.handlers, err
}

func tokenOf(call *grpcconn.Stream) string { return access.Bearer(call.Authorization) }

// Judge is a Host that knows the rights of tokens.
type Judge interface {
	Identify(ctx context.Context, token string) (access.Caller, error)
}

// rights has what the data calls need on their table.
var rights = map[string]access.Right{
	bigtablepb.Bigtable_ReadRows_FullMethodName:           access.Read,
	bigtablepb.Bigtable_MutateRow_FullMethodName:          access.Write,
	bigtablepb.Bigtable_MutateRows_FullMethodName:         access.Write,
	bigtablepb.Bigtable_CheckAndMutateRow_FullMethodName:  access.ReadWrite,
	bigtablepb.Bigtable_ReadModifyWriteRow_FullMethodName: access.ReadWrite,
}

// checkRight refuses a request that its server would, before it is decoded or takes room from others.
func (c *call) checkRight(encoded []byte) error {
	const tableName = 1 // The number of that field in each of them.
	right, listed := rights[c.Method]
	judge, judges := c.server.Host.(Judge)
	if !listed || !judges {
		return nil
	}
	caller, err := judge.Identify(c.Context(), tokenOf(c.Stream))
	if err != nil || caller.May(right, access.All) {
		return err
	}
	var name []byte
	for len(encoded) > 0 {
		var number protowire.Number
		var value []byte
		if number, value, encoded = nextField(encoded); number == tableName {
			name = value // The last one counts.
		}
	}
	path, err := translate.ParseTablePath(string(name))
	return cmp.Or(err, caller.Check(right, path.ID))
}
