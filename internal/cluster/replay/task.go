package replay

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/observe/steps"
)

const (
	// cutsPerCore lets a core begin another segment while the last is fetched.
	cutsPerCore = 2
	// piecesAhead is how many a worker fetches at once.
	piecesAhead = 4

	// Workers go at the pace of the slowest, since each holds only so much for the
	// others. One that keeps another waiting is asked now and then whether it is
	// still there. So a slow one is waited for, where a time limit would have had
	// its work done again just when the cluster is busiest.
	attendEvery   = 500 * time.Millisecond
	attendTimeout = planDelay + time.Second
	// maxWorkerStall is for a worker that is there, but stuck. Whoever waits for its
	// cutter meanwhile must outlast that.
	maxWorkerStall = 20 * time.Second
	longestFetch   = 2 * maxWorkerStall
)

// SplitTask is one worker's part in one plan.
type SplitTask struct {
	// Times gets the steps of the replay.
	Times *steps.Times

	worker *Worker
	plan   *Plan
	self   int

	ctx     context.Context // Ends when no other worker is served any longer.
	end     context.CancelFunc
	left    context.Context // Ends with Leave.
	leave   context.CancelFunc
	fetched atomic.Bool // This worker has had all its pieces.

	forgone sync.Map // The segments that this worker reads itself, since their pieces did not come.

	replayed atomic.Int64 // Segments, for people to see.

	cuts  map[int]*cut // By segment: those that are this worker's to cut. Never changed.
	peers []peer       // By worker.
}

// peer is what one worker knows of another.
type peer struct {
	pieces atomic.Int64 // That have passed between the two.
	absent atomic.Bool  // It is not waited for again.
}

// cut is the pieces of one segment, on their way to the workers.
type cut struct {
	done  chan struct{}
	err   error           // Set before done is closed.
	taken []chan struct{} // By worker. Closed by whoever takes the piece out.

	mu     sync.Mutex
	pieces map[int]piece // By worker.
}

// Join begins to cut the worker's share of a plan's segments. Leave must follow.
func (w *Worker) Join(plan *Plan, index int, times *steps.Times) *SplitTask {
	st := &SplitTask{Times: times, worker: w, plan: plan, self: index, cuts: map[int]*cut{}, peers: make([]peer, len(plan.Workers))}
	st.ctx, st.end = context.WithCancel(w.ctx)
	st.left, st.leave = context.WithCancel(w.ctx)
	for segment := range plan.Segments {
		if plan.cutter(segment) == index {
			st.cuts[segment] = &cut{done: make(chan struct{})}
		}
	}
	w.mu.Lock()
	w.tasks[plan.ID] = st
	w.mu.Unlock()
	go func() {
		defer st.end()
		st.cutAll()
		w.dropSorters() // The merges that follow need the memory.
		<-st.left.Done()
		_ = backoff.Sleep(st.ctx, attendTimeout) // The last piece may still be on the wire.
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.tasks[plan.ID] == st {
			delete(w.tasks, plan.ID)
		}
		w.sorters = nil
	}()
	return st
}

// Leave says that the worker wants no more. If it has not had all its pieces, the
// others must not wait for it to fetch them, and so it gives up cutting too.
func (st *SplitTask) Leave() {
	if st.leave(); !st.fetched.Load() {
		st.end()
	}
}

// cutAll goes in log order, so the slowest worker never waits for a segment that
// has no room: all those before it have been taken.
func (st *SplitTask) cutAll() {
	var running sync.WaitGroup
	defer running.Wait()
	places := st.worker.share(int64(cutsPerCore * st.worker.Cores))
	room := semaphore.NewWeighted(places)
	for segment := range st.plan.Segments {
		c := st.cuts[segment]
		if c == nil {
			continue
		}
		takes := weight(st.plan.Segments[segment].Bytes, places)
		if room.Acquire(st.ctx, takes) != nil {
			return
		}
		running.Go(func() {
			c.fill(st.sort(st.ctx, segment, everyWorker))
			for index, taken := range c.taken {
				if !st.await(st.ctx, index, Request{Segment: segment, Held: true}, taken, maxWorkerStall) {
					c.take(index)
				}
			}
			room.Release(takes)
		})
	}
}

func (st *SplitTask) sort(ctx context.Context, segment, worker int) ([]piece, error) {
	defer st.Times.Begin("sort")()
	return st.worker.cut(ctx, st.plan, segment, worker)
}

func (c *cut) fill(pieces []piece, err error) {
	c.pieces, c.err = map[int]piece{}, err
	for index, p := range pieces {
		c.pieces[index], c.taken = p, append(c.taken, make(chan struct{}))
	}
	close(c.done)
}

func (c *cut) take(index int) (piece, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, ok := c.pieces[index]
	delete(c.pieces, index)
	return p, ok
}

