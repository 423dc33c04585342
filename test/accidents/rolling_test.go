package accidents

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
)

func journalsOf(c *cluster) []string {
	found, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "journal-*.logs"))
	c.must("looking for journals", err)
	return found
}

// mustReachThisVersion returns once the version has risen, and the load's writes go through a journal on so many storage nodes.
func mustReachThisVersion(c *cluster, stores int) {
	c.t.Helper()
	c.must("raising the version", c.within(timeout, func() error {
		if !slices.ContainsFunc(c.members, func(node string) bool { return strings.Contains(c.log(node), "raised the cluster's version") }) {
			return errors.New("no master has")
		}
		return nil
	}))
	c.must("using the new version", c.within(timeout, func() error {
		if len(journalsOf(c)) < stores {
			return errors.New("a storage node has no journal")
		}
		return nil
	}))
}

// startRelayedLoad is startLoad for a client that relays even single puts, if it can.
func (c *cluster) startRelayedLoad(table string) *load {
	return c.startLoadAs(func(writer *tern.Client) { client.Public.Inner(writer).SetRelayWidth(1) }, table, 1000)
}

// mustCount returns once a counter is above zero on some server.
func mustCount(c *cluster, metric string) {
	c.t.Helper()
	c.must("waiting for "+metric, c.within(timeout, func() error {
		for _, node := range []string{"server1", "server2"} {
			response, err := (&http.Client{Timeout: timeout}).Get("http://" + c.addr(node, "--http") + "/metrics")
			if err != nil {
				return err
			}
			text, err := io.ReadAll(response.Body)
			if _ = response.Body.Close(); err != nil || regexp.MustCompile(`(?m)^`+metric+`\S* [1-9]`).Match(text) {
				return err
			}
		}
		return errors.New("no server has counted any")
	}))
}

// The load's client is this program's, so it also meets servers that lack the calls of version 4.
func TestVersion3RollsToThisProgramUnderLoad(t *testing.T) {
	t.Parallel()
	earlier, current := testkit.EarlierProgram(t, testkit.Version3Commit), currentBinary(t)
	c := newCluster(t, setup{masters: 3, servers: 2, binary: earlier})
	c.fill("t")
	load, relayed := c.startLoad("busy"), c.startRelayedLoad("wide")
	expiry := c.watchExpiry()
	restart := func(program string, end func(...string), nodes ...string) {
		for _, node := range nodes {
			end(node)
			c.binary = program
			c.start(node)
			c.binary = earlier // Its commands keep working.
			c.mustServe()
			load.mustProgress()
			relayed.mustProgress()
		}
	}
	last := len(c.members) - 1
	restart(current, c.stop, c.members[1:]...)
	c.wait(6 * time.Second) // A log would have turned to the journals by now.
	if found := journalsOf(c); len(found) > 0 {
		t.Fatalf("%s is still of version 3, which cannot read %q", c.members[0], found)
	}
	mustCount(c, "tern_relay_rows_total")
	restart(earlier, c.crash, "store1", c.members[last])
	restart(current, c.crash, "store1", c.members[last], c.members[0])
	mustReachThisVersion(c, 3)
	mustCount(c, "tern_relay_carried_records_total")
	c.mustServe()
	expiry.stop()

	c.binary = current
	c.crash(c.members...)
	load.stop()
	relayed.stop()
	c.start(c.members...)
	c.mustSurvive()
}

func TestVersion4RollsToThisProgramWhileCellsExpire(t *testing.T) {
	rollWhileCellsExpire(t, testkit.Version4Commit)
}

func TestVersion5RollsToThisProgramWhileCellsExpire(t *testing.T) {
	rollWhileCellsExpire(t, testkit.Version5Commit)
}

// Sorted files, backups and unsealed logs. The masters' records come from the copies that version 5 saved.
func TestDataThatACrashOfVersion5LeftOpens(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: testkit.EarlierProgram(t, testkit.Version5Commit)})
	c.snapshot("master1")
	c.fillAcrossRestart()
	c.powerCut()
	c.rollBack("master1")
	c.binary = currentBinary(t)
	c.must("accepting the loss", c.tern("recover-master", "--accept-loss", c.dir("master1")))
	c.mustSurvive()
}

// A node of 0.1.0 would let a drop that is under way empty the table afterwards.
func TestBugNoProtectionIsConfirmedThatAnEarlierNodeWouldIgnore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: testkit.EarlierProgram(t, testkit.Version5Commit)})
	c.createTable("t")
	c.binary = currentBinary(t)
	protect := []string{"table", "alter", "t", "--protected"}
	for _, next := range [][]string{{"master1"}, c.members[1:]} {
		mustSay(c, "upgrade every node", append(protect, "--timeout", "1s")...)
		c.restart(next...)
	}
	c.must("protecting the table", c.within(timeout, func() error { return c.tern(protect...) }))
}

