package accidents

// In these, storage nodes start on other folders: wrong ones, new ones, and copies of their own.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// mustNeedNobody waits until the status asks for no person.
func mustNeedNobody(c *cluster) {
	c.t.Helper()
	mustSay(c, "Nothing needs a person", "status")
}

// B3. Under load, a rollout gives each node a wrong folder, and waits for its refill. It is undone on all at once, and its folders are thrown away.
func TestARolloutToWrongFoldersLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	load := c.startLoad("load")
	for i, store := range threeStores {
		if i == 1 {
			c.stop(store)
		} else {
			c.crash(store)
		}
		c.unmount(store)
		c.start(store)
		mustSay(c, "forget-disk "+store, "status")
		if i < 2 {
			c.must("the refill", c.within(timeout, c.check))
			load.mustProgress()
			c.must("a flush", c.tern("flush", "load"))
		}
	}
	if c.put(5*time.Second, "t") == nil {
		t.Error("three wrong folders have acknowledged a write")
	}
	c.crash(threeStores...)
	c.remount(threeStores...)
	c.mustServe()
	load.mustProgress()
	load.stop()
	c.mustSurvive()
	mustNeedNobody(c)
}

// B213, B466. The second wrong folder is in the very place of the right one.
func TestBugWrongFoldersConfirmThemselves(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1")
	c.launch("store1", "--dir", t.TempDir())
	mustSay(c, "forget-disk store1", "status")
	c.must("the refill", c.within(timeout, c.check))
	c.crash("store2")
	c.unmount("store2")
	c.start("store2")
	mustSay(c, "forget-disk store2", "status")
	c.must("the refill", c.within(timeout, c.check))
	c.write("t", 10)
	c.crash("store1", "store2")
	c.remount("store2")
	c.mustServe()
	if strings.Contains(c.log("master1"), "confirmed a storage node's") {
		t.Error("a wrong folder has been confirmed")
	}
	mustNeedNobody(c)
}

// The script is tern check --wait 1h && tern forget-disk NAME.
func TestAScriptReplacesEveryDiskUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	load := c.startLoad("load")
	for _, store := range threeStores {
		c.crash(store)
		c.wipe(store)
		c.start(store)
		c.must("the refill", c.within(timeout, c.check))
		c.must("confirming "+store, c.tern("forget-disk", store))
		load.mustProgress()
	}
	load.stop()
	c.mustSurvive()
	mustNeedNobody(c)
}

// B159. The folders are copied while the cluster serves, and again once it has stopped, by a program that deletes nothing.
func TestFoldersThatAreCopiedInTwoPassesNeedNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot(threeStores...)
	c.wait(2 * time.Second)
	c.fill("u")
	c.wait(2 * time.Second)
	c.stop("server1")
	c.stop(threeStores...)
	c.stop("master1")
	for _, store := range threeStores {
		c.copyDir(c.dir(store)+"/.", c.snapshotDir(store))
	}
	c.rollBack(threeStores...)
	c.mustServe()
	mustNeedNobody(c)
	c.mustSurvive()
}

// The server and its clients run on, while the master restarts on its own folder and all storage nodes on copies.
func TestCopiedStorageFoldersUnderTheSameMastersNeedNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	load := c.startLoad("load")
	c.crash("master1", "store1", "store2", "store3")
	c.snapshot(threeStores...)
	c.rollBack(threeStores...)
	c.start("master1", "store1", "store2", "store3")
	load.mustProgress()
	mustRun(c, "server1")
	load.stop()
	mustNeedNobody(c)
	c.mustSurvive()
}

// B160. A node on a copy of its folder is healthy only when it serves, and until then no other is safe to stop.
func TestAMovedStoreIsHealthyOnlyWhenItServes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.stop("store1", "store3")
	c.snapshot("store1")
	c.rollBack("store1")
	c.start("store1")
	mustSay(c, "the folder of store1 is a copy", "status")
	if checkHealth(c, "store1") == nil {
		t.Error("a node that refuses every call is healthy")
	}
	mustSay(c, "store1 is down", "safe-to-stop", "store2")
	c.start("store3")

	for _, store := range []string{"store2", "store3"} {
		_, err := c.run(timeout, nil, "safe-to-stop", store, "--wait", "50s")
		c.must("waiting for the others", err)
		c.stop(store)
		c.write("t", 1)
		c.snapshot(store)
		c.rollBack(store)
		c.start(store)
		c.must(fmt.Sprint(store, " being healthy"), c.within(timeout, func() error { return checkHealth(c, store) }))
		if out, err := c.run(probeLimit, nil, "status"); err != nil || strings.Contains(string(out), "is a copy") {
			t.Errorf("%s is healthy, and the status says: %s (%v)", store, out, err)
		}
	}
	c.mustSurvive()
}

// The same volumes are mounted elsewhere, and the nodes have new addresses.
func TestTheSameFoldersAtNewAddressesNeedNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.powerCut()
	for _, node := range append([]string{"master1"}, threeStores...) {
		testkit.Check(t, os.Rename(c.dir(node), c.dir(node)+".elsewhere"))
		c.flags[node] = append(c.flags[node], "--dir", c.dir(node)+".elsewhere")
		delete(c.addrs, [2]string{node, "--listen"})
	}
	c.useMasters("master1")
	c.mustSurvive()
	mustNeedNobody(c)
}

func TestTheFlagThatConfirmedFoldersIsRefused(t *testing.T) {
	t.Parallel()
	err := newCluster(t, setup{}).tern("store", "--replaceable-disks")
	if err == nil || !strings.Contains(err.Error(), "tern forget-disk NAME") {
		t.Errorf("the node says %v", err)
	}
}

// B670, B770. Of four storage nodes under load, one repairs its notes. Two then run on wrong folders, which are thrown away at a power cut.
func TestFaultsOfWitnessesUnderLoadNeedNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{domains: []string{"a", "b", "c", "d"}})
	c.fill("t")
	load := c.startLoad("load")
	c.crash("store4")
	notes := filepath.Join(c.dir("store4"), "data", "witness.900.notes")
	c.must("damaging the notes", os.WriteFile(notes, []byte("damaged"), 0o600))
	c.start("store4")
	c.must("their repair", c.within(timeout, func() error {
		if _, err := os.Stat(notes); err == nil {
			return fmt.Errorf("%s is still there", notes)
		}
		return c.check()
	}))
	for _, store := range []string{"store1", "store2"} {
		c.crash(store)
		c.unmount(store)
		c.start(store)
		mustSay(c, "forget-disk "+store, "status")
		c.must("the refill", c.within(timeout, c.check))
		load.mustProgress()
	}
	c.powerCut()
	c.remount("store1", "store2")
	c.mustServe()
	load.mustProgress()
	load.stop()
	c.mustSurvive()
	mustNeedNobody(c)
	if strings.Contains(c.log("master1"), "confirmed a storage node's") {
		t.Error("a folder had to be confirmed")
	}
}
