package embedded

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/terntables/tern/internal/base/testkit"
)

// B548. Member 1 leads, and sends an entry every ten samples. Each member syncs it so many samples later.
func TestALeaderHandsOverOnlyToAVoterWithAFasterDisk(t *testing.T) {
	for name, c := range map[string]struct {
		syncs         [3]int
		learner, want uint64
	}{
		"a slow leader":     {[3]int{9, 4, 0}, 0, 3},
		"a slow follower":   {[3]int{0, 9, 0}, 0, 1},
		"all slow":          {[3]int{9, 8, 7}, 0, 1},
		"one down":          {[3]int{9, 0, 1000}, 0, 2},
		"a learner is fast": {[3]int{9, 9, 0}, 3, 1},
	} {
		late, before := lateness{}, raft.Status{}
		for sample := range samplesInARound {
			now := raft.Status{Progress: map[uint64]tracker.Progress{}}
			for i, sync := range c.syncs {
				id := uint64(i + 1)
				now.Progress[id] = tracker.Progress{Match: uint64(1000+sample-sync) / 10, IsLearner: id == c.learner}
			}
			late.add(before, now)
			before = now
		}
		next, ok := late.successor(1)
		if !ok {
			next = 1
		}
		testkit.Equal(t, name, next, c.want)
	}
}
