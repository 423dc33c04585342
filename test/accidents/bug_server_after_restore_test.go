package accidents

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Every disk is put back to one snapshot, while the server keeps running. It never joins again by itself.
func TestBugServerNeverJoinsAfterAFullRestore(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	disks := append([]string{"master1"}, threeStores...)
	c.fill("t")
	c.snapshot(disks...)
	c.wait(8 * time.Second)
	c.crash(disks...)
	c.rollBack(disks...)
	c.start(disks...)
	confirmCopy(c)
	c.mustServe()
}

// That server cannot tell the restore from a copy (B33). So it must say why it stops, with a status on which its service does not restart it.
func TestBugServerThatIsLeftBehindExitsWithTheReason(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{})
	disks := append([]string{"master1"}, threeStores...)
	c.fill("t")
	c.snapshot(disks...)
	c.wait(8 * time.Second)
	c.crash(disks...)
	c.rollBack(disks...)
	c.start(disks...)
	confirmCopy(c)
	c.awaitExit("server1")
	mustLog(c, "server1", "If the whole cluster has been restored, start it again")
	unit, err := os.ReadFile("../../deploy/tern@.service")
	testkit.Check(t, err)
	if status := c.processes["server1"].cmd.ProcessState.ExitCode(); !strings.Contains(string(unit), fmt.Sprintf("RestartPreventExitStatus=%d\n", status)) {
		t.Errorf("it exits with %d, and its service would restart it", status)
	}
}
