package lane

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/catalog"
	"github.com/terntables/tern/internal/replay"
	"github.com/terntables/tern/internal/storerpc"
	"github.com/terntables/tern/internal/tablet"
)

// This file is the lane's side of the trial in replay/files.go.

const (
	// keepUncommitted is how long a worker shields its files from the collector.
	keepUncommitted = 10 * time.Minute
	adoptTablets    = 32
)

// flushFor writes piles of any heir's tablets.
func (l *Lane) flushFor(plan *replay.Plan) replay.Flush {
	return func(piles []replay.Pile) (flushed []replay.Flushed) {
		_ = backoff.Until(l.ctx, func() error {
			flushed = nil
			out := output{priority: storerpc.Urgent}
			defer func() { time.AfterFunc(keepUncommitted, out.release) }()
			for i := range piles {
				p := &piles[i]
				layers := p.Layers()
				if len(layers) == 0 {
					continue
				}
				if err := out.create(l); err != nil {
					return err
				}
				t := tablet.Open(l.Env, plan.Bequests[p.Bequest].Range, tablet.Contents{})
				slice, wrote, err := t.WriteReplayed(l.ctx, layers, out.file)
				if t.Close(); err != nil {
					return err
				} else if wrote {
					flushed = append(flushed, replay.Flushed{Bequest: p.Bequest, Clock: p.Clock, Slices: []tablet.Slice{slice}})
				}
			}
			return out.finish()
		})
		return flushed
	}
}

// adoptFor gives claimed tablets the slices that were written for them.
func (l *Lane) adoptFor(claimed []*held, plan *replay.Plan, heir int, stretch *replay.Stretch, takeOver func(*catalog.Row)) error {
	flushed, through, err := stretch.Gather(l.ctx, heir)
	if err != nil {
		return err
	}
	byStart := map[rowID]replay.Flushed{}
	for i, b := range plan.Bequests {
		byStart[rowID{b.Table, string(b.Range.Start)}] = flushed[i]
	}
	in := inheritance{Lane: l}
	var group errgroup.Group
	group.SetLimit(l.Replay.Cores)
	for batch := range slices.Chunk(claimed, adoptTablets) {
		group.Go(func() error {
			batch = lock(batch)
			defer unlock(batch)
			err := in.rewrite(batch, func(r *revision, _ *output) error {
				f := byStart[rowID{r.table, string(r.keys.Start)}]
				for _, slice := range f.Slices {
					r.next.Contents = r.next.Contents.WithFlushed(slice)
				}
				r.next.Replay.After, r.next.Clock = through, max(r.next.Clock, f.Clock)
				r.clock.Store(r.next.Clock)
				takeOver(&r.next)
				return nil
			})
			if err != nil {
				return err
			}
			return in.serveAll(batch)
		})
	}
	return group.Wait()
}
