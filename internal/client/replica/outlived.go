package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
)

// A replica hears late of a longer age limit. Until then it expires cells that its source now keeps, and no change in the stream brings those back.

// outlived returns the age limits that a change of families lengthens or lifts.
func outlived(before, after schema.Families) (ages []stream.OutlivedAge) {
	for _, was := range before {
		is := after.Find([]byte(was.Name))
		if is == nil || is.Born != was.Born {
			continue
		}
		for _, t := range was.Rule.ExpiresBeyond(is.Rule) {
			if t.Age > 0 {
				ages = append(ages, stream.OutlivedAge{Family: was.Name, Age: t.Age})
			}
		}
	}
	return ages
}

// lengthens reports whether any age limit has been lengthened or lifted since some version, which had the given families.
func (g *goal) lengthens(version uint64, families schema.Families) bool {
	later, _ := g.since(version)
	for _, d := range later {
		if len(outlived(families, d.Families)) > 0 {
			return true
		}
		families = d.Families
	}
	return false
}

// mend is called at each goal that is reached. It writes the cells that were read before the goal, and reads the next leg of them.
func (p *pursuit) mend(ctx context.Context) (err error) {
	at := &p.at
	if p.rescue != nil {
		if err := parallel.Try(ctx, writesAtOnce, p.rescue.writes(p.replica.Families), p.write); err != nil {
			return err
		}
		if at.Uncopied, p.rescue = p.rescue.uncopied, nil; len(at.Uncopied) == 0 {
			at.Outlived = at.Outlived[1:]
		}
	}
	if len(at.Outlived) > 0 {
		p.rescue, err = p.readOutlived(ctx, at.Outlived[0], at.Uncopied)
	}
	return err
}

// readOutlived goes one leg further in reading the cells that the source has beyond an earlier limit. With no ranges it begins.
func (t *turn) readOutlived(ctx context.Context, limit stream.OutlivedAge, ranges []keys.Range) (*rescue, error) {
	now, err := t.Target.Time(ctx)
	if err == nil && len(ranges) == 0 {
		t.Log.Info("copying the cells that outlive an earlier age limit", "table", t.Table, "family", limit.Family, "age", limit.Age)
		ranges, err = t.spread(ctx, scansAtOnce)
	}
	if err != nil {
		return nil, err
	}
	r := &rescue{family: limit.Family, until: max(now-limit.Age.Microseconds(), 1), rows: map[string][]block.Span{}}
	only := filter.Tree{Op: filter.Chain, Parts: []filter.Tree{{Op: filter.ColumnRange, Text: []byte(r.family)}, {Op: filter.TimeRange, Until: r.until}}}
	r.uncopied, err = t.copyLeg(ctx, ranges, &only, copier{write: r.keep, full: func() bool { return r.size.Load() > t.WindowBytes }})
	return r, err
}

// rescue holds old cells of one family, which were read at the source, until the replica has applied every change from before that.
// A cell that was written sooner could push a live version out, and no change would bring that back.
// Those that no window has touched meanwhile have been at the source all along.
type rescue struct {
	family   string
	until    int64 // The cells are older.
	uncopied []keys.Range
	size     atomic.Int64

	mu   sync.Mutex              // For the scans.
	rows map[string][]block.Span // The cells, and then deletes of those that windows have touched.
}

// rowBytes is about what it costs to find a row in a rescue, apart from its key.
const rowBytes = 100

func (r *rescue) keep(_ context.Context, b *batch) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range b.rows() {
		key := string(b.cells.Row(s.From))
		r.rows[key] = append(r.rows[key], s)
	}
	r.size.Add(int64(b.cells.Size() + rowBytes*len(b.entries)))
	return nil
}

// follow takes out the cells that a window drops, deletes or writes. The receiver may be nil.
func (r *rescue) follow(e *effect) {
	if r == nil {
		return
	}
	if len(e.dropped) > 0 {
		maps.DeleteFunc(r.rows, func(key string, _ []block.Span) bool { return e.dropped.Contains([]byte(key)) })
	}
	deletes := new(block.Block)
	var c cell.Cell
	for _, b := range e.writes {
		for s := range b.rows() {
			spans, held := r.rows[string(b.cells.Row(s.From))]
			from := deletes.Len()
			for i := s.From; held && i < s.To; i++ {
				switch b.cells.Cell(i, &c); {
				case c.Kind != cell.Put && c.Kind != cell.Add:
					deletes.Add(&c)
				case c.Timestamp < r.until && string(c.Family) == r.family:
					deletes.Add(new(cell.Deletion(c.Row, c.Family, c.Qualifier, c.Timestamp, c.Timestamp+1)))
				}
			}
			if deletes.Len() > from {
				r.rows[string(c.Row)] = append(spans, block.Span{Block: deletes, From: from, To: deletes.Len()})
			}
		}
	}
}

// writes returns the cells that are left.
func (r *rescue) writes(families schema.Families) []*batch {
	out := batcher{families: families}
	for _, key := range slices.Sorted(maps.Keys(r.rows)) {
		out.addCells(slices.DeleteFunc(net(r.rows[key]), func(c cell.Cell) bool { return c.Kind != cell.Put }))
	}
	return slices.DeleteFunc(out.batches, func(b *batch) bool { return len(b.entries) == 0 })
}
