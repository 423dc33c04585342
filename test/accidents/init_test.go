package accidents

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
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

// Power is cut during tern init, when one master of three has begun its log and the others have not. Nothing has been founded.
func TestBugInitThatWasCutShortCannotBeRepeated(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newRig(t, "")
	c.members = slices.Concat(threeMasters, threeStores, []string{"server1"})
	announceMasters(c)
	c.start(threeMasters...)
	for _, master := range threeMasters {
		mustLog(c, master, "is empty") // From now on each looks for an order about twice a second.
	}
	c.wait(2 * time.Second)
	c.spawn("init", slices.Concat(c.locator, []string{"init"})...)
	hasLog := func(master string) bool {
		_, err := os.Stat(filepath.Join(c.dir(master), "etcd", "member", "wal"))
		return err == nil
	}
	for !slices.ContainsFunc(threeMasters, hasLog) {
		c.wait(time.Millisecond)
	}
	c.signal(syscall.SIGSTOP, threeMasters...)
	c.powerCut()
	t.Logf("these have begun their logs: %v", slices.DeleteFunc(slices.Clone(threeMasters), func(m string) bool { return !hasLog(m) }))

	c.start(c.members...)
	c.must("founding the cluster again", c.within(30*time.Second, func() error { return c.tern("init") }))
	c.must("starting the cluster", c.within(timeout, c.check))
}

// After a power cut one master of three boots with an empty folder and no --peers, and an operator runs tern init on it before
// the storage nodes are up. Whether or not that succeeds, no client may then be told that its table does not exist.
func TestBugInitOnAStrayMasterWhileStoresAreOff(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	initOnAStray(t, "--without-stores")
}

// The same, but the founding still waits for storage nodes when the real masters start.
func TestBugInitThatWaitsOnAStrayMasterStopsNobody(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	initOnAStray(t, "--timeout=5s")
}

func initOnAStray(t *testing.T, flag string) {
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.powerCut()
	c.wipe("master1")
	c.flags["master1"] = nil
	c.start("master1")
	c.useMasters("master1")
	t.Logf("tern init returned %v", c.tern("init", flag))
	c.start("server1")
	c.wait(3 * time.Second)

	c.useMasters("master2", "master3")
	if err := c.serves(); err != nil {
		t.Errorf("the two real masters and all storage nodes run, but: %v", err)
	}
	c.useMasters(threeMasters...)
	for range 8 { // A client asks its masters in a random order.
		c.mustNotAnswerWrongly()
	}
}

// That tern init should fail, since the master's addresses belong to a cluster that has data.
func TestBugInitSucceedsOnAStrayMaster(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.powerCut()
	c.wipe("master1")
	c.flags["master1"] = nil
	c.start("master1")
	c.useMasters("master1")
	if c.within(10*time.Second, func() error { return c.tern("init") }) == nil {
		t.Error("tern init has founded a second cluster")
	}
}

// An init that has given up for lack of storage nodes can be repeated without them.
func TestInitCanBeRepeatedWithoutStores(t *testing.T) {
	t.Parallel()
	c := newRig(t, "")
	c.useMasters("master1")
	c.start("master1")
	c.must("waiting for storage nodes", c.within(timeout, func() error {
		err := c.tern("init", "--timeout=2s")
		if err != nil && strings.Contains(err.Error(), "three storage nodes") {
			return nil
		}
		return errors.Join(errors.New("tern init did not ask for storage nodes"), err)
	}))
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init", "--without-stores") }))
}
