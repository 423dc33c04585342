package accidents

import (
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// B279. Their domains are not those that this host would give them. The second must not join the first, even while that is down.
func TestBugANodeWithDefaultFlagsRefusesANewHost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1")
	c.launch("store1", "--domain", "")
	c.must("store1 being healthy", c.within(timeout, func() error { return checkHealth(c, "store1") }))
	c.stop("store1", "store2")
	c.launch("store2", "--domain", "")
	mustLog(c, "store2", "last ran on the same host")
	c.awaitExit("store2")
	c.mustServe()
}

// Without --name the node takes one from its host, which is not the one in its folder: just as after the host was renamed.
func TestBugAStorageNodeOnARenamedHostNeedsItsName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.stop("store1")
	c.launch("store1", "--name", "")
	c.must("store1 being healthy, or refusing its folder", c.within(timeout, func() error {
		if strings.Contains(c.log("store1"), "belongs to store store1") {
			testkit.KnownBug(t, 591)("the node has refused its own folder")
			return nil
		}
		return checkHealth(c, "store1")
	}))
}
