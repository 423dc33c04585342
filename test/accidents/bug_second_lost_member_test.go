package accidents

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

var secondLostMemberSingleCopy = regexp.MustCompile(`the copy of \S+\.sorted .*; 1 of 3 copies look sound`)

// There are three racks of two stores. Rack a burns. Then store3, of rack b, dies, and store4 beside it has room
// for all that it held. Long after --lost-after, no file may be left with its only copy in rack c.
func TestBugSecondLostMemberLeavesOneCopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{domains: []string{"a", "a", "b", "b", "c", "c"}, masterFlags: []string{"--lost-after", "5s"}})
	for i := range 12 {
		table := fmt.Sprint("t", i)
		c.createTable(table, "f")
		c.write(table, 2)
		c.must("a flush", c.tern("flush", table))
	}
	c.must("three copies of everything", c.within(timeout, c.check))
	for _, lost := range [][]string{{"store1", "store2"}, {"store3"}} {
		c.crash(lost...)
		c.without(lost...)
		c.wait(20 * time.Second)
	}
	c.must("every file has two copies again", c.within(20*time.Second, func() error {
		out, _ := c.run(probeLimit, nil, "check")
		if single := secondLostMemberSingleCopy.Find(out); single != nil {
			return fmt.Errorf("tern check says: %s", single)
		}
		return nil
	}))
}
