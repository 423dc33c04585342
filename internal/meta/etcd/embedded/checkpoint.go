package embedded

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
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
			ctx, cancel := context.WithTimeout(ctx, etcd.CallTimeout)
			defer cancel()
			_, err := server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(etcd.NoKey)})
			return err
		})
	})
}

// The checkpoint is inside the member's folder, so that whoever replaces the data replaces it too.
func (c MemberConfig) checkpointDir() string { return filepath.Join(c.Dir, "checkpoint") }
func (c MemberConfig) dataDir() string       { return filepath.Join(c.Dir, "member") }

// makeCheckpoint keeps an earlier checkpoint, if there is one: no start has been confirmed since.
func (c MemberConfig) makeCheckpoint() error {
	if offline.Exists(c.checkpointDir()) {
		return nil
	}
	return offline.CopyFolder(c.dataDir(), c.checkpointDir())
}

// rollBack gives the member the data of its checkpoint, if there is one, and a term that it has not used.
func (c MemberConfig) rollBack() error {
	if !offline.Exists(c.checkpointDir()) {
		return nil
	}
	if err := offline.AdvanceTerm(filepath.Join(c.dataDir(), "wal"), filepath.Join(c.checkpointDir(), "wal")); err != nil {
		return err
	}
	return c.restoreCheckpoint()
}

// restoreCheckpoint replaces the member's data with its checkpoint, if there is one. If it is cut short, the next start finishes it.
func (c MemberConfig) restoreCheckpoint() error {
	if !offline.Exists(c.checkpointDir()) {
		return nil
	}
	if err := offline.Discard(c.dataDir()); err != nil {
		return err
	}
	return offline.Rename(c.checkpointDir(), c.dataDir())
}

// syncNames makes the names of a member's folders and database durable. etcd sees only to those of its log.
func (c MemberConfig) syncNames() error {
	return errors.Join(offline.SyncPath(filepath.Join(c.dataDir(), "snap")), offline.SyncPath(c.Dir), offline.SyncPath(filepath.Dir(c.Dir)))
}

// Confirm tells the member that the data of its quorum has been found up to date. It drops its checkpoint, and may lead.
func (m *Member) Confirm() error {
	m.ports.neverLeads.Store(false)
	m.ports.unconfirmed.Store(false)
	return offline.Discard(m.config.checkpointDir())
}

// Stuck is closed if the member cannot read its quorum's data, and must start again. One that has a
// checkpoint has stuckAfter for that. Any other must have heard a leader, and committed nothing, for several times as long.
func (m *Member) Stuck() <-chan struct{} { return m.stuck }

// noticeStuck runs until the member stops. Even one that has run all along may have committed a start that another has since rolled back.
func (m *Member) noticeStuck(ctx context.Context, report func()) {
	const confirmedTimeout = 3 // Failed reads in a row. One may only have spanned a pause of this process.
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
		} else if ctx.Err() == nil && !m.stopping() && (m.HasCheckpoint() || failures >= confirmedTimeout && leftBehind()) {
			report()
			return
		}
	}
}

// HasCheckpoint reports whether RollBack would undo the member's start.
func (m *Member) HasCheckpoint() bool { return offline.Exists(m.config.checkpointDir()) }

// RollBack stops the member, and gives it back the data that it had before it started.
func (m *Member) RollBack() error {
	m.closing.Do(func() { m.stop(false) })
	return m.config.rollBack()
}
