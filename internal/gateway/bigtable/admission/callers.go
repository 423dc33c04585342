package admission

import (
	"cmp"
	"context"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/charge"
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
func (s *Server) handlersFor(ctx context.Context, a *arrival) (any, *client.Client, error) {
	c, err := s.clientFor(ctx, tokenOf(a.Stream))
	if around, ok := a.method.handlers.(PerCaller); ok && err == nil {
		return around(c), c, nil
	}
	return a.method.handlers, c, err
}

func tokenOf(call *grpcconn.Stream) string { return access.Bearer(call.Authorization) }

// Judge is a Host that knows the rights of tokens.
type Judge interface {
	Identify(ctx context.Context, token string) (access.Caller, error)
}

// rights has what the calls whose requests can be large need on their table.
var rights = map[string]access.Right{
	bigtablepb.Bigtable_ReadRows_FullMethodName:           access.Read,
	bigtablepb.Bigtable_MutateRow_FullMethodName:          access.Write,
	bigtablepb.Bigtable_MutateRows_FullMethodName:         access.Write,
	bigtablepb.Bigtable_CheckAndMutateRow_FullMethodName:  access.ReadWrite,
	bigtablepb.Bigtable_ReadModifyWriteRow_FullMethodName: access.ReadWrite,

	adminpb.BigtableTableAdmin_CreateTable_FullMethodName:          access.Admin,
	adminpb.BigtableTableAdmin_ModifyColumnFamilies_FullMethodName: access.Admin,
}

// checkRight refuses a request that its server would, before it is decoded or takes room from others.
func (c *call) checkRight(encoded []byte) error {
	return c.checkRightOn(func() (string, error) {
		const tableName, newTableID = 1, 2 // The numbers of those fields.
		if c.Method == adminpb.BigtableTableAdmin_CreateTable_FullMethodName {
			return lastField(encoded, newTableID), nil
		}
		path, err := translate.ParseTablePath(lastField(encoded, tableName))
		return path.ID, err
	})
}

// checkRightOn asks for the call's table only if that matters.
func (c *call) checkRightOn(table func() (string, error)) error {
	right, listed := rights[c.Method]
	judge, judges := c.server.Host.(Judge)
	if !listed || !judges {
		return nil
	}
	caller, err := judge.Identify(c.Context(), tokenOf(c.Stream))
	if err != nil || caller.May(right, access.All) {
		return err
	}
	name, err := table()
	return cmp.Or(err, caller.Check(right, name))
}

// lastField returns the value that counts, of a field that may have been sent several times.
func lastField(encoded []byte, wanted protowire.Number) string {
	var last []byte
	for len(encoded) > 0 {
		var number protowire.Number
		var value []byte
		if number, value, encoded = nextField(encoded); number == wanted {
			last = value
		}
	}
	return string(last)
}

// Checking returns a handler's context with an account for checking a filter, whose patterns can take 100,000 times their size.
// Only a caller who has the right on the table gets room for that, and only until end is called.
func Checking(ctx context.Context, table string) (_ context.Context, end func()) {
	c := callOf(ctx)
	var holder *budget.Caller // It is never awaited, and so never evicted.
	reserve := func(bytes int64) error {
		if holder == nil {
			if err := c.checkRightOn(func() (string, error) { return table, nil }); err != nil {
				return err
			}
			holder = new(budget.Caller)
			holder.Known.Store(c.caller.Known.Load())
		}
		defer c.server.heap.Pace(int(bytes))
		return c.server.memory.GrowAs(ctx, tokenOf(c.Stream), holder, bytes)
	}
	return charge.To(ctx, &charge.Account{Reserve: reserve}), func() {
		if holder != nil {
			c.server.memory.Release(holder)
		}
	}
}
