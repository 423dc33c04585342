package accidents

import (
	"maps"
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// A cluster is copied and goes on. It then stops, and the copy runs at its addresses. A client that has run all along has
// seen more than the copy has, and must not follow it.
func TestBugClientFollowsACopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	load := c.startLoad("load")
	copied := copyCluster(c)
	c.wait(5 * time.Second)
	c.powerCut()

	copied.addrs = maps.Clone(c.addrs)
	copied.useMasters("master1")
	before := len(load.rows())
	copied.supervise(16*time.Second, copied.members...)
	copied.powerCut()
	if taken := len(load.rows()) - before; taken > 2*loadWriters {
		t.Errorf("the copy acknowledged %d writes of the original's client", taken)
	}
	load.stop()
	c.mustServe()
}
