package e2e

import (
	"context"
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// A Bigtable client keeps nothing of a connection that has ended. So to call another cluster's
// gateway is just what it does when that has taken over the address.
func TestBugAnotherClusterTakesABigtableClientsWrites(t *testing.T) {
	testkit.Slow(t)
	own, other := twoRigs(t)
	instance := own.status().Instance
	for call, err := range callsToInstance(other, instance) {
		if grpcstatus.Code(err) != codes.FailedPrecondition {
			t.Errorf("the other cluster answers %s with %v", call, err)
		}
	}
	for call, err := range callsToInstance(own, instance) {
		if err != nil {
			t.Errorf("the client's own cluster answers %s with %v", call, err)
		}
	}
}

// Such a request says nothing of a cluster, so this cannot be mended while any name is to do.
func TestBugAnotherClusterTakesTheWritesOfABigtableClientThatNamesNone(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 43) {
		return
	}
	own, other := twoRigs(t)
	own.must(callsToInstance(own, "fleet")["MutateRow"])
	if callsToInstance(other, "fleet")["MutateRow"] == nil {
		t.Error("the other cluster has acknowledged a write that was meant for the first")
	}
}

func twoRigs(t *testing.T) (_, _ *rig) {
	return newRig(t, local.Options{Servers: 1}), newRig(struct{ testing.TB }{t}, local.Options{Servers: 1}) // Only one may call t.Parallel.
}

// callsToInstance makes a call with each way of naming an instance, and ends by deleting the rig's table.
func callsToInstance(r *rig, id string) map[string]error {
	conn, err := grpc.NewClient(r.node("server-1").Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer func() { _ = conn.Close() }()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	data, admin, instance := pb.NewBigtableClient(conn), adminpb.NewBigtableTableAdminClient(conn), "projects/p/instances/"+id
	table, results := instance+"/tables/"+rigTable, map[string]error{}
	set := []*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000}}}}

	_, results["MutateRow"] = data.MutateRow(ctx, &pb.MutateRowRequest{TableName: table, RowKey: []byte("a"), Mutations: set})
	written, err := data.MutateRows(ctx, &pb.MutateRowsRequest{TableName: table, Entries: []*pb.MutateRowsRequest_Entry{{RowKey: []byte("a"), Mutations: set}}})
	r.must(err)
	_, results["MutateRows"] = written.Recv()
	rows, err := data.ReadRows(ctx, &pb.ReadRowsRequest{TableName: table})
	r.must(err)
	_, results["ReadRows"] = rows.Recv()
	_, results["CreateTable"] = admin.CreateTable(ctx, &adminpb.CreateTableRequest{Parent: instance, TableId: "made", Table: &adminpb.Table{}})
	_, results["DeleteTable"] = admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: table})
	return results
}
