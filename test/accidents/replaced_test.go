package accidents

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The only master hangs. A copy of its disk replaces it at other addresses, and a table is created. Then it wakes.
func TestLoneMasterWakesAfterItWasReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master1")
	c.copyDir(c.dir("master1"), c.dir("master2"))
	c.without("master1")
	c.members = append(c.members, "master2")
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.crash("store1", "store2", "store3", "server1")
	c.mustServe()
	c.fill("u")

	// These calls wait at the master's port, and are the first thing that it sees.
	c.useMasters("master1")
	var asking sync.WaitGroup
	for command, right := range map[string]string{"scan u": rowKey(c.serial), "table list": "\nu ", "backup list": "u-backup"} {
		asking.Go(func() {
			out, err := c.run(probeLimit, nil, strings.Fields(command+" --timeout 4s")...)
			if err == nil && !strings.Contains(string(out), right) || err != nil && strings.Contains(err.Error(), "no table") {
				t.Errorf("the master that was replaced answered tern %s with: %s%v", command, out, err)
			}
		})
	}
	c.wait(time.Second)
	c.signal(syscall.SIGCONT, "master1")
	asking.Wait()
	mustSay(c, "must vouch", "table", "list", "--timeout", "2s")
	mustSay(c, "out of date", "status")

	c.useMasters("master1", "master2")
	for range 8 { // Each client asks the two in a random order.
		c.must("a read by a client that knows both masters", c.verifyTable("u", c.acked["u"]))
	}
	c.crash("master1")
	c.mustSurvive()
}

// B44. The same, while two storage nodes are on wrong folders. Then they go back to their own, which know only the master that hung.
func TestFoldersThatNodesGoBackToDoNotVouchForAReplacedMaster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	for _, store := range threeStores[:2] {
		c.crash(store)
		c.unmount(store)
		c.start(store)
		mustSay(c, "forget-disk "+store, "status")
		c.must("the refill", c.within(timeout, c.check))
	}
	members := c.members
	c.signal(syscall.SIGSTOP, "master1")
	c.copyDir(c.dir("master1"), c.dir("master2"))
	c.members = slices.Concat([]string{"master2", "server1"}, threeStores)
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.crash("store1", "store2", "store3", "server1")
	c.mustServe()
	c.fill("u")

	c.crash(c.members...)
	c.remount(threeStores[:2]...)
	c.members = members
	c.without("store3")
	c.useMasters("master1")
	c.signal(syscall.SIGCONT, "master1")
	mastersBugNeverWrong(c, 10*time.Second)
	mustSay(c, "these have not: store3", "status", "--timeout", "1s")
	c.must("giving the third node up", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
}
