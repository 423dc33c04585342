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
	mustNotFollowACopy(t, 5*time.Second)
}

// The same, but the copy is so fresh that it has every revision that the client has heard of.
func TestBugClientFollowsAFreshCopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 33) {
		return
	}
	t.Parallel()
	mustNotFollowACopy(t, 100*time.Millisecond)
}

func mustNotFollowACopy(t *testing.T, age time.Duration) {
	c := newCluster(t, setup{})
	load := c.startLoad("load")
	copied := copyCluster(c)
	c.wait(age)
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
