// Package guide answers the first questions of a client, which may be put to
// any master or server.
package guide

import (
	"context"

	"github.com/terntables/tern/internal/catalog"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/schema"
	"github.com/terntables/tern/internal/wire"
)

// Register has s answer wire.GetDirectory and wire.Describe until ctx ends.
func Register(ctx context.Context, s *rpc.Server, reg *registry.Registry, cat *catalog.Client) error {
	leaders, err := reg.MirrorLeader(ctx)
	if err != nil {
		return err
	}
	wire.GetDirectory.Handle(s, func(context.Context, *rpc.None) (*wire.Directory, error) {
		directory := &wire.Directory{Catalog: cat.Roots()}
		for _, leader := range leaders.All() {
			directory.Leader = leader.Addr
		}
		return directory, nil
	})
	wire.Describe.Handle(s, func(ctx context.Context, request *wire.TableName) (*schema.Table, error) {
		table, err := ReadyTable(ctx, reg, request.Name)
		return &table.Table, err
	})
	return nil
}

// ReadyTable returns a table that clients may see.
func ReadyTable(ctx context.Context, reg *registry.Registry, name string) (registry.Table, error) {
	if err := schema.CheckTableName(name); err != nil {
		return registry.Table{}, err
	}
	table, err := reg.Table(ctx, name)
	switch {
	case err == nil && table.Stage != registry.Ready:
		err = registry.NoTable(name)
	case errs.Is(err, errs.Unknown):
		err = errs.New(errs.NotServing, "the masters cannot be asked about table %q: %w", name, err)
	}
	return table, err
}