// handOut waits for a piece to be cut, and gives it to use, once.
func (st *SplitTask) handOut(ctx context.Context, segment, index int, use func(piece) error) error {
	c := st.cuts[segment]
	if c == nil {
		return errs.New(errs.Invalid, "segment %d is not this server's to cut", segment)
	}
	select {
	case <-c.done:
	case <-st.ctx.Done():
		return errs.New(errs.NotServing, "this server has left that replay")
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.err != nil {
		return c.err
	}
	p, ok := c.take(index)
	if !ok {
		return errs.New(errs.NotFound, "the piece was not fetched in time")
	}
	defer close(c.taken[index])
	st.peers[index].pieces.Add(1)
	return use(p)
}

// await waits for something that a worker is to do, and reports whether it did. Meanwhile it puts a question by Attend.
func (st *SplitTask) await(ctx context.Context, index int, question Request, done <-chan struct{}, longest time.Duration) bool {
	p := &st.peers[index]
	for pieces, since := p.pieces.Load(), time.Now(); !p.absent.Load(); {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(attendEvery):
		}
		err := st.attends(ctx, index, question)
		if errs.Is(err, errs.NotFound) { // It may be waiting for a later segment, which needs this one's room.
			return false
		}
		if now := p.pieces.Load(); now != pieces {
			pieces, since = now, time.Now()
		} else if err == nil && time.Since(since) > longest {
			err = errs.New(errs.Busy, "it has made no progress for %v", longest)
		}
		select {
		case <-done:
			return true
		default:
		}
		if err != nil && ctx.Err() == nil && !p.absent.Swap(true) {
			st.worker.Log.Warn("going on with a replay without another recovery worker", "server", st.plan.Workers[index], "error", err)
		}
	}
	return false
}

func (st *SplitTask) attend(question *Request) error {
	if _, forgone := st.forgone.Load(question.Segment); forgone && question.Held {
		return errs.New(errs.NotFound, "this server reads that segment itself")
	}
	return nil
}

func (st *SplitTask) attends(ctx context.Context, index int, question Request) error {
	if index == st.self {
		return st.attend(&question)
	}
	question.Group, question.Plan = st.worker.Group, st.plan.ID
	ctx, cancel := context.WithTimeout(ctx, attendTimeout)
	defer cancel()
	_, err := Attend.Call(ctx, st.worker.Pool, st.plan.Workers[index], &question)
	return err
}

// eachPiece calls f with this worker's piece of every segment, in order.
func (st *SplitTask) eachPiece(ctx context.Context, stuck func(error), f func(segment int, p piece) error) error {
	defer st.Times.Begin("fetch")()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan piece
	for segment := range st.plan.Segments {
		for len(ahead) < min(piecesAhead, len(st.plan.Segments)-segment) {
			result, next := make(chan piece, 1), segment+len(ahead)
			ahead = append(ahead, result)
			go func() {
				if p, err := st.obtain(ctx, next, stuck); err == nil {
					result <- p
				}
			}()
		}
		select {
		case p := <-ahead[0]:
			ahead = ahead[1:]
			if err := f(segment, p); err != nil {
				return err
			}
			st.replayed.Add(1)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	st.fetched.Store(true)
	return nil
}

// obtain fails only if ctx ends.
func (st *SplitTask) obtain(ctx context.Context, segment int, stuck func(error)) (piece, error) {
	if p, ok := st.fromCutter(ctx, segment); ok {
		return p, nil
	}
	st.forgone.Store(segment, nil)
	var pieces []piece
	err := backoff.Until(ctx, func() (err error) {
		if pieces, err = st.sort(ctx, segment, st.self); err != nil && ctx.Err() == nil {
			stuck(err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return pieces[st.self], nil
}

func (st *SplitTask) fromCutter(ctx context.Context, segment int) (piece, bool) {
	cutter := st.plan.cutter(segment)
	if st.peers[cutter].absent.Load() {
		return nil, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var p piece
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if cutter == st.self {
			err = st.handOut(ctx, segment, st.self, func(own piece) error { p = own; return nil })
		} else {
			p, err = st.fetch(ctx, st.plan.Workers[cutter], segment)
		}
	}()
	if !st.await(ctx, cutter, Request{}, done, longestFetch) {
		return nil, false
	}
	st.peers[cutter].pieces.Add(1)
	return p, err == nil
}

func (st *SplitTask) fetch(ctx context.Context, addr string, segment int) (p piece, _ error) {
	call, err := Fetch.Open(ctx, st.worker.Pool, addr, &Request{Group: st.worker.Group, Plan: st.plan.ID, Segment: segment, WorkerIndex: st.self})
	if err != nil {
		return nil, err
	}
	defer call.Close()
	for {
		var runs piece
		if err := call.RecvValue(&runs); err == io.EOF {
			return p, nil
		} else if err != nil {
			return nil, err
		}
		if err := runs.check(st.plan, st.self); err != nil {
			return nil, err
		}
		p = append(p, runs...)
	}
}
