package replica

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// claim fences all other followers, and sets the turn up. had is nil if there is no table yet. Nothing is changed before the source has been checked.
func (t *turn) claim(ctx context.Context, had *wire.ReplicaState) (*wire.ReplicaState, error) {
	view, err := watch(ctx, t.Source, t.source, &wire.WatchStreamRequest{Name: t.Table})
	if err != nil {
		return nil, err
	}
	request := &wire.ClaimReplicaRequest{Name: t.Table, Replica: schema.Replica{Source: sourceOf(view), Follower: t.id}}
	switch {
	case view.Cluster == t.cluster:
		return nil, giveUp("the source is this same cluster: run this against the second site, and name the first by --source")
	case t.table == 0:
		err = t.prepare(ctx, had, request)
	case had.Status.Followed:
		err = cmp.Or(inReach(t.Table, view, had.Progress.Complete()), errStandby)
	default:
		request.ID, err = t.table, inReach(t.Table, view, had.Progress.Complete())
	}
	if err != nil {
		return nil, err
	}
	state, err := t.Target.ClaimReplica(ctx, request)
	if err != nil && errs.KindOf(err).Refused() {
		return nil, err
	}
	if t.last = t.id; err != nil {
		return nil, err
	}
	if state.Table.Access().Follower != t.id {
		return nil, errStandby
	}
	if t.table == 0 {
		t.table, t.source = state.Table.ID, request.Replica.Source
	}
	t.replica, t.at = *state.Table.Replica, state.Progress
	t.target = t.Target.With(client.Options{Follower: t.id, TableID: t.table})
	t.stored.Store(&checkpoint{t.at, t.replica.Seeding})
	return state, nil
}

// prepare completes the request that makes a replica.
func (t *turn) prepare(ctx context.Context, had *wire.ReplicaState, request *wire.ClaimReplicaRequest) error {
	source, err := t.describeSource(ctx)
	if err == nil { // A report of no stream only shows that this may follow.
		_, err = client.AskLeader(ctx, t.Source, wire.ReportReplica, &wire.ReplicaReport{Name: t.Table, Cluster: t.cluster})
	}
	if err != nil {
		return atSource(err)
	}
	request.Replica.Families, request.Replica.Settings = source.Families, source.Settings()
	if had != nil {
		closed, err := t.closeEmpty(ctx, &had.Table)
		if err == nil {
			request.ID, request.Version = closed.ID, closed.Version
		}
		return err
	}
	ranges, err := t.spread(ctx, min(maxFirstTablets, wire.MaxDefinitionBytes/len(codec.Marshal(source.Families))))
	for i := 1; i < len(ranges); i++ {
		request.Cuts = request.Cuts.Append(ranges[i].Start)
	}
	return err
}

// maxFirstTablets bounds those that a replica is made with. It splits further by itself.
const maxFirstTablets = 1 << 14

// spread cuts the source's keys into at most so many ranges, of as many tablets each.
func (t *turn) spread(ctx context.Context, most int) (ranges []keys.Range, _ error) {
	tablets, err := t.Source.Table(t.Table).Tablets(ctx)
	n := min(most, len(tablets))
	for i := 0; i < n && err == nil; i++ {
		ranges = append(ranges, keys.Range{Start: tablets[i*len(tablets)/n].Range.Start, End: tablets[(i+1)*len(tablets)/n-1].Range.End})
	}
	return ranges, atSource(err)
}

// closeEmpty makes a table read-only, and fails unless it has no rows. It looks before and after, so that a table in use is left alone.
func (t *turn) closeEmpty(ctx context.Context, table *schema.Table) (*schema.Table, error) {
	target := t.Target.With(client.Options{TableID: table.ID})
	isEmpty := func() error {
		_, err := target.Table(t.Table).Read(ctx, client.Query{Ranges: keys.Set{{}}, Limit: 1}, noRows{t.Table})
		return err
	}
	if err := isEmpty(); err != nil {
		return nil, err
	}
	closed, err := setReadOnly(ctx, target, table, true)
	if err != nil {
		return nil, err
	}
	if err = isEmpty(); err != nil && !table.ReadOnly {
		_, undone := setReadOnly(ctx, target, table, false)
		err = cmp.Or(undone, err)
	}
	return closed, err
}

// setReadOnly spares a later table of the same name.
func setReadOnly(ctx context.Context, c *client.Client, table *schema.Table, on bool) (*schema.Table, error) {
	return c.With(client.Options{Guard: func(now *schema.Table) error {
		if now.ID != table.ID {
			return errs.New(errs.NotFound, "table %s was dropped meanwhile", table.Name)
		}
		return nil
	}}).AlterTable(ctx, &wire.AlterTableRequest{Name: table.Name, ReadOnly: &on})
}

// noRows is a client.Sink that fails at the first.
type noRows struct{ table string }

func (s noRows) Cells(block.Span) error {
	return giveUp("this cluster's table %s has rows of its own, and follows no other: if they are not needed, %s", s.table, seedAgain)
}
func (noRows) Whole(*keys.Range) error { return nil }
func (noRows) Restart() error          { return nil }
