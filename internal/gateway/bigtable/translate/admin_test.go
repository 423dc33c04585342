package translate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/fieldmaskpb"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
)

// B151. Stock clients read one page, and take no answer of over 4 MiB.
func TestAPageOfTablesEndsOnlyWhereItMust(t *testing.T) {
	var families schema.Families
	for i := range schema.MaxFamilies {
		families = append(families, schema.Family{Name: fmt.Sprint(strings.Repeat("f", 60), i)})
	}
	for _, c := range []struct {
		tables, size, pages int
		view                adminpb.Table_View
	}{
		{tables: 1001, pages: 1},
		{tables: 50_000, pages: 1},
		{tables: 100_000, size: 1<<31 - 1, pages: 2},
		{tables: 3000, size: 2000, pages: 2},
		{tables: 1000, size: 1000, view: adminpb.Table_SCHEMA_VIEW, pages: 2},
	} {
		tables := make([]schema.Table, c.tables)
		for i := range tables {
			tables[i] = schema.Table{Name: fmt.Sprintf("customer-%06d", i), Families: families}
		}
		req := &adminpb.ListTablesRequest{Parent: "projects/acme-production/instances/fleet", PageSize: int32(c.size), View: c.view}
		listed, pages := 0, 0
		for ; pages == 0 || req.PageToken != ""; pages++ {
			page := FromTables(slices.Clone(tables), req)
			if size := proto.Size(page); size > 4<<20 {
				t.Errorf("%+v: a page has %d bytes", c, size)
			}
			for _, table := range page.Tables {
				testkit.Equal(t, "the next table", table.Name, req.Parent+"/tables/"+tables[listed].Name)
				listed++
			}
			req.PageToken = page.NextPageToken
		}
		if listed != c.tables || pages != c.pages {
			t.Errorf("%+v: got %d tables in %d pages", c, listed, pages)
		}
	}
}

// B150.
func TestABackupThatNeverExpiresComesAfterAllThatDo(t *testing.T) {
	now := time.Now()
	for filter, want := range map[string]string{
		"": "due later never",
		fmt.Sprintf("expire_time < %q", now.Format(time.RFC3339)): "due",
		`expire_time > "9000-01-01T00:00:00Z"`:                    "never",
	} {
		var backups []*adminpb.Backup
		for name, expires := range map[string]int64{"never": 0, "due": now.Add(-time.Hour).UnixMicro(), "later": now.Add(time.Hour).UnixMicro()} {
			b := FromBackup(ClusterPath{"projects/p/instances/i", "c"}, &schema.Backup{Name: name, Started: 1, Ended: 2, Expires: expires})
			testkit.Check(t, b.ExpireTime.CheckValid()) // As Google's Go client does.
			backups = append(backups, b)
		}
		list, err := ToListing(&adminpb.ListBackupsRequest{Filter: filter, OrderBy: "expire_time"})
		testkit.Check(t, err)
		page, err := list.Page(backups)
		testkit.Check(t, err)
		var got []string
		for _, b := range page.Backups {
			got = append(got, b.Name[strings.LastIndexByte(b.Name, '/')+1:])
		}
		testkit.Equal(t, "backups with "+filter, strings.Join(got, " "), want)
	}
}

// B263. Each change gets its own copy of a rule.
func TestAModificationMakesFewChanges(t *testing.T) {
	update := &adminpb.ModifyColumnFamiliesRequest_Modification{
		Id: "f", Mod: &adminpb.ModifyColumnFamiliesRequest_Modification_Update{Update: &adminpb.ColumnFamily{}},
		UpdateMask: &fieldmaskpb.FieldMask{Paths: slices.Repeat([]string{"gc_rule", "value_type"}, 10)},
	}
	one := []*adminpb.ModifyColumnFamiliesRequest_Modification{update}
	changes, err := ToChanges(one)
	testkit.Check(t, err)
	testkit.Equal(t, "the changes for a mask that repeats itself", len(changes), 2)
	if _, err := ToChanges(slices.Repeat(one, 1001)); err == nil {
		t.Error("1,001 modifications were translated")
	}
}
