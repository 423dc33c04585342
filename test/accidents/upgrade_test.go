package accidents

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// oldBinary returns the version to upgrade from, and skips the test if none is given.
func oldBinary(t *testing.T) string {
	t.Helper()
	path := os.Getenv("TERN_OLD_BINARY")
	if path == "" {
		t.Skip("set TERN_OLD_BINARY to an earlier build of tern")
	}
	return existing(t, path)
}

// mustSurviveUpgrade adds data, gives file collection two rounds, and checks old and new data.
func mustSurviveUpgrade(c *cluster) {
	c.t.Helper()
	c.mustServe()
	c.fill("new")
	c.wait(22 * time.Second)
	c.must("tern check", c.within(patience, c.check))
	c.mustSurvive()
}

// Every node is killed, and the new version starts with the same flags. Nobody runs `tern init`.
func TestUpgradeAllAtOnce(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters), binary: oldBinary(t)})
		c.fillAcrossRestart()
		c.powerCut()
		c.binary = currentBinary(t)
		mustSurviveUpgrade(c)
	})
}

// Three machines are upgraded in turn, as docs/operating/operations.md says. The cluster serves after each.
func TestUpgradeMachineByMachine(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters), servers: 3, binary: oldBinary(t)})
		c.fillAcrossRestart()
		c.binary = currentBinary(t)
		for machine := 1; machine <= 3; machine++ {
			for _, role := range []string{"master", "store", "server"} {
				node := fmt.Sprint(role, machine)
				if slices.Contains(c.members, node) {
					c.restart(node)
					c.mustServe()
				}
			}
		}
		mustSurviveUpgrade(c)
	})
}

// A new server drops a range in the middle of a file, and an old server then gets the tablet.
func TestUpgradeKeepsDroppedRowsDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 1, servers: 2, binary: oldBinary(t)})
	c.createTable("d", "f")
	for _, row := range []string{"a", "dropped", "z"} {
		c.must("a write", c.tern("put", "d", row, "f:q=1"))
	}
	c.binary = currentBinary(t)
	for _, node := range []string{"master1", "server1"} {
		c.restart(node)
		c.mustServe()
	}
	for _, step := range [][]string{{"move", "d", "a", "server1"}, {"table", "drop-rows", "d", "--prefix", "dropped"}, {"move", "d", "a", "server2"}} {
		c.must(fmt.Sprint(step), c.within(patience, func() error { return c.tern(step...) }))
	}
	out, err := c.run(patience, nil, "scan", "d", "--json")
	c.must("a scan", err)
	if bytes.Contains(out, []byte("dropped")) || bytes.Count(out, []byte("\n")) != 2 {
		t.Errorf("the table has\n%s", out)
	}
	// The old server may be unable to close a table. The drops are then refused until it is upgraded: see the next test.
	if !dropsInTwoPhases(t, oldBinary(t)) {
		c.restart("server2")
		c.mustServe()
	}
	c.must("dropping a family", c.tern("table", "alter", "d", "--drop", "f"))
	c.must("dropping the table", c.tern("table", "drop", "d"))
}

// dropsInTwoPhases reports whether a program has the message of a drop that was prepared and given up.
func dropsInTwoPhases(t *testing.T, path string) bool {
	t.Helper()
	program, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Contains(program, []byte("nothing was dropped, since every server"))
}

