package accidents

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// mustLog waits until a node's log has some words.
func mustLog(c *cluster, node, words string) {
	c.t.Helper()
	c.must(fmt.Sprintf("%s logging %q", node, words), c.within(timeout, func() error {
		if !strings.Contains(c.log(node), words) {
			return errors.New("it has not")
		}
		return nil
	}))
}

func mustRun(c *cluster, nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		if !c.running(node) {
			c.t.Fatalf("%s has exited", node)
		}
	}
}

// An operator replaces one master's etcd folder with a copy of another's. It boots first.
func TestMasterWithACopyOfAnothersEtcd(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.powerCut()
	etcd := filepath.Join(c.dir("master1"), "etcd")
	testkit.Check(t, os.RemoveAll(etcd))
	c.copyDir(filepath.Join(c.dir("master2"), "etcd"), etcd)
	c.start("master1")
	mustLog(c, "master1", "copy of another master's")
	c.mustServeThroughEachMaster(threeMasters...)

	c.crash("master2") // So master1 must have a vote of its own.
	c.without("master2")
	c.useMasters("master1", "master3")
	c.mustServe()
}

// An operator recovers one master's folder, thinks again, and goes on with the other two. Later all three boot.
func TestAbandonedRecoveryBootsWithTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master1")
	c.must("recovering", c.tern("recover-master", c.dir("master1")))
	c.fill("u")
	c.powerCut()

	c.start("master2")
	mustLog(c, "master2", "no quorum")
	c.start("master1")
	c.wait(3 * time.Second)
	c.start("master3", "store1", "store2", "store3", "server1")
	mustRun(c, threeMasters...)
	for _, master := range threeMasters { // Nothing restarts a master here.
		c.useMasters(master)
		c.must("serving through "+master, c.within(timeout, c.verifyTables))
	}
	mustRun(c, threeMasters...)
}

// A master is restarted while its disk is full. The test needs the right to mount one.
func TestMasterRestartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	disk := t.TempDir()
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() {
		c.signal(syscall.SIGKILL, "master1")
		<-c.processes["master1"].exited
		testkit.Check(t, exec.Command("umount", disk).Run())
	})
	c.fill("t")
	c.stop("master1")
	c.copyDir(c.dir("master1"), filepath.Join(disk, "master1"))
	c.flags["master1"] = append(c.flags["master1"], "--dir", filepath.Join(disk, "master1"))
	filler := filepath.Join(disk, "filler")
	_ = exec.Command("cp", "--sparse=never", "/dev/zero", filler).Run() // It fails once the disk is full.

	c.start("master1")
	mustLog(c, "master1", "is full")
	c.useMasters("master1")
	mustSay(c, "is full", "status", "--timeout", "2s")
	testkit.Check(t, os.Remove(filler))
	c.must("serving through master1, with no restart", c.within(timeout, c.verifyTables))
}
