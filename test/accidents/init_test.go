package accidents

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"
)

// withOneAndThreeMasters runs a test once for each size, in parallel.
func withOneAndThreeMasters(t *testing.T, test func(t *testing.T, masters []string)) {
	t.Parallel()
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint("masters=", count), func(t *testing.T) {
			t.Parallel()
			test(t, numbered("master", count))
		})
	}
}

// saysClusterExists tells a refusal of `tern init` from a failure to reach the masters.
var saysClusterExists = regexp.MustCompile(`(?i)already|belong`)

func mustHaveInit(c *cluster) {
	c.t.Helper()
	if !c.hasInit() {
		c.t.Fatal("the program has no init command")
	}
}

// mustRefuseInit runs `tern init`, which must fail by itself and say that there is a cluster.
func mustRefuseInit(c *cluster) {
	c.t.Helper()
	mustHaveInit(c)
	_, err := c.run(timeout, nil, "init")
	switch {
	case err == nil:
		c.t.Fatal("tern init succeeded, though the stores belong to a cluster")
	case errors.Is(err, errTimedOut) || !saysClusterExists.MatchString(err.Error()):
		c.t.Fatalf("tern init did not say that there is a cluster already: %v", err)
	}
}

// A provisioning script runs `tern init` again on a cluster that serves.
func TestInitOnLiveCluster(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters)})
		c.fillAcrossRestart()
		mustRefuseInit(c)
		c.must("a read after tern init", c.verifyTables())
		c.write("t", 10)
		c.wait(22 * time.Second)
		c.mustSurvive()
	})
}

// The masters boot without their disks, and the stores keep running. An operator sees the
// masters wait, and runs `tern init`.
func TestInitOnEmptyMasters(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters)})
		c.fillAcrossRestart()
		c.crash(masters...)
		c.unmount(masters...)
		c.supervise(10*time.Second, c.members...)
		mustRefuseInit(c)
		c.supervise(26*time.Second, c.members...)
		c.mustNotAnswerWrongly()
		c.crash(masters...)
		c.remount(masters...)
		c.mustSurvive()
	})
}

// The same after a power cut, before the stores boot. The masters cannot know of the stores,
// so `tern init` may succeed. The cluster that it founds must leave the stores' files alone.
func TestInitOnEmptyMastersBeforeStoresBoot(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters)})
		mustHaveInit(c)
		c.fillAcrossRestart()
		c.powerCut()
		c.unmount(masters...)
		c.supervise(4*time.Second, masters...)
		err := c.tern("init")
		t.Logf("tern init returned %v", err)
		c.supervise(26*time.Second, c.members...)
		c.crash(masters...)
		c.remount(masters...)
		c.mustSurvive()
	})
}

// One master of three starts with an empty folder and no --peers, and an operator runs `tern init` on it.
// The stores are content with the other two.
func TestInitOnAStrayMaster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master1")
	c.wipe("master1")
	c.useMasters("master2", "master3")
	c.must("serving without master1", c.within(timeout, c.verifyWritable))
	c.launch("master1")
	c.useMasters("master1")
	mustRefuseInit(c)

	c.restart("master1")
	c.mustServeThroughEachMaster(threeMasters...)
}
