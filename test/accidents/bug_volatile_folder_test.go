package accidents

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
)

// B3. A rollout leaves out a storage node's volume, so its folder is the container's own. Once refilled, that would be the node's disk.
func TestBugAFolderThatGoesWithItsContainerReplacesADisk(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	volatile, err := os.MkdirTemp("/dev/shm", "tern")
	if err != nil {
		t.Skip("there is no folder in memory:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(volatile) })
	if !disk.Volatile(volatile) || disk.Volatile(os.TempDir()) {
		t.Skip("this needs one folder in memory and one on a disk")
	}
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1")
	c.unmount("store1")
	testkit.Check(t, os.Symlink(volatile, c.dir("store1")))
	c.launch("store1")
	c.awaitExit("store1")
	if said := c.log("store1"); !strings.Contains(said, "mount its disk") {
		t.Errorf("the node has not said why it stops:\n%s", said)
	}
	c.remount("store1")
	c.mustServe()
}

// A rollout stops each node with SIGTERM, and starts it on a folder that is on a real disk, but is not its own.
func TestBugARolloutToOtherFoldersGetsPastItsFirstNode(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1")
	c.unmount("store1")
	c.start("store1")
	c.mustServe()
	c.stop("store2")
	c.unmount("store2")
	c.launch("store2")
	mustSay(c, "run tern forget-disk store1", "status")
	c.must("confirming", c.tern("forget-disk", "store1"))
	c.mustServe()
}

// A rollout kills each node, and starts it with another --dir.
func TestBugKilledNodesWithAnotherDirGetPastTheFirst(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.crash("store1")
	c.launch("store1", "--dir", c.dir("wrong1"))
	c.must("admitting the first node", c.within(patience, func() error {
		if said := c.log("store1"); !strings.Contains(said, "has lost its folder") {
			return errors.New(said)
		}
		return nil
	}))
	c.mustServe()
	c.crash("store2")
	c.launch("store2", "--dir", c.dir("wrong2"))
	mustSay(c, "If the new folder of store1 is meant", "status")
	c.must("confirming", c.tern("forget-disk", "store1"))
	c.mustServe()
}
