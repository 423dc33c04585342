package master

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// minTabletBytes keeps a slip of the finger from shredding every table.
	minTabletBytes = 64 << 10
	// settingsEvery is how long the leader may miss a change whose outcome it was not told.
	settingsEvery = 2 * time.Second
)

func (l *leader) getSettings(context.Context, *rpc.None) (*wire.Settings, error) {
	return l.Settings.Load(), nil
}

func (l *leader) setSettings(ctx context.Context, s *wire.Settings) (*rpc.None, error) {
	_, err := l.updateSettings(ctx, func(wire.Settings) wire.Settings { return *s })
	return nil, err
}

func (l *leader) changeSettings(ctx context.Context, change *wire.SettingsChange) (*wire.Settings, error) {
	return l.updateSettings(ctx, func(s wire.Settings) wire.Settings { return s.Changed(*change) })
}

func (l *leader) updateSettings(ctx context.Context, change func(wire.Settings) wire.Settings) (*wire.Settings, error) {
	s := change(wire.DefaultSettings()) // No limit on one setting depends on another.
	if s.TabletBytes < minTabletBytes || s.MergeAfter < time.Second || s.CompactionBytesPerS < 0 {
		return nil, errs.New(errs.Invalid,
			"bad settings: tablets need at least %d bytes, merges a wait of a second or more, and the compaction rate may not be negative", minTabletBytes)
	}
	err := l.adoptSettings(func() (_ wire.Settings, err error) {
		s, err = l.AsLeader.UpdateSettings(ctx, change)
		return s, err
	})
	if err != nil {
		return nil, lead.Halfway(err)
	}
	l.Log.Info("changed the settings", "event", "admin", "to", s)
	return &s, nil
}

func (l *leader) readSettings(ctx context.Context) error {
	return l.adoptSettings(func() (wire.Settings, error) { return l.Registry.Settings(ctx) })
}

// adoptSettings goes by what a call leaves in etcd. Those take turns, or an older
// answer could be stored last.
func (l *leader) adoptSettings(call func() (wire.Settings, error)) error {
	l.settingsTurn <- struct{}{}
	defer func() { <-l.settingsTurn }()
	s, err := call()
	if err == nil {
		l.Settings.Store(&s)
	}
	return err
}
