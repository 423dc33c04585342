package accidents

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B35. The only master hangs just after tern init, and a copy of its disk replaces it. Then it wakes, and a client knows both.
func TestBugReplacedMasterWithoutStoresTakesSettings(t *testing.T) {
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

	c.signal(syscall.SIGCONT, "master1")
	c.wait(8 * time.Second)             // It may have to be elected again.
	for size := 10; size < 26; size++ { // A client asks its masters in a random order.
		c.useMasters("master1", "master2")
		c.must("changing a setting", c.tern("settings", "--tablet-bytes", fmt.Sprint(size, "MiB")))
		c.useMasters("master2")
		settings, err := c.run(commandLimit, nil, "settings")
		if c.must("reading the settings", err); !strings.Contains(string(settings), fmt.Sprint(size, " MiB")) {
			t.Fatalf("tablets of %d MiB were acknowledged, and the cluster has:\n%s", size, settings)
		}
	}
}

// B67. One of five masters is removed, and taken out of --peers as tern remove-master says. Then another loses its disk.
func TestBugMasterOnANewDiskRefusesFourPeers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 5})
	c.crash("master5")
	c.without("master5")
	four := numbered("master", 4)
	c.useMasters(four...)
	mustSay(c, "Removed master5", "remove-master", "master5")
	for _, master := range four {
		c.flags[master] = []string{"--peers", c.peers(four...)}
	}
	c.crash("master4")
	c.wipe("master4")
	c.start("master4")
	c.must("joining again", c.within(timeout, func() error {
		if !c.running("master4") {
			t.Fatal("the master has exited")
		}
		return mastersBugHealthy(c, "master4")
	}))
}