// B40. A drop of a table or a family can take a later write unless its client, the master and every server take part in its two phases.
func TestUpgradeRefusesDropsThatCouldTakeLaterWrites(t *testing.T) {
	t.Parallel()
	old, current := oldBinary(t), currentBinary(t)
	if !dropsInTwoPhases(t, current) {
		t.Fatal("this test no longer tells the versions apart")
	} else if dropsInTwoPhases(t, old) {
		t.Skip("the earlier build has the two phases")
	}
	for _, last := range []string{"master1", "server2"} {
		t.Run(last+" last", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, setup{masters: 1, servers: 2, binary: old})
			c.createTable("d", "f")
			c.must("a write", c.tern("put", "d", "a", "f:q=1"))
			c.binary = current
			for _, node := range []string{"master1", "server1", "server2"} {
				if node != last {
					c.restart(node)
					c.mustServe()
				}
			}
			c.must("moving", c.within(patience, func() error { return c.tern("move", "d", "a", "server2") }))
			client, err := tern.Connect(c.ctx, strings.Split(c.locator[1], ",")...)
			c.must("connecting", err)
			defer client.Close()
			for _, err := range []error{client.AlterTable(c.ctx, "d", tern.DropFamily("f")), client.DropTable(c.ctx, "d")} {
				if !errors.Is(err, tern.ErrPrecondition) || !strings.Contains(err.Error(), "finish the upgrade") {
					t.Fatalf("a drop gave %v", err)
				}
			}
			c.must("another change", client.AlterTable(c.ctx, "d", tern.AddFamily("g", tern.Rule{})))
			c.must("a write after the refusals", c.tern("put", "d", "b", "f:q=1"))

			c.restart(last)
			c.mustServe()
			c.binary = old
			mustSay(c, "upgrade it", "table", "alter", "d", "--drop", "f")
			mustSay(c, "upgrade it", "table", "drop", "d")
			c.binary = current
			if out, err := c.run(patience, nil, "scan", "d", "--json"); err != nil || bytes.Count(out, []byte("\n")) != 2 {
				t.Errorf("the table has\n%s%v", out, err)
			}
			c.must("dropping a family", client.AlterTable(c.ctx, "d", tern.DropFamily("f")))
			c.must("dropping the table", client.DropTable(c.ctx, "d"))
		})
	}
}

// importWindows writes a reading for each hour of 58 days, and compacts them into a slice for each day.
func importWindows(c *cluster, table string) {
	c.t.Helper()
	c.createTable(table, "f:age=60d")
	client, err := tern.Connect(c.ctx, strings.Split(c.locator[1], ",")...)
	c.must("connecting", err)
	defer client.Close()
	var batch tern.Batch
	for device := range 20 {
		for hour := range 58 * 24 {
			at := time.Now().Add(-time.Duration(hour) * time.Hour).Truncate(time.Second)
			batch.Put(fmt.Appendf(nil, "device%02d#%d", device, at.Unix()), "f", nil, tern.At(at), []byte(rand.Text()))
		}
	}
	c.must("importing", client.Table(table).Write(c.ctx, &batch))
	c.must("compacting", c.tern("compact", table))
}

// The master is upgraded last. Until then it must be able to read every catalog row, or it recovers no table.
func TestUpgradeOfTheServersFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{binary: oldBinary(t)})
	c.fill("t")
	c.binary = currentBinary(t)
	c.restart("server1")
	c.mustServe()
	importWindows(c, "windows")
	c.crash("server1")
	c.mustServe()
}

// New formats wait for the last old node, even while that one is down. After that, no old node can join.
func TestUpgradeEndsWithTheLastNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, binary: oldBinary(t)})
	c.fill("t")
	c.stop("master3")
	c.without("master3")
	c.binary = currentBinary(t)
	c.powerCut()
	c.start(c.members...)
	mustSay(c, "version 2: master3", "status")
	withoutFilters := []string{"table", "create", "plain", "f", "--bloom-filters=false"}
	mustSay(c, "until every node has been upgraded", withoutFilters...)

	c.members = append(c.members, "master3")
	c.start("master3")
	c.must("creating a table without filters", c.within(patience, func() error { return c.tern(withoutFilters...) }))
	c.binary = oldBinary(t)
	c.start("server2")
	c.awaitExit("server2")
	if log := c.log("server2"); !strings.Contains(log, "format 2") {
		t.Errorf("the old server does not say why it has stopped:\n%s", log)
	}
	c.binary = currentBinary(t)
	c.mustServe()
}

