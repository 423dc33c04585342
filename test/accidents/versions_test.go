package accidents

// These tests have nodes of two programs at once. The earlier one is kept out.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/terntables/tern/internal/base/testkit"
)

// rightSteps is what a node says to somebody who upgrades one at a time.
const rightSteps = "stop every master, storage node and server of the cluster, and then start them all with the new program"

// folderState returns, by path, the time and a digest of all that is in a node's folder.
func folderState(c *cluster, node string) map[string]string {
	c.t.Helper()
	state := map[string]string{}
	c.must("reading a folder", filepath.WalkDir(c.dir(node), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		if err == nil {
			state[path] = fmt.Sprintf("%v %x", info.ModTime(), sha256.Sum256(data))
		}
		return err
	}))
	return state
}

func mustBeUnchanged(c *cluster, node string, before map[string]string) {
	c.t.Helper()
	if now := folderState(c, node); !maps.Equal(now, before) {
		maps.DeleteFunc(now, func(path, state string) bool { return before[path] == state })
		c.t.Fatalf("the folder of %s has changed, in %q", node, slices.Sorted(maps.Keys(now)))
	}
}

func TestTheOldRollingStepsFrom54a231f(t *testing.T)  { theOldRollingSteps(t, "54a231f") }
func TestTheOldRollingStepsFrom5206ee07(t *testing.T) { theOldRollingSteps(t, "5206ee07") }
func TestTheOldRollingStepsFrom043d5399(t *testing.T) { theOldRollingSteps(t, "043d5399") }
func TestTheOldRollingStepsFrom82e4e8d6(t *testing.T) { theOldRollingSteps(t, "82e4e8d6") }

// An operator restarts one node of each role with the new program, reads its log, and goes back.
// Later somebody restarts them all in turn, and reads nothing. That ends as a stop of all would.
func theOldRollingSteps(t *testing.T, commit string) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		earlier, current := testkit.EarlierProgram(t, commit), currentBinary(t)
		c := newCluster(t, setup{masters: len(masters), servers: 2, binary: earlier})
		c.fill("t")
		for _, node := range []string{"master1", "store1", "server1"} {
			c.stop(node)
			var before map[string]string
			if node != "server1" {
				before = folderState(c, node)
			}
			c.binary = current
			c.start(node)
			mustLog(c, node, rightSteps)
			if len(masters) > 1 {
				mustSay(c, "stop every node of the cluster", "status")
				c.binary = earlier
				c.mustServe()
			}
			c.wait(3 * time.Second)
			c.stop(node)
			if before != nil {
				mustBeUnchanged(c, node, before)
			}
			c.binary = earlier
			c.mustServe()
		}
		c.binary = current
		for _, node := range c.members {
			c.restart(node)
			c.wait(time.Second)
		}
		c.mustSurvive()
	})
}

// The label does not say which version has used the folder. A lone master that took it for a new one's raised the cluster's version for good.
func TestANodeWithADamagedLabelWaitsForTheRestOfTheUpgrade(t *testing.T) {
	t.Parallel()
	upgradeWithHarmedLabels(t, func(label string) error { return os.WriteFile(label, []byte("damaged"), 0o600) })
}

// B452.
func TestBugANodeWithADeletedLabelWaitsForTheRestOfTheUpgrade(t *testing.T) {
	t.Parallel()
	upgradeWithHarmedLabels(t, os.Remove)
}

func upgradeWithHarmedLabels(t *testing.T, harm func(label string) error) {
	earlier, current := testkit.EarlierProgram(t, "82e4e8d6"), currentBinary(t)
	c := newCluster(t, setup{binary: earlier})
	c.fill("t")
	nodes := []string{"master1", "store1"}
	damage := func(node string) { testkit.Check(t, harm(filepath.Join(c.dir(node), "LABEL"))) }
	for _, node := range nodes {
		c.stop(node)
		damage(node)
		before := folderState(c, node)
		c.binary = current
		c.start(node)
		mustLog(c, node, rightSteps)
		c.stop(node)
		mustBeUnchanged(c, node, before)
		c.binary = earlier
		c.mustServe()
	}
	c.binary = current
	for range 2 { // The second time, the folders are this version's.
		c.powerCut()
		for _, node := range nodes {
			damage(node)
		}
		c.mustServe()
	}
	c.mustSurvive()
}

// The whole cluster was stopped in good order, so the master's records name no running node. Only its machine has the new program.
func TestAMasterAmongEarlierPeersLeavesItsFolderAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, binary: testkit.EarlierProgram(t, "82e4e8d6")})
	c.fill("t")
	c.stop("server1")
	c.stop(threeStores...)
	c.stop(threeMasters...)
	c.without("master1")
	c.mustServe()
	before := folderState(c, "master1")
	c.binary = currentBinary(t)
	c.start("master1")
	mustLog(c, "master1", rightSteps)
	c.stop("master1")
	mustBeUnchanged(c, "master1", before)

	c.wipe("master1") // With a new disk it does not catch up from them either.
	c.launch("master1", c.flags["master1"]...)
	mustLog(c, "master1", "the masters run an earlier version")
}

