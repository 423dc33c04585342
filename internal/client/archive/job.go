package archive

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/model/block"
)

// DefaultWorkers is what zero stands for.
const DefaultWorkers = 8

// Job is one run of Out, In or Verify.
type Job struct {
	Place   Place
	Workers int // How many tablets are worked on at once.

	// How far it has come, earlier runs included. Bytes and Cells count whole tablets.
	Tablets, TabletsDone, Bytes, Cells atomic.Int64

	// In sets these to the name of the table that the backup was of, and to when it started.
	// If that table was a replica, Started is a time up to which it had all of another site's drops.
	Source  string
	Started time.Time
}

// eachPart has work return the index of every part.
func (j *Job) eachPart(ctx context.Context, m *manifest, work func(context.Context, index) (index, error)) error {
	j.Tablets.Store(int64(m.parts()))
	for _, counter := range []*atomic.Int64{&j.TabletsDone, &j.Bytes, &j.Cells} {
		counter.Store(0)
	}
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(cmp.Or(j.Workers, DefaultWorkers))
	for i := 0; i < m.parts() && working.Err() == nil; i++ {
		workers.Go(func() error {
			x, err := work(working, m.part(i))
			if err != nil {
				return err
			}
			for _, p := range x.Pieces {
				j.Bytes.Add(p.Bytes)
				j.Cells.Add(p.Cells)
			}
			j.TabletsDone.Add(1)
			return nil
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

// Verify reads a copy through.
func (j *Job) Verify(ctx context.Context) error {
	m, err := getManifest(ctx, j.Place)
	if err != nil {
		return err
	}
	return j.eachPart(ctx, m, j.verifyPart)
}

func (j *Job) verifyPart(ctx context.Context, part index) (index, error) {
	x, err := getIndex(ctx, j.Place, part)
	for i := 0; i < len(x.Pieces) && err == nil; i++ {
		err = eachBlock(ctx, j.Place, x.nameOf(x.Pieces[i]), x.Pieces[i], func(*block.Block) error { return nil })
	}
	return x, err
}