// An old server is paused while the cluster's version rises. It must then get no tablet, even if it is the only server.
func TestUpgradeWhileAnOldServerIsPaused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{servers: 2, binary: oldBinary(t)})
	c.must("starting server2", c.within(patience, func() error { return mastersBugHealthy(c, "server2") })) // The cluster can serve before it has joined.
	c.signal(syscall.SIGSTOP, "server2")
	c.binary = currentBinary(t)
	c.crash("master1", "store1", "store2", "store3", "server1")
	c.start(c.members...)
	c.must("creating a table without filters", c.within(patience, func() error {
		return c.tern("table", "create", "plain", "f", "--bloom-filters=false")
	}))
	c.write("plain", 10)
	c.must("flushing", c.tern("compact", "plain"))
	c.signal(syscall.SIGCONT, "server2")
	mustSay(c, "server2 is too old", "status")
	c.crash("server1")
	c.wait(3 * time.Second)
	c.mustServe()
}

// The masters' disks are not mounted at the new version's first start, and an operator runs
// `tern init`. The stores' folders are still as the old version left them.
func TestUpgradeWithEmptyMasters(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newCluster(t, setup{masters: len(masters), binary: oldBinary(t)})
		c.fillAcrossRestart()
		c.powerCut()
		c.binary = currentBinary(t)
		c.unmount(masters...)
		c.supervise(10*time.Second, c.members...)
		mustRefuseInit(c)
		c.supervise(26*time.Second, c.members...)
		c.crash(masters...)
		c.remount(masters...)
		c.mustSurvive()
	})
}

// The new version's `tern up` runs on a folder that the old version's made.
func TestUpgradeTernUp(t *testing.T) {
	withOneAndThreeMasters(t, func(t *testing.T, masters []string) {
		c := newRig(t, oldBinary(t))
		up(c, "--masters", fmt.Sprint(len(masters)))
		c.fill("t")
		c.fill("u")
		c.stop("up")

		c.binary = currentBinary(t)
		up(c)
		c.mustServe()
		c.fill("new")
		c.wait(22 * time.Second)
		c.must("tern check", c.within(patience, c.check))
		c.powerCut() // On Linux the nodes die with `tern up`.
		up(c)
		c.mustServe()
	})
}

// up runs `tern up` as the node "up", and waits until it has written its cluster.json.
func up(c *cluster, flags ...string) {
	c.t.Helper()
	manifest := filepath.Join(c.dir("up"), "cluster.json")
	c.locator = []string{"--cluster", manifest}
	testkit.Check(c.t, os.RemoveAll(manifest)) // A `tern up` that was killed leaves it behind.
	c.spawn("up", append([]string{"up", "--dir", c.dir("up"), "--port", "0"}, flags...)...)
	c.t.Cleanup(func() { // Unlike a kill, this waits for the nodes that it has started.
		c.signal(syscall.SIGTERM, "up")
		<-c.processes["up"].exited
	})
	c.must("tern up", c.within(patience, func() error {
		_, err := os.Stat(manifest)
		return err
	}))
}

// B24. A new server logs its tablets' rows among the writes. An old server must pass over them when it replays that log.
func TestUpgradeLetsAnOldServerReplayANewServersLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 1, servers: 2, binary: oldBinary(t)})
	c.createTable("d", "f")
	c.binary = currentBinary(t)
	c.restart("server1")
	c.mustServe()
	for _, step := range [][]string{
		{"move", "d", "a", "server1"}, {"put", "d", "a", "f:q=1"}, {"split", "d", "m"}, {"put", "d", "b", "f:q=1"}, {"put", "d", "z", "f:q=1"},
	} {
		c.must(fmt.Sprint(step), c.within(patience, func() error { return c.tern(step...) }))
	}
	c.without("server1")
	c.crash("server1")
	out, err := c.run(patience, nil, "scan", "d", "--json")
	c.must("a scan", err)
	if bytes.Count(out, []byte("\n")) != 3 {
		t.Errorf("the table has\n%s", out)
	}
}
