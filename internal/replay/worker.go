package replay

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/wal"
)

// Fetch answers with the batches of one piece.
const Fetch = rpc.Stream[FetchRequest]("replay.fetch")

// FetchRequest names a piece.
type FetchRequest struct {
	Plan          string
	Segment, Heir int
}

const (
	// segmentsEach is how many segments every heir cuts at once.
	segmentsEach = 3
	// patience is how long an heir waits for another before doing its work.
	patience = 5 * time.Second
	// planDelay is how long after its peers an heir may get a plan.
	planDelay = time.Second
	// cutsKept bounds the segments whose pieces wait for a slow heir.
	cutsKept = 3 * segmentsEach
)

// Worker is one server's part in all the replays that it is an heir in.
type Worker struct {
	ctx   context.Context
	files *files.Client
	pool  *rpc.Pool
	log   *slog.Logger

	mu    sync.Mutex // Guards plans, and all that it leads to.
	plans map[string]*duty
}

// duty is the cutting done for one plan.
type duty struct {
	plan *Plan
	cuts map[int]*cut // By segment.
	kept []*cut       // Oldest first.
}

type cut struct {
	done   chan struct{}
	pieces map[int]piece // By heir, until fetched or pushed out.
	err    error
}

// NewWorker returns a worker that lasts as long as ctx.
func NewWorker(ctx context.Context, fc *files.Client, pool *rpc.Pool, log *slog.Logger) *Worker {
	return &Worker{ctx: ctx, files: fc, pool: pool, log: log, plans: map[string]*duty{}}
}

// Join makes the worker cut segments for a plan's other heirs, until shortly
// after leave is called.
func (w *Worker) Join(plan *Plan) (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.plans[plan.ID] = &duty{plan: plan, cuts: map[int]*cut{}}
	return func() {
		time.AfterFunc(patience, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			delete(w.plans, plan.ID)
		})
	}
}

// Replay calls apply with the records for one heir's tablets, in log order.
// While a segment cannot be read it waits, and tells stuck why: it never skips one.
func (w *Worker) Replay(ctx context.Context, plan *Plan, heir int, stuck func(error), apply func(ids.Position, Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var absent sync.Map // The heirs that have let this one down.
	ahead := make(chan chan piece, segmentsEach*len(plan.Heirs)-1)
	go func() {
		defer close(ahead)
		for segment := range plan.Segments {
			result := make(chan piece, 1)
			select {
			case ahead <- result:
			case <-ctx.Done():
				return
			}
			go func() {
				defer close(result)
				if p, err := w.obtain(ctx, plan, &FetchRequest{plan.ID, segment, heir}, &absent, stuck); err == nil {
					result <- p
				}
			}()
		}
	}()
	for result := range ahead {
		p, ok := <-result
		if !ok {
			break
		}
		if err := p.each(apply); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// obtain fails only if ctx ends.
func (w *Worker) obtain(ctx context.Context, plan *Plan, want *FetchRequest, absent *sync.Map, stuck func(error)) (p piece, err error) {
	cutter := want.Segment % len(plan.Heirs)
	if cutter == want.Heir {
		if p, err = w.take(ctx, want); err == nil {
			return p, nil
		}
	} else if _, gone := absent.Load(cutter); !gone {
		if p, err = w.fetch(ctx, plan.Heirs[cutter], want); err == nil {
			return p, nil
		}
		if !errs.Is(err, errs.NotFound) {
			absent.Store(cutter, true)
		}
		w.log.Warn("reading a log segment that another server was to cut", "server", plan.Heirs[cutter], "error", err)
	}
	err = backoff.Until(ctx, func() error {
		pieces, err := w.read(ctx, plan, want.Segment, want.Heir)
		if err != nil {
			stuck(err)
			return err
		}
		p = pieces[want.Heir]
		return nil
	})
	return p, err
}

func (w *Worker) read(ctx context.Context, plan *Plan, segment, heir int) ([]piece, error) {
	k := newKnife(plan, heir)
	if err := wal.Read(ctx, w.files, plan.Segments[segment], k.cut); err != nil {
		return nil, fmt.Errorf("replaying a dead server's log: %w", err)
	}
	return k.pieces, nil
}

func (w *Worker) fetch(ctx context.Context, addr string, want *FetchRequest) (p piece, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	call, err := Fetch.Open(ctx, w.pool, addr, want)
	if err != nil {
		return nil, err
	}
	defer call.Close()
	for {
		batch, err := call.Recv()
		if err == io.EOF {
			return p, nil
		} else if err != nil {
			return nil, err
		}
		p = append(p, slices.Clone(batch))
	}
}

// Serve answers Fetch.
func (w *Worker) Serve(ctx context.Context, want *FetchRequest, peer *rpc.Peer) error {
	p, err := w.take(ctx, want)
	for i := 0; err == nil && i < len(p); i++ {
		err = peer.Send(p[i])
	}
	return err
}

// take hands out a piece, once.
func (w *Worker) take(ctx context.Context, want *FetchRequest) (piece, error) {
	var c *cut
	waiting, cancel := context.WithTimeout(ctx, planDelay)
	defer cancel()
	if err := backoff.Until(waiting, func() (err error) { c, err = w.begin(want); return err }); err != nil {
		return nil, err
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p, ok := c.pieces[want.Heir]
	if !ok && c.err == nil {
		return nil, errs.New(errs.NotFound, "the piece was not fetched in time")
	}
	delete(c.pieces, want.Heir)
	return p, c.err
}

// begin starts to cut a segment, unless another heir's request has.
func (w *Worker) begin(want *FetchRequest) (*cut, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.plans[want.Plan]
	if d == nil || want.Segment < 0 || want.Segment >= len(d.plan.Segments) {
		return nil, errs.New(errs.NotServing, "this server has no part in that replay")
	}
	if c := d.cuts[want.Segment]; c != nil {
		return c, nil
	}
	c := &cut{done: make(chan struct{})}
	d.cuts[want.Segment] = c
	go func() {
		defer close(c.done)
		pieces, err := w.read(w.ctx, d.plan, want.Segment, everyHeir)
		w.mu.Lock()
		defer w.mu.Unlock()
		c.pieces, c.err = map[int]piece{}, err
		for heir, p := range pieces {
			c.pieces[heir] = p
		}
		if d.kept = append(d.kept, c); len(d.kept) > cutsKept {
			clear(d.kept[0].pieces)
			d.kept = d.kept[1:]
		}
	}()
	return c, nil
}
