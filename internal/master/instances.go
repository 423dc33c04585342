package master

import (
	"context"

	"github.com/terntables/tern/internal/rpc/wire"
)

func (l *leader) changeInstances(ctx context.Context, change *wire.InstancesChange) (*wire.Instances, error) {
	l.settingsTurn <- struct{}{} // Or of two changes at once, one would be refused.
	defer func() { <-l.settingsTurn }()
	instances, err := l.AsLeader.ChangeInstances(ctx, *change)
	if err != nil {
		return nil, err
	}
	l.Log.Info("changed the Bigtable instance names", "event", "admin", "any", instances.Any, "names", instances.Names)
	return &instances, nil
}
