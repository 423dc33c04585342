package accidents

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// A second server starts with the first one's name, runs while tables are made, and crashes.
func TestServersShareAName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.launch("server2", "--name", "server1")
	c.wait(3 * time.Second)
	c.fill("u")
	c.fill("v")
	c.write("t", 10)
	c.crash("server2")
	c.mustSurvive()
}

// sim.TestBugOpensChokeTheCatalog with real processes and short keys. The rows of the catalog have about 7 KiB each,
// as does that of a tablet with a year of time windows. All servers die, and one is back some seconds before the others.
func TestBugOpensChokeTheCatalog(t *testing.T) {
	testkit.Slow(t)
	testkit.Slow(t)
	const servers, tablets = 24, 12_000
	c := newCluster(t, setup{servers: servers})
	client, err := tern.Connect(c.ctx, c.addr("master1", "--listen"))
	c.must("connecting", err)
	defer client.Close()
	var families []tern.Family
	for i := range 100 {
		families = append(families, tern.Family{Name: fmt.Sprintf("%s%02d", strings.Repeat("f", 62), i)})
	}
	var cuts, some [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "%06d", i))
	}
	c.must("creating the table", client.CreateTable(c.ctx, tern.Schema{Name: "large", Families: families}, cuts...))
	table := client.Table("large")
	for i := 0; i < len(cuts); i += 101 {
		some = append(some, cuts[i])
		c.must("a write", table.Put(c.ctx, cuts[i], families[0].Name, nil, []byte("kept")))
	}

	all := numbered("server", servers)
	c.crash(all...)
	c.wait(2 * time.Second)
	c.start(all[0])
	c.wait(15 * time.Second)
	c.start(all...)

	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	if rows, err := table.GetMany(ctx, some); err != nil || len(rows) != len(some) {
		t.Errorf("%v after all servers were back, %d rows of %d were found: %v", timeout, len(rows), len(some), err)
	}
}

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
	mark := t.TempDir() + "/stay-down"
	c := newCluster(t, setup{env: []string{"TERN_STAY_DOWN_FILE=" + mark}})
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
	if status := c.processes["server1"].Cmd.ProcessState.ExitCode(); !strings.Contains(string(unit), fmt.Sprintf("RestartPreventExitStatus=%d\n", status)) {
		t.Errorf("it exits with %d, and its service would restart it", status)
	}

	c.launch("server1") // B406: as Kubernetes does.
	mustLog(c, "server1", "stays down")
	c.awaitExit("server1")
	testkit.Check(t, os.Remove(mark))
	c.start("server1")
	c.mustServe()
}
