package accidents

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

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

// A client that has seen nothing cannot tell a copy from a restore.
func TestBugANewClientFollowsACopyAtTheSameAddresses(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 33) {
		return
	}
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	copied := copyCluster(c)
	c.write("t", 10)
	c.powerCut()

	copied.addrs = maps.Clone(c.addrs)
	copied.useMasters("master1")
	copied.start(copied.members...)
	copied.mustServe()
	if err := c.verifyTable("t", c.acked["t"]); errors.Is(err, errWrongAnswer) {
		t.Errorf("a new client of the original has read from the copy: %v", err)
	}
}

func mustNotFollowACopy(t *testing.T, age time.Duration) {
	c := newCluster(t, setup{})
	load := c.startLoad("load")
	copied := copyCluster(c)
	acked := len(load.rows())
	c.wait(age)
	for began := time.Now(); len(load.rows()) <= acked+loadWriters && time.Since(began) < patience; { // Or else the copy may lack nothing.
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
