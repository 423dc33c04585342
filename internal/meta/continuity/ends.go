package continuity

// This file lets a node tell a client whether the cluster has the client's last writes. A copy of the cluster
// may have every revision that the client has heard of, since a write to an open segment changes no record.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// sealTimeout is how long after a start of the masters the log of a server that seems alive keeps its clients waiting.
	// In a copy, its lease has run out long before.
	sealTimeout = 20 * time.Second
	// readEndsEvery is how often at most a node reads all the ends.
	readEndsEvery = 500 * time.Millisecond
)

// logEnds is what a node has read of all the data logs. It is never modified.
//
// It may be used at any age within its timeline: an end never changes, and a caller's logs all began in an earlier
// timeline. The only thing that goes out of date is that a log is open.
type logEnds struct {
	entered time.Time // When the node entered the timeline.
	read    time.Time
	ends    map[ids.Incarnation]ids.Position
	open    map[ids.Incarnation]bool // Those that may yet get an end,
	dead    map[ids.Incarnation]bool // and whether their servers are dead.
}

// endsCache spares etcd. After a restart every client asks about every server that it has used, again and again until their logs are sealed.
type endsCache struct {
	last    atomic.Pointer[logEnds]
	reading singleflight.Group
}

func mayGetEnd(fate registry.Fate) bool { return fate == registry.Alive || fate == registry.Dead }

// checkWrites says in a reply whether the logs reach some marks. A log whose end is no longer known counts as doing so,
// unless its writer is above the last ID that the records are sure to have known. An image lacks the servers that joined after it was made.
func (g *guard) checkWrites(ctx context.Context, marks []wire.LogMark, entered time.Time, lastKnown uint64, reply *wire.HistoryReply) error {
	marks = marks[:min(len(marks), wire.MaxLogMarks)]
	if len(marks) == 0 {
		return nil
	}
	patient := time.Since(entered) < sealTimeout
	known, err := g.endsFor(ctx, marks, entered, patient)
	if err != nil {
		return err
	}
	for _, mark := range marks {
		end, ended := known.ends[mark.Writer]
		if ended && end < mark.Position || !ended && !known.open[mark.Writer] && uint64(mark.Writer) > lastKnown {
			reply.LacksWrites = true
		}
		if known.open[mark.Writer] && (patient || known.dead[mark.Writer]) {
			reply.Undecided = true
		}
	}
	return nil
}

// endsFor reads all the ends again only if that could let the caller go on. While it is patient, one open log is enough to keep it waiting.
func (g *guard) endsFor(ctx context.Context, marks []wire.LogMark, entered time.Time, patient bool) (*logEnds, error) {
	known := g.ends.last.Load()
	if known == nil || !known.entered.Equal(entered) {
		return g.readEnds(ctx, entered)
	}
	var awaited ids.Incarnation
	for _, mark := range marks {
		if known.open[mark.Writer] {
			awaited = mark.Writer
		}
	}
	if awaited == 0 || time.Since(known.read) < readEndsEvery {
		return known, nil
	}
	if patient {
		if open, err := g.logIsOpen(ctx, awaited); open || err != nil {
			return known, err
		}
	}
	return g.readEnds(ctx, entered)
}

func (g *guard) logIsOpen(ctx context.Context, writer ids.Incarnation) (bool, error) {
	fate, err := g.records.Fate(ctx, writer)
	if err != nil || !mayGetEnd(fate) {
		return false, err
	}
	end, err := g.records.kv.Get(ctx, keyspace.EndKey(writer))
	return end.Revision == 0, err
}

// readEnds shares one reading among its callers. That goes on if they give up, so that their next calls find it done.
func (g *guard) readEnds(ctx context.Context, entered time.Time) (*logEnds, error) {
	result := g.ends.reading.DoChan(entered.String(), func() (any, error) {
		ctx := context.WithoutCancel(ctx)
		known := &logEnds{entered: entered, read: time.Now(), ends: map[ids.Incarnation]ids.Position{}, open: map[ids.Incarnation]bool{}}
		known.dead = map[ids.Incarnation]bool{}
		incarnations, err := g.records.Incarnations(ctx) // First, since the end is recorded before the fate is Sealed.
		if err != nil {
			return nil, err
		}
		ends, err := keyspace.List[wire.LogMark](ctx, g.records.kv, keyspace.EndsPrefix)
		if err != nil {
			return nil, err
		}
		for _, in := range incarnations {
			known.open[in.ID], known.dead[in.ID] = mayGetEnd(in.Fate), in.Fate == registry.Dead
		}
		for _, end := range ends {
			known.ends[end.Writer] = end.Position
			delete(known.open, end.Writer)
		}
		g.ends.last.Store(known)
		return known, nil
	})
	select {
	case done := <-result:
		known, _ := done.Val.(*logEnds)
		return known, done.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
