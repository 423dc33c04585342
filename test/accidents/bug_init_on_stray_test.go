package accidents

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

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
