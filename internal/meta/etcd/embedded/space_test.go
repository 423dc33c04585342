package embedded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

func loneConfig(t *testing.T) MemberConfig {
	c := MemberConfig{Name: "m", Dir: t.TempDir() + "/etcd", ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t)}
	c.AdvertiseClient, c.Peers, c.Founding, c.Log = c.ListenClient, map[string]string{"m": c.ListenPeer}, now, slog.New(slog.DiscardHandler)
	return c
}

func putLarge(ctx context.Context, store kv.Store) error {
	_, err := store.Txn(ctx, nil, kv.Op{Key: "large", Value: make([]byte, 256<<10)})
	return err
}

// B18: the history was kept for five minutes, however large it was.
func TestALargeHistoryIsCompacted(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	config.smallQuota = 64 << 20
	m, err := StartMember(ctx, config)
	must(t, err)
	defer m.Close()
	for range 100 {
		must(t, putLarge(ctx, m.inProcess()))
	}
	must(t, backoff.Until(ctx, func() error {
		_, err := m.inProcess().Txn(ctx, nil, kv.Op{Key: "time", Value: []byte("passes")})
		if size := m.etcd.Server.Backend().Size(); size > config.smallQuota/fileShare {
			return fmt.Errorf("the database has %d bytes", size)
		}
		return err
	}))
}

// B18: a member whose database was over its quota could not propose a timeline, and so never started.
func TestAFullMemberStartsAndTakesWrites(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	m, err := StartMember(ctx, config)
	must(t, err)
	for range 100 {
		must(t, putLarge(ctx, m.inProcess()))
	}
	m.Close()

	var refused bool
	config.smallQuota = 16 << 20
	config.Resumed = func(ctx context.Context, own kv.Store) error {
		return backoff.Until(ctx, func() error {
			err := putLarge(ctx, own)
			refused = refused || err != nil && strings.Contains(err.Error(), "space exceeded")
			return err
		})
	}
	m, err = StartMember(ctx, config)
	must(t, err)
	defer m.Close()
	if !refused {
		t.Error("the database was never full")
	}
}

// B18: recover-master failed under the alarm.
func TestRecoveryDisarmsTheAlarm(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	m, err := StartMember(ctx, config)
	must(t, err)
	_, err = m.etcd.Server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 7, Alarm: etcdserverpb.AlarmType_NOSPACE})
	m.Close()
	_, recovering := Recover(ctx, config.Name, config.Dir, false, func(own kv.Store) error { return putLarge(ctx, own) })
	must(t, errors.Join(err, recovering))
}

// The second burst takes the pages that the first has left, so the database does not grow. It was never compacted.
func TestHistoryThatACompactionHidIsCompactedToo(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	m, err := StartMember(ctx, loneConfig(t))
	must(t, err)
	defer m.Close()
	server := m.etcd.Server
	stepped := &Member{etcd: m.etcd, config: MemberConfig{smallQuota: 64 << 20}} // The member's own rounds see too little to act.
	last := spaceReading{revision: server.KV().Rev()}
	burst := func(writes int) {
		for range writes {
			must(t, putLarge(ctx, m.inProcess()))
		}
		server.Backend().ForceCommit()
	}
	burst(20)
	must(t, stepped.makeSpace(&last))
	last.inUse, last.least = 32<<20, 32<<20 // As if that round had freed much.
	burst(20)
	hidden := server.KV().Rev()
	for range settleRounds {
		must(t, stepped.makeSpace(&last))
	}
	if first := server.KV().FirstRev(); first < hidden {
		t.Errorf("the history begins at revision %d, and not at %d", first, hidden)
	}
}

// B117: the database stays small, but the log keeps 10,000 entries of any size, which a start reads into memory.
func TestBugTheLogIsNotBoundedInBytes(t *testing.T) {
	testkit.Slow(t)
	config := loneConfig(t)
	config.smallQuota = 64 << 20
	m, err := StartMember(t.Context(), config)
	must(t, err)
	defer m.Close()
	for range 512 {
		must(t, backoff.Until(t.Context(), func() error { return putLarge(t.Context(), m.inProcess()) }))
		time.Sleep(20 * time.Millisecond) // The database is compacted meanwhile.
	}
	m.Close()
	_, entries, err := offline.ReadLog(config.dataDir() + "/wal")
	must(t, err)
	var size int64
	for _, e := range entries {
		size += int64(len(e.GetData()))
	}
	if size > config.smallQuota {
		t.Errorf("the log has %d MiB since its last snapshot, and the quota is %d MiB", size>>20, config.smallQuota>>20)
	}
}

// B117: each start began to count anew, so the log of a member that restarts often still had no bound.
func TestBugRestartsLetTheLogOutgrowItsBound(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const bound = 16 << 20
	config := loneConfig(t)
	config.smallQuota = 64 << 20
	writeMostOfIt := func() *Member {
		m, err := StartMember(ctx, config)
		must(t, err)
		t.Cleanup(m.Close)
		for range 40 {
			must(t, backoff.Until(ctx, func() error { return putLarge(ctx, m.inProcess()) }))
		}
		return m
	}
	writeMostOfIt().Close()
	writeMostOfIt()
	must(t, backoff.Until(ctx, func() error {
		_, entries, err := offline.ReadLog(config.dataDir() + "/wal")
		if size := bytesOf(entries); err == nil && size > bound {
			err = fmt.Errorf("the log has %d MiB since its last snapshot", size>>20)
		}
		return err
	}))
}

func TestBugFailedTransactionsLetTheLogOutgrowItsBound(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	config.smallQuota = 64 << 20
	m, err := StartMember(ctx, config)
	must(t, err)
	defer m.Close()
	store, err := etcd.Dial([]string{config.ListenClient}, nil)
	must(t, err)
	defer store.Close()
	for range 80 {
		_, err := store.Txn(ctx, []kv.Unchanged{{Key: "absent", Revision: 1}}, kv.Op{Key: "large", Value: make([]byte, 256<<10)})
		must(t, err)
	}
	must(t, backoff.Until(ctx, func() error {
		_, entries, err := offline.ReadLog(config.dataDir() + "/wal")
		if size := bytesOf(entries); err == nil && size > 16<<20 {
			err = fmt.Errorf("the log has %d MiB since its last snapshot", size>>20)
		}
		return err
	}))
}
