package accidents

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
	disk := moveMasterToASmallDisk(t, c)
	filler := filepath.Join(disk, "filler")
	_ = exec.Command("cp", "--sparse=never", "/dev/zero", filler).Run() // It fails once the disk is full.

	c.start("master1")
	mustLog(c, "master1", "is full")
	c.useMasters("master1")
	mustSay(c, "is full", "status", "--timeout", "2s")
	testkit.Check(t, os.Remove(filler))
	c.must("serving through master1, with no restart", c.within(timeout, c.verifyTables))
}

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

// Three machines. The first is down for a while. Then power is cut, the second is put back to a snapshot of that age, and the third stays off.
func TestBugMostDomainsKnowNoBetter(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := mostDomainsWillKnowNoBetter(t)
	c.rollBack("master2", "store2")
	c.without("master3", "store3")
	mustNeverBeWrong(c, 25*time.Second)
	mustSay(c, "folder is a copy", "status", "--timeout", "1s")
}

// The same with a snapshot of a whole disk, whose files keep their times of birth. The records show that the first machine was down.
func TestBugMostDomainsKnowNoBetterAfterADiskIsPutBack(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := mostDomainsWillKnowNoBetter(t)
	c.rollBack("master2")
	rollBackInPlace(c, "store2")
	c.without("master3", "store3")
	mustNeverBeWrong(c, 25*time.Second)
	mustSay(c, "these have not: store3", "status", "--timeout", "1s")
}

// The limit of B44. The first machine fails just as the second's disk is snapshotted, which is later rolled back in place. These two disks are
// those of a plain power cut, so they serve without the third machine. When that returns it stays out, and nothing more is deleted.
func TestADiskThatIsRolledBackInPlaceIsFoundOutWhenTheThirdMachineReturns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master1") // So that no lease ends before the snapshot.
	c.crash("store1")
	c.snapshot("master1", "store2")
	before, backups := maps.Clone(c.acked), maps.Clone(c.backups)
	c.fill("u")
	c.powerCut()
	rollBackInPlace(c, "store2")
	c.rollBack("master1")
	c.acked, c.backups = before, backups
	c.without("store3")
	c.mustServe()
	c.start("store3")
	mustSay(c, "store3 at "+c.addr("store3", "--listen")+" has seen", "status")
	mustSay(c, "confirm-recovery", "status")
}

// rollBackInPlace is rollBack as by a snapshot of a storage node's disk, which keeps times of birth.
func rollBackInPlace(c *cluster, store string) {
	c.t.Helper()
	kept := filepath.Join(c.root, "seen")
	testkit.Check(c.t, os.Rename(seenFile(c, store), kept))
	c.rollBack(store)
	testkit.Check(c.t, os.Rename(kept, seenFile(c, store)))
}

// B44. A node on a moved folder runs, so to start it again or to forget it is bad advice. It is the node that is off that must be forgotten.
func TestTheStatusSaysWhyAMovedStoreWaits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.createTable("t", "f")
	c.write("t", 1)
	c.crash("store1", "store3")
	c.without("store3")
	c.snapshot("store1")
	c.rollBack("store1")
	c.start("store1")
	mustSay(c, "store1 is down: it holds its lease, but does not serve, since the folder of store1 is a copy", "status")
	c.must("forgetting the node that is off", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
	c.mustServe()
}

// The first machine is frozen. An outside etcd and the second storage node are later put back to that moment, and the third stays off.
// The master that wakes proposes no timeline. It declares the third lost, which must not end the copy's doubt.
func TestBugAMasterThatWakesGivesUpTheDomainThatKnowsBetter(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := masterWillWakeBesideACopy(t)
	c.without("store3")
	c.signal(syscall.SIGCONT, "master1")
	mustNeverBeWrong(c, timeout)
	mustSay(c, "given up with 'tern forget-store'", "status")
}

// The same, but the third storage node starts on an empty folder, whose lease must not end the copy's doubt.
func TestBugAnEmptyFolderEndsTheDoubtOfACopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := masterWillWakeBesideACopy(t)
	c.unmount("store3")
	c.signal(syscall.SIGCONT, "master1")
	mustNeverBeWrong(c, timeout)
	mustSay(c, "forget-disk store3", "status")
}

// The same, but a spare node could take the third's place.
func TestASpareNodeDoesNotEndTheDoubtOfACopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := masterWillWakeBesideACopy(t)
	c.without("store3")
	c.members = append(c.members, "store4")
	c.signal(syscall.SIGCONT, "master1")
	mustNeverBeWrong(c, timeout)
	mustSay(c, "start store3, or run tern forget-store", "status", "--all")
}

func masterWillWakeBesideACopy(t *testing.T) *cluster {
	c := newRig(t, "")
	stopEtcd := startOutsideEtcd(c)
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.flags["master1"] = []string{"--etcd", c.addr("master1", "--etcd-listen"), "--lost-after", "10s"}
	c.flags["master2"] = c.flags["master1"]
	c.start(c.members...)
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init") }))
	c.must("starting the cluster", c.within(timeout, c.check))

	c.signal(syscall.SIGSTOP, "master1")
	c.crash("store1")
	stopEtcd()
	c.snapshot("etcd", "store2")
	stopEtcd = startOutsideEtcd(c)
	c.start("master2")
	c.useMasters("master2")
	c.must("recovering", c.within(timeout, func() error { return c.tern("table", "list") }))
	c.createTable("t", "f")
	c.write("t", 1)
	c.crash("master2", "store2", "store3", "server1")
	stopEtcd()

	c.rollBack("etcd", "store2")
	startOutsideEtcd(c)
	c.useMasters("master1")
	return c
}

// seenFile returns the empty file whose name says what a storage node has seen.
func seenFile(c *cluster, store string) string {
	c.t.Helper()
	found, err := filepath.Glob(filepath.Join(c.dir(store), "data", "seen.*"))
	if err != nil || len(found) != 1 {
		c.t.Fatalf("%s has %v: %v", store, found, err)
	}
	return found[0]
}

func mostDomainsWillKnowNoBetter(t *testing.T) *cluster {
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master1", "store1")
	c.wait(8 * time.Second)
	c.snapshot("master2", "store2")
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	return c
}

// moveMasterToASmallDisk fills a table, stops master1, and moves its folder to a new file system of 400 MB.
func moveMasterToASmallDisk(t *testing.T, c *cluster) string {
	disk := t.TempDir()
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() {
		c.signal(syscall.SIGKILL, "master1")
		<-c.processes["master1"].Done
		testkit.Check(t, exec.Command("umount", disk).Run())
	})
	c.fill("t")
	c.stop("master1")
	c.copyDir(c.dir("master1"), filepath.Join(disk, "master1"))
	c.flags["master1"] = append(c.flags["master1"], "--dir", filepath.Join(disk, "master1"))
	return disk
}
