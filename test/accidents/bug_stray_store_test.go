package accidents

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The machine with the only master and store1 hangs, and the master is replaced by a copy of its disk. The machine wakes for a
// while, and its store1 is later started with the new master's address. That master's next restart must not stop the cluster.
func TestBugStrayStoreBlocksTheNextRestart(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := strayStore(t)
	c.members = append(c.members, "store1")
	c.mustServe() // store1 stays out, and the others serve.
	c.fill("u")

	c.restart("master2")
	mustCreateATable(c)
}

// The same, but store1 first reaches the new master as that restarts.
func TestBugStrayStoreThatComesWithTheRestartBlocksIt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := strayStore(t)
	c.fill("u")
	c.powerCut()
	c.members = append(c.members, "store1")
	c.start("master2", "store1")
	c.wait(5 * time.Second)
	mustCreateATable(c)
}

// The same, but the master that had been replaced has written a stamp, as it does when a server that hung with it rolls its log.
func TestBugStrayStoreWithALostStampBlocksTheRestart(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 69) {
		return
	}
	t.Parallel()
	c := strayStore(t)
	seen, err := filepath.Glob(filepath.Join(c.dir("store1"), "data", "seen.*"))
	testkit.Check(t, err)
	fields := strings.Split(filepath.Base(seen[0]), ".")
	fields[5] = fields[3] // The stamp is the last revision that it has seen.
	testkit.Check(t, os.Rename(seen[0], filepath.Join(filepath.Dir(seen[0]), strings.Join(fields, "."))))
	c.powerCut()
	c.members = append(c.members, "store1")
	c.start("master2", "store1")
	c.wait(5 * time.Second)
	mustCreateATable(c)
}

// strayStore returns a cluster whose store1 is off, and has followed a master that had been replaced.
func strayStore(t *testing.T) *cluster {
	c := newCluster(t, setup{})
	c.fill("t")
	c.signal(syscall.SIGSTOP, "master1", "store1")
	c.copyDir(c.dir("master1"), c.dir("master2"))
	c.without("master1", "store1")
	c.members = append(c.members, "master2")
	c.flags["master2"] = []string{"--name", "master1"}
	c.useMasters("master2")
	c.crash("store2", "store3", "server1")
	c.mustServe()
	c.signal(syscall.SIGCONT, "master1", "store1")
	c.wait(5 * time.Second)
	c.crash("master1", "store1")
	return c
}

func mustCreateATable(c *cluster) {
	attempts := 0 // One that times out may still make its table, so each has another name.
	c.must("creating a table after the master's restart", c.within(timeout, func() error {
		c.start(c.members...)
		attempts++
		_, err := c.run(probeLimit, nil, "table", "create", fmt.Sprint("v", attempts), "f", "--timeout", "3s")
		return err
	}))
	c.mustServe()
}
