package accidents

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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
