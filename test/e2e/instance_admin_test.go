package e2e

import (
	"fmt"
	"testing"

	"cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/api/option"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

//nolint:staticcheck // Google deprecates this client, but it is the one that existing tools have.
func TestGooglesClientFindsInstancesClustersAndAppProfiles(t *testing.T) {
	r := newRig(t, local.Options{Servers: 2})
	conn := r.gatewayOf(r.node("server-1"), api.Credentials{})
	admin, err := bigtable.NewInstanceAdminClient(r.ctx, "p", option.WithGRPCConn(conn), option.WithoutAuthentication())
	must(t, err)
	_, err = adminpb.NewBigtableTableAdminClient(conn).CreateTable(r.ctx, &adminpb.CreateTableRequest{Parent: "projects/p/instances/chat", TableId: "t", Table: &adminpb.Table{}})
	must(t, err)
	r.must(r.client.ChangeInstances(r.ctx, api.InstancesChange{Add: []string{"fleet", "projects/other/instances/eu"}}))
	listed := func() string {
		instances, err := admin.Instances(r.ctx)
		must(t, err)
		var names []string
		for _, i := range instances {
			names = append(names, i.Name)
		}
		return fmt.Sprint(names)
	}
	own := r.status().Instance
	equal(t, "the instances", listed(), "[chat fleet "+own+"]")
	if info, err := admin.InstanceInfo(r.ctx, "any"); err != nil || info.Name != "any" || info.InstanceState != bigtable.Ready {
		t.Errorf("an open cluster says of any instance: %+v, %v", info, err)
	}
	eventually(t, "the cluster has both servers", func() bool {
		clusters, err := admin.Clusters(r.ctx, "fleet")
		return err == nil && len(clusters) == 1 && clusters[0].Name == "tern" && clusters[0].State == "READY" && clusters[0].ServeNodes == 2
	})
	if cluster, err := admin.GetCluster(r.ctx, "fleet", "c1"); err != nil || cluster.Name != "c1" {
		t.Errorf("a cluster of another ID is %+v, %v", cluster, err)
	}
	if profile, err := admin.ListAppProfiles(r.ctx, "fleet").Next(); profile.GetName() != "projects/p/instances/fleet/appProfiles/default" {
		t.Errorf("the first app profile is %v, %v", profile, err)
	}
	if profile, err := admin.GetAppProfile(r.ctx, "fleet", "batch"); !profile.GetSingleClusterRouting().GetAllowTransactionalWrites() {
		t.Errorf("an app profile is %v, %v", profile, err)
	}
	equal(t, "deleting an app profile", grpcstatus.Code(admin.DeleteAppProfile(r.ctx, "fleet", "batch")), codes.Unimplemented)

	r.must(r.client.ChangeInstances(r.ctx, api.InstancesChange{Any: new(false)}))
	equal(t, "the instances once restricted", listed(), "[fleet "+own+"]")
	eventually(t, "other names are refused", func() bool {
		_, err := admin.InstanceInfo(r.ctx, "any")
		return grpcstatus.Code(err) == codes.FailedPrecondition
	})
	plain := adminpb.NewBigtableInstanceAdminClient(conn)
	if all, err := plain.ListClusters(r.ctx, &adminpb.ListClustersRequest{Parent: "projects/p/instances/-"}); len(all.GetClusters()) != 2 {
		t.Errorf("the clusters of every instance are %v, %v", all, err)
	}
	_, err = plain.GetInstance(r.ctx, &adminpb.GetInstanceRequest{Name: "fleet"})
	equal(t, "a malformed name", grpcstatus.Code(err), codes.InvalidArgument)
}
