// Package replica keeps a table up to date from the change stream of another cluster, and fails over to it.
// docs/design/replicas.md has the design.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// beatEvery is how often a follower tells both sites of itself, and a standby asks.
	beatEvery = wire.FollowerSilence / 5
	// outOfReach is how long either site may fail to answer before the turn ends, and says why. A standby may have a better link.
	outOfReach = 10 * time.Second
	// The pause between turns that get nowhere grows, since each alters all the table's tablets.
	firstPause, lastPause = beatEvery / 2, 8 * time.Second
	// farewellTimeout bounds the calls with which a follower ends. Others only wait longer without them.
	farewellTimeout = 2 * time.Second
)

// Config names a table in two clusters.
type Config struct {
	Table          string
	Source, Target *client.Client
	Log            *slog.Logger
	// WindowBytes bounds the changes that are applied together, and Leg is how long seeding goes between checkpoints. Only tests set them.
	WindowBytes int64
	Leg         time.Duration
}

// hopeless is a failure that no further attempt can mend.
type hopeless struct{ error }

func (h hopeless) Unwrap() error { return h.error }

func giveUp(format string, args ...any) error {
	return hopeless{errs.New(errs.Precondition, format, args...)}
}

const seedAgain = "drop the table here, and run 'tern follow' again"

var (
	errStandby  = errors.New("another follower is at work, so this one stands by")
	errDropped  = errors.New("it has been dropped from this cluster")
	errPromoted = errors.New("the table has been promoted")
)

// follower works in turns. Any failure ends the turn, and the next begins from what is stored, behind a new fence.
type follower struct {
	Config
	table   ids.Table // Zero until it has been seen as a replica.
	cluster string    // The target's.
	source  schema.Source
	last    schema.Follower // That of the last turn.
	applied bool            // That turn has got further.
}

// Follow returns nil once the table has been promoted. It waits out every fault, and fails only if a person must act.
func Follow(ctx context.Context, c Config) error {
	c.WindowBytes, c.Leg = cmp.Or(c.WindowBytes, windowBytes), cmp.Or(c.Leg, leg)
	f := &follower{Config: c}
	defer f.leave(ctx)
	for said, pause := "", firstPause; ; pause = min(2*pause, lastPause) {
		f.applied = false
		err := f.takeTurn(ctx)
		if f.applied || errors.Is(err, errStandby) {
			pause = firstPause
		}
		if errors.Is(err, errPromoted) || errors.Is(err, errDropped) {
			f.signOff(ctx)
		}
		_, isHopeless := errors.AsType[hopeless](err)
		switch kind := errs.KindOf(err); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errPromoted):
			f.Log.Info("the table has been promoted", "table", f.Table)
			return nil
		case isHopeless, kind == errs.Invalid, kind == errs.Unimplemented, kind == errs.Unauthenticated, kind == errs.Denied:
			return err
		case err.Error() != said || f.applied:
			said = err.Error()
			f.Log.Warn("not following just now", "table", f.Table, "why", err)
		}
		if err := backoff.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// leave lets the next turn begin at once, whoever takes it.
func (f *follower) leave(ctx context.Context) {
	if f.last != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTimeout)
		defer cancel()
		_, _ = client.AskLeader(ctx, f.Target, wire.GetReplica, &wire.GetReplicaRequest{Name: f.Table, Follower: f.last, Leaving: true})
	}
}

// signOff tells the source, if that is in reach, that its consistency tokens need not wait for this site.
func (f *follower) signOff(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, farewellTimeout)
	defer cancel()
	_, _ = client.AskLeader(ctx, f.Source, wire.ReportReplica, &wire.ReplicaReport{Name: f.Table, Stream: f.source.Stream, Cluster: f.cluster, Gone: true})
}

// look returns the target's table, or nil if there is none yet.
func (f *follower) look(ctx context.Context, request *wire.GetReplicaRequest) (*wire.ReplicaState, error) {
	request.Name = f.Table
	state, err := client.AskLeader(ctx, f.Target, wire.GetReplica, request)
	switch gone := errs.Is(err, errs.NotFound); {
	case gone && f.table == 0:
		return nil, nil
	case gone, err == nil && f.table != 0 && state.Table.ID != f.table:
		return nil, giveUp("table %s: %w", f.Table, errDropped)
	case err != nil:
		return nil, err
	case state.Promoted != nil && f.table != 0:
		return nil, errPromoted
	case state.Promoted != nil:
		return nil, giveUp("table %s has been promoted, and follows no more: to make it a replica anew, %s", f.Table, seedAgain)
	case state.Status.Broken != "":
		return nil, giveUp("table %s may lack rows that it has had, since %s: %s", f.Table, state.Status.Broken, seedAgain)
	case state.Table.Replica != nil:
		f.table, f.source = state.Table.ID, state.Table.Replica.Source
	}
	return state, nil
}

