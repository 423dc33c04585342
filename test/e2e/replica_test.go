package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// withoutTable starts a second site, which lacks the rig's table.
func withoutTable(t *testing.T, o local.Options) *rig {
	r := newRig(struct{ testing.TB }{t}, o) // Only one may call t.Parallel.
	r.must(r.client.DropTable(r.ctx, rigTable))
	return r
}

func adminOf(t *testing.T, r *rig) func(args ...string) *process {
	return func(args ...string) *process { return tern(t, append([]string{"--cluster", r.Dir}, args...)...) }
}

func TestFailingOverAndBackWithTokensAtBothSites(t *testing.T) {
	o := local.Options{Secure: true, Servers: 1}
	east, west := newRig(t, o), withoutTable(t, o)
	atEast, atWest := adminOf(t, east), adminOf(t, west)
	token := func(at func(...string) *process, name string, grants ...string) string {
		return strings.TrimSpace(at(append([]string{"token", "create", name}, grants...)...).succeeds())
	}
	reader, stranger := token(atEast, "reader", "--follow", rigTable), token(atEast, "stranger", "--read", "other")
	owner, writer := token(atWest, "owner", "--admin", rigTable), token(atWest, "writer", "--write", rigTable)
	across := func(command, here, there string) *process {
		return start(t, t.TempDir(), []string{"TERN_TOKEN=" + here, "TERN_SOURCE_TOKEN=" + there}, binary(t), command, rigTable,
			"--masters", west.Seeds()[0], "--ca", west.CA, "--source", east.Seeds()[0], "--source-ca", east.CA)
	}
	east.write(300)
	across("follow", owner, reader).fails("no change stream", "tern stream enable")
	atEast("stream", "enable", rigTable).succeeds()
	across("follow", owner, owner).fails("--source-ca", "TERN_SOURCE_TOKEN")
	across("follow", owner, stranger).fails("the source", "right to read")
	across("follow", owner, token(atEast, "dashboard", "--read", rigTable)).fails("the source", "right to follow") // B1061.
	across("follow", writer, reader).fails("admin rights")
	atWest("follow", rigTable).fails("--source")
	atEast("follow", rigTable, "--source", east.Dir).fails("same cluster")
	atEast("promote", rigTable).fails("follows no other")
	atWest("table", "describe", rigTable).fails("no table")

	atEast("table", "drop-rows", rigTable, "--prefix", "erased#").succeeds()
	follower := across("follow", owner, reader)
	west.rows = east.rows
	west.await("the copy", func() error { return west.readAll(west.ctx) })
	contains(t, "the drops", atWest("table", "drops", rigTable, "--since", "2000-01-01T00:00:00Z").succeeds(), "erased#") // B1263.
	contains(t, "the status", atWest("status").succeeds(), "Table rows follows cluster", "s behind")
	file := filepath.Join(t.TempDir(), "rows.jsonl")
	atWest("export", rigTable, file).succeeds()
	for _, change := range [][]string{
		{"put", rigTable, "k", "f:q=v"}, {"delete", rigTable, string(rowKey(1))}, {"table", "drop-rows", rigTable, "--prefix", "1"}, {"import", rigTable, file, "--escaped"},
		{"table", "alter", rigTable, "--add", "g"}, {"table", "alter", rigTable, "--read-only=false"},
	} {
		atWest(change...).fails("follows one of another cluster", "tern promote")
	}
	atWest("ingest", "kafka", rigTable, "--brokers", "127.0.0.1:1", "--topic", "t", "--key", "{device}", "--time", "@time").fails("follows another cluster's")

	follower.stops(syscall.SIGTERM)
	atWest("promote", rigTable, "--source", east.Dir).fails("no follower is at work")
	east.write(300)
	follower = across("follow", owner, reader)
	eventually(t, "the follower is at work", func() bool { return strings.Contains(follower.Stderr.String(), "msg=following") })
	across("promote", owner, reader).fails("the source", "admin rights")
	east.write(300)
	contains(t, "the promotion", atWest("promote", rigTable, "--source", east.Dir).succeeds(), "It has all that its source had")
	contains(t, "the follower", follower.succeeds(), "has been promoted")
	atEast("put", rigTable, "k", "f:q=v").fails("read-only")
	west.rows = east.rows
	west.write(300)
	west.verify()
	across("follow", owner, reader).fails("has been promoted")

	atWest("stream", "enable", rigTable).succeeds()
	atEast("follow", rigTable, "--source", west.Dir).fails("has rows of its own")
	atEast("table", "drop", rigTable).succeeds()
	atEast("table", "create", rigTable, "other").succeeds()
	follower = atEast("follow", rigTable, "--source", west.Dir)
	east.rows = west.rows
	eventually(t, "the copy is complete", func() bool { return strings.Contains(follower.Stderr.String(), "copy is complete") })
	west.kill(west.names(local.Master, local.Server, local.Store)...)
	promotion := decode[api.Promotion](t, atEast("promote", rigTable, "--json").succeeds())
	if promotion.Lossless || promotion.LagS <= 0 {
		t.Errorf("an unplanned promotion says %+v", promotion)
	}
	contains(t, "a repeat", atEast("promote", rigTable).succeeds(), "It may lack what its source acknowledged after")
	follower.succeeds()
	east.write(300)
	east.verify()
}

func TestBigtableClientsReadAReplicaAndWaitForIt(t *testing.T) {
	east, west := newRig(t, local.Options{Servers: 1}), withoutTable(t, local.Options{Servers: 1})
	east.must(east.client.EnableStream(east.ctx, rigTable, 0))
	follow := func() *process { return adminOf(t, west)("follow", rigTable, "--source", east.Dir) }
	follower := follow()
	west.await("the copy", func() error { return west.readAll(west.ctx) })
	follower.stops(os.Interrupt)

	const table = "projects/p/instances/i/tables/" + rigTable
	var admins []adminpb.BigtableTableAdminClient
	for _, r := range []*rig{east, west} {
		conn, err := grpc.NewClient(r.node("server-1").Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.must(err)
		defer func() { _ = conn.Close() }()
		admins = append(admins, adminpb.NewBigtableTableAdminClient(conn))
	}
	east.write(300)
	var checks []func() bool
	for _, sites := range [][2]int{{0, 0}, {0, 1}, {1, 1}} {
		made, err := admins[sites[0]].GenerateConsistencyToken(east.ctx, &adminpb.GenerateConsistencyTokenRequest{Name: table})
		east.must(err)
		checks = append(checks, func() bool {
			reply, err := admins[sites[1]].CheckConsistency(east.ctx, &adminpb.CheckConsistencyRequest{Name: table, ConsistencyToken: made.ConsistencyToken})
			east.must(err)
			return reply.Consistent
		})
	}
	equal(t, "some token is consistent with no follower", slices.ContainsFunc(checks, func(check func() bool) bool { return check() }), false)
	follow()
	west.rows = east.rows
	for i, check := range checks {
		eventually(t, fmt.Sprint("token ", i, " is consistent"), check)
		west.must(west.readAll(west.ctx))
	}
	results := callsToInstance(west, "i")
	west.must(results["ReadRows"])
	contains(t, "MutateRow", fmt.Sprint(results["MutateRow"]), "FailedPrecondition", "tern promote")
}
