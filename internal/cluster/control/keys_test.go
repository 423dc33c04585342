package control

import (
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/rpc/late"
)

// A node of cluster version 3 ignores a key that it does not know, and would take the field for zero.
func TestRenamedFieldsKeepTheirKeysOnTheWire(t *testing.T) {
	for _, c := range []struct {
		message any
		keys    []string
	}{
		{OpenRequest{WorkerIndex: 1}, []string{"Heir"}},
		{Order{Validity: &late.Validity{BootID: 1}}, []string{"Terms"}},
		{replay.Plan{}, []string{"Heirs", "Bequests"}},
		{replay.Request{Group: ids.CatalogGroup, WorkerIndex: 1}, []string{"Lane", "Heir"}},
		{ids.Log{Group: ids.CatalogGroup}, []string{"Lane"}},
	} {
		var fields map[string]codec.Raw
		testkit.Check(t, codec.Unmarshal(codec.Marshal(c.message), &fields))
		for _, key := range c.keys {
			if _, found := fields[key]; !found {
				t.Errorf("%T has no key %q", c.message, key)
			}
		}
	}
}