func TestNodesThatSleptThroughAnUpgradeFrom54a231f(t *testing.T) {
	nodesThatSleptThroughAnUpgrade(t, "54a231f")
}
func TestNodesThatSleptThroughAnUpgradeFrom5206ee07(t *testing.T) {
	nodesThatSleptThroughAnUpgrade(t, "5206ee07")
}
func TestNodesThatSleptThroughAnUpgradeFrom043d5399(t *testing.T) {
	nodesThatSleptThroughAnUpgrade(t, "043d5399")
}
func TestNodesThatSleptThroughAnUpgradeFrom82e4e8d6(t *testing.T) {
	nodesThatSleptThroughAnUpgrade(t, "82e4e8d6")
}

// B21, B114. One node of each role is frozen while the others are upgraded, and then wakes.
func nodesThatSleptThroughAnUpgrade(t *testing.T, commit string) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 2, binary: testkit.EarlierProgram(t, commit)})
	c.fillAcrossRestart()
	sleepers := []string{"master3", "store3", "server2"}
	c.signal(syscall.SIGSTOP, sleepers...)
	c.without(sleepers...)
	c.crash(c.members...)
	c.binary = currentBinary(t)
	if commit == "54a231f" { // B44: nothing shows that the other two folders are no copies.
		c.start(c.members...)
		mustSay(c, "these have not: store3", "status", "--timeout", "1s")
		c.must("giving it up", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
	}
	c.mustServe()
	c.signal(syscall.SIGCONT, sleepers...)
	load := c.startLoad("busy")
	c.wait(12 * time.Second)
	load.mustProgress()
	load.stop()
	c.mustServe()

	c.crash("master2") // The member that has woken must not stand in for it.
	if err := c.within(10*time.Second, func() error { _, err := c.run(3*time.Second, nil, "table", "create", "mixed", "f"); return err }); err == nil {
		t.Fatal("masters of two versions have made a quorum")
	}
	c.mustNotAnswerWrongly()

	c.crash(sleepers...)
	c.members = append(c.members, sleepers...)
	c.mustServeThroughEachMaster(threeMasters...)
	c.must("tern check", c.within(timeout, c.check))
	c.mustSurvive()
}

// Version 1 reads the cluster's version only when it starts. Such a server registered again, and no table could be dropped.
func TestSleepersOfVersion1GetNoLease(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{servers: 2, binary: testkit.EarlierProgram(t, "54a231f")})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "store3", "server2")
	c.without("store3", "server2")
	c.crash(c.members...)
	c.binary = currentBinary(t)
	c.start(c.members...)
	mustSay(c, "these have not: store3", "status", "--timeout", "1s") // B44: nothing shows that the other two folders are no copies.
	c.must("giving it up", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
	c.mustServe()
	c.createTable("d", "f")
	c.signal(syscall.SIGCONT, "store3", "server2")
	mustLog(c, "server2", "upgrade this node")
	c.wait(6 * time.Second)
	withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
		all, err := etcd.Get(ctx, "/tern/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		for _, pair := range all.Kvs {
			if pair.Lease != 0 && regexp.MustCompile(`"Name":"(store3|server2)"`).Match(pair.Value) {
				t.Errorf("a sleeper holds %s by a lease", pair.Key)
			}
		}
		return nil
	})
	c.must("dropping a table", c.tern("table", "drop", "d"))
	c.mustSurvive()
}

// Certificates and tokens stay good, and every refusal works through TLS.
func TestUpgradeWithTLS(t *testing.T) {
	for _, commit := range []string{"54a231f", "82e4e8d6", "5206ee07", "043d5399"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			earlier, certs := testkit.EarlierProgram(t, commit), t.TempDir()
			testkit.Check(t, exec.Command(earlier, "certs", "--dir", certs, "127.0.0.1").Run())
			c := newCluster(t, setup{masters: 3, binary: earlier, env: []string{"TERN_CERTS=" + filepath.Join(certs, "127.0.0.1")}})
			c.fill("t")
			token, err := c.run(commandLimit, nil, "token", "create", "reader", "--read", "t")
			c.must("making a token", err)
			scan := func(program string) (string, error) {
				cmd := exec.CommandContext(c.ctx, program, append(c.locator, "--ca", filepath.Join(certs, "ca.crt"), "scan", "t")...)
				cmd.Env = []string{"TERN_TOKEN=" + strings.TrimSpace(string(token))}
				out, err := cmd.CombinedOutput()
				return string(out), err
			}

			c.binary = currentBinary(t)
			for _, node := range []string{"master1", "store1"} {
				c.stop(node)
				before := folderState(c, node)
				c.start(node)
				mustLog(c, node, rightSteps)
				mustBeUnchanged(c, node, before)
			}
			c.powerCut()
			c.mustServe()
			if out, err := scan(c.binary); err != nil || !strings.Contains(out, rowValue(c.acked["t"][0])) {
				t.Errorf("a scan with the old token gave %v: %s", err, out)
			}
			if out, err := scan(earlier); err == nil || !strings.Contains(out, "rebuild the program") {
				t.Errorf("a scan by the earlier program gave %v: %s", err, out)
			}
		})
	}
}

