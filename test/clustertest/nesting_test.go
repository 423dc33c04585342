package clustertest_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/clustertest"
)

// B166. At 25 the server judges the filter or the rule. At 200 it cannot even decode the request.
func TestWhatIsNestedTooDeeplyIsRefusedAsSuch(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	table := r.create("t")
	for _, depth := range []int{25, 200} {
		filter, rule := tern.Newest(1), tern.Rule{MaxVersions: 1}
		for range depth {
			filter, rule = tern.Chain(filter, tern.Newest(1)), tern.Rule{Union: []tern.Rule{rule}}
		}
		_, read := table.Get(r.ctx, key(1), tern.Where(filter))
		_, write := table.CheckAndMutate(r.ctx, key(1), filter, []tern.Mutation{tern.DeleteRow()}, nil)
		for call, err := range map[string]error{"a read": read, "a conditional write": write, "a rule": r.client.AlterTable(r.ctx, "t", tern.SetRule("f", rule))} {
			if !errors.Is(err, tern.ErrInvalid) || !strings.Contains(err.Error(), "is nested") || strings.Contains(err.Error(), "version") {
				t.Errorf("%s, %d deep: %v", call, depth, err)
			}
		}
	}
}
