package replay

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/model/block"
)

// One call of Save takes piles until it has this much, or this many. They share a
// file and a catalog write.
const (
	saveBytes = 16 << 20
	savePiles = 512
	// leastSaveBytes keeps a short log from being spread over many files for the
	// sake of keeping all cores busy.
	leastSaveBytes = 256 << 10
)

// Pile is all that the log holds for one tablet up to some record, and that is
// neither in its files nor in an earlier pile.
type Pile struct {
	Bequest int
	Through ids.Position
	Clock   int64 // No timestamp that the dead server chose for a cell is later.

	runs  []run
	bytes int64
	since ids.Position // Where the log was when the first run came.
}

// Layers returns new cursors on the pile's cells, oldest first.
func (p *Pile) Layers() []block.Cursor {
	layers := make([]block.Cursor, len(p.runs))
	for i := range p.runs {
		layers[i] = &runCursor{left: p.runs[i].Blocks}
	}
	return layers
}

// Save makes piles of different tablets durable. Several calls run at once, but a
// tablet's next pile comes only when the one before has been saved. Every tablet
// gets a last one, even if that is empty.
type Save func(piles []Pile, last bool) error

// Replay gives save the whole log of this heir's tablets. While a segment cannot
// be read it waits, and tells stuck why: it never skips one.
func (d *Duty) Replay(ctx context.Context, stuck func(error), save Save) error {
	s := &stock{worker: d.worker, save: save, piles: map[int]*Pile{}, saved: map[int]chan struct{}{}, freed: notify.NewSignal()}
	s.group, s.ctx = errgroup.WithContext(ctx)
	for i, b := range d.plan.Bequests {
		if b.Heir == d.heir {
			s.piles[i] = &Pile{Bequest: i}
		}
	}
	err := d.eachPiece(s.ctx, stuck, func(segment int, p piece) error {
		s.add(p, d.plan.Segments[segment].Last)
		return s.makeRoom()
	})
	if err == nil {
		s.saveAll()
	}
	return cmp.Or(s.group.Wait(), err)
}

// stock is the piles of one replay. Only leaving and freed are for other goroutines.
type stock struct {
	worker *Worker
	save   Save
	group  *errgroup.Group // The saves.
	ctx    context.Context

	piles   map[int]*Pile         // By bequest.
	saved   map[int]chan struct{} // By bequest: closed once its previous pile is saved.
	through ids.Position          // Every record up to here has been piled.
	bytes   int64                 // Of piles.

	leaving atomic.Int64 // The bytes that are being saved.
	freed   notify.Signal
}

func (s *stock) add(p piece, through ids.Position) {
	for _, r := range p {
		pile, size := s.piles[r.Bequest], r.bytes()
		if len(pile.runs) == 0 {
			pile.since = through
		}
		pile.runs, pile.Clock = append(pile.runs, r), max(pile.Clock, r.Clock)
		pile.bytes, s.bytes = pile.bytes+size, s.bytes+size
	}
	s.through = through
}

func (s *stock) ranked(score func(*Pile) float64) []*Pile {
	return slices.SortedFunc(maps.Values(s.piles), func(a, b *Pile) int {
		return cmp.Or(cmp.Compare(score(b), score(a)), cmp.Compare(a.Bequest, b.Bequest))
	})
}

// rent is the memory that a pile takes, times how long it has been growing. Going
// by size alone, a tablet twenty times as busy as the rest would end with twenty
// times their slices. By rent it has the square root of that.
func (s *stock) rent(p *Pile) float64 { return float64(p.bytes) * float64(s.through-p.since+1) }

// makeRoom saves few piles, and as late as it can. So when tablets fill alike,
// each slice has twice the memory's even share.
func (s *stock) makeRoom() error {
	limit := s.worker.share(s.worker.PileBytes)
	if saveAbove := limit * 3 / 4; s.bytes > saveAbove {
		for piles := s.ranked(s.rent); s.bytes > saveAbove; {
			piles = s.saveSome(piles, min(saveBytes, limit/8), false)
		}
	}
	for s.bytes+s.leaving.Load() > limit {
		select {
		case <-s.freed:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	return nil
}

// saveAll makes a few batches for each core, the largest piles first, so that all
// end at about one time. Small ones stay in key order, so that a batch is committed to
// few of the catalog's tablets.
func (s *stock) saveAll() {
	size := min(max(s.bytes/int64(4*s.worker.Cores), leastSaveBytes), saveBytes)
	for piles := s.ranked(func(p *Pile) float64 { return float64(p.bytes * 8 / size) }); len(piles) > 0; {
		piles = s.saveSome(piles, size, true)
	}
}

// saveSome begins to save about size bytes of the first piles, and returns the rest.
func (s *stock) saveSome(piles []*Pile, size int64, last bool) (rest []*Pile) {
	var batch []Pile
	var earlier []chan struct{}
	var bytes int64
	saved := make(chan struct{})
	for ; len(piles) > 0 && bytes <= size && len(batch) < savePiles; piles = piles[1:] {
		p := piles[0]
		if previous := s.saved[p.Bequest]; previous != nil {
			earlier = append(earlier, previous)
		}
		p.Through, s.saved[p.Bequest] = s.through, saved
		batch, bytes = append(batch, *p), bytes+p.bytes
		*p = Pile{Bequest: p.Bequest}
	}
	s.bytes -= bytes
	s.leaving.Add(bytes)
	s.group.Go(func() error {
		if err := s.saveAfter(earlier, batch, last); err != nil {
			return err
		}
		close(saved)
		s.leaving.Add(-bytes)
		s.freed.Raise()
		return nil
	})
	return piles
}

func (s *stock) saveAfter(earlier []chan struct{}, batch []Pile, last bool) error {
	for _, saved := range earlier {
		select {
		case <-saved:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	if err := s.worker.saving.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.worker.saving.Release(1)
	return s.save(batch, last)
}

var decoded = sync.Pool{New: func() any { return new(block.Block) }}

// runCursor reads a run.
type runCursor struct {
	left    [][]byte
	current *block.Block
}

func (c *runCursor) Next() (block.Span, error) {
	if len(c.left) == 0 {
		return block.Span{}, io.EOF
	}
	if c.current == nil {
		c.current = decoded.Get().(*block.Block)
	}
	err := c.current.Decode(c.left[0])
	c.left = c.left[1:]
	return block.Span{Block: c.current, To: c.current.Len()}, err
}

func (c *runCursor) Close() {
	if c.current != nil && c.current.Size() <= 2*blockBytes {
		c.current.Reset()
		decoded.Put(c.current)
	}
	*c = runCursor{}
}
