package embedded

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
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

// B217. A kill may come during the change, or between the two renames that end a recovery.
func TestBugAKilledRecoveryIsHalfDone(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	m, err := StartMember(ctx, config)
	must(t, err)
	m.Close()
	digest := func(dir string) [sha256.Size]byte {
		logs, err := filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal"))
		must(t, err)
		log, err := os.ReadFile(logs[0])
		must(t, err)
		return sha256.Sum256(log)
	}
	before := digest(config.Dir)
	backup, err := Recover(ctx, config.Name, config.Dir, false, func(kv.Store) error {
		if digest(config.Dir) != before {
			t.Error("the member's log has changed before the recovery is recorded")
		}
		return nil
	})
	must(t, err)
	after := digest(config.Dir)
	if digest(backup) != before || after == before {
		t.Error("the recovered data has not taken the place of the earlier")
	}

	must(t, os.Rename(config.Dir, config.Dir+recoveredSuffix))
	_, err = FinishRecovery(config.Dir)
	must(t, err)
	if digest(config.Dir) != after {
		t.Error("a recovery that was cut short has not been finished")
	}
}

// B369. A link stands in for a mount point, which takes root to make. Neither can be replaced by a rename.
func TestBugARecoveryCannotReplaceAFolderOnItsOwnDisk(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := loneConfig(t)
	m, err := StartMember(ctx, config)
	must(t, err)
	m.Close()
	disk := filepath.Join(t.TempDir(), "disk")
	must(t, os.Rename(config.Dir, disk))
	must(t, os.Symlink(disk, config.Dir))
	must(t, os.Mkdir(filepath.Join(disk, "lost+found"), 0))
	backup, err := Recover(ctx, config.Name, config.Dir, false, func(own kv.Store) error {
		_, err := own.Txn(ctx, nil, kv.Op{Key: "recovered", Value: []byte("yes")})
		return err
	})
	must(t, err)

	// A kill while the folder is filled leaves the whole draft, and part of the data.
	must(t, offline.CopyFolder(disk, config.Dir+recoveredSuffix))
	must(t, os.RemoveAll(datadir.ToWALDir(disk)))
	_, err = Recover(ctx, config.Name, config.Dir, false, func(own kv.Store) error {
		found, err := own.Get(ctx, "recovered")
		if found.Revision == 0 {
			t.Error("the first recovery's change is missing")
		}
		return err
	})
	must(t, err)
	if target, err := os.Readlink(config.Dir); target != disk {
		t.Errorf("the data has left its disk: %v", err)
	}
	for _, path := range []string{datadir.ToWALDir(backup), datadir.ToWALDir(disk), filepath.Join(disk, "lost+found")} {
		if !offline.Exists(path) {
			t.Errorf("%s is missing", path)
		}
	}
}
