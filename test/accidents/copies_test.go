package accidents

// In these accidents a copy of the whole cluster runs on the same network, as for a rehearsal.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// copyCluster returns a stopped copy of a cluster that has one master. It has the same names, and other addresses. It is meant to serve.
func copyCluster(original *cluster) *cluster {
	c := newRig(original.t, original.binary)
	c.members = slices.Clone(original.members)
	c.useMasters("master1")
	c.flags["master1"] = []string{"--confirm-copy"}
	c.acked = maps.Clone(original.acked)
	for table, rows := range c.acked {
		c.acked[table] = slices.Clone(rows)
	}
	c.serial = original.serial
	disks := append([]string{"master1"}, threeStores...)
	original.snapshot(disks...)
	for _, node := range disks {
		c.copyDir(original.snapshotDir(node), c.dir(node))
	}
	return c
}

// The only server dies, and the copy's server gets its address. A client of the original goes on writing.
func TestCopyTakesAServersAddress(t *testing.T) {
	t.Parallel()
	copyTakesAServersAddress(t)
}

// The original's master has restarted too, so the client's timeline has ended in both clusters.
func TestCopyTakesAServersAddressAfterAMasterRestart(t *testing.T) {
	t.Parallel()
	copyTakesAServersAddress(t, "master1")
}

func copyTakesAServersAddress(t *testing.T, restarted ...string) {
	c := newCluster(t, setup{})
	c.fill("t")
	load := c.startLoad("load")
	copied := copyCluster(c)
	copied.addrs[[2]string{"server1", "--listen"}] = c.addr("server1", "--listen")
	copied.start("master1", "store1", "store2", "store3")
	c.wait(3 * time.Second)
	c.crash("server1")
	c.restart(restarted...)
	copied.mustServe()
	c.wait(10 * time.Second)

	copied.powerCut()
	c.mustServe()
	load.mustProgress()
	load.stop()
	c.mustSurvive()
}

// The copy has been through a recovery. Two of the original's stores start once with its --etcd.
func TestStoresJoinARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	copied := copyCluster(c)
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	c.must("recovering the copy", copied.tern("recover-master", copied.dir("master1")))
	copied.mustServe()
	c.must("confirming that", copied.tern("confirm-recovery"))

	strays := []string{"store1", "store2"}
	copied.crash(strays...)
	for _, node := range strays {
		c.launch(node, "--etcd", copied.addr("master1", "--etcd-listen"))
	}
	c.wait(25 * time.Second)
	copied.powerCut()
	c.powerCut()
	c.mustSurvive()
}

// A cluster is copied and goes on. It then stops, and the copy runs at its addresses. A client that has run all along has
// seen more than the copy has, and must not follow it.
func TestBugClientFollowsACopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	mustNotFollowACopy(t, 5*time.Second)
}

// The same, but the copy is so fresh that it has every revision that the client has heard of.
func TestBugClientFollowsAFreshCopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	mustNotFollowACopy(t, 100*time.Millisecond)
}

// The client is idle from before the copy is made, so the copy lacks only the writes of others.
func TestBugAnIdleClientFollowsACopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	c.createTable("t", "f")
	client := connectClient(c)
	writeByClient(c, client, "t", 1)
	copied := copyCluster(c)
	c.serial += 1000 // Beyond the rows that the copy will write.
	c.write("t", 1)
	c.powerCut()

	copied.addrs = maps.Clone(c.addrs)
	copied.useMasters("master1")
	copied.mustServe()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	row, err := client.Table("t").Get(ctx, []byte(rowKey(c.serial)))
	if err == nil {
		t.Errorf("the copy has answered the original's client, with %d cells", len(row.Cells))
	}
}

// The server runs on while the other nodes are replaced with copies that have every record that it has seen.
func TestBugAServerFollowsAFreshCopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	disks := append([]string{"master1"}, threeStores...)
	c.fill("t")
	c.crash("master1") // So that no record is newer than the copy.
	c.snapshot(disks...)
	c.crash(disks...)
	c.rollBack(disks...)
	c.start(disks...)
	confirmCopy(c)
	c.must("stopping the server", c.within(30*time.Second, func() error {
		if c.running("server1") {
			return errors.New("it runs")
		}
		return nil
	}))
	mustLog(c, "server1", "have started on copies of their folders")
	c.mustServe()
}

