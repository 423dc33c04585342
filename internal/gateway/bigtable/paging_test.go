//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"context"
	"fmt"
	"net"
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B374. None of these callers names a page size.
func TestOnlyClientsThatFollowTokensGetPagesOfTables(t *testing.T) {
	tables := make([]schema.Table, 55_000)
	for i := range tables {
		tables[i].Name = fmt.Sprintf("%050d", i)
	}
	master, l := new(rpc.Server), must(net.Listen("tcp", "127.0.0.1:0"))(t)
	wire.GetDirectory.Handle(master, func(context.Context, *rpc.None) (*wire.Directory, error) {
		return &wire.Directory{Leader: l.Addr().String()}, nil
	})
	wire.ListTables.Handle(master, func(context.Context, *rpc.None) (*[]schema.Table, error) { return &tables, nil })
	go master.Serve(t.Context(), l)
	u, ctx := serve(t, []string{l.Addr().String()}), t.Context()

	req := &adminpb.ListTablesRequest{Parent: instance}
	first := must(u.rawAdmin.ListTables(ctx, req))(t)
	second := must(u.rawAdmin.ListTables(ctx, &adminpb.ListTablesRequest{Parent: instance, PageToken: first.NextPageToken}))(t)
	testkit.Equal(t, "the tables in a bare stub's two pages", len(first.Tables)+len(second.Tables), len(tables))

	wantCode(t, "Go's client that takes 4 MiB", errorOf(u.admin.Tables(ctx)), codes.ResourceExhausted)
	roomy := grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16 << 20))
	testkit.Equal(t, "those of Go's client", len(must(dial(t, u.conn.Target(), roomy).admin.Tables(ctx))(t)), len(tables))

	python := dial(t, u.conn.Target(), roomy, grpc.WithUserAgent("grpc-python/1.70.0"))
	page := must(python.rawAdmin.ListTables(metadata.AppendToOutgoingContext(ctx, "x-goog-api-client", "gl-python/3.12"), req))(t)
	testkit.Equal(t, "those of Python's", len(page.Tables), len(tables))
}
