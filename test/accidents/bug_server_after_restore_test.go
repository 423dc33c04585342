package accidents

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// Every disk is put back to one snapshot, while the server keeps running. It never joins again by itself.
func TestBugServerNeverJoinsAfterAFullRestore(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 78) {
		return
	}
	t.Parallel()
	c := newCluster(t, setup{})
	disks := append([]string{"master1"}, threeStores...)
	c.fill("t")
	c.snapshot(disks...)
	c.wait(8 * time.Second)
	c.crash(disks...)
	c.rollBack(disks...)
	c.mustServe()
}
