package accidents

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// One storage node is refilled but unconfirmed, and another is down. etcd and the leader run throughout.
func TestBugAStandbyMasterThatStartsStopsTheCluster(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newRig(t, "")
	startOutsideEtcd(c)
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.flags["master1"] = []string{"--etcd", c.addr("master1", "--etcd-listen")}
	c.start(c.members...)
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init") }))
	c.must("starting the cluster", c.within(timeout, c.check))
	c.fill("t")
	c.stop("store2")
	c.wipe("store2")
	c.start("store2")
	c.must("starting on an empty folder", c.within(timeout, func() error { return checkHealth(c, "store2") }))
	c.must("refilling it", c.within(timeout, c.check))
	c.crash("store3")
	c.wait(8 * time.Second)
	c.must("a scan before the standby starts", c.scans("t"))

	c.launch("master2", c.flags["master1"]...)
	c.wait(10 * time.Second)
	if err := c.scans("t"); err != nil {
		t.Errorf("every scan has failed for %v: %v", timeout, err)
	}
}

// B303.
func TestBugOneOfTwoMastersThatJoinTogetherExits(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	joining := threeMasters[1:]
	c.signal(syscall.SIGSTOP, "master1") // That lines the two up.
	for _, node := range joining {
		c.launch(node, "--peers", c.peers(threeMasters...), "--join")
	}
	c.wait(time.Second / 2)
	c.signal(syscall.SIGCONT, "master1")
	c.must("joining", c.within(timeout, func() error {
		for _, node := range joining {
			if !c.running(node) && strings.Contains(c.log(node), "member count is unequal") {
				t.Errorf("%s has exited, since the other's addition outdated its list of members", node)
				return nil
			}
		}
		return checkHealth(c, joining...)
	}))
}

// The log moves to storage nodes that joined after its server started. Then the master's records are lost.
func TestBugARecoveryTakesAddedStoresForWiped(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.createTable("t", "f")
	c.write("t", 1)
	added := numbered("store", 7)[3:]
	c.start(added...)
	c.must("adding stores", c.within(timeout, func() error { return checkHealth(c, added...) }))
	c.wait(3 * time.Second)
	for _, node := range threeStores {
		c.stop(node)
		c.wait(time.Second)
	}
	c.must("a write", c.within(timeout, func() error { return c.put(probeLimit, "t") }))
	c.crash("master1")
	testkit.Check(t, os.RemoveAll(filepath.Join(c.dir("master1"), "etcd")))
	c.start(threeStores...)
	c.must("recovering", c.command(c.ctx, "recover-master", "--accept-loss", c.dir("master1")).Run())
	c.start("master1")
	err := c.scans("t")
	if status, _ := c.run(commandLimit, nil, "status", "--json"); err != nil && strings.Contains(string(status), "empty or old") {
		t.Errorf("the status calls whole disks empty or old, and a scan got: %v", err)
		return
	}
	c.must("a scan", err)
}

func TestBugTheFolderOfTheMasterThatStoppedFirstDoesNotRecover(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.wait(3 * time.Second)
	status, err := connectClient(c).Status(c.ctx)
	c.must("asking who leads", err)
	for _, node := range append([]string{status.Leader}, threeMasters...) {
		c.stop(node)
		c.wait(2 * time.Second)
	}
	c.must("recovering", c.command(c.ctx, "recover-master", c.dir(status.Leader)).Run())
	c.start(status.Leader)
	c.must("a scan", c.scans("t"))
}
