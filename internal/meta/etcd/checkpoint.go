package etcd

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

// Two members whose data is old or behind can form a quorum and elect a leader. Their logs then have a later
// term than that of the member with the newest data, and Raft would overwrite that member's log with theirs. The
// storage nodes notice, but only after the election. So a member that starts from its own data first makes a
// checkpoint of it. If the storage nodes refuse the result, the member rolls back to the checkpoint, and starts
// again with NeverLeads set. It can then vote for a member that has more, but cannot repeat the mistake.
//
// It may be stopped before it hears of the refusal. It then keeps its checkpoint, and goes on from its log, until the next
// vote is refused or confirmed. Only a refusal may undo a start: Raft has committed its entries, perhaps together with a
// member that has no checkpoint (B17).
//
// A rollback moves on to Raft's next term. Another member may have hung meanwhile, and still hold the entries that were
// forgotten. If a term were used again, Raft would take those for the new leader's. As it is, that member can apply
// no more. It notices, and starts again. And a leader that still runs must step down, where it would otherwise
// tell this member to commit the forgotten entries, which makes Raft panic.

const (
	// stuckAfter is many times what an election takes.
	stuckAfter = 5 * time.Second
	// leastLogEntries is more than the 100 entries after which etcd makes its first snapshot in memory.
	leastLogEntries = 128
	// noKey never exists. To delete it adds an entry to the log, changes no revision, and works even in a full database.
	noKey = "\x00"
)

// padLog gives a new cluster's log enough entries for a snapshot, and changes no key. An old leader sends a
// snapshot to a member whose log is longer than its own. That member ignores it, but Raft panics if there is none to send.
func (m *Member) padLog(ctx context.Context) error { return m.padLogTo(ctx, leastLogEntries) }

// padLogTo adds empty changes to the log until it has reached an index. Members that do so at once share the work.
func (m *Member) padLogTo(ctx context.Context, index uint64) error {
	server := m.etcd.Server
	return backoff.Until(ctx, func() error {
		lacking := int(index - min(index, server.AppliedIndex()))
		return parallel.Times(ctx, leastLogEntries, lacking, func(ctx context.Context, _ int) error {
			if server.AppliedIndex() >= index {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			_, err := server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(noKey)})
			return err
		})
	})
}

// The checkpoint is inside the member's folder, so that whoever replaces the data replaces it too.
func (c MemberConfig) checkpointDir() string { return filepath.Join(c.Dir, "checkpoint") }
func (c MemberConfig) dataDir() string       { return filepath.Join(c.Dir, "member") }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// makeCheckpoint keeps an earlier checkpoint, if there is one: no start has been confirmed since.
func (c MemberConfig) makeCheckpoint() error {
	if exists(c.checkpointDir()) {
		return nil
	}
	return copyFolder(c.dataDir(), c.checkpointDir())
}

// rollBack gives the member the data of its checkpoint, if there is one, and a term that it has not used.
func (c MemberConfig) rollBack() error {
	if !exists(c.checkpointDir()) {
		return nil
	}
	if err := advanceTerm(filepath.Join(c.dataDir(), "wal"), filepath.Join(c.checkpointDir(), "wal")); err != nil {
		return err
	}
	return c.restoreCheckpoint()
}

// restoreCheckpoint replaces the member's data with its checkpoint, if there is one. If it is cut short, the next start finishes it.
func (c MemberConfig) restoreCheckpoint() error {
	if !exists(c.checkpointDir()) {
		return nil
	}
	if err := discard(c.dataDir()); err != nil {
		return err
	}
	return rename(c.checkpointDir(), c.dataDir())
}

// advanceTerm gives one log the term after that of another, in which it has not voted.
func advanceTerm(from, to string) error {
	var latest *raftpb.HardState
	if err := editState(from, func(state *raftpb.HardState, _ []*raftpb.Entry) { latest = state }); err != nil {
		return err
	}
	return editState(to, func(state *raftpb.HardState, _ []*raftpb.Entry) {
		state.Term = new(latest.GetTerm() + 1)
		state.Vote = new(uint64(0))
	})
}

// skipUsedTerms gives a log that may be an old copy a term beyond all that its cluster has used. Old members would
// otherwise elect a leader in such a term, and one that has hung meanwhile would take that leader's entries for its own.
// The term comes from the clock, so that members which start in the same second agree on it. Any higher term is safe in Raft.
func skipUsedTerms(log string, now time.Time) error {
	return editState(log, func(state *raftpb.HardState, _ []*raftpb.Entry) {
		if fresh := freshTerm(state.GetTerm(), now); fresh > state.GetTerm() {
			state.Term, state.Vote = new(fresh), new(uint64(0))
		}
	})
}

