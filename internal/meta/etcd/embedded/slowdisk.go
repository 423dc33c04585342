package embedded

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
)

// A leader whose disk is slow sends its heartbeats between two syncs, so it stays the leader, and every call
// waits for that disk. It sends entries to the others while it syncs them itself, so Raft's progress shows whose disk is faster.
const (
	progressEvery = 50 * time.Millisecond
	// A leader hands over if, in this many of a round's samples, it was late and a follower was not.
	lateSamples, samplesInARound = 40, 100
)

// lateness counts, for each member, the samples in which it had no vote, or lacked an entry that another had synced by the sample before.
type lateness map[uint64]int

func (l lateness) add(before, now raft.Status) {
	var synced uint64
	for _, p := range before.Progress {
		synced = max(synced, p.Match)
	}
	for id, p := range now.Progress {
		late := l[id]
		if p.Match < synced || p.IsLearner {
			late++
		}
		l[id] = late
	}
}

// successor returns the voter that was late least often, if the leader should make way for it.
func (l lateness) successor(leader uint64) (best uint64, ok bool) {
	best = leader
	for id, late := range l {
		if late < l[best] {
			best = id
		}
	}
	return best, l[leader]-l[best] >= lateSamples
}

// handOverIfSlow runs until the member stops.
func (m *Member) handOverIfSlow() {
	server := m.etcd.Server
	var waiting untaken
	for self := uint64(server.MemberID()); ; {
		late, before := lateness{}, raft.Status{}
		for range samplesInARound {
			select {
			case <-time.After(progressEvery):
			case <-server.StopNotify():
				return
			}
			now := ownStatus()
			if now.ID != self {
				continue
			}
			late.add(before, now) // Only a leader's has any progress.
			before = now
			if waiting.add(now) {
				cmp.Or(m.config.Log, slog.Default()).Warn("giving up the lead of etcd: check that this machine's link carries large packets",
					"why", "the other masters answer, and take none of its entries")
				fallSilent(server, silentFor)
			}
		}
		if other, ok := late.successor(self); ok && server.Lead() == self {
			ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
			_ = server.MoveLeader(ctx, self, other) // Raft goes on with it, or else the next round tries again.
			cancel()
		}
	}
}
