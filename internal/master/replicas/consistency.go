package replicas

import (
	"context"
	"fmt"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

// token stands for the writes that a source had acknowledged when it was made.
//
// If the source made it, place is a stamp that covers them. A replica cannot ask its source. So there, place is the Number of
// its progress, and the writes have arrived once the follower has caught up with something that it asked the source for later.
type token struct {
	schema.Source // Without a Stream, it is the replica.
	place         uint64
}

const tokenLayout = wire.SiteTokenPrefix + " %s %d %d %d"

func (t token) String() string {
	return strings.ReplaceAll(fmt.Sprintf(tokenLayout, t.Cluster, t.Table, t.Stream, t.place), " ", ":")
}

func parseToken(text string) (t token, ok bool) {
	_, err := fmt.Sscanf(strings.ReplaceAll(text, ":", " "), tokenLayout, &t.Cluster, &t.Table, &t.Stream, &t.place)
	return t, err == nil && t.String() == text
}

// Consistency answers wire.Consistency.
func (m *Manager) Consistency(ctx context.Context, request *wire.ConsistencyRequest) (_ *wire.ConsistencyReply, err error) {
	table, err := m.tables.Aimed(ctx, request.Name, request.ID, 0)
	if err != nil {
		return nil, err
	}
	record, err := m.recordOf(ctx, &table)
	if err != nil {
		return nil, err
	}
	here := token{Source: schema.Source{Table: table.ID}}
	if here.Cluster, err = m.Registry.ClusterID(ctx); err != nil {
		return nil, err
	}
	reply := new(wire.ConsistencyReply)
	switch {
	case request.Token != "":
		reply.Consistent, err = m.check(ctx, &table, &record, here, request.Token)
	case table.Replica != nil:
		here.place = record.Progress.Number
		reply.Token = here.String()
	default:
		view, err := m.streams.Watch(ctx, &wire.WatchStreamRequest{Name: table.Name, Now: true})
		if err != nil {
			return nil, err
		}
		here.Stream, here.place = view.Layout.Stream, uint64(view.Now)
		reply.Token = here.String()
	}
	return reply, err
}

func (m *Manager) check(ctx context.Context, table *registry.Table, record *registry.Replica, here token, text string) (arrived bool, _ error) {
	t, ok := parseToken(text)
	own := ok && t.Cluster == here.Cluster && t.Table == here.Table
	switch {
	case own && t.Stream != 0:
		return m.streams.Replicated(ctx, table.Name, t.Stream, stream.Stamp(t.place))
	case own && record.TableID == table.ID:
		arrived = record.Progress.SettledAfter > t.place
	case ok && record.TableID == table.ID && t.Source == record.Source:
		arrived = record.Progress.Whole >= stream.Stamp(t.place)
	default:
		return false, errs.New(errs.Invalid, "the token %.64q was not generated for table %q", text, table.Name)
	}
	switch promoted := record.Promoted; {
	case record.Broken != "":
		return false, errs.New(errs.Precondition, "table %s may lack rows of its source, since %s", table.Name, record.Broken)
	case promoted != nil && !promoted.Lossless && !arrived:
		return false, errs.New(errs.Precondition, "table %s was promoted before it had all the writes that the token stands for", table.Name)
	}
	readable := table.Access().CheckRead() == nil && !table.Altering // Its tablets hear later than this that they may serve reads.
	return record.Promoted != nil || arrived && readable, nil
}