// freshTerm has the clock in its low bits, and an era above them. If the stored term comes from
// a clock that was ahead, the next era begins, in which terms follow the clock again.
func freshTerm(stored uint64, now time.Time) uint64 {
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

// discard removes a folder, if it exists. A crash leaves all of it under its name, or none.
func discard(dir string) error {
	trash := dir + ".trash"
	if err := os.RemoveAll(trash); err != nil || !exists(dir) {
		return err
	}
	if err := rename(dir, trash); err != nil {
		return err
	}
	return os.RemoveAll(trash)
}

// rename is durable.
func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncPath(filepath.Dir(to))
}

// syncPath is a variable because a test cannot cut the power.
var syncPath = func(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// syncNames makes the names of a member's folders and database durable. etcd sees only to those of its log.
func (c MemberConfig) syncNames() error {
	return errors.Join(syncPath(filepath.Join(c.dataDir(), "snap")), syncPath(c.Dir), syncPath(filepath.Dir(c.Dir)))
}

// copyFolder makes a durable copy, which has its name only once it is whole.
func copyFolder(from, to string) error {
	partial := to + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	var made []string
	err := filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || strings.HasSuffix(path, ".tmp") { // Such a file is only space for the next part of the log.
			return err
		}
		target := filepath.Join(partial, strings.TrimPrefix(path, from))
		made = append(made, target)
		if entry.IsDir() {
			return os.Mkdir(target, 0o700)
		}
		return copySparsely(path, target)
	})
	for _, path := range made {
		err = errors.Join(err, syncPath(path))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	return rename(partial, to)
}

// copySparsely leaves holes for zeros. Most of a file of etcd's log is 64 MB of them.
func copySparsely(from, to string) (err error) {
	const chunkBytes = 256 << 10
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	chunk, zeros := make([]byte, chunkBytes), make([]byte, chunkBytes)
	for offset := int64(0); ; {
		n, err := in.Read(chunk)
		if errors.Is(err, io.EOF) {
			return out.Truncate(offset)
		}
		if err == nil && !bytes.Equal(chunk[:n], zeros[:n]) {
			_, err = out.WriteAt(chunk[:n], offset)
		}
		if err != nil {
			return err
		}
		offset += int64(n)
	}
}

// Confirm tells the member that the data of its quorum has been found up to date. It drops its checkpoint, and may lead.
func (m *Member) Confirm() error {
	m.ports.neverLeads.Store(false)
	m.ports.unconfirmed.Store(false)
	return discard(m.config.checkpointDir())
}

// Stuck is closed if the member cannot read its quorum's data, and must start again. One that has a
// checkpoint has stuckAfter for that. Any other must have heard a leader, and committed nothing, for several times as long.
func (m *Member) Stuck() <-chan struct{} { return m.stuck }

// noticeStuck runs until the member stops. Even one that has run all along may have committed a start that another has since rolled back.
func (m *Member) noticeStuck(ctx context.Context, report func()) {
	const confirmedPatience = 3 // Failed reads in a row. One may only have spanned a pause of this process.
	own, server := m.inProcess(), m.etcd.Server
	ctx, stop := m.untilStopping(ctx)
	defer stop()
	for failures := 0; !m.stopping(); {
		committed := server.CommittedIndex()
		if backoff.Sleep(ctx, stuckAfter/10) != nil {
			return
		}
		leftBehind := func() bool {
			leader := server.Leader()
			return leader != 0 && leader != server.MemberID() && server.CommittedIndex() == committed
		}
		if m.stopping() || !m.HasCheckpoint() && !leftBehind() {
			failures = 0
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, stuckAfter)
		err := backoff.Insist(attempt, func() error { _, err := own.Get(attempt, "any"); return err })
		cancel()
		if failures++; err == nil {
			failures = 0
		} else if ctx.Err() == nil && !m.stopping() && (m.HasCheckpoint() || failures >= confirmedPatience && leftBehind()) {
			report()
			return
		}
	}
}

// HasCheckpoint reports whether RollBack would undo the member's start.
func (m *Member) HasCheckpoint() bool { return exists(m.config.checkpointDir()) }

// RollBack stops the member, and gives it back the data that it had before it started.
func (m *Member) RollBack() error {
	m.closing.Do(func() { m.stop(false) })
	return m.config.rollBack()
}
