package tabletserver

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/publish"
)

func (s *server) handleStreams(calls *rpc.Server) {
	handle(s, calls, control.Publish, func(ctx context.Context, in *incarnation, round *control.Round) (*control.Published, error) {
		return in.publisher.Publish(ctx, round)
	})
	handle(s, calls, control.PublishSealed, func(ctx context.Context, in *incarnation, round *control.SealedRound) (*control.Published, error) {
		return in.publisher.PublishSealed(ctx, round)
	})
	calls.WaitForNodes(string(control.Publish), string(control.PublishSealed))
}

// joinStreams comes before the incarnation is given any tablet.
func (s *server) joinStreams(ctx context.Context, in *incarnation) error {
	in.publisher = s.newPublisher(in)
	in.admission.followRounds = func(ctx context.Context) error { return s.followRounds(ctx, in) }
	return s.followRounds(ctx, in)
}

// newPublisher returns one that lasts as long as the incarnation, whose groups exist.
func (s *server) newPublisher(in *incarnation) *publish.Publisher {
	pool := s.Pool.Sibling() // A client sets its pool's timeline.
	context.AfterFunc(in.ctx, pool.Close)
	tables, data := client.New(pool, []string{s.Addr}), in.groups[ids.DataGroup]
	batches, commits := data.Batches()
	return publish.New(publish.Config{
		Writer: in.owner.Incarnation, Log: data.Log, Batches: batches, Commits: commits, Scheduler: s.Scheduler,
		Segments: func(ctx context.Context, sealed ids.Incarnation) ([]wal.Segment, error) {
			return wal.Segments(ctx, s.Registry, ids.Log{Writer: sealed, Group: ids.DataGroup})
		},
		Read: func(ctx context.Context, segment wal.Segment, each func(ids.Position, []byte) error) error {
			return wal.Read(ctx, s.files, segment, each)
		},
		Write: func(ctx context.Context, to *stream.Generation, rows *block.Block) error {
			var entries []int
			for from := 0; from < rows.Len(); from += entries[len(entries)-1] {
				entries = append(entries, rows.RowEnd(from, rows.Len())-from)
			}
			return cmp.Or(tables.Generation(to).WriteWith(ctx, rows, entries, client.WriteOptions{Patient: true, Batched: true})...)
		},
	})
}

// followRounds keeps the incarnation's stamps above every round that may not have listed it: see registry.StreamFloor.
func (s *server) followRounds(ctx context.Context, in *incarnation) error {
	floor, err := s.Registry.StreamFloor(ctx)
	if err != nil {
		return errs.New(errs.Busy, "%s cannot read the latest round of the change streams: %w", s.Name, err)
	}
	batches, commits := in.groups[ids.DataGroup].Batches()
	commits.Lock()
	defer commits.Unlock()
	batches.Arrive(floor)
	return nil
}
