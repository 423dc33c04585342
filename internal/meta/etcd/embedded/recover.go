package embedded

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"

	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// Recover makes a stopped member the only one of its cluster, and lets change edit its data. It
// opens no port. It returns the name of a copy of the data as it was, which it never removes.
// If the member has no data and mayBeEmpty is set, it begins with none, and there is no copy.
func Recover(ctx context.Context, name, dir string, mayBeEmpty bool, change func(kv.Store) error) (backup string, _ error) {
	const unused = "127.0.0.1:1" // The member takes its real address at its next start.
	c := MemberConfig{Name: name, Dir: dir, AdvertiseClient: unused, Peers: map[string]string{name: unused}, Log: slog.New(slog.DiscardHandler)}
	if c.hasAside() && !c.storedAsVoter() { // It was stopped while it caught up from the others.
		if err := errors.Join(offline.Discard(dir), offline.Rename(c.asideDir(), dir)); err != nil {
			return "", err
		}
	}
	if !c.HadData() && !mayBeEmpty {
		return "", fmt.Errorf("%s has no data of etcd: name the folder of a master that has run. "+
			"If none is left, --accept-loss and --cluster-id take the storage nodes' copy", dir)
	}
	backup = dir + ".before-recovery-" + time.Now().UTC().Format("20060102T150405.000")
	if !c.HadData() {
		return beginAlone(ctx, c, backup, change)
	}
	if err := offline.CopyFolder(dir, backup); err != nil {
		return "", err
	}
	if err := forceAlone(ctx, c, change); err != nil {
		// Without the change, a lone member would pass for one that never had peers.
		return "", errors.Join(err, offline.Discard(dir), offline.Rename(backup, dir))
	}
	return backup, nil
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

// beginAlone gives a member new data, all at once. What is left of its old data, such as a database without a log, goes to backup.
func beginAlone(ctx context.Context, c MemberConfig, backup string, change func(kv.Store) error) (kept string, _ error) {
	dir := c.Dir
	c.Dir += ".partial"
	if err := os.RemoveAll(c.Dir); err != nil {
		return "", err
	}
	cfg := c.embedded()
	cfg.InitialClusterToken = rand.Text()
	if err := runAlone(ctx, c, cfg, change); err != nil {
		return "", errors.Join(err, os.RemoveAll(c.Dir))
	}
	if offline.Exists(filepath.Join(dir, "member")) {
		kept = backup
		if err := offline.Rename(dir, backup); err != nil {
			return "", err
		}
	}
	if err := offline.Discard(dir); err != nil {
		return "", err
	}
	return kept, offline.Rename(c.Dir, dir)
}

func forceAlone(ctx context.Context, c MemberConfig, change func(kv.Store) error) error {
	if err := c.restoreCheckpoint(); err != nil { // What came after the checkpoint was never confirmed.
		return err
	}
	if err := offline.Inspect(c.Dir); err != nil {
		return fmt.Errorf("etcd's data in %s is damaged (%w): use another master's folder. "+
			"If none is left, move that data away, and --accept-loss takes the storage nodes' copy", c.Dir, err)
	}
	if err := offline.CommitWholeLog(datadir.ToWALDir(c.Dir)); err != nil {
		return err
	}
	cfg := c.embedded()
	cfg.ForceNewCluster = true
	return runAlone(ctx, c, cfg, change)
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