// Each program leads servers of both, and tablets move both ways between them.
func rollWhileCellsExpire(t *testing.T, commit string) {
	t.Parallel()
	earlier, current := testkit.EarlierProgram(t, commit), currentBinary(t)
	c := newCluster(t, setup{masters: 1, servers: 2, binary: earlier})
	c.fill("t")
	load, relayed, expiry := c.startLoad("busy"), c.startRelayedLoad("wide"), c.watchExpiry()
	restart := func(program string, end func(...string), nodes ...string) {
		for _, node := range nodes {
			end(node)
			c.binary = program
			c.start(node)
			c.binary = earlier // Its commands keep working.
			c.mustServe()
			load.mustProgress()
			relayed.mustProgress()
			expiry.mustProgress()
		}
	}
	restart(current, c.stop, "server1", "store1", "master1", "server2")
	restart(earlier, c.crash, "server1")
	restart(earlier, c.stop, "server2", "master1")
	restart(current, c.stop, "master1", "store2", "server1", "store3", "server2")
	mustReachThisVersion(c, 3)
	expiry.stop()
	load.stop()
	relayed.stop()
	c.binary = current
	c.mustSurvive()
}

func TestLogsThatACrashOfVersion3LeftUnsealedAreRecovered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 2, binary: testkit.EarlierProgram(t, testkit.Version3Commit)})
	c.fill("t")
	load := c.startLoad("busy")
	c.crash(c.members...)
	c.binary = currentBinary(t)
	c.start(c.members...)
	load.mustProgress()
	mustReachThisVersion(c, 3)
	load.stop()
	c.mustSurvive()
}

// The version does not wait for a node that is lost. If that was only frozen, it must not be sent what it would misread.
func TestAStorageNodeOfVersion3ThatSleptThroughTheRollKeepsSoundCopies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 1, servers: 1, binary: testkit.EarlierProgram(t, testkit.Version3Commit)})
	load := c.startLoad("busy")
	c.binary = currentBinary(t)
	c.restart("master1") // A node that sleeps through this reads the cluster's version when it wakes.
	c.mustServe()
	c.wait(2 * time.Second)
	c.signal(syscall.SIGSTOP, "store3")
	c.must("forgetting it", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
	for _, node := range []string{"store1", "store2", "server1"} {
		c.restart(node)
		load.mustProgress()
	}
	mustReachThisVersion(c, 2)
	segments := func() []string {
		found, _ := filepath.Glob(filepath.Join(c.dir("store3"), "data", "*.mark0")) // Repairs write no mark.
		return found
	}
	before := segments()
	c.signal(syscall.SIGCONT, "store3")
	c.must("writing to it", c.within(timeout, func() error {
		for _, mark := range segments() {
			path := strings.Replace(mark, ".mark0", ".log0", 1)
			own, _ := os.ReadFile(path)
			other, _ := os.ReadFile(filepath.Join(c.dir("store1"), "data", filepath.Base(path)))
			if n := min(len(own), len(other)); n > 0 && !slices.Contains(before, mark) {
				if !bytes.Equal(own[:n], other[:n]) {
					t.Fatalf("%s differs from the copy on store1", path)
				}
				return nil
			}
		}
		return errors.New("it has no new segment")
	}))
	load.stop()
	c.mustServe()
}

// twoMastersOfVersion3 use an outside etcd. The first leads, and the second has no service unit.
func twoMastersOfVersion3(t *testing.T) *cluster {
	c := newRig(t, testkit.EarlierProgram(t, testkit.Version3Commit))
	startOutsideEtcd(c)
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.flags["master1"] = []string{"--etcd", c.addr("master1", "--etcd-listen")}
	c.start(c.members...)
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init") }))
	c.launch("master2", c.flags["master1"]...)
	mustSay(c, c.addr("master2", "--listen"), "status", "--json")
	return c
}

// B363. It would lead when it woke, and drop what it does not know from the records.
func TestBugTheVersionRisesBesideAPausedMasterOfVersion3(t *testing.T) {
	t.Parallel()
	c := twoMastersOfVersion3(t)
	c.binary = currentBinary(t)
	c.restart("master1")
	mustSay(c, c.addr("master1", "--listen"), "status", "--json")
	c.signal(syscall.SIGSTOP, "master2")
	c.crash(c.members[1:]...)
	c.mustServe()
	c.wait(12 * time.Second)
	mustSay(c, "stays at version 3", "status")
}

// B448. No master of this program has ever seen it, so the version rises. None has begun a timeline either, at which it would look.
func TestBugALongPausedMasterOfVersion3LeadsAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c := twoMastersOfVersion3(t)
	c.signal(syscall.SIGSTOP, "master2")
	c.wait(7 * time.Second) // Its lease ends.
	c.binary = currentBinary(t)
	c.launch("master3", c.flags["master1"]...)
	mustSay(c, c.addr("master3", "--listen"), "status", "--json")
	c.stop("master1")
	mustLog(c, "master3", "no other master held the lease")
	c.start("master1")
	for _, node := range c.members[1:] {
		c.restart(node)
	}
	mustLog(c, "master3", "raised the cluster's version")

	c.stop("master1", "master3")
	c.signal(syscall.SIGCONT, "master2")
	mustLog(c, "master2", "standing for election again")
	c.wait(3 * time.Second)
	if strings.Contains(c.log("master2"), "no other master held the lease") {
		t.Fatal("the master of version 3 has taken the lead")
	}
	c.mustServe()
}
