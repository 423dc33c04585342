package accidents

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Three machines. The first is down for a while. Then power is cut, the second is put back to a snapshot of that age, and the third stays off.
func TestBugMostDomainsKnowNoBetter(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := mostDomainsWillKnowNoBetter(t)
	c.rollBack("master2", "store2")
	c.without("master3", "store3")
	mastersBugNeverWrong(c, 25*time.Second)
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
	mastersBugNeverWrong(c, 25*time.Second)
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
	mastersBugNeverWrong(c, timeout)
	mustSay(c, "given up with 'tern forget-store'", "status")
}

// The same, but the third storage node starts on an empty folder, whose lease must not end the copy's doubt.
func TestBugAnEmptyFolderEndsTheDoubtOfACopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := masterWillWakeBesideACopy(t)
	c.unmount("store3")
	c.signal(syscall.SIGCONT, "master1")
	mastersBugNeverWrong(c, timeout)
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
	mastersBugNeverWrong(c, timeout)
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
