package replay

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
)

const (
	// cutsPerCore lets a core begin another segment while the last is fetched.
	cutsPerCore = 2
	// piecesAhead is how many an heir fetches at once.
	piecesAhead = 4

	// Heirs go at the pace of the slowest, since each holds only so much for the
	// others. One that keeps another waiting is asked now and then whether it is
	// still there. So a slow one is waited for, where a time limit would have had
	// its work done again just when the cluster is busiest.
	attendEvery   = 500 * time.Millisecond
	attendTimeout = planDelay + time.Second
	// longestHold is for an heir that is there, but stuck. Whoever waits for its
	// cutter meanwhile must outlast that.
	longestHold  = 20 * time.Second
	longestFetch = 2 * longestHold
)

// Duty is one heir's part in one plan.
type Duty struct {
	worker *Worker
	plan   *Plan
	heir   int

	ctx     context.Context // Ends when no other heir is served any longer.
	end     context.CancelFunc
	left    context.Context // Ends with Leave.
	leave   context.CancelFunc
	fetched atomic.Bool // This heir has had all its pieces.

	replayed atomic.Int64 // Segments, for people to see.

	cuts  map[int]*cut // By segment: those that are this heir's to cut. Never changed.
	peers []peer       // By heir.
}

// peer is what one heir knows of another.
type peer struct {
	pieces atomic.Int64 // That have passed between the two.
	absent atomic.Bool  // It is not waited for again.
}

// cut is the pieces of one segment, on their way to the heirs.
type cut struct {
	done  chan struct{}
	err   error           // Set before done is closed.
	taken []chan struct{} // By heir. Closed by whoever takes the piece out.

	mu     sync.Mutex
	pieces map[int]piece // By heir.
}

// Join begins to cut the heir's share of a plan's segments. Leave must follow.
func (w *Worker) Join(plan *Plan, heir int) *Duty {
	d := &Duty{worker: w, plan: plan, heir: heir, cuts: map[int]*cut{}, peers: make([]peer, len(plan.Heirs))}
	d.ctx, d.end = context.WithCancel(w.ctx)
	d.left, d.leave = context.WithCancel(w.ctx)
	for segment := range plan.Segments {
		if plan.cutter(segment) == heir {
			d.cuts[segment] = &cut{done: make(chan struct{})}
		}
	}
	w.mu.Lock()
	w.duties[plan.ID] = d
	w.mu.Unlock()
	go func() {
		defer d.end()
		d.cutAll()
		w.dropSorters() // The merges that follow need the memory.
		<-d.left.Done()
		_ = backoff.Sleep(d.ctx, attendTimeout) // The last piece may still be on the wire.
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.duties[plan.ID] == d {
			delete(w.duties, plan.ID)
		}
		w.sorters = nil
	}()
	return d
}

// Leave says that the heir wants no more. If it has not had all its pieces, the
// others must not wait for it to fetch them, and so it gives up cutting too.
func (d *Duty) Leave() {
	if d.leave(); !d.fetched.Load() {
		d.end()
	}
}

// cutAll goes in log order, so the slowest heir never waits for a segment that
// has no room: all those before it have been taken.
func (d *Duty) cutAll() {
	var running sync.WaitGroup
	defer running.Wait()
	room := make(chan struct{}, d.worker.share(int64(cutsPerCore*d.worker.Cores)))
	for segment := range d.plan.Segments {
		c := d.cuts[segment]
		if c == nil {
			continue
		}
		select {
		case room <- struct{}{}:
		case <-d.ctx.Done():
			return
		}
		running.Go(func() {
			c.fill(d.worker.cut(d.ctx, d.plan, segment, everyHeir))
			for heir, taken := range c.taken {
				if !d.await(d.ctx, heir, taken, longestHold) {
					c.take(heir)
				}
			}
			<-room
		})
	}
}

