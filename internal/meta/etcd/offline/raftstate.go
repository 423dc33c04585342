package offline

import (
	"errors"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// EditState changes Raft's term, vote or commit index in a log that is not in use.
func EditState(dir string, edit func(*raftpb.HardState, []*raftpb.Entry)) error {
	wal.Repair(zap.NewNop(), dir) // A crash may have torn the last record. Other damage shows below.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 {
		return errors.New("etcd's log has no beginning")
	}
	log, err := wal.Open(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	_, state, entries, err := log.ReadAll()
	if err == nil {
		edit(state, entries)
		err = log.Save(state, nil)
	}
	return errors.Join(err, log.Close()) // Which syncs.
}

// CommitWholeLog marks every entry as committed, as the member would if it won an election. etcd drops the
// others when it is forced to be alone, and the last few of those have usually been acknowledged.
func CommitWholeLog(dir string) error {
	return EditState(dir, func(state *raftpb.HardState, entries []*raftpb.Entry) {
		if len(entries) > 0 {
			state.Commit = new(entries[len(entries)-1].GetIndex())
		}
	})
}

// AdvanceTerm gives one log the term after that of another, in which it has not voted.
func AdvanceTerm(from, to string) error {
	var latest *raftpb.HardState
	if err := EditState(from, func(state *raftpb.HardState, _ []*raftpb.Entry) { latest = state }); err != nil {
		return err
	}
	return EditState(to, func(state *raftpb.HardState, _ []*raftpb.Entry) {
		state.Term = new(latest.GetTerm() + 1)
		state.Vote = new(uint64(0))
	})
}

// SkipUsedTerms gives a log that may be an old copy a term beyond all that its cluster has used. Old members would
// otherwise elect a leader in such a term, and one that has hung meanwhile would take that leader's entries for its own.
// The term comes from the clock, so that members which start in the same second agree on it. Any higher term is safe in Raft.
func SkipUsedTerms(log string, now time.Time) error {
	return EditState(log, func(state *raftpb.HardState, _ []*raftpb.Entry) {
		if fresh := FreshTerm(state.GetTerm(), now); fresh > state.GetTerm() {
			state.Term, state.Vote = new(fresh), new(uint64(0))
		}
	})
}

// FreshTerm has the clock in its low bits, and an era above them. If the stored term comes from
// a clock that was ahead, the next era begins, in which terms follow the clock again.
func FreshTerm(stored uint64, now time.Time) uint64 {
	const (
		termsPerSecond = 16      // Many times as many as Raft can use.
		termsPerEra    = 1 << 40 // They last for 2,000 years.
		// Ordinary skew must begin no era, since an old copy from before it would come out behind.
		skewTerms = 60 * termsPerSecond
		// A clock that reads less than this, in 2025, or more than that, in 3000, is certainly wrong.
		earliest, latest = 1_735_689_600, 32_503_680_000
	)
	if now.Unix() < earliest || now.Unix() > latest {
		return stored
	}
	fresh := stored/termsPerEra*termsPerEra + uint64(now.Unix())*termsPerSecond
	if stored > fresh+skewTerms {
		return fresh + termsPerEra
	}
	return max(fresh, stored)
}
