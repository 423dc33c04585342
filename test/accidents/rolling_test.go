package accidents

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func journalsOf(c *cluster) []string {
	found, err := filepath.Glob(filepath.Join(c.root, "store?", "data", "journal-*.logs"))
	c.must("looking for journals", err)
	return found
}

// mustReachVersion4 returns once the version has risen, and the load's writes go through a journal on each storage node.
func mustReachVersion4(c *cluster) {
	c.t.Helper()
	c.must("raising the version", c.within(patience, func() error {
		if !strings.Contains(c.log("master1")+c.log("master2")+c.log("master3"), "raised the cluster's version") {
			return errors.New("no master has")
		}
		return nil
	}))
	c.must("using the new version", c.within(patience, func() error {
		if len(journalsOf(c)) < 3 {
			return errors.New("a storage node has no journal")
		}
		return nil
	}))
}

// The load's client is this program's, so it also meets servers that lack the calls of version 4.
func TestVersion3RollsToThisProgramUnderLoad(t *testing.T) {
	t.Parallel()
	earlier, current := testkit.EarlierProgram(t, testkit.RollingCommit), currentBinary(t)
	c := newCluster(t, setup{masters: 3, servers: 2, binary: earlier})
	c.fill("t")
	load := c.startLoad("busy")
	restart := func(program string, end func(...string), nodes ...string) {
		for _, node := range nodes {
			end(node)
			c.binary = program
			c.start(node)
			c.binary = earlier // Its commands keep working.
			c.mustServe()
			load.mustProgress()
		}
	}
	last := len(c.members) - 1
	restart(current, c.stop, c.members[1:]...)
	c.wait(6 * time.Second) // A log would have turned to the journals by now.
	if found := journalsOf(c); len(found) > 0 {
		t.Fatalf("%s is still of version 3, which cannot read %q", c.members[0], found)
	}
	restart(earlier, c.crash, "store1", c.members[last])
	restart(current, c.crash, "store1", c.members[last], c.members[0])
	mustReachVersion4(c)
	c.mustServe()

	c.binary = current
	c.crash(c.members...)
	load.stop()
	c.start(c.members...)
	c.mustSurvive()
}

func TestLogsThatACrashOfVersion3LeftUnsealedAreRecovered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 2, binary: testkit.EarlierProgram(t, testkit.RollingCommit)})
	c.fill("t")
	load := c.startLoad("busy")
	c.crash(c.members...)
	c.binary = currentBinary(t)
	c.start(c.members...)
	load.mustProgress()
	mustReachVersion4(c)
	load.stop()
	c.mustSurvive()
}
