package translate

import (
	"fmt"
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"

	"github.com/terntables/tern/internal/model/schema"
)

// Google's Go and Python clients name no page size, and ignore the token of the next page.
func TestBugAClientThatReadsOnePageMissesTables(t *testing.T) {
	tables := make([]schema.Table, 100_000)
	for i := range tables {
		tables[i].Name = fmt.Sprintf("customer-%06d", i)
	}
	page := FromTables(tables, &adminpb.ListTablesRequest{Parent: "projects/acme-production/instances/fleet"})
	if len(page.Tables) < len(tables) {
		t.Errorf("the answer has %d of %d tables, and is no error", len(page.Tables), len(tables))
	}
}
