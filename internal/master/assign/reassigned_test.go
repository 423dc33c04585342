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
	r, last := new(recoveries), new(census)
	expect := func(recovered int, want ...string) {
		t.Helper()
		reply := r.answer(&reassigned.Request{Departed: []string{"dead"}}, last, nil)
		var got []string
		for _, r := range reply.Reassignments {
			got = append(got, fmt.Sprintf("%d %s-%s %s", r.Table, r.Range.Start, r.Range.End, r.To))
		}
		if len(reply.Recovered) != recovered || !slices.Equal(got, want) {
			t.Errorf("%v are recovered, with %q", reply.Recovered, got)
		}
	}
	expect(0)
	last.owners = map[string]ids.Incarnation{"dead": 1}
	r.begin(share, 3, "failed")(false, nil)
	expect(0)
	end := r.begin(share, 3, "worker")
	clear(last.owners) // It has claimed them.
	expect(0)
	end(true, nil)
	expect(1, "2 a-f worker", "2 g-h worker", "3 i-l worker")
}
