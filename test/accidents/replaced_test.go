package accidents

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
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
	mustNeverBeWrong(c, 10*time.Second)
	mustSay(c, "these have not: store3", "status", "--timeout", "1s")
	c.must("giving the third node up", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
}

// The only master hangs just after tern init, before any storage node has run. A copy of its disk replaces it. Then it wakes.
func TestBugReplacedMasterWithoutStoresDeniesTables(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := replaceTheMasterBeforeAnyStore(t)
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

// B35. The only master hangs just after tern init, and a copy of its disk replaces it. Then it wakes, and a client knows both.
func TestBugReplacedMasterWithoutStoresTakesSettings(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := replaceTheMasterBeforeAnyStore(t)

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
		return checkHealth(c, "master4")
	}))
}

// A dead master is removed, and tern remove-master says to take it out of --peers. Power is cut before its replacement is there.
func TestBugMastersRefuseThePeersThatRemoveMasterAsksFor(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master3")
	c.without("master3")
	c.useMasters("master1", "master2")
	mustSay(c, "Removed master3", "remove-master", "master3")
	for _, master := range []string{"master1", "master2"} {
		c.flags[master] = []string{"--peers", c.peers("master1", "master2")}
	}
	c.mustSurvive()
}

// replaceTheMasterBeforeAnyStore freezes master1 just after the founding, and starts the cluster with master2 on a copy of its folder.
func replaceTheMasterBeforeAnyStore(t *testing.T) *cluster {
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
	return c
}
