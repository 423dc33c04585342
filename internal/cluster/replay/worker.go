package replay

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/lsm/cellsort"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/wal"
)

// The calls between workers.
const (
	// Fetch answers with the runs of one piece, several to a message.
	Fetch = rpc.Stream[Request]("replay.fetch")
	// Attend succeeds if the server still has its part in the plan. It fails with errs.NotFound if the server will not fetch a piece that is held for it.
	Attend = rpc.Method[Request, rpc.None]("replay.attend")
)

// Request names a plan, and for Fetch one of its pieces.
type Request struct {
	Group       ids.TabletGroup
	Plan        string
	Segment     int
	WorkerIndex int
	// Held, in Attend, says that the caller holds the server's piece of Segment.
	Held bool `cbor:",omitempty"`
}

const (
	// planDelay is how long after its peers a worker may get a plan.
	planDelay = 2 * time.Second
	// messageBytes is the size at which a message of runs is full.
	messageBytes = 512 << 10
)

// SegmentBytes is the largest size at which a log rolls, and so what one core of a Worker has memory for.
// A segment with a large record exceeds it, and takes the place of several.
const SegmentBytes = 32 << 20

// Config is what a Worker is made of.
type Config struct {
	Group ids.TabletGroup
	// Read is wal.Read.
	Read func(context.Context, wal.Segment, func(ids.Position, []byte) error) error
	Now  func() int64 // The cluster time, in microseconds.
	Pool *rpc.Pool
	Log  *slog.Logger
	// Scheduler paces the replays, which are bulk work. It may be nil.
	Scheduler *workclass.Scheduler

	// EditBytes bounds the edit sets of all replays together.
	EditBytes int64
	// Cores is how many segments are cut at once, and how many files written. For
	// each there are also maxSortBytes, and the pieces of up to cutsPerCore segments.
	Cores int
}

// Worker does one tablet group's part of each replay that is assigned to it. Tablet groups share
// none, because the replay of data waits for that of the catalog.
type Worker struct {
	Config
	ctx             context.Context
	cutting, saving *semaphore.Weighted
	// importing takes the place of cutting for the logs of an off-site copy, so that no dead server's waits for a bucket.
	importing *semaphore.Weighted
	// decoding is for large records, which a segment's size does not show if they compress well.
	decoding *semaphore.Weighted

	mu      sync.Mutex // Guards the fields below.
	tasks   map[string]*SplitTask
	sorters []*cellsort.Sorter // Empty ones, for the next segments. There are at most Cores.
}

// NewWorker returns a worker that lasts as long as ctx.
func NewWorker(ctx context.Context, c Config) *Worker {
	cores := int64(c.Cores)
	return &Worker{
		Config: c, ctx: ctx, tasks: map[string]*SplitTask{},
		cutting: semaphore.NewWeighted(cores), saving: semaphore.NewWeighted(cores), importing: semaphore.NewWeighted(cores),
		decoding: semaphore.NewWeighted(cores),
	}
}

// share returns one replay's part of an amount.
func (w *Worker) share(total int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	var busy int64
	for _, st := range w.tasks {
		if st.left.Err() == nil {
			busy++
		}
	}
	return max(total/max(busy, 1), 1)
}

// weight returns for how many ordinary segments some bytes count. What outweighs most goes alone.
func weight(bytes, most int64) int64 {
	return min(max((bytes+SegmentBytes/2)/SegmentBytes, 1), most)
}

