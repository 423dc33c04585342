package embedded

import (
	"time"

	"go.etcd.io/raft/v3"
)

// etcd sends entries and heartbeats on separate connections. A leader whose link loses large packets gets no entry through,
// and its heartbeats keep the others from electing another. So it falls silent, if they could go on without it.
const (
	// untakenSamples is for how many samples in a row its entries must have waited.
	untakenSamples = int(5 * time.Second / progressEvery)
	// silentFor outlasts a few elections.
	silentFor = 3 * time.Second
)

// untaken follows a leader's spell without a commit, while it has synced an entry that is to be committed. The zero value is ready.
type untaken struct {
	term, commit uint64
	samples      int
	active       map[uint64]int // For each other voter, the samples in which it had lately answered.
}

// add takes a sample, and reports whether the leader should make way.
func (u *untaken) add(now raft.Status) bool {
	term, commit := now.GetTerm(), now.GetCommit()
	if now.Progress[now.ID].Match <= commit { // Only a leader's status has any progress.
		*u = untaken{}
		return false
	}
	if u.samples == 0 || term != u.term || commit != u.commit {
		*u = untaken{term: term, commit: commit, active: map[uint64]int{}}
	}
	voters := 0
	for id, p := range now.Progress {
		if p.IsLearner {
			continue
		}
		voters++
		if id != now.ID && p.RecentActive {
			u.active[id]++
		}
	}
	if u.samples++; u.samples < untakenSamples {
		return false
	}
	able := 0
	for _, samples := range u.active {
		if samples > untakenSamples/2 { // Raft clears RecentActive at each election timeout.
			able++
		}
	}
	*u = untaken{}
	return able > voters/2
}
