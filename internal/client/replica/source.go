package replica

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

func sourceOf(view *wire.StreamView) schema.Source {
	return schema.Source{Cluster: view.Cluster, Table: view.Table, Stream: view.Layout.Stream}
}

// watch asks the source's master, and fails unless it has the stream that is wanted. That is zero for any.
func watch(ctx context.Context, c *client.Client, want schema.Source, request *wire.WatchStreamRequest) (*wire.StreamView, error) {
	view, err := client.AskLeader(ctx, c, wire.WatchStream, request)
	switch kind := errs.KindOf(err); {
	case (kind == errs.NotFound || kind == errs.Precondition) && want.Stream == 0:
		return nil, hopeless{atSource(err)}
	case kind == errs.NotFound || kind == errs.Precondition:
		return nil, giveUp("%v\nIf that is the right source, its changes are lost to this site: promote the table, or %s", atSource(err), seedAgain)
	case err != nil:
		return nil, atSource(err)
	}
	switch got := sourceOf(view); {
	case want.Stream == 0 || got == want:
		return view, nil
	case got.Cluster != want.Cluster:
		return nil, giveUp("table %s follows cluster %s, and the source is cluster %s: name the right one, or %s", request.Name, want.Cluster, got.Cluster, seedAgain)
	case got.Table != want.Table:
		return nil, giveUp("the source's table %s was dropped and made again: promote the table to keep the old rows, or %s", request.Name, seedAgain)
	}
	return nil, giveUp("the stream of the source's table %s has ended, and another has begun, so changes may be missing: %s", request.Name, seedAgain)
}

// inReach fails if the source no longer has all the changes after a stamp. That is zero if none are needed yet.
func inReach(table string, view *wire.StreamView, after stream.Stamp) error {
	if oldest := view.Layout.Generations[0].From; after != 0 && after+1 < oldest {
		return giveUp("table %s has its source's changes up to %s, and the source keeps them only from %s on: "+
			"raise its retention with 'tern stream enable --keep', then %s", table, timeOf(after), timeOf(oldest), seedAgain)
	}
	return nil
}

func timeOf(s stream.Stamp) string { return time.UnixMicro(int64(s)).UTC().Format(time.RFC3339) }

// goal is the source as it was at one moment. Once the batches up to Now have been applied, for all versions up to the table's,
// the replica has every write that had been acknowledged by then.
type goal struct {
	*wire.StreamView // Was asked for last.

	table   *schema.Table  // Was in force just before and just after the offsets were read.
	offsets schema.Offsets // A bridge commits those only after their rows have been acknowledged.
	number  uint64         // Of the progress that was stored before any of this was asked for.
}

// describeSource refuses a replica, whose stream has the states that its gaps hide from readers.
func (t *turn) describeSource(ctx context.Context) (*schema.Table, error) {
	table, err := t.Source.Describe(ctx, t.Table)
	if err == nil && table.Replica != nil {
		return nil, giveUp("its table %s is itself a replica: follow the table that it follows", t.Table)
	}
	return table, err
}

func (t *turn) newGoal(ctx context.Context) (_ *goal, err error) {
	g := &goal{number: t.stored.Load().Number}
	for {
		table, err := t.describeSource(ctx)
		if err != nil {
			return nil, atSource(err)
		}
		if g.table != nil && table.ID == g.table.ID && table.Version == g.table.Version {
			break
		}
		g.table = table
		if g.offsets, err = t.Source.OffsetsToCopy(ctx, table); errs.Is(err, errs.Corrupt) {
			t.Log.Warn("doing without the source's Kafka offsets, which are damaged or too many", "table", t.Table, "why", err)
			g.offsets = schema.Offsets{Coverage: schema.OffsetsUnknown}
		} else if err != nil {
			return nil, atSource(err)
		}
	}
	// If the stream is the same now, the table has been all along.
	g.StreamView, err = watch(ctx, t.Source, t.source, &wire.WatchStreamRequest{Name: t.Table, Now: true})
	return g, err
}

// since returns the changes to the source's families after a version and up to the goal's, or false if it has forgotten some.
func (g *goal) since(version uint64) (later []schema.Definition, whole bool) {
	for _, d := range g.History.Definitions {
		if d.Version > version && d.Version <= g.table.Version {
			later = append(later, d)
		}
	}
	return later, g.History.Forgotten <= version
}
