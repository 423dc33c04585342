package accidents

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// B83: a master's disk fills while it runs, and nothing restarts it. The test needs the right to mount one.
func TestBugMasterExitsIfItsDiskFills(t *testing.T) {
	testkit.Slow(t)
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters)})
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
		c.mustServe()
		c.must("starting master1", c.within(timeout, func() error { return mastersBugHealthy(c, "master1") }))

		filler := filepath.Join(disk, "filler")
		_ = exec.Command("cp", "--sparse=never", "/dev/zero", filler).Run() // It fails once the disk is full.
		store, err := etcd.Dial([]string{c.addr("master1", "--etcd-listen")}, nil)
		testkit.Check(t, err)
		defer store.Close()
		for !strings.Contains(c.log("master1"), "is full") { // The database has 16 MB to spare.
			_, _ = store.Txn(c.ctx, nil, kv.Op{Key: "/filler", Value: make([]byte, 1<<20)})
			c.wait(10 * time.Millisecond)
		}
		c.wait(5 * time.Second)
		testkit.Check(t, os.Remove(filler))
		if !c.running("master1") {
			t.Fatal("master1 has exited")
		}
		c.useMasters("master1")
		c.must("serving through master1, with no restart", c.within(timeout, c.verifyTables))
	})
}

// The only server is frozen while its master is replaced by another, at new addresses. It knows only the old ones.
func TestBugNodeThatMissedTheReplacementOfAllMastersIsStranded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := replaceMasterWithout(t, "server1")
	c.signal(syscall.SIGCONT, "server1")
	c.must("serving through the server that was frozen", c.within(30*time.Second, c.verifyTables))
}

// The same for a storage node, and the new master has since begun another timeline. With a second node off, nothing is served without the first.
func TestBugStoreThatMissedTheReplacementOfAllMastersIsStranded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := replaceMasterWithout(t, "store1")
	c.restart("master2")
	c.must("serving after the restart", c.within(timeout, c.verifyWritable))
	c.signal(syscall.SIGCONT, "store1")
	c.must("hearing from the node that was frozen", c.within(30*time.Second, c.check))
	c.crash("store2")
	c.must("writing to it", c.within(30*time.Second, c.verifyWritable))
}

// replaceMasterWithout leaves a node frozen.
func replaceMasterWithout(t *testing.T, frozen string) *cluster {
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, frozen)
	replaceMaster(c)
	c.wait(8 * time.Second) // Its lease runs out.
	return c
}

// No node is cut off. The only master is removed as soon as its successor has joined.
func TestBugRemovingTheLeaderAtOnceStrandsEveryNode(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	replaceMaster(c)
	c.must("making a table", c.within(20*time.Second, func() error {
		c.serial++
		return c.tern("table", "create", rowKey(c.serial), "f", "--timeout", "5s")
	}))
	c.must("a write", c.within(20*time.Second, c.verifyWritable))
}

func replaceMaster(c *cluster) {
	c.flags["master2"] = []string{"--join", "--peers", c.peers("master1", "master2")}
	c.members = append(c.members, "master2")
	c.start("master2")
	c.must("joining", c.within(timeout, func() error { return mastersBugHealthy(c, "master2") }))
	c.useMasters("master1", "master2")
	c.must("removing master1", c.within(timeout, func() error { return c.tern("remove-master", "master1") }))
	c.without("master1")
	c.crash("master1")
	c.useMasters("master2")
}
