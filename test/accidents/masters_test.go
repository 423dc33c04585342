package accidents

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// The only master boots once without its disk. The other nodes keep running.
func TestLoneMasterEmpty(t *testing.T) {
	t.Parallel()
	loneMasterEmpty(newCluster(t, setup{}))
}

func TestLoneMasterEmptyWitnessed(t *testing.T) {
	t.Parallel()
	loneMasterEmpty(newCluster(t, setup{witnesses: true}))
}

func loneMasterEmpty(c *cluster) {
	c.fillAcrossRestart()
	c.stop("master1")
	c.unmount("master1")
	c.supervise(26*time.Second, c.members...)
	c.crash("master1")
	c.remount("master1")
	c.mustSurvive()
}

// The machine with the only master and the server boots once from an old snapshot. The stores keep running.
func TestLoneMasterOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("master1")
	c.fill("u")
	c.crash("master1", "server1")
	c.unmount("master1")
	c.rollBack("master1")
	c.supervise(30*time.Second, c.members...)
	c.crash("master1")
	c.remount("master1")
	c.mustSurvive()
}

// After a power cut the only master boots from an old snapshot, before any store can tell it so.
func TestLoneMasterOldBootsFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{witnesses: true})
	c.fill("t")
	c.snapshot("master1")
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	c.unmount("master1")
	c.rollBack("master1")
	c.supervise(4*time.Second, "master1")
	c.supervise(30*time.Second, c.members...)
	c.powerCut()
	c.remount("master1")
	c.mustSurvive()
}

// Somebody tries out a backup of the only master's folder at other addresses, beside the running cluster.
func TestMasterCopyStarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masterFlags: []string{"--collect-every", "2s"}})
	c.fill("t")
	c.snapshot("master1")
	c.restart("server1")
	c.fill("u")
	c.launch("master2", "--name", "master1", "--dir", c.snapshotDir("master1"), "--collect-every", "2s")
	c.wait(15 * time.Second)
	c.crash("master2")
	c.mustSurvive()
}

// One master of three starts with an empty folder and no --peers. The other two are a
// majority, so the cluster must also serve while it runs.
func TestMasterEmptyWithoutPeers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 4})
	c.fill("t")
	c.crash("master3")
	c.wipe("master3")
	c.wait(8 * time.Second)
	c.launch("master3")
	c.wait(10 * time.Second)
	c.useMasters("master1", "master2")
	for _, table := range numbered("u", 8) {
		c.must("creating a table beside the stray master", c.tern("table", "create", table, "f"))
		c.write(table, 1)
		c.must("a flush beside the stray master", c.tern("flush", table))
		c.must("a read beside the stray master", c.verifyTables())
		c.wait(2 * time.Second)
	}
	c.crash("master3")
	c.wipe("master3")
	c.mustSurvive()
}

// After a power cut, a master with an old disk and one that has missed writes are a
// majority. The only master that has everything boots last.
func TestMasterOldAndMasterBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.snapshot("master1")
	c.crash("master3")
	c.wait(8 * time.Second)
	c.fill("u")
	c.powerCut()
	c.rollBack("master1")
	c.supervise(12*time.Second, "master1", "master3", "store1", "store2", "store3", "server1")
	c.supervise(10*time.Second, c.members...)
	c.mustSurvive()
}

// B172. The two lack only revisions that no storage node has seen. So they serve, and the third gives those up.
func TestAMasterGivesUpRevisionsThatNothingRestsOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.wait(4 * time.Second)
	stores := []string{"store1", "store2", "store3"}
	c.crash("server1")
	c.snapshot("master1")
	c.signal(syscall.SIGSTOP, stores...)
	c.wait(2 * time.Second)
	c.crash("master3")
	c.wait(10 * time.Second)
	c.crash("master1", "master2")
	c.rollBack("master1")
	c.signal(syscall.SIGCONT, stores...)
	c.supervise(12*time.Second, "master1", "master3", "server1")
	c.mustServeThroughEachMaster("master1", "master3")
	c.start("master2")
	c.mustServeThroughEachMaster("master2")
	c.mustSurvive()
}

// TestMasterOldAndMasterBehind with a new disk in place of the old one. One disk is lost, and nobody makes a mistake.
func TestMasterWipedAndMasterBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master3")
	c.wait(8 * time.Second)
	c.fill("u")
	c.restart("server1")
	c.write("u", 1)
	c.powerCut()
	c.wipe("master1")
	c.start("master1")
	c.wait(2 * time.Second)
	c.supervise(12*time.Second, "master1", "master3", "store1", "store2", "store3", "server1")
	c.supervise(10*time.Second, c.members...)
	c.mustSurvive()
}

