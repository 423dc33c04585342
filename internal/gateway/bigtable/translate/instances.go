package translate

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"

	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// EveryInstance follows a project, in the parent of a listing.
	EveryInstance = "/instances/-"
)

// CheckProject accepts projects/P, whatever P is.
func CheckProject(name string) error {
	if CheckInstance(name+EveryInstance) != nil {
		return invalid("bad project name %.200q: write projects/PROJECT", name)
	}
	return nil
}

// ParsePartOfInstance reads projects/P/instances/I/COLLECTION/ID.
func ParsePartOfInstance(name, collection string) (_ schema.Instance, id string, _ error) {
	parent, id := path.Split(name)
	instance, found := strings.CutSuffix(parent, "/"+collection+"/")
	if !found || id == "" || len(name) > maxNameBytes || CheckInstance(instance) != nil {
		return "", "", invalid("bad name %.200q: write projects/PROJECT/instances/INSTANCE/%s/ID", name, collection)
	}
	return schema.Instance(instance), id, nil
}

// InstancesIn returns, in order, those that a cluster takes of its own, the others that it names, and its tables'.
func InstancesIn(project, own string, others wire.Instances, tables []schema.Table) (found []schema.Instance) {
	names, prefix := append([]string{own}, others.Names...), project+"/instances/"
	for i := range tables {
		names = append(names, string(tables[i].Instance))
	}
	for _, name := range names {
		if name != "" && !strings.Contains(name, "/") {
			name = prefix + name
		}
		if instance := schema.Instance(name); strings.HasPrefix(name, prefix) && others.Takes(instance, own) {
			found = append(found, instance)
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// FromInstance describes an instance.
func FromInstance(i schema.Instance) *adminpb.Instance {
	return &adminpb.Instance{Name: string(i), DisplayName: path.Base(string(i)), State: adminpb.Instance_READY, Type: adminpb.Instance_PRODUCTION}
}

// FromCluster describes the cluster, under an instance and an ID. Any leads to it, and the empty one stands for its own.
func FromCluster(i schema.Instance, id string, servers int) *adminpb.Cluster {
	project := string(i[:strings.LastIndex(string(i), "/instances/")])
	return &adminpb.Cluster{
		Name: string(i) + "/clusters/" + cmp.Or(id, clusterID), Location: project + "/locations/local", State: adminpb.Cluster_READY, ServeNodes: int32(servers),
	}
}

// FromAppProfile describes what any app profile does.
func FromAppProfile(i schema.Instance, id string) *adminpb.AppProfile {
	return &adminpb.AppProfile{
		Name: string(i) + "/appProfiles/" + id,
		RoutingPolicy: &adminpb.AppProfile_SingleClusterRouting_{
			SingleClusterRouting: &adminpb.AppProfile_SingleClusterRouting{ClusterId: clusterID, AllowTransactionalWrites: true},
		},
	}
}
