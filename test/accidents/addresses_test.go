package accidents

import "testing"

// B279. Their names and domains are not those that this host would give them.
func TestBugANodeWithDefaultFlagsRefusesANewHost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	move := func(store string) {
		c.stop(store)
		args := []string{"store"}
		for flag, value := range c.usualFlags(store) {
			if flag != "--name" && flag != "--domain" {
				args = append(args, flag, value)
			}
		}
		c.spawn(store, args...)
	}
	move("store1")
	c.must("store1 being healthy", c.within(timeout, func() error { return checkHealth(c, "store1") }))
	move("store2")
	mustLog(c, "store2", "runs on the same host")
	c.awaitExit("store2")
	c.write("t", 1)
	c.mustServe()
}
