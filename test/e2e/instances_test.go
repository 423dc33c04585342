package e2e

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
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

// The documented limit: a request says nothing of a cluster but the instance's name, so two clusters
// that take one name both answer to it. It ends when one of them is told not to.
func TestTwoClustersThatTakeOneNameBothAnswerToIt(t *testing.T) {
	own, other := twoRigs(t)
	wantCalls(t, own, "fleet", codes.OK)
	other.must(other.client.ChangeInstances(other.ctx, api.InstancesChange{Any: new(false)}))
	eventually(t, "the other cluster refuses the name", func() bool { return ping(other.node("server-1").Bigtable, "p", "fleet") != nil })
	wantCalls(t, other, "fleet", codes.FailedPrecondition)
	other.must(other.client.ChangeInstances(other.ctx, api.InstancesChange{Add: []string{"fleet"}}))
	wantCalls(t, other, "fleet", codes.OK)
}

func wantCalls(t *testing.T, r *rig, instance string, want codes.Code) {
	t.Helper()
	for call, err := range callsToInstance(r, instance) {
		if grpcstatus.Code(err) != want {
			t.Errorf("%s under %s: got %v, want %v", call, instance, err, want)
		}
	}
}

func ping(gateway, project, instance string) error {
	conn, err := grpc.NewClient(gateway, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err = pb.NewBigtableClient(conn).PingAndWarm(ctx, &pb.PingAndWarmRequest{Name: "projects/" + project + "/instances/" + instance})
	return err
}

// B43.
func TestAClusterFoundedByInitTakesOnlyItsOwnInstanceNames(t *testing.T) {
	t.Parallel()
	master, clients, gateway := testkit.Addr(t), testkit.Addr(t), testkit.Addr(t)
	start := func(role, name string, args ...string) (healthy func() *process) {
		page := testkit.Addr(t)
		node := tern(t, append([]string{role, "--name", name, "--http", page}, args...)...)
		return func() *process { return node.becomesHealthy(page) }
	}
	run := func(command string) *process { return tern(t, append(strings.Fields(command), "--masters", master)...) }
	start("master", "m", "--dir", t.TempDir(), "--listen", master, "--etcd-listen", clients, "--peer-listen", testkit.Addr(t))
	run("init --without-stores --instance a/b").fails("bad instance name")
	own := decode[map[string]string](t, run("init --without-stores --instance early --json").succeeds())["instance"]
	for _, name := range []string{"a", "b", "c"} {
		start("store", name, "--dir", t.TempDir(), "--listen", testkit.Addr(t), "--etcd", clients, "--domain", name)
	}
	serve := func() *process {
		return start("server", "s", "--listen", testkit.Addr(t), "--etcd", clients, "--bigtable", gateway)()
	}
	server := serve()
	taken := func() (names []string) {
		for _, name := range []string{"p/" + own, "p/early", "p/fleet", "p/trips", "q/trips", "p/tern-0123456789abcdef"} {
			project, id, _ := strings.Cut(name, "/")
			if err := ping(gateway, project, id); err == nil {
				names = append(names, strings.Replace(name, own, "own", 1))
			} else if grpcstatus.Code(err) != codes.FailedPrecondition || strings.Contains(err.Error(), own) {
				t.Fatalf("%s: %v", name, err)
			}
		}
		return names
	}
	becomes := func(want string) {
		t.Helper()
		eventually(t, "the gateway takes "+want, func() bool { return strings.Join(taken(), " ") == want })
	}
	const saysAny = "under any instance name"
	equal(t, "the names at first", strings.Join(taken(), " "), "p/own p/early")
	equal(t, "the status says that any name is taken", strings.Contains(run("status").succeeds(), saysAny), false)

	run("instance add fleet a/b").fails("bad instance name")
	run("instance remove fleet").fails("not among")
	contains(t, "the list", run("instance add fleet projects/p/instances/trips").succeeds(), own, "early fleet projects/p/instances/trips")
	equal(t, "the names once added", strings.Join(taken(), " "), "p/own p/early p/fleet p/trips")

	run("instance open").succeeds()
	equal(t, "the names when open", strings.Join(taken(), " "), "p/own p/early p/fleet p/trips q/trips")
	contains(t, "the status", run("status").succeeds(), saysAny)
	run("instance restrict").succeeds()
	run("instance remove early fleet").succeeds()
	becomes("p/own p/trips")

	server.stops(syscall.SIGTERM)
	serve()
	equal(t, "the names after a restart", strings.Join(taken(), " "), "p/own p/trips")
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

// B146, B408.
func TestBugARestoredTableStaysInItsInstance(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	wantCalls(t, r, "fleet", codes.OK) // Which makes a table.
	run := func(command string) string {
		return tern(t, append(strings.Fields(command), "--masters", r.node("master-1").Addr)...).succeeds()
	}
	run("backup create made monday")
	place := t.TempDir()
	run("backup restore monday again")
	run("backup copy-out monday " + place)
	run("backup copy-in " + place + " copied")
	for _, table := range []string{"again", "copied"} {
		contains(t, table, run("table describe --json "+table), "projects/p/instances/fleet")
	}
	run("instance restrict") // No Bigtable client could now reach a table of that instance.
	run("backup copy-in " + place + " shared")
	equal(t, "whether it has an instance", strings.Contains(run("table describe --json shared"), "fleet"), false)
}