// Two masters of three lose their disks, the second after the first has had time to catch up.
func TestMasterWiped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	for _, master := range []string{"master1", "master2"} {
		c.crash(master)
		c.wipe(master)
		c.supervise(12*time.Second, master)
		c.mustServe()
	}
	c.mustSurvive()
}

// One master of three starts with the folder of another cluster's only master, which has the same name.
// It must refuse, and leave that folder fit for its own cluster.
func TestMasterWithAnotherClustersFolder(t *testing.T) {
	t.Parallel()
	other := newCluster(t, setup{})
	other.fill("o")
	other.powerCut()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master1")
	c.launch("master1", "--dir", other.dir("master1"), "--peers", c.peers(threeMasters...))
	c.must("refusing the folder", c.within(timeout, func() error {
		if c.running("master1") || !strings.Contains(c.log("master1"), "another cluster") {
			return errors.New("master1 has not exited with the reason")
		}
		return nil
	}))
	c.mustSurvive()
	c.powerCut()
	other.mustSurvive()
}

// An operator grows one master to three but forgets --join, and starts the two new ones
// while the first is stopped. The other nodes already know all three addresses.
func TestMastersAddedWithoutJoin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fillAcrossRestart()
	for _, node := range []string{"store1", "store2", "store3", "server1"} {
		c.flags[node] = []string{"--etcd", c.addrList("--etcd-listen", threeMasters...)}
		c.restart(node)
		c.wait(time.Second)
	}
	c.mustServe()
	peers := c.peers(threeMasters...)
	c.stop("master1")
	c.launch("master2", "--peers", peers)
	c.launch("master3", "--peers", peers)
	c.wait(10 * time.Second)
	c.launch("master1", "--peers", peers)
	c.wait(20 * time.Second)
	c.crash(threeMasters...)
	c.mustSurvive()
}

// All three masters start once with empty folders, as after a wrong --dir in their shared unit file.
func TestThreeMastersEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fillAcrossRestart()
	c.crash(threeMasters...)
	c.unmount(threeMasters...)
	c.supervise(30*time.Second, c.members...)
	c.crash(threeMasters...)
	c.remount(threeMasters...)
	c.mustSurvive()
}

// After a power cut all three masters boot once from snapshots of the same old moment.
func TestThreeMastersOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.snapshot(threeMasters...)
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	c.unmount(threeMasters...)
	c.rollBack(threeMasters...)
	c.supervise(30*time.Second, c.members...)
	c.powerCut()
	c.remount(threeMasters...)
	c.mustSurvive()
}

// All three masters keep their folders and get new addresses, which every node is told.
// Either the cluster serves, or each master soon says what is wrong. Then the old addresses return.
func TestThreeMastersNewAddresses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fillAcrossRestart()
	c.powerCut()
	oldAddrs := maps.Clone(c.addrs)
	oldPeers := strings.Split(c.addrList("--peer-listen", threeMasters...), ",")
	maps.DeleteFunc(c.addrs, func(key [2]string, _ string) bool { return roleOf(key[0]) == "master" })
	announceMasters(c)

	logged := map[string]int{}
	for _, master := range threeMasters {
		logged[master] = len(c.log(master))
	}
	c.supervise(14*time.Second, c.members...)
	silent := slices.DeleteFunc(slices.Clone(threeMasters), func(master string) bool {
		return explainsAddressChange(c.log(master)[logged[master]:], oldPeers)
	})
	c.mustNotAnswerWrongly()
	if len(silent) > 0 {
		c.must(fmt.Sprintf("%v did not explain the changed addresses, and serving at them", silent), c.serves())
	}

	c.powerCut()
	c.addrs = oldAddrs
	announceMasters(c)
	c.mustSurvive()
}

// announceMasters gives the three masters' present addresses to their peers and to client commands.
func announceMasters(c *cluster) {
	c.useMasters(threeMasters...)
	for _, master := range threeMasters {
		c.flags[master] = []string{"--peers", c.peers(threeMasters...)}
	}
}

