//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"strings"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAdmin(t *testing.T) {
	u := serveCluster(t)
	for name, test := range map[string]func(*testing.T, *user){
		"families": testFamilies, "protection": testProtection, "paging": testPaging, "drop rows": testDropRows, "tokens": testTokens,
	} {
		t.Run(name, func(t *testing.T) { test(t, u) })
	}
}

func testFamilies(t *testing.T, u *user) {
	ctx, table := t.Context(), u.create(t, "families")
	rule := google.UnionPolicy(google.MaxVersionsPolicy(2), google.IntersectionPolicy(google.MaxVersionsPolicy(1), google.MaxAgePolicy(time.Hour)))
	testkit.Check(t, u.admin.SetGCPolicy(ctx, "families", "f", rule))
	for _, f := range must(u.admin.TableInfo(ctx, "families"))(t).FamilyInfos {
		testkit.Equal(t, "rule of "+f.Name, f.GCPolicy, map[string]string{"f": rule.String(), "g": "<never>"}[f.Name])
	}
	for _, family := range []string{"f", "g"} {
		testkit.Check(t, table.Apply(ctx, "a", set(family, "q", 1000, "old")))
		testkit.Check(t, table.Apply(ctx, "a", set(family, "q", 2000, "new")))
	}
	// Age is judged by a time that the master publishes, and a new cluster has none.
	for start := time.Now(); rowOf(t, table, "a") != "f:q@2=new g:q@2=new g:q@1=old"; time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("after expiry: %s", rowOf(t, table, "a"))
		}
	}

	wantCode(t, "second g", u.admin.CreateColumnFamily(ctx, "families", "g"), codes.AlreadyExists)
	wantCode(t, "no h", u.admin.DeleteColumnFamily(ctx, "families", "h"), codes.NotFound)
	testkit.Check(t, u.admin.DeleteColumnFamily(ctx, "families", "g"))
	testkit.Check(t, u.admin.CreateColumnFamily(ctx, "families", "g"))
	testkit.Equal(t, "g made again", rowOf(t, table, "a"), "f:q@2=new")
}

func testProtection(t *testing.T, u *user) {
	const name = "protected"
	ctx := t.Context()
	conf := &google.TableConf{TableID: name, ColumnFamilies: map[string]google.Family{"f": {}}, DeletionProtection: google.Protected}
	testkit.Check(t, u.admin.CreateTableFromConf(ctx, conf))
	fill(t, u.data.Open(name), "a")
	wantCode(t, "second table", u.admin.CreateTableFromConf(ctx, conf), codes.AlreadyExists)
	testkit.Equal(t, "protection", must(u.admin.TableInfo(ctx, name))(t).DeletionProtection, google.Protected)
	wantCode(t, "delete", u.admin.DeleteTable(ctx, name), codes.FailedPrecondition)
	wantCode(t, "drop family", u.admin.DeleteColumnFamily(ctx, name, "f"), codes.FailedPrecondition)

	testkit.Check(t, u.admin.UpdateTableWithDeletionProtection(ctx, name, google.Unprotected))
	testkit.Check(t, u.admin.DeleteTable(ctx, name))
	wantCode(t, "deleted", errorOf(u.admin.TableInfo(ctx, name)), codes.NotFound)
	testkit.Equal(t, "made again", keysOf(t, u.create(t, name), google.InfiniteRange("")), "")
}

func testPaging(t *testing.T, u *user) {
	for _, name := range []string{"z3", "z1", "z5", "z2", "z4"} {
		u.create(t, name)
	}
	var pages []string
	for token := "z"; token != ""; {
		reply := must(u.rawAdmin.ListTables(t.Context(), &adminpb.ListTablesRequest{Parent: instance, PageSize: 2, PageToken: token}))(t)
		page := ""
		for _, table := range reply.Tables {
			page += strings.TrimPrefix(table.Name, fullName(""))
			testkit.Equal(t, "families listed", len(table.ColumnFamilies), 0)
		}
		pages, token = append(pages, page), reply.NextPageToken
	}
	testkit.Equal(t, "pages", strings.Join(pages, " "), "z1z2 z3z4 z5")
	if all := strings.Join(must(u.admin.Tables(t.Context()))(t), " "); !strings.HasSuffix(all, "z1 z2 z3 z4 z5") {
		t.Errorf("all tables: %s", all)
	}
}

func testDropRows(t *testing.T, u *user) {
	table, all := u.create(t, "dropped", "b5"), google.InfiniteRange("")
	fill(t, table, "a", "b", "b1", "b\xff", "c")
	must(u.rawAdmin.DropRowRange(t.Context(), &adminpb.DropRowRangeRequest{
		Name: fullName("dropped"), Target: &adminpb.DropRowRangeRequest_DeleteAllDataFromTable{},
	}))(t)
	testkit.Check(t, u.admin.DropRowRange(t.Context(), "dropped", "b"))
	testkit.Equal(t, "after a prefix", keysOf(t, table, all), "a c")
	testkit.Check(t, u.admin.DropAllRows(t.Context(), "dropped"))
	fill(t, table, "b")
	testkit.Equal(t, "after everything", keysOf(t, table, all), "b")
	wantCode(t, "no table", u.admin.DropAllRows(t.Context(), "absent"), codes.NotFound)
}

func testTokens(t *testing.T, u *user) {
	u.create(t, "consistent")
	testkit.Check(t, u.admin.WaitForReplication(t.Context(), "consistent"))
	forged := &adminpb.CheckConsistencyRequest{Name: fullName("consistent"), ConsistencyToken: "forged"}
	wantCode(t, "forged token", errorOf(u.rawAdmin.CheckConsistency(t.Context(), forged)), codes.InvalidArgument)
}
