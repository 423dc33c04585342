package embedded

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/etcd"
)

// A database that reaches its quota raises the NOSPACE alarm. etcd then takes no write, and the alarm outlasts
// restarts. By itself etcd compacts only by age, and never defragments or disarms. So each member does all three.

const (
	// defaultQuota is twice that of earlier versions. So whatever they have filled has room for the writes that drop tables.
	defaultQuota = 4 << 30
	// The history is compacted once it takes this part of the quota: 128 MiB.
	historyShare = 32
	// A file that is mostly free is defragmented once it takes this part of the quota: 512 MiB. The member stops meanwhile.
	fileShare = 8
	// spaceEvery is also the least history that a compaction leaves to watchers.
	spaceEvery = time.Second
	// So many rounds after the history was last too large, it is compacted once more. What was written
	// while a compaction freed as much has shown as no growth.
	settleRounds = 10
)

func (c MemberConfig) quota() int64 { return cmp.Or(c.smallQuota, defaultQuota) }

// keepSpace keeps the database below its quota from now on. The member does not stop in the middle of a step.
// logged is what its log had at the start, since the last snapshot.
func (m *Member) keepSpace(logged int64) {
	server := m.etcd.Server
	server.GoAttach(func() { m.boundLog(logged) })
	server.GoAttach(func() {
		last := spaceReading{revision: server.KV().Rev()}
		for failing := false; ; {
			select {
			case <-time.After(spaceEvery):
			case <-server.StoppingNotify():
				return
			}
			err := m.makeSpace(&last)
			if err != nil && !failing && !m.stopping() {
				cmp.Or(m.config.Log, slog.Default()).Warn("cannot make room in etcd's database yet", "error", err)
			}
			failing = err != nil
		}
	})
}

// boundLog runs until the member stops. etcd keeps its log by the number of entries, whatever their size, and has no safe way
// to ask for a snapshot. So when a few entries have taken many bytes, empty ones follow, until etcd has dropped the large ones.
func (m *Member) boundLog(logged int64) {
	const leastLimit = 16 << 20 // For small quotas.
	server, limit := m.etcd.Server, max(m.config.quota()/historyShare, leastLimit)
	ctx, stop := m.untilStopping(context.Background())
	defer stop()
	for ; ctx.Err() == nil; logged = 0 {
		if m.awaitWritten(ctx, limit-logged) {
			_ = m.padLogTo(ctx, server.AppliedIndex()+server.Cfg.SnapshotCount+1) // It fails only if the member stops.
		}
	}
}

// countingFailedTransactions tells boundLog of those whose conditions fail: they are in the log, and no watch shows them.
// Only the member that was called knows, so it counts as if each of the others had as many.
func (m *Member) countingFailedTransactions() grpc.ServerOption {
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		txn, isTxn := request.(*etcdserverpb.TxnRequest)
		if outcome, _ := reply.(*etcdserverpb.TxnResponse); isTxn && !outcome.GetSucceeded() {
			m.unapplied.Add(int64(proto.Size(txn) * max(len(m.config.Peers), 1)))
		}
		return reply, err
	})
}

func bytesOf(entries []*raftpb.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += int64(len(e.GetData()))
	}
	return bytes
}

// awaitWritten returns true when so many bytes have been written since the call, and false if it has lost count or etcd has made a snapshot anyway.
func (m *Member) awaitWritten(ctx context.Context, limit int64) bool {
	server := m.etcd.Server
	changes := server.Watchable().NewWatchStream()
	defer changes.Close()
	if _, err := changes.Watch(ctx, 0, []byte(etcd.NoKey), []byte{}, 0); err != nil { // Every key.
		_ = backoff.Sleep(ctx, spaceEvery)
		return false
	}
	for end := server.AppliedIndex() + server.Cfg.SnapshotCount; limit > 0; limit -= m.unapplied.Swap(0) {
		select {
		case <-time.After(spaceEvery):
		case batch := <-changes.Chan():
			if batch.CompactRevision != 0 || server.AppliedIndex() > end {
				return false
			}
			for _, event := range batch.Events {
				limit -= int64(len(event.Kv.Key) + len(event.Kv.Value))
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// untilStopping returns a context that ends when the member begins to stop. The stop waits for goroutines from GoAttach.
func (m *Member) untilStopping(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	stopping := m.etcd.Server.StoppingNotify()
	go func() {
		select {
		case <-stopping:
			stop()
		case <-ctx.Done():
		}
	}()
	return ctx, stop
}

// spaceReading is what one round of makeSpace leaves for the next.
type spaceReading struct {
	revision int64
	inUse    int64
	least    int64 // The fewest bytes that were in use since the last compaction. It stands for the live data.
	grown    bool  // The history was too large. A compaction spares the latest, so the next round makes another.
	alarmed  bool
	settling int // The rounds that are left of settleRounds.
}

func (m *Member) makeSpace(last *spaceReading) error {
	ctx, cancel := context.WithTimeout(context.Background(), etcd.CallTimeout)
	defer cancel()
	server, quota := m.etcd.Server, m.config.quota()
	size, inUse := server.Backend().Size(), server.Backend().SizeInUse()
	before := *last
	alarms := m.spaceAlarms()
	*last = spaceReading{revision: server.KV().Rev(), inUse: inUse, least: min(before.least, inUse), alarmed: len(alarms) > 0}

	last.grown = inUse > last.least+quota/historyShare
	if last.settling = max(before.settling-1, 0); last.grown {
		last.settling = settleRounds
	}
	if last.grown || before.grown || before.settling == 1 || last.alarmed {
		_, err := server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: before.revision})
		if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return err
		}
		last.least = inUse
	}
	nearlyFull := size > quota-quota/fileShare
	compacting := inUse < before.inUse // The less there is left, the shorter the stop.
	mostlyFree := size > quota/fileShare && inUse < size/4
	// Pages count as free only after a later write, and under the alarm there is none.
	if !compacting && (mostlyFree || nearlyFull && before.alarmed) {
		return server.Defragment()
	}
	if nearlyFull {
		return nil
	}
	// An alarm may name a member that has since been replaced. Another that is still full raises its own again.
	for _, alarm := range alarms {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := server.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (m *Member) spaceAlarms() []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(m.etcd.Server.Alarms(), func(a *etcdserverpb.AlarmMember) bool { return a.Alarm != etcdserverpb.AlarmType_NOSPACE })
}

// awaitSpace waits until keepSpace has disarmed the alarm, if that was raised.
func (m *Member) awaitSpace(ctx context.Context) error {
	const timeout = 5 * time.Minute // Many times what it takes to compact a full database.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return backoff.Until(ctx, func() error {
		if len(m.spaceAlarms()) > 0 {
			return errors.New("etcd's database is full, and could not be defragmented: see that its disk has room for a copy of it")
		}
		return nil
	})
}
