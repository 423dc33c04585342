package accidents

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// The only master hangs just after tern init, before any storage node has run. A copy of its disk replaces it. Then it wakes.
func TestBugReplacedMasterWithoutStoresDeniesTables(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newRig(t, "")
	c.members = []string{"master1"}
	c.useMasters("master1")
	c.start("master1")
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init", "--without-stores") }))
	c.signal(syscall.SIGSTOP, "master1")
	c.copyDir(c.dir("master1"), c.dir("master2"))

	c.members = slices.Concat([]string{"master2"}, threeStores, []string{"server1"})
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.start(c.members...)
	c.must("starting the cluster", c.within(timeout, c.check))
	c.fill("t")

	c.signal(syscall.SIGCONT, "master1")
	for _, asked := range [][]string{{"master1"}, {"master1", "master2"}} {
		c.useMasters(asked...)
		for range 8 { // A client asks its masters in a random order.
			if _, err := c.run(probeLimit, nil, "scan", "t", "--timeout", "1s"); err != nil && strings.Contains(err.Error(), "no table") {
				t.Errorf("a client that knows %v was told: %v", asked, err)
				break
			}
		}
	}
}
