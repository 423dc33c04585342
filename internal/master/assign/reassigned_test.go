package assign

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
)

func TestARunOfOneTableAndOwnerIsOneReassignmentOnceItIsServed(t *testing.T) {
	var share []catalog.Outline
	for i, table := range []ids.Table{2, 2, 2, 2, 3, 3} {
		var row catalog.Outline
		row.Table, row.Range, row.Owner.Addr = table, keys.Range{Start: []byte{'a' + byte(2*i)}, End: []byte{'b' + byte(2*i)}}, "dead"
		share = append(share, row)
	}
	a := new(Assigner)
	expect := func(recovered int, want ...string) {
		t.Helper()
		reply := a.Reassigned(&reassigned.Request{Departed: []string{"dead"}})
		var got []string
		for _, r := range reply.Reassignments {
			got = append(got, fmt.Sprintf("%d %s-%s %s", r.Table, r.Range.Start, r.Range.End, r.To))
		}
		if len(reply.Recovered) != recovered || !slices.Equal(got, want) {
			t.Errorf("%v are recovered, with %q", reply.Recovered, got)
		}
	}
	a.census.Store(new(census))
	expect(0)
	a.census.Store(&census{owners: map[string]bool{"dead": true}})
	a.recoveries.begin(share, 3, "failed")(false)
	expect(0)
	end := a.recoveries.begin(share, 3, "worker")
	a.census.Store(&census{owners: map[string]bool{}}) // It has claimed them.
	expect(0)
	end(true)
	expect(1, "2 a-f worker", "2 g-h worker", "3 i-l worker")
}
