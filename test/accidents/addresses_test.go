package accidents

import "testing"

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
