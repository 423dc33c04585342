package embedded

import (
	"context"
	"os"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// After a crash, an acknowledged change may be in neither the database nor the part of the log that is marked as committed.
func TestRecoveryKeepsEntriesNotMarkedAsCommitted(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	log, database := datadir.ToWALDir(config.Dir), datadir.ToBackendFileName(config.Dir)
	m, err := StartMember(ctx, config)
	must(t, err)
	m.Close()
	oldDatabase, err := os.ReadFile(database)
	must(t, err)
	var oldCommit uint64
	must(t, offline.EditState(log, func(state *raftpb.HardState, _ []*raftpb.Entry) { oldCommit = state.GetCommit() }))

	m, err = StartMember(ctx, config)
	must(t, err)
	written, err := m.inProcess().Txn(ctx, nil, kv.Op{Key: "late", Value: []byte("value")})
	m.Close()
	must(t, err)
	must(t, os.WriteFile(database, oldDatabase, 0o600))
	must(t, offline.Discard(config.checkpointDir())) // As Confirm does.
	must(t, offline.EditState(log, func(state *raftpb.HardState, _ []*raftpb.Entry) { state.Commit = new(oldCommit) }))

	var found kv.Entry
	_, err = Recover(ctx, config.Name, config.Dir, false, func(own kv.Store) (err error) {
		found, err = own.Get(ctx, "late")
		return err
	})
	must(t, err)
	if found.Revision != written {
		t.Errorf("the key has revision %d, and was written at %d", found.Revision, written)
	}
}