// explainsAddressChange looks for a line that names both the flag to correct and an address that it had.
func explainsAddressChange(log string, oldPeers []string) bool {
	for line := range strings.Lines(log) {
		namesOld := slices.ContainsFunc(oldPeers, func(addr string) bool { return strings.Contains(line, addr) })
		if namesOld && strings.Contains(line, "--peer") {
			return true
		}
	}
	return false
}

// A master gets a new member ID whenever it catches up from the others. So the old master of
// TestMasterOldAndMasterBehind may not know the ID of the one that has everything.
func TestOldMasterKnowsOnlyOldMemberIDs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.snapshot("master1")
	c.restart("master2")
	c.mustServeThroughEachMaster(threeMasters...)
	c.crash("master3")
	c.wait(8 * time.Second)
	c.fill("u")
	c.powerCut()
	c.rollBack("master1")
	c.supervise(12*time.Second, "master1", "master3", "store1", "store2", "store3", "server1")
	c.mustServeThroughEachMaster(threeMasters...)
	c.mustSurvive()
}

// The only master boots first, from an image that was made before any store had registered.
func TestLoneMasterOlderThanItsStores(t *testing.T) {
	t.Parallel()
	c := newRig(t, "")
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.start("master1")
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init", "--without-stores") }))
	c.snapshot("master1")
	c.start(c.members...)
	c.must("starting the cluster", c.within(timeout, c.check))
	c.fill("t")
	c.powerCut()
	c.unmount("master1")
	c.rollBack("master1")
	c.supervise(8*time.Second, "master1", "server1")
	c.mustNotAnswerWrongly()
	c.crash("master1")
	c.remount("master1")
	c.mustSurvive()
}

// smallLog makes server1 begin a new log segment after every megabyte.
func smallLog(c *cluster) {
	c.t.Helper()
	c.flags["server1"] = []string{"--log-bytes", "8MiB"}
	c.restart("server1")
	c.createTable("bulk", "f")
}

// connectClient returns a client that lasts until the test ends.
func connectClient(c *cluster) *tern.Client {
	c.t.Helper()
	client, err := tern.Connect(c.ctx, strings.Split(c.locator[1], ",")...)
	c.must("connecting", err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// rollTheLog writes enough to the table "bulk" for a small log to go on in a new segment.
func rollTheLog(c *cluster, client *tern.Client) {
	c.t.Helper()
	value := make([]byte, 300<<10)
	for i := range 5 {
		_, _ = rand.Read(value)
		c.must("a large write", client.Table("bulk").Put(c.ctx, []byte(rowKey(i)), "f", nil, value))
	}
}

// writeByClient is cluster.write through a client, which is much quicker.
func writeByClient(c *cluster, client *tern.Client, table string, rows int) {
	c.t.Helper()
	for range rows {
		c.serial++
		ctx, cancel := context.WithTimeout(c.ctx, commandLimit)
		err := client.Table(table).Put(ctx, []byte(rowKey(c.serial)), "f", []byte("q"), []byte(rowValue(c.serial)))
		cancel()
		c.must("a write", err)
		c.acked[table] = append(c.acked[table], c.serial)
	}
}

// mustNeverBeWrong lets the members run for a while. They may refuse to serve, but must not answer wrongly.
func mustNeverBeWrong(c *cluster, d time.Duration) {
	c.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		c.supervise(time.Second, c.members...)
		c.mustNotAnswerWrongly()
	}
}

// checkHealth asks the /healthz of some nodes.
func checkHealth(c *cluster, nodes ...string) (failure error) {
	client := http.Client{Timeout: time.Second}
	for _, node := range nodes {
		response, err := client.Get("http://" + c.addr(node, "--http") + "/healthz")
		if err == nil {
			if err = response.Body.Close(); response.StatusCode != http.StatusOK {
				err = errors.New(response.Status)
			}
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s is not healthy: %w", node, err))
		}
	}
	return failure
}

// B83: a master's disk fills while it runs, and nothing restarts it. The test needs the right to mount one.
func TestBugMasterExitsIfItsDiskFills(t *testing.T) {
	testkit.Slow(t)
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters)})
		disk := moveMasterToASmallDisk(t, c)
		c.mustServe()
		c.must("starting master1", c.within(timeout, func() error { return checkHealth(c, "master1") }))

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
	c.must("joining", c.within(timeout, func() error { return checkHealth(c, "master2") }))
	c.useMasters("master1", "master2")
	c.must("removing master1", c.within(timeout, func() error { return c.tern("remove-master", "master1") }))
	c.without("master1")
	c.crash("master1")
	c.useMasters("master2")
}
