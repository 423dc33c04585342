package tabletserver

import (
	"context"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// handOverTo sees tablets to their next server, even if the master has gone.
func (s *server) handOverTo(in *incarnation, tg *tabletgroup.Group, order *control.Order) (moved []int, _ error) {
	to := order.To
	in.receivers.add(to.Incarnation)
	defer in.receivers.remove(to.Incarnation)
	end := s.gone.begin(order.Tablets, to)
	defer func() { end(moved) }()
	return tg.HandOver(order.Tablets, tabletgroup.Receiver{
		Table:   order.Table,
		Prepare: func(ctx context.Context) error { return control.CallPrepare(ctx, s.Pool, to, order.Tablets[0]) },
		Open: func(ctx context.Context, rows []catalog.Row) error {
			request := control.OpenRequest{Tables: []schema.Table{order.Table}, Rows: rows, Watermark: new(s.newestWatermark())}
			_, err := control.Open.Call(ctx, s.Pool, to.Addr, &control.For[control.OpenRequest]{Incarnation: to.Incarnation, Request: request})
			return err
		},
		LogRows: func(ctx context.Context) error {
			_, err := control.LogRows.Call(ctx, s.Pool, to.Addr, &control.For[rpc.None]{Incarnation: to.Incarnation})
			return err
		},
		Resumed: end,
	}, order.Optional)
}

// release leaves tablets with no owner.
func release(ctx context.Context, in *incarnation, tg *tabletgroup.Group, order *control.Order) ([]int, error) {
	done, err := tg.Release(ctx, order.Tablets, order.Optional)
	if len(done) > 0 {
		in.releases.Add(1)
		in.released.Raise()
	}
	if err == nil && order.To.Addr != "" { // Any error makes the master look for rows to open.
		err = errs.New(errs.NotServing, "the tablets have yet to be opened by %s", order.To.Name)
	}
	return done, err
}

func (s *server) prepare(ctx context.Context, in *incarnation, at *wire.Location) (*rpc.None, error) {
	if s.leaving.Load() {
		return nil, errs.New(errs.NotServing, "%s is stopping", s.Name)
	}
	return nil, in.groups[at.Table.Group()].PrepareToOpen(ctx, *at)
}

// receivers has the receiver of each handover that is running, for control.WritingReply. The zero value is ready.
type receivers struct {
	mu  sync.Mutex
	all []ids.Incarnation
}

func (r *receivers) add(id ids.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(r.all, id)
}

func (r *receivers) remove(id ids.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.all, id)
	r.all = slices.Delete(r.all, i, i+1)
}

func (r *receivers) list() []ids.Incarnation {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.all)
}