func (c *cut) fill(pieces []piece, err error) {
	c.pieces, c.err = map[int]piece{}, err
	for heir, p := range pieces {
		c.pieces[heir], c.taken = p, append(c.taken, make(chan struct{}))
	}
	close(c.done)
}

func (c *cut) take(heir int) (piece, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, ok := c.pieces[heir]
	delete(c.pieces, heir)
	return p, ok
}

// handOut waits for a piece to be cut, and gives it to use, once.
func (d *Duty) handOut(ctx context.Context, segment, heir int, use func(piece) error) error {
	c := d.cuts[segment]
	if c == nil {
		return errs.New(errs.Invalid, "segment %d is not this server's to cut", segment)
	}
	select {
	case <-c.done:
	case <-d.ctx.Done():
		return errs.New(errs.NotServing, "this server has left that replay")
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.err != nil {
		return c.err
	}
	p, ok := c.take(heir)
	if !ok {
		return errs.New(errs.NotFound, "the piece was not fetched in time")
	}
	defer close(c.taken[heir])
	d.peers[heir].pieces.Add(1)
	return use(p)
}

// await waits for something that an heir is to do, and reports whether it did.
func (d *Duty) await(ctx context.Context, heir int, done <-chan struct{}, longest time.Duration) bool {
	p := &d.peers[heir]
	for pieces, since := p.pieces.Load(), time.Now(); !p.absent.Load(); {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(attendEvery):
		}
		err := d.attends(ctx, heir)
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
			d.worker.Log.Warn("going on with a replay without another heir", "server", d.plan.Heirs[heir], "error", err)
		}
	}
	return false
}

func (d *Duty) attends(ctx context.Context, heir int) error {
	if heir == d.heir {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attendTimeout)
	defer cancel()
	_, err := Attend.Call(ctx, d.worker.Pool, d.plan.Heirs[heir], &Request{Lane: d.worker.Lane, Plan: d.plan.ID})
	return err
}

// eachPiece calls f with this heir's piece of every segment, in order.
func (d *Duty) eachPiece(ctx context.Context, stuck func(error), f func(segment int, p piece) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan piece
	for segment := range d.plan.Segments {
		for len(ahead) < min(piecesAhead, len(d.plan.Segments)-segment) {
			result, next := make(chan piece, 1), segment+len(ahead)
			ahead = append(ahead, result)
			go func() {
				if p, err := d.obtain(ctx, next, stuck); err == nil {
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
			d.replayed.Add(1)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	d.fetched.Store(true)
	return nil
}

// obtain fails only if ctx ends.
func (d *Duty) obtain(ctx context.Context, segment int, stuck func(error)) (piece, error) {
	if p, ok := d.fromCutter(ctx, segment); ok {
		return p, nil
	}
	var pieces []piece
	err := backoff.Until(ctx, func() (err error) {
		if pieces, err = d.worker.cut(ctx, d.plan, segment, d.heir); err != nil && ctx.Err() == nil {
			stuck(err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return pieces[d.heir], nil
}

func (d *Duty) fromCutter(ctx context.Context, segment int) (piece, bool) {
	cutter := d.plan.cutter(segment)
	if d.peers[cutter].absent.Load() {
		return nil, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var p piece
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if cutter == d.heir {
			err = d.handOut(ctx, segment, d.heir, func(own piece) error { p = own; return nil })
		} else {
			p, err = d.fetch(ctx, d.plan.Heirs[cutter], segment)
		}
	}()
	if !d.await(ctx, cutter, done, longestFetch) {
		return nil, false
	}
	d.peers[cutter].pieces.Add(1)
	return p, err == nil
}

func (d *Duty) fetch(ctx context.Context, addr string, segment int) (p piece, _ error) {
	call, err := Fetch.Open(ctx, d.worker.Pool, addr, &Request{d.worker.Lane, d.plan.ID, segment, d.heir})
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
		if err := runs.check(d.plan, d.heir); err != nil {
			return nil, err
		}
		p = append(p, runs...)
	}
}
