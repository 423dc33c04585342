package scenario

import (
	"context"

	"github.com/terntables/tern/internal/app/bench/api"
)

// Cells opens a table through the API that a value of --api names. The function closes it.
func (r *Rig) Cells(ctx context.Context, through, table string) (api.Cells, func(), error) {
	if through == NativeAPI {
		return api.NativeCells{Table: r.Client.Table(table)}, func() {}, nil
	}
	dial, err := r.BigtableDialer(ctx, table, nil)
	if err != nil {
		return nil, nil, err
	}
	bigtable, err := dial(r.Gateways...)
	if err != nil {
		return nil, nil, err
	}
	return bigtable.Cells(), bigtable.Close, nil
}
