package embedded

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
)

// A master that gets no values waits for no earlier node. That is right only for a copy, whose records name the original's nodes.
func TestOnlyAMemberWithTwoNewAddressesHasNoStoredValues(t *testing.T) {
	t.Parallel()
	c := planTrio(t, nil)
	c.configs[0] = c.alone(0)
	c.start(0)
	_, err := c.members[0].inProcess().Txn(c.ctx, nil, kv.Op{Key: "/running/a", Value: []byte("v")})
	must(t, err)
	c.stop(0)

	config := c.configs[0]
	testkit.Equal(t, "the values", len(config.StoredValues("/running/")), 1)
	config.Peers = map[string]string{config.Name: testkit.Addr(t)}
	testkit.Equal(t, "the values with a new peer address", len(config.StoredValues("/running/")), 1)
	config.AdvertiseClient = testkit.Addr(t)
	testkit.Equal(t, "the values with two new addresses", len(config.StoredValues("/running/")), 0)
}