// takeTurn connects anew, and so judges by what is stored whether a cluster that has been replaced or restored can still be followed.
func (f *follower) takeTurn(ctx context.Context) (err error) {
	given := f.Config
	defer func() { f.Config = given }()
	for _, site := range []**client.Client{&f.Source, &f.Target} {
		fresh, end := (*site).Anew()
		defer end()
		*site = fresh
	}
	cluster, err := f.Target.ClusterID(ctx)
	if err != nil {
		return err
	}
	if f.cluster = cmp.Or(f.cluster, cluster); cluster != f.cluster {
		return giveUp("the second site was cluster %s, and cluster %s has taken its addresses", f.cluster, cluster)
	}
	state, err := f.look(ctx, &wire.GetReplicaRequest{Follower: f.last, Leaving: true})
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer func() {
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		end(nil)
	}()
	t := &turn{follower: f, id: schema.Follower(rand.Uint64() | 1)}
	if f.table != 0 { // The source may be dead, and then only this hears of a promotion.
		helpers.Go(func() { end(t.keepBeating(ctx)) })
	}
	watched := f.table != 0
	if state, err = t.claim(ctx, state); err != nil {
		return err
	}
	if !watched {
		helpers.Go(func() { end(t.keepBeating(ctx)) })
	}
	if err := t.report(ctx); err != nil {
		return err
	}
	helpers.Go(func() {
		for backoff.Sleep(ctx, beatEvery/2) == nil {
			if err := t.report(ctx); errs.Is(err, errs.Unreachable) { // Of any other trouble the turn hears for itself, and with its reason.
				end(err)
			}
		}
	})
	f.Log.Info("following", "table", f.Table, "source", f.source.Cluster, "seeding", state.Table.Replica.Seeding)
	if err := t.seed(ctx); err != nil {
		return err
	}
	return t.follow(ctx)
}

// turn lasts while the table takes one follower's writes.
type turn struct {
	*follower
	id      schema.Follower
	target  *client.Client // Writes as id.
	replica schema.Replica // As in the table's definition.
	at      stream.Progress
	// stored is nil until the turn has the table. It is for other goroutines.
	stored atomic.Pointer[checkpoint]
}

type checkpoint struct {
	stream.Progress
	seeding bool
}

// keepBeating returns when the turn must end.
func (t *turn) keepBeating(ctx context.Context) error {
	seen := follower{Config: t.Config, table: t.table} // Its own, since look changes it.
	for backoff.Sleep(ctx, beatEvery) == nil {
		claimed := t.stored.Load() != nil
		asking, cancel := context.WithTimeout(ctx, outOfReach)
		state, err := seen.look(asking, &wire.GetReplicaRequest{Follower: t.id})
		cancel()
		if _, isHopeless := errors.AsType[hopeless](err); isHopeless || errors.Is(err, errPromoted) || errs.Is(err, errs.Unreachable) {
			return err
		} else if err == nil && claimed && state.Table.Access().Follower != t.id {
			return errStandby
		}
	}
	return nil
}

func (t *turn) report(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, outOfReach)
	defer cancel()
	at := t.stored.Load()
	report := &wire.ReplicaReport{Name: t.Table, Stream: t.source.Stream, Cluster: t.cluster, Complete: at.Complete()}
	if !at.seeding {
		report.Whole = at.Whole
	}
	_, err := client.AskLeader(ctx, t.Source, wire.ReportReplica, report)
	return atSource(err)
}

// atSource says which of the two clusters has failed.
func atSource(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the source: %w", err)
}

// advance stores t.at, and the offsets unless they are nil. The table is altered if r is not what it has.
func (t *turn) advance(ctx context.Context, r schema.Replica, offsets *schema.Offsets) error {
	return t.store(ctx, r, &wire.AdvanceReplicaRequest{Offsets: offsets})
}

// store is advance, with whatever else a request has.
func (t *turn) store(ctx context.Context, r schema.Replica, request *wire.AdvanceReplicaRequest) error {
	t.at.Number++
	request.Name, request.Follower, request.Progress = t.Table, t.id, t.at
	if had := t.replica; r.Seeding != had.Seeding || r.Gaps != had.Gaps || r.Settings != had.Settings || !r.Families.Equal(had.Families) {
		request.Replica = &r
	}
	if err := t.Target.AdvanceReplica(ctx, request); err != nil {
		return err
	}
	t.replica = r
	t.stored.Store(&checkpoint{t.at, t.replica.Seeding})
	return nil
}
