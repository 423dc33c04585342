package e2e

import (
	"strings"
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// The request ends with a mutation that cannot be parsed, so its refusal tells whether it was decoded.
func TestBugGatewayDecodesLargeWritesBeforeRights(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	const tables, mutations, tableName = "projects/p/instances/i/tables/", 3, 1
	malformed := protowire.AppendBytes(protowire.AppendTag(nil, mutations, protowire.BytesType), []byte{0xff})
	renamed := protowire.AppendString(protowire.AppendTag(nil, tableName, protowire.BytesType), tables+rigTable)
	for name, c := range map[string]struct {
		grants api.Grants
		table  string
		more   []byte
		want   codes.Code
	}{
		"writer":   {api.Grants{Write: []string{rigTable}}, tables + rigTable, nil, codes.Internal},
		"reader":   {api.Grants{Read: []string{rigTable}}, tables + rigTable, nil, codes.PermissionDenied},
		"renaming": {api.Grants{Write: []string{"theirs"}}, tables + "theirs", renamed, codes.PermissionDenied},
		"nameless": {api.Grants{Monitor: true}, "", nil, codes.InvalidArgument},
	} {
		request := &bigtablepb.MutateRowRequest{TableName: c.table, RowKey: []byte(strings.Repeat("k", 4096))}
		for range 100 {
			request.Mutations = append(request.Mutations, new(bigtablepb.Mutation))
		}
		request.ProtoReflect().SetUnknown(append(c.more, malformed...))
		_, err := bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), r.token(name, c.grants))).MutateRow(r.ctx, request)
		testkit.Equal(t, "the code for the "+name+" token", grpcstatus.Code(err), c.want)
	}
}
