package balancer

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/assign"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// askedFor is why the master does what it would not have done by itself.
const askedFor = "an administrator asked for it"

// Split cuts a table at a key.
func (b *Balancer) Split(ctx context.Context, request *wire.TabletRequest) (*rpc.None, error) {
	if err := schema.CheckRowKey(request.Key); err != nil {
		return nil, err
	}
	tried := false
	return b.reshape(ctx, request, func(table schema.Table, row catalog.Row) (bool, error) {
		if err := b.mayCut(ctx, table.ID, request.Key); err != nil {
			return false, err
		}
		if bytes.Equal(row.Range.Start, request.Key) {
			if tried {
				return true, nil
			}
			return false, errs.New(errs.Exists, "table %q is already cut at %s: choose a key inside a tablet", request.Name, keys.Quote(request.Key))
		}
		tried = true
		left, err := b.serverMgr.Order(ctx, []catalog.Row{row}, control.Order{Verb: control.Split, Keys: [][]byte{request.Key}})
		if len(left) == 0 {
			b.Log.Info("split a tablet", "event", "split", "table", table.Name, "keys", row.Range, "pieces", 2, "why", askedFor)
		}
		return len(left) == 0, err
	})
}

// Move gives the tablet that holds a key to a server, and has balancing leave it there for a while.
func (b *Balancer) Move(ctx context.Context, request *wire.TabletRequest) (*rpc.None, error) {
	return b.reshape(ctx, request, func(table schema.Table, row catalog.Row) (bool, error) {
		servers := b.serverMgr.Willing()
		i := slices.IndexFunc(servers, func(m *servermgr.Member) bool { return m.Name == request.Server })
		if i < 0 {
			names := make([]string, min(len(servers), 10))
			for i := range names {
				names[i] = servers[i].Name
			}
			return false, errs.New(errs.NotFound, "no server %.128q is taking tablets: choose from %v", request.Server, names)
		}
		if row.Owner.Incarnation == servers[i].Incarnation {
			left, err := b.serverMgr.Order(ctx, []catalog.Row{row}, control.Order{Verb: control.Probe})
			return len(left) == 0, err
		}
		b.resting.add(row.Location, restAfterOrder)
		return false, b.assigner.Transfer(ctx, assign.Move{Table: table, To: servers[i], Why: askedFor}, row)
	})
}

// Merge joins the tablet that holds a key with its right neighbour.
func (b *Balancer) Merge(ctx context.Context, request *wire.TabletRequest) (*rpc.None, error) {
	var seam []byte
	return b.reshape(ctx, request, func(table schema.Table, row catalog.Row) (bool, error) {
		if seam == nil {
			if seam = row.Range.End; len(seam) == 0 {
				return false, errs.New(errs.Invalid,
					"the tablet that holds %s is the last of table %q, and has no right neighbour to merge with", keys.Quote(request.Key), request.Name)
			}
		}
		if row.Range.Contains(seam) {
			return true, nil
		}
		return b.assigner.Join(ctx, table, row, askedFor)
	})
}

// reshape repeats a step, each time with the row that then holds a key, until the
// step says that the tablets are as wanted, or refuses for good.
func (b *Balancer) reshape(ctx context.Context, request *wire.TabletRequest,
	step func(schema.Table, catalog.Row) (done bool, _ error),
) (*rpc.None, error) {
	for retry := new(backoff.Backoff); ; {
		table, err := b.Registry.ReadyTable(ctx, request.Name)
		var row catalog.Row
		if err == nil {
			row, err = b.Catalog.RowAt(ctx, table.ID, request.Key)
		}
		var done bool
		if err == nil {
			done, err = step(table.Table, row)
		}
		if b.Catalog.Dropped(ctx, table.Table, err) { // Its rows go first, and only its record says when it is gone.
			if _, err := b.Registry.ReadyTable(ctx, request.Name); errs.Is(err, errs.Busy) {
				return nil, err
			}
		}
		if done || errs.KindOf(err).Final() {
			return nil, err
		}
		if retry.Wait(ctx) != nil {
			return nil, lead.Halfway(errors.Join(ctx.Err(), err))
		}
	}
}
