package embedded

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// Recover makes a stopped member the only one of its cluster, and lets change edit its data. It
// opens no port. It returns the name of a copy of the data as it was, which it never removes.
// If the member has no data and mayBeEmpty is set, it begins with none, and there is no copy.
//
// It works on a draft. A kill leaves the data as it was, or else a whole draft that FinishRecovery puts in its place.
func Recover(ctx context.Context, name, dir string, mayBeEmpty bool, change func(kv.Store) error) (backup string, _ error) {
	const unused = "127.0.0.1:1" // The member takes its real address at its next start.
	c := MemberConfig{Name: name, Dir: dir, AdvertiseClient: unused, Peers: map[string]string{name: unused}, Log: slog.New(slog.DiscardHandler)}
	if _, err := FinishRecovery(dir); err != nil {
		return "", err
	}
	if c.hasAside() && !c.storedAsVoter() { // It was stopped while it caught up from the others.
		if err := c.takeBack(); err != nil {
			return "", err
		}
	}
	if !c.HadData() && !mayBeEmpty {
		return "", fmt.Errorf("%s has no data of etcd: name the folder of a master that has run. "+
			"If none is left, --accept-loss and --cluster-id take the storage nodes' copy", dir)
	}
	draft := c
	draft.Dir += draftSuffix
	prepare := beginAlone
	if c.HadData() {
		prepare = c.forceAlone
	}
	err := prepare(ctx, draft, change)
	if errors.Is(err, errWasRemoved) && mayBeEmpty {
		if err = os.RemoveAll(draft.Dir); err == nil {
			err = beginAlone(ctx, draft, change)
		}
	}
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(draft.Dir))
	}
	if err := offline.Rename(draft.Dir, dir+recoveredSuffix); err != nil {
		return "", err
	}
	return FinishRecovery(dir)
}

// takeBack undoes putAside.
func (c MemberConfig) takeBack() error {
	if err := offline.Discard(c.Dir); err != nil {
		return err
	}
	if !offline.Exists(c.Dir) {
		return offline.Rename(c.asideDir(), c.Dir)
	}
	if err := offline.Refill(c.Dir, c.asideDir()); err != nil {
		return err
	}
	return offline.Discard(c.asideDir())
}

// These follow the name of a member's folder, for the data that Recover is making, and for that which it has made.
const (
	draftSuffix     = ".recovering"
	recoveredSuffix = ".recovered"
)

// FinishRecovery completes or undoes a Recover that was cut short. Call it before anything else looks at a member's folder.
// It returns where it has moved the earlier data, or what was left of it, such as a database without a log.
func FinishRecovery(dir string) (backup string, _ error) {
	if err := os.RemoveAll(dir + draftSuffix); err != nil {
		return "", fmt.Errorf("'tern recover-master' was cut short: run it again, or remove its draft: %w", err)
	}
	if !offline.Exists(dir + recoveredSuffix) {
		return "", nil
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		backup = dir + ".before-recovery-" + time.Now().UTC().Format("20060102T150405.000")
	}
	if _, err := os.Readlink(dir); err == nil {
		return backup, finishInPlace(dir, backup)
	}
	var err error
	if backup != "" {
		err = offline.Rename(dir, backup)
	} else {
		err = os.Remove(dir)
	}
	if errors.Is(err, syscall.EBUSY) {
		return backup, finishInPlace(dir, backup)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return backup, offline.Rename(dir+recoveredSuffix, dir)
}

// finishInPlace is for a folder that is a mount point or a link. The draft goes last, so after a kill all is done again.
func finishInPlace(dir, backup string) error {
	if backup != "" {
		if err := offline.CopyFolder(dir, backup); err != nil {
			return err
		}
	}
	if err := offline.Refill(dir, dir+recoveredSuffix); err != nil {
		return err
	}
	return offline.Discard(dir + recoveredSuffix)
}

// storedAsVoter reports whether the member's data is that of one that has caught up.
func (c MemberConfig) storedAsVoter() bool {
	if !c.hasData() || offline.Inspect(c.Dir) != nil {
		return false
	}
	id, _ := offline.MemberID(c.Dir)
	members, _ := offline.Members(c.Dir)
	return slices.ContainsFunc(members, func(m peer) bool { return m.ID == id && !m.IsLearner })
}

// beginAlone gives a draft new data.
func beginAlone(ctx context.Context, draft MemberConfig, change func(kv.Store) error) error {
	cfg := draft.embedded()
	cfg.InitialClusterToken = rand.Text()
	return runAlone(ctx, draft, cfg, change)
}

// forceAlone gives a draft the member's data, without the other members.
func (c MemberConfig) forceAlone(ctx context.Context, draft MemberConfig, change func(kv.Store) error) error {
	if err := offline.CopyFolder(c.Dir, draft.Dir); err != nil {
		return err
	}
	if err := draft.restoreCheckpoint(); err != nil { // What came after the checkpoint was never confirmed.
		return err
	}
	if err := offline.Inspect(draft.Dir); err != nil {
		return fmt.Errorf("etcd's data in %s is damaged (%w): use another master's folder. "+
			"If none is left, move that data away, and --accept-loss takes the storage nodes' copy", c.Dir, err)
	}
	if err := offline.CommitWholeLog(datadir.ToWALDir(draft.Dir)); err != nil {
		return err
	}
	if err := draft.requireNotRemoved(); err != nil {
		return err
	}
	cfg := draft.embedded()
	cfg.ForceNewCluster = true
	return runAlone(ctx, draft, cfg, change)
}

var errWasRemoved = errors.New("this master has been removed, and etcd cannot start from its data: " +
	"use another master's folder, or --accept-loss, which takes the storage nodes' copy")

// requireNotRemoved fails with errWasRemoved if the log has the member's own removal. Raft would be left with no voter, and panic.
func (c MemberConfig) requireNotRemoved() error {
	id, err := offline.MemberID(c.Dir)
	if err != nil {
		return err
	}
	_, entries, err := offline.ReadLog(datadir.ToWALDir(c.Dir))
	for _, entry := range entries {
		var change raftpb.ConfChange
		if entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.GetData(), &change) == nil &&
			change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == id {
			return errWasRemoved
		}
	}
	return err
}

func runAlone(ctx context.Context, c MemberConfig, cfg *embed.Config, change func(kv.Store) error) error {
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	e, err := embed.StartEtcd(cfg)
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	defer e.Close()
	m := &Member{config: c, etcd: e}
	if err := m.awaitReady(ctx, false); err != nil {
		return err
	}
	m.keepSpace(0)
	if err := m.awaitSpace(ctx); err != nil {
		return err
	}
	if err := m.padLog(ctx); err != nil {
		return err
	}
	return change(m.inProcess())
}