func TestAnUpgradeWithAnOutsideEtcdFrom54a231f(t *testing.T) {
	anUpgradeWithAnOutsideEtcd(t, "54a231f")
}
func TestAnUpgradeWithAnOutsideEtcdFrom7329fbd1(t *testing.T) {
	anUpgradeWithAnOutsideEtcd(t, "7329fbd1")
}
func TestAnUpgradeWithAnOutsideEtcdFrom5206ee07(t *testing.T) {
	anUpgradeWithAnOutsideEtcd(t, "5206ee07")
}
func TestAnUpgradeWithAnOutsideEtcdFrom043d5399(t *testing.T) {
	anUpgradeWithAnOutsideEtcd(t, "043d5399")
}
func TestAnUpgradeWithAnOutsideEtcdFrom82e4e8d6(t *testing.T) {
	anUpgradeWithAnOutsideEtcd(t, "82e4e8d6")
}

// earlierClusterWithAnOutsideEtcd has filled the table "t". The other nodes run too, but are not among its members.
func earlierClusterWithAnOutsideEtcd(t *testing.T, program string, others ...string) *cluster {
	t.Helper()
	c := newRig(t, program)
	startOutsideEtcd(c)
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.flags["master1"] = []string{"--etcd", c.addr("master1", "--etcd-listen")}
	c.flags["master2"] = c.flags["master1"]
	c.start(slices.Concat(c.members, others)...)
	if c.hasInit() {
		c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init") }))
	}
	c.must("starting the cluster", c.within(timeout, c.check))
	c.fill("t")
	return c
}

// An outside etcd gives anybody a lease, so these register again when they wake. They must get nothing, and hold nothing up.
func TestSleepersOfVersion1WakeBesideAnOutsideEtcd(t *testing.T) {
	t.Parallel()
	c := earlierClusterWithAnOutsideEtcd(t, testkit.EarlierProgram(t, "54a231f"), "server2")
	c.must("starting the second server", c.within(timeout, func() error { return c.tern("move", "t", "", "server2") }))
	c.write("t", 3)
	c.signal(syscall.SIGSTOP, "store3", "server2")
	c.without("store3")
	c.crash(c.members...)
	c.binary = currentBinary(t)
	c.start(c.members...)
	mustSay(c, "these have not: store3", "status", "--timeout", "1s") // B44: nothing shows that the other two folders are no copies.
	c.must("giving it up", c.within(timeout, func() error { return c.tern("forget-store", "store3") }))
	c.mustServe()
	load := c.startLoad("busy")
	c.signal(syscall.SIGCONT, "store3", "server2")
	mustSay(c, "server2 runs an earlier version of Tern, and gets no tablets: restart it with the new program", "status")
	c.createTable("d", "f")
	c.must("dropping a table", c.tern("table", "drop", "d"))
	load.mustProgress()
	load.stop()

	c.createTable("e", "f")
	c.crash("master1") // The next leader cannot tell that the server has no tablet, and first fences it.
	c.mustServe()
	_, err := c.run(timeout, nil, "table", "drop", "e")
	c.must("dropping a table under the next leader", err)

	c.crash("store3", "server2")
	c.members = append(c.members, "store3", "server2")
	c.mustSurvive()
}

// A new master waits for the earlier nodes that it can reach. An earlier one that was frozen must never lead, though etcd obeys it.
func anUpgradeWithAnOutsideEtcd(t *testing.T, commit string) {
	t.Parallel()
	earlier := testkit.EarlierProgram(t, commit)
	c := earlierClusterWithAnOutsideEtcd(t, earlier, "master2")
	read := func(key string) (value string) {
		withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
			got, err := etcd.Get(ctx, key)
			if err == nil && len(got.Kvs) > 0 {
				value = string(got.Kvs[0].Value)
			}
			return err
		})
		return value
	}

	before := read("/tern/cluster")
	c.binary = currentBinary(t)
	c.restart("master1")
	mustLog(c, "master1", rightSteps)
	testkit.Equal(t, "the cluster's record", read("/tern/cluster"), before)
	c.binary = earlier
	c.useMasters("master2")
	c.mustServe()

	c.signal(syscall.SIGSTOP, "master2")
	c.crash(c.members...)
	c.binary = currentBinary(t)
	c.useMasters("master1")
	c.mustServe()
	c.crash("master1")
	c.signal(syscall.SIGCONT, "master2")
	c.wait(12 * time.Second)
	for _, key := range []string{"/tern/leader", "/tern/elected"} {
		if leader := read(key); strings.Contains(leader, "master2") {
			t.Fatalf("%s is %s", key, leader)
		}
	}
	c.mustServe()
	c.fill("u")
	c.mustSurvive()
}