// cut reads a segment, and returns a piece for each worker.
func (w *Worker) cut(ctx context.Context, plan *Plan, segment, worker int) ([]piece, error) {
	turns, what := w.cutting, "a dead server's log (if no copy will return, tern accept-loss gives up what is missing)"
	if plan.Segments[segment].File.Volume.Offsite() {
		turns, what = w.importing, "a log of an off-site copy"
	}
	cores := weight(plan.Segments[segment].Bytes, int64(w.Cores))
	if err := turns.Acquire(ctx, cores); err != nil {
		return nil, err
	}
	defer turns.Release(cores)
	ls := newSplitter(plan, worker)
	ls.now, ls.spare, ls.task = w.Now(), w.takeSorter(), plan.Pacer(w.Scheduler).BeginAwaited(ctx)
	add := func(pos ids.Position, stored []byte) error { return w.feed(ctx, ls, pos, stored) }
	if err := w.Read(ctx, plan.Segments[segment], add); err != nil {
		return nil, fmt.Errorf("replaying %s: %w", what, err)
	}
	ls.sort()
	w.keepSorter(ls.spare)
	return ls.pieces, nil
}

// feed gives a record to a splitter. A large one waits for its turn, and leaves nothing decoded behind.
func (w *Worker) feed(ctx context.Context, ls *logSplitter, pos ids.Position, stored []byte) error {
	record, _ := Parse(stored) // The splitter reports damage.
	if cores := weight(int64(block.SizeOf(record.Cells)), int64(w.Cores)); cores > 1 {
		if err := w.decoding.Acquire(ctx, cores); err != nil {
			return err
		}
		defer w.decoding.Release(cores)
		defer ls.shed()
	}
	return ls.add(pos, stored)
}

// takeSorter returns an empty sorter, if possible a used one. Fresh memory costs more to clear than to fill.
func (w *Worker) takeSorter() *cellsort.Sorter {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sorters) == 0 {
		return new(cellsort.Sorter)
	}
	s := w.sorters[0]
	w.sorters = slices.Delete(w.sorters, 0, 1)
	return s
}

// keepSorter keeps nothing once the last replay has ended.
func (w *Worker) keepSorter(s *cellsort.Sorter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s != nil && len(w.tasks) > 0 {
		w.sorters = append(w.sorters, s)
	}
}

func (w *Worker) dropSorters() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sorters = nil
}

// find waits a little for a plan that has not come yet.
func (w *Worker) find(ctx context.Context, plan string) (st *SplitTask, _ error) {
	ctx, cancel := context.WithTimeout(ctx, planDelay)
	defer cancel()
	err := backoff.Until(ctx, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if st = w.tasks[plan]; st == nil {
			return errs.New(errs.NotServing, "this server has no part in that replay")
		}
		return nil
	})
	return st, err
}

// Attend answers the call of that name.
func (w *Worker) Attend(ctx context.Context, request *Request) error {
	st, err := w.find(ctx, request.Plan)
	if err != nil {
		return err
	}
	return st.attend(request)
}

// Serve answers Fetch.
func (w *Worker) Serve(ctx context.Context, want *Request, peer *rpc.Peer) error {
	st, err := w.find(ctx, want.Plan)
	if err != nil {
		return err
	}
	return st.handOut(ctx, want.Segment, want.WorkerIndex, func(p piece) error {
		var message bytes.Buffer
		for len(p) > 0 {
			n := 1
			size := p[0].bytes()
			for ; n < len(p) && size+p[n].bytes() <= messageBytes; n++ {
				size += p[n].bytes()
			}
			message.Reset()
			message.Grow(int(size))
			codec.MarshalTo(&message, p[:n])
			if err := peer.Send(message.Bytes()); err != nil {
				return err
			}
			p = p[n:]
		}
		return nil
	})
}

// check says what is wrong with a piece that came over the network, if anything.
func (p piece) check(plan *Plan, worker int) error {
	var b block.Block
	for _, r := range p {
		if r.Assignment < 0 || r.Assignment >= len(plan.Assignments) || plan.Assignments[r.Assignment].WorkerIndex != worker {
			return errs.New(errs.Corrupt, "a piece of a log has cells for another server")
		}
		for _, encoded := range r.Blocks {
			if err := b.Open(encoded); err != nil || b.Len() == 0 {
				return errs.New(errs.Corrupt, "a piece of a log has a damaged block")
			}
		}
	}
	return nil
}
