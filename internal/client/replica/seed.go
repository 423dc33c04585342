package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
)

const (
	// leg is how long the scan goes on between checkpoints, each of which costs a round of the source's stream.
	leg = 10 * time.Second
	// scansAtOnce keep a long link busy, and leave the source to its own readers.
	scansAtOnce = 16
)

// seed scans the source's rows into the table, unless that has been done. The changes since before the scan are then applied
// over them. That mends whatever the scan has missed, or has had twice or in part, as long as no limit of versions is in force.
func (t *turn) seed(ctx context.Context) error {
	if t.at.After == 0 { // They are copied again at the end. This is for a restore in between.
		if err := t.copyDrops(ctx); err != nil {
			return err
		}
	}
	for t.at.Scanned == 0 {
		g, err := t.newGoal(ctx)
		if err != nil {
			return err
		}
		var offsets *schema.Offsets
		if t.at.After == 0 || !t.copyStands(g) {
			err = t.beginCopy(ctx, g)
		} else if err = inReach(t.Table, g.StreamView, t.at.After); len(t.at.Uncopied) == 0 {
			t.at.Scanned, offsets = g.Now, &g.offsets
		}
		if err != nil {
			return err
		}
		r := t.replica
		t.at.Known, r.Families = g.table.Version, g.table.Families
		if err := t.advance(ctx, r, offsets); err != nil {
			return err
		}
		sink := copier{batcher: batcher{families: r.Families}, write: t.write}
		if t.at.Uncopied, err = t.copyLeg(ctx, t.at.Uncopied, nil, sink); err != nil {
			return err
		}
	}
	return nil
}

// copyStands reports whether the source's families have changed only in ways that do not depend on which writes came first.
func (t *turn) copyStands(g *goal) bool {
	later, whole := g.since(t.at.Known)
	before := t.replica.Families
	for _, d := range later {
		for _, was := range before {
			is := d.Families.Find([]byte(was.Name))
			if is == nil || is.Born != was.Born || !is.Rule.Equal(was.Rule) && (is.Rule.CountsVersions() || was.Rule.CountsVersions()) {
				return false
			}
		}
		before = d.Families
	}
	return whole && !g.lengthens(t.at.Known, t.replica.Families)
}

// beginCopy takes the place in the stream. The scan will see every change before it, and every change of an earlier version.
func (t *turn) beginCopy(ctx context.Context, g *goal) error {
	if t.at.After != 0 {
		t.Log.Warn("copying the table again, since the source has dropped a family, changed a limit of versions or lengthened an age limit", "table", t.Table)
		if err := t.target.DropRows(ctx, t.Table, keys.Range{}); err != nil {
			return err
		}
	}
	ranges, err := t.spread(ctx, scansAtOnce)
	t.at = stream.Progress{Number: t.at.Number, After: g.Watermark, AsOf: g.AsOf, From: g.table.Version, Uncopied: ranges}
	return err
}

// copyLeg scans the cells that a filter lets through, or all if that is nil, each range into a copy of sink. It returns the rows that it has not come to.
func (t *turn) copyLeg(ctx context.Context, ranges []keys.Range, only *filter.Tree, sink copier) (uncopied []keys.Range, _ error) {
	ends, left := time.Now().Add(t.Leg), slices.Clone(ranges)
	done := make([]bool, len(left))
	err := parallel.Times(ctx, scansAtOnce, len(left), func(ctx context.Context, i int) error {
		sink := new(sink)
		sink.ctx, sink.ends, sink.left = ctx, ends, &left[i]
		query := client.Query{Ranges: keys.Set{left[i]}, Filter: only, Once: true}
		_, err := t.Source.With(client.Options{TableID: t.source.Table}).Table(t.Table).Read(ctx, query, sink)
		if done[i] = err == nil; err != nil && !errors.Is(err, errLegEnded) {
			return cmp.Or(sink.failure, atSource(err))
		}
		return sink.flush(0)
	})
	for i, r := range left {
		if !done[i] {
			uncopied = append(uncopied, r)
		}
	}
	return uncopied, err
}

var errLegEnded = errors.New("it is time for a checkpoint")

// copier is the client.Sink that writes what it is given. A row need not be written whole: nobody reads the table meanwhile.
type copier struct {
	batcher
	write func(context.Context, *batch) error
	full  func() bool // Unless it is nil, it may end the leg early.

	ctx     context.Context
	failure error // Of write.
	ends    time.Time
	left    *keys.Range
}

func (c *copier) Cells(s block.Span) error {
	for from := s.From; from < s.To; {
		to := s.Block.RowEnd(from, s.To)
		c.addRow([]block.Span{{Block: s.Block, From: from, To: to}})
		from = to
	}
	return c.flush(1)
}

// flush writes all but the last few batches.
func (c *copier) flush(keep int) error {
	for ; len(c.batches) > keep && c.failure == nil; c.batches = slices.Delete(c.batches, 0, 1) {
		c.failure = c.write(c.ctx, c.batches[0])
	}
	return c.failure
}

func (c *copier) Whole(rest *keys.Range) error {
	if rest == nil || time.Now().Before(c.ends) && (c.full == nil || !c.full()) {
		return nil
	}
	if left := c.left.Intersect(*rest); !left.Empty() && !left.Equal(*c.left) {
		*c.left = keys.Range{Start: slices.Clone(left.Start), End: slices.Clone(left.End)}
		return errLegEnded
	}
	return nil
}

func (*copier) Restart() error { return nil }
