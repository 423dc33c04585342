package bigtable

import (
	"context"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

var instanceCalls = []string{
	"GetInstance", "ListInstances", "GetCluster", "ListClusters",
	"GetAppProfile", "ListAppProfiles", "CreateAppProfile", "UpdateAppProfile", "DeleteAppProfile",
}

// instanceServer serves instanceCalls. Nothing is stored for them: each instance whose name the cluster takes
// is the whole cluster, and every app profile routes to it. Package admission has refused the other names.
type instanceServer struct {
	adminpb.UnimplementedBigtableInstanceAdminServer
	client *client.Client
	host   admission.Host // May be nil.
}

// namer is a Host that has an instances.Taken.
type namer interface {
	Names() (own string, others wire.Instances, _ error)
}

// inProject returns the instances that have been given a name or a table. An open cluster takes endless others.
func (s *instanceServer) inProject(ctx context.Context, project string) ([]schema.Instance, error) {
	if err := translate.CheckProject(project); err != nil {
		return nil, err
	}
	own, others := "", wire.Instances{Any: true}
	if host, ok := s.host.(namer); ok {
		var err error
		if own, others, err = host.Names(); err != nil {
			return nil, err
		}
	}
	tables, err := s.client.ListTables(ctx)
	return translate.InstancesIn(project, own, others, tables), err
}

// under returns the instance that a listing is of or, for the ID "-", all of its project's.
func (s *instanceServer) under(ctx context.Context, parent string) ([]schema.Instance, error) {
	if project, all := strings.CutSuffix(parent, translate.EveryInstance); all {
		return s.inProject(ctx, project)
	}
	return []schema.Instance{schema.Instance(parent)}, translate.CheckInstance(parent)
}

func (*instanceServer) GetInstance(_ context.Context, req *adminpb.GetInstanceRequest) (*adminpb.Instance, error) {
	return translate.FromInstance(schema.Instance(req.Name)), translate.CheckInstance(req.Name)
}

func (s *instanceServer) ListInstances(ctx context.Context, req *adminpb.ListInstancesRequest) (*adminpb.ListInstancesResponse, error) {
	instances, err := s.inProject(ctx, req.Parent)
	list := new(adminpb.ListInstancesResponse)
	for _, instance := range instances {
		list.Instances = append(list.Instances, translate.FromInstance(instance))
	}
	return list, err
}

// servers returns how many table servers there are, or zero if the caller may not know or no master says.
func (s *instanceServer) servers(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, err := s.client.Status(ctx)
	if err != nil {
		return 0
	}
	return len(status.Servers)
}

func (s *instanceServer) GetCluster(ctx context.Context, req *adminpb.GetClusterRequest) (*adminpb.Cluster, error) {
	instance, id, err := translate.ParsePartOfInstance(req.Name, "clusters")
	if err != nil {
		return nil, err
	}
	return translate.FromCluster(instance, id, s.servers(ctx)), nil
}

func (s *instanceServer) ListClusters(ctx context.Context, req *adminpb.ListClustersRequest) (*adminpb.ListClustersResponse, error) {
	instances, err := s.under(ctx, req.Parent)
	if err != nil {
		return nil, err
	}
	list, servers := new(adminpb.ListClustersResponse), s.servers(ctx)
	for _, instance := range instances {
		list.Clusters = append(list.Clusters, translate.FromCluster(instance, "", servers))
	}
	return list, nil
}

func (*instanceServer) GetAppProfile(_ context.Context, req *adminpb.GetAppProfileRequest) (*adminpb.AppProfile, error) {
	instance, id, err := translate.ParsePartOfInstance(req.Name, "appProfiles")
	return translate.FromAppProfile(instance, id), err
}

func (s *instanceServer) ListAppProfiles(ctx context.Context, req *adminpb.ListAppProfilesRequest) (*adminpb.ListAppProfilesResponse, error) {
	instances, err := s.under(ctx, req.Parent)
	list := new(adminpb.ListAppProfilesResponse)
	for _, instance := range instances {
		if string(instance) < req.PageToken {
			continue
		}
		if req.PageSize > 0 && len(list.AppProfiles) == int(req.PageSize) {
			list.NextPageToken = string(instance)
			break
		}
		list.AppProfiles = append(list.AppProfiles, translate.FromAppProfile(instance, "default"))
	}
	return list, err
}

var errFixedProfiles = translate.Unsupported("changes to app profiles: every ID works already, and routes to the one cluster with single-row transactions")

func (*instanceServer) CreateAppProfile(context.Context, *adminpb.CreateAppProfileRequest) (*adminpb.AppProfile, error) {
	return nil, errFixedProfiles
}

func (*instanceServer) UpdateAppProfile(context.Context, *adminpb.UpdateAppProfileRequest) (*longrunningpb.Operation, error) {
	return nil, errFixedProfiles
}

func (*instanceServer) DeleteAppProfile(context.Context, *adminpb.DeleteAppProfileRequest) (*emptypb.Empty, error) {
	return nil, errFixedProfiles
}
