package accidents

import (
	"os"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The machines of the stores and the server lose power. Two stores start before their disks are mounted. The disks are
// then mounted over the empty folders, as a slow mount unit or an operator would do it, and the server boots. Last, the two
// stores are restarted on their own disks. To a running store, renaming the folders is just what a mount is.
func TestBugLateMountMakesAGoodDiskOld(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.wait(2 * time.Second)
	c.crash("store1", "store2", "store3", "server1")
	late := []string{"store1", "store2"}
	c.unmount(late...)
	c.supervise(8*time.Second, threeStores...)
	for _, node := range late {
		c.must("hiding the empty folder", os.Rename(c.dir(node), c.dir(node)+".hidden"))
		c.must("mounting the disk", os.Rename(c.unmountedDir(node), c.dir(node)))
	}
	c.supervise(4*time.Second, c.members...)
	c.restart(late...)
	c.mustSurvive()
}
