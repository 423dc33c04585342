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
	"github.com/terntables/tern/internal/model/stream"
)

// One call of Save takes edit sets until it has this much, or this many. They share a
// file and a catalog write.
const (
	saveBytes    = 16 << 20
	saveEditSets = 512
	// leastSaveBytes keeps a short log from being spread over many files for the
	// sake of keeping all cores busy.
	leastSaveBytes = 256 << 10
)

// EditSet is all that the log holds for one tablet up to some record, and that is
// neither in its files nor in an earlier edit set.
type EditSet struct {
	Assignment int
	Through    ids.Position
	Clock      int64        // No timestamp that the dead server chose for a cell is later.
	Stamp      stream.Stamp // Nor is the stamp of any of its records.

	runs  []run
	bytes int64
	since ids.Position // Where the log was when the first run came.
}

// Layers returns new cursors on the edit set's cells, oldest first.
func (p *EditSet) Layers() []block.Cursor {
	layers := make([]block.Cursor, len(p.runs))
	for i := range p.runs {
		layers[i] = &runCursor{left: p.runs[i].Blocks}
	}
	return layers
}

// Save makes edit sets of different tablets durable. Several calls run at once, but a
// tablet's next edit set comes only when the one before has been saved. Every tablet
// gets a last one, even if that is empty.
type Save func(editSets []EditSet, last bool) error

// Replay gives save the whole log of this worker's tablets. While a segment cannot
// be read it waits, and tells stuck why: it never skips one.
func (st *SplitTask) Replay(ctx context.Context, stuck func(error), save Save) error {
	s := &recoveredEdits{worker: st.worker, save: save, editSets: map[int]*EditSet{}, saved: map[int]chan struct{}{}, freed: notify.NewSignal()}
	s.group, s.ctx = errgroup.WithContext(ctx)
	for i, a := range st.plan.Assignments {
		if a.WorkerIndex == st.self {
			s.editSets[i] = &EditSet{Assignment: i}
		}
	}
	err := st.eachPiece(s.ctx, stuck, func(segment int, p piece) error {
		s.add(p, st.plan.Segments[segment].Last)
		return s.makeRoom()
	})
	if err == nil {
		s.saveAll()
	}
	return cmp.Or(s.group.Wait(), err)
}

// recoveredEdits is the edit sets of one replay. Only leaving and freed are for other goroutines.
type recoveredEdits struct {
	worker *Worker
	save   Save
	group  *errgroup.Group // The saves.
	ctx    context.Context

	editSets map[int]*EditSet      // By assignment.
	saved    map[int]chan struct{} // By assignment: closed once its previous edit set is saved.
	through  ids.Position          // Every record up to here is in an edit set, or saved.
	bytes    int64                 // Of edit sets.

	leaving atomic.Int64 // The bytes that are being saved.
	freed   notify.Signal
}

func (s *recoveredEdits) add(p piece, through ids.Position) {
	for _, r := range p {
		editSet, size := s.editSets[r.Assignment], r.bytes()
		if editSet.Stamp = max(editSet.Stamp, r.Stamp); len(r.Blocks) == 0 {
			continue
		}
		if len(editSet.runs) == 0 {
			editSet.since = through
		}
		editSet.runs, editSet.Clock = append(editSet.runs, r), max(editSet.Clock, r.Clock)
		editSet.bytes, s.bytes = editSet.bytes+size, s.bytes+size
	}
	s.through = through
}

func (s *recoveredEdits) ranked(score func(*EditSet) float64) []*EditSet {
	return slices.SortedFunc(maps.Values(s.editSets), func(a, b *EditSet) int {
		return cmp.Or(cmp.Compare(score(b), score(a)), cmp.Compare(a.Assignment, b.Assignment))
	})
}

// rent is the memory that an edit set takes, times how long it has been growing. Going
// by size alone, a tablet twenty times as busy as the rest would end with twenty
// times their slices. By rent it has the square root of that.
func (s *recoveredEdits) rent(p *EditSet) float64 {
	return float64(p.bytes) * float64(s.through-p.since+1)
}

// makeRoom saves few edit sets, and as late as it can. So when tablets fill alike,
// each slice has twice the memory's even share.
func (s *recoveredEdits) makeRoom() error {
	limit := s.worker.share(s.worker.EditBytes)
	if saveAbove := limit * 3 / 4; s.bytes > saveAbove {
		for editSets := s.ranked(s.rent); s.bytes > saveAbove; {
			editSets = s.saveSome(editSets, min(saveBytes, limit/8), false)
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

// saveAll makes a few batches for each core, the largest edit sets first, so that all
// end at about one time. Small ones stay in key order, so that a batch is committed to
// few of the catalog's tablets.
func (s *recoveredEdits) saveAll() {
	size := min(max(s.bytes/int64(4*s.worker.Cores), leastSaveBytes), saveBytes)
	for editSets := s.ranked(func(p *EditSet) float64 { return float64(p.bytes * 8 / size) }); len(editSets) > 0; {
		editSets = s.saveSome(editSets, size, true)
	}
}

// saveSome begins to save about size bytes of the first edit sets, and returns the rest.
func (s *recoveredEdits) saveSome(editSets []*EditSet, size int64, last bool) (rest []*EditSet) {
	var batch []EditSet
	var earlier []chan struct{}
	var bytes int64
	saved := make(chan struct{})
	for ; len(editSets) > 0 && bytes <= size && len(batch) < saveEditSets; editSets = editSets[1:] {
		p := editSets[0]
		if previous := s.saved[p.Assignment]; previous != nil {
			earlier = append(earlier, previous)
		}
		p.Through, s.saved[p.Assignment] = s.through, saved
		batch, bytes = append(batch, *p), bytes+p.bytes
		*p = EditSet{Assignment: p.Assignment}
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
	return editSets
}

func (s *recoveredEdits) saveAfter(earlier []chan struct{}, batch []EditSet, last bool) error {
	for _, saved := range earlier {
		select {
		case <-saved:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	cores := weight(largestBlock(batch), int64(s.worker.Cores))
	if err := s.worker.saving.Acquire(s.ctx, cores); err != nil {
		return err
	}
	defer s.worker.saving.Release(cores)
	return s.save(batch, last)
}

// largestBlock is what a save's memory goes by, since it works a block at a time.
func largestBlock(batch []EditSet) (bytes int64) {
	for _, p := range batch {
		for _, r := range p.runs {
			for _, b := range r.Blocks {
				bytes = max(bytes, int64(block.SizeOf(b)))
			}
		}
	}
	return bytes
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
