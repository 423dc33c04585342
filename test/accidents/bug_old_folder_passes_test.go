package accidents

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// Three machines. The first is down for a while. Then power is cut, the second is put back to a snapshot of that age, and the third stays off.
func TestBugMostDomainsKnowNoBetter(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 44) {
		return
	}
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master1", "store1")
	c.wait(8 * time.Second)
	c.snapshot("master2", "store2")
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	c.rollBack("master2", "store2")
	c.without("master3", "store3")
	mastersBugNeverWrong(c, 25*time.Second)
}
