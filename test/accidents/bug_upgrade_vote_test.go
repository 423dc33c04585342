package accidents

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// Halfway through an upgrade, one master and the storage nodes have the new program. Power is cut. The new master boots with an old
// one, proposes a timeline, and is killed before the vote ends. Then every node runs. It needs TERN_OLD_BINARY, built from 54a231f.
func TestBugVoteThatOnlyOldMastersCouldCount(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	killTheOnlyVoteCounter(t).mustServe()
}

// The same, but that master comes back on a new disk.
func TestBugVoteThatAMasterOnANewDiskDoesNotCount(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := killTheOnlyVoteCounter(t)
	c.wipe("master3")
	c.mustServe()
}

func killTheOnlyVoteCounter(t *testing.T) *cluster {
	old, current := oldBinary(t), currentBinary(t)
	c := newCluster(t, setup{masters: 3, binary: old})
	c.fill("t")
	c.binary = current
	for _, node := range append([]string{"master3"}, threeStores...) {
		c.restart(node)
		c.must("restarting", c.within(patience, func() error { return mastersBugHealthy(c, node) }))
	}
	c.mustServe()
	c.powerCut()

	c.start("master3")
	c.binary = old
	c.start("master1")
	mustLog(c, "master3", "most failure domains must confirm")
	c.start("master2", "server1")
	c.must("starting master2", c.within(patience, func() error { return mastersBugHealthy(c, "master2") }))
	c.crash("master3")
	c.binary = current
	return c
}