// B33. A client that has seen nothing cannot tell a copy from a restore, so the copy serves nobody until a person says which it is.
func TestACopyAtTheSameAddressesServesOnlyOnceConfirmed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	copied := copyCluster(c)
	c.write("t", 10)
	c.powerCut()

	copied.addrs, copied.flags["master1"] = maps.Clone(c.addrs), nil
	copied.useMasters("master1")
	for range 2 { // No restart makes it an original.
		copied.powerCut()
		copied.start(copied.members...)
		mustSay(copied, "run 'tern confirm-recovery'", "status", "--timeout", "1s")
		if err := c.verifyTable("t", c.acked["t"]); err == nil || errors.Is(err, errWrongAnswer) {
			t.Errorf("a new client of the original has read from the copy: %v", err)
		}
	}
	confirmCopy(copied)
	copied.mustSurvive()
}

// B44. The third machine fails as the others are copied. They go on, and are then restored. No domain is missing, and none knows better.
func TestCopiesOfTheMastersAndOfMostDomainsServeOnlyOnceConfirmed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	disks := []string{"master1", "store1", "store2"}
	c.crash("store3")
	c.snapshot(disks...)
	before := slices.Clone(c.acked["t"])
	c.write("t", 10)
	c.powerCut()
	c.rollBack(disks...)
	c.supervise(10*time.Second, c.members...)
	c.mustNotAnswerWrongly()
	c.acked["t"] = before
	confirmCopy(c)
	c.mustServe()
}

// The limit of B33. Images keep times of birth and serial numbers, so the nodes and a new client see what they would after a power cut.
func TestImagesOfAllDisksServeAsAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.snapshot("master1", "store1", "store2", "store3")
	before := slices.Clone(c.acked["t"])
	c.write("t", 10)
	c.powerCut()
	for _, store := range threeStores {
		rollBackInPlace(c, store)
	}
	c.rollBack("master1")
	c.start(c.members...)
	c.must("reading the images' rows", c.within(timeout, func() error { return c.verifyTable("t", before) }))
	if err := c.verifyTable("t", c.acked["t"]); !errors.Is(err, errWrongAnswer) {
		t.Errorf("the rows that were written after the images: %v", err)
	}
}

// B1260. A stream that is enabled after the start is sound.
func TestBugAClusterThatStartsFromACopyEndsItsStreams(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.must("enabling the stream", c.tern("stream", "enable", "t"))
	disks := []string{"master1", "store1", "store2", "store3"}
	c.snapshot(disks...)
	c.powerCut()
	c.rollBack(disks...)
	c.start(c.members...)
	confirmCopy(c)
	mustSay(c, "was started from a copy of its folders", "tail", "t", "--until-now")
	c.must("enabling it again", c.within(timeout, func() error { return c.tern("stream", "enable", "t") }))
	c.must("reading it", c.within(timeout, func() error { return c.tern("tail", "t", "--until-now") }))
}

// confirmCopy waits until the masters ask whether their copy of a cluster is meant, and says so.
func confirmCopy(c *cluster) {
	c.t.Helper()
	mustSay(c, "run 'tern confirm-recovery'", "status", "--timeout", "1s")
	c.must("confirming the copy", c.tern("confirm-recovery"))
}

func mustNotFollowACopy(t *testing.T, age time.Duration) {
	c := newCluster(t, setup{})
	load := c.startLoad("load")
	copied := copyCluster(c)
	acked := len(load.rows())
	c.wait(age)
	for began := time.Now(); len(load.rows()) <= acked+loadWriters && time.Since(began) < timeout; { // Or else the copy may lack nothing.
		time.Sleep(time.Millisecond)
	}
	c.powerCut()

	copied.addrs = maps.Clone(c.addrs)
	copied.useMasters("master1")
	before := len(load.rows())
	copied.supervise(16*time.Second, copied.members...)
	copied.powerCut()
	if taken := len(load.rows()) - before; taken > 2*loadWriters {
		t.Errorf("the copy acknowledged %d writes of the original's client", taken)
	}
	load.stop()
	c.mustServe()
}
