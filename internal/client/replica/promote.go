package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// patience bounds the lag at which a planned failover begins, and how long it then waits for a follower that gets no further.
	patience = time.Minute
	// askEvery is small beside the time for which writers have no site.
	askEvery = 50 * time.Millisecond
)

// Promote needs nothing of the source, and loses what has not arrived.
func Promote(ctx context.Context, target *client.Client, table string) (*wire.Promotion, error) {
	state, err := client.AskLeader(ctx, target, wire.GetReplica, &wire.GetReplicaRequest{Name: table})
	if err != nil {
		return nil, err
	}
	return target.Promote(ctx, &wire.PromoteRequest{Name: table, ID: state.Table.ID})
}

// FailOver makes the source read-only, waits until the follower has brought all that it has, and promotes the table.
func FailOver(ctx context.Context, source, target *client.Client, table string) (*wire.Promotion, error) {
	state, err := client.AskLeader(ctx, target, wire.GetReplica, &wire.GetReplicaRequest{Name: table})
	if err != nil {
		return nil, err
	}
	request := &wire.PromoteRequest{Name: table, ID: state.Table.ID}
	r, status := state.Table.Replica, &state.Status
	switch {
	case r == nil || r.Seeding: // The master says why not, or what became of an earlier attempt.
		request.Closed = ^uint64(0)
		return target.Promote(ctx, request)
	case status.Broken != "":
		return nil, errs.New(errs.Precondition, "table %s may lack rows that it has had, since %s: %s", table, status.Broken, seedAgain)
	}
	if _, err := watch(ctx, source, r.Source, &wire.WatchStreamRequest{Name: table}); err != nil {
		return nil, err
	}
	if !status.Followed {
		return nil, errs.New(errs.Precondition, "no follower is at work on table %s: start 'tern follow', and let it catch up", table)
	} else if len(state.Progress.Uncopied) > 0 {
		return nil, errs.New(errs.Precondition, "table %s is copying the cells that outlive an earlier age limit, and writers would wait for that: "+
			"let 'tern follow' finish", table)
	} else if lag := time.Duration(status.LagS) * time.Second; lag > patience {
		return nil, errs.New(errs.Precondition, "table %s is %v behind its source, and writers would wait for that: let 'tern follow' catch up", table, lag)
	}

	closed, err := setReadOnly(ctx, source, &schema.Table{Name: table, ID: r.Source.Table}, true)
	if err != nil && errs.KindOf(err).Refused() {
		return nil, atSource(err)
	} else if err == nil {
		request.Closed, err = awaitSettled(ctx, source, target, closed)
	}
	var promotion *wire.Promotion
	if err == nil {
		promotion, err = target.Promote(ctx, request)
	}
	if err != nil {
		return nil, errs.New(errs.Unknown, "the source may be read-only now. Run this again; or, if 'tern status' shows that the table still follows, "+
			"open the source with 'tern table alter %s --read-only=false': %w", table, err)
	}
	return promotion, nil
}

// awaitSettled returns a version at which the source is read-only, once the replica has all that it had then.
func awaitSettled(ctx context.Context, source, target *client.Client, closed *schema.Table) (version uint64, _ error) {
	var furthest wire.ReplicaState
	for moved := time.Now(); time.Since(moved) < patience; {
		state, err := client.AskLeader(ctx, target, wire.GetReplica, &wire.GetReplicaRequest{Name: closed.Name})
		if err != nil {
			return 0, err
		}
		if state.Promoted != nil || state.Progress.Settled >= closed.Version {
			now, err := source.Describe(ctx, closed.Name)
			switch {
			case err != nil:
				return 0, atSource(err)
			case now.ID != closed.ID || !now.ReadOnly:
				return 0, fmt.Errorf("the source's table %s was opened or dropped meanwhile", closed.Name)
			case state.Promoted != nil || now.Version == state.Progress.Settled:
				return now.Version, nil
			}
		}
		if state.Progress.Complete() > furthest.Progress.Complete() {
			furthest, moved = *state, time.Now()
		}
		if err := backoff.Sleep(ctx, askEvery); err != nil {
			return 0, err
		}
	}
	return 0, fmt.Errorf("the follower has got no further for %v: see what 'tern follow' says", patience)
}
