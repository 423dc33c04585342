package replay

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/codec"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/tablet"
	"github.com/terntables/tern/internal/wake"
)

// This file is a trial of the other design: each heir takes one stretch of the
// log, and flushes it for ALL the tablets, on the dead server's behalf. Only the
// names of the slices cross the network, and tablets adopt them in log order.
//
// It is not safe under faults: if a worker dies, the collector may delete its
// files before their tablets' heirs have committed them.

// Slices answers with what one worker has written for one heir.
const Slices = rpc.Stream[Request]("replay.slices")

// Flushed is what has been written for one tablet.
type Flushed struct {
	Bequest int
	Clock   int64
	Slices  []tablet.Slice // Oldest first.
}

// Flush writes piles to one file.
type Flush func(piles []Pile) []Flushed

// Stretch is one heir's part in one plan.
type Stretch struct {
	worker  *Worker
	plan    *Plan
	done    chan struct{}
	mu      sync.Mutex
	flushed map[int]Flushed
}

// Begin flushes the heir's stretch of the log in the background.
func (w *Worker) Begin(plan *Plan, heir int, flush Flush) *Stretch {
	st := &Stretch{worker: w, plan: plan, done: make(chan struct{}), flushed: map[int]Flushed{}}
	w.stretches.Store(plan.ID, st)
	go func() {
		n, heirs := len(plan.Segments), len(plan.Heirs)
		if st.flushAll(n*heir/heirs, n*(heir+1)/heirs, flush) == nil {
			close(st.done)
		}
	}()
	return st
}

func (st *Stretch) flushAll(from, to int, flush Flush) error {
	s := &stock{worker: st.worker, piles: map[int]*Pile{}, saved: map[int]chan struct{}{}, freed: wake.NewSignal()}
	s.group, s.ctx = errgroup.WithContext(st.worker.ctx)
	s.save = func(piles []Pile, _ bool) error {
		flushed := flush(piles)
		st.mu.Lock()
		defer st.mu.Unlock()
		for _, f := range flushed {
			add(st.flushed, f)
		}
		return s.ctx.Err()
	}
	for i := range st.plan.Bequests {
		s.piles[i] = &Pile{Bequest: i}
	}
	var ahead []chan []piece
	for segment := from; segment < to; segment++ {
		for len(ahead) < min(cutsPerCore*st.worker.Cores, to-segment) {
			result, next := make(chan []piece, 1), segment+len(ahead)
			ahead = append(ahead, result)
			go backoff.Until(s.ctx, func() error { //nolint:errcheck // It fails only if ctx ends.
				pieces, err := st.worker.cut(s.ctx, st.plan, next, everyHeir)
				if err == nil {
					result <- pieces
				}
				return err
			})
		}
		select {
		case pieces := <-ahead[0]:
			ahead = ahead[1:]
			s.add(slices.Concat(pieces...), st.plan.Segments[segment].Last)
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		if err := s.makeRoom(); err != nil {
			return err
		}
	}
	s.saveAll()
	return s.group.Wait()
}

func add(to map[int]Flushed, f Flushed) {
	old := to[f.Bequest]
	to[f.Bequest] = Flushed{f.Bequest, max(old.Clock, f.Clock), append(old.Slices, f.Slices...)}
}

// ServeSlices answers Slices.
func (w *Worker) ServeSlices(ctx context.Context, want *Request, peer *rpc.Peer) error {
	found, ok := w.stretches.Load(want.Plan)
	if !ok {
		return io.ErrUnexpectedEOF
	}
	st := found.(*Stretch)
	select {
	case <-st.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	mine := slices.DeleteFunc(slices.Collect(maps.Values(st.flushed)), func(f Flushed) bool { return st.plan.Bequests[f.Bequest].Heir != want.Heir })
	return peer.Send(codec.Marshal(mine))
}

// Gather returns, by bequest, the slices that all workers have written for an heir.
func (st *Stretch) Gather(ctx context.Context, heir int) (all map[int]Flushed, through ids.Position, _ error) {
	all = map[int]Flushed{}
	for _, addr := range st.plan.Heirs {
		var some []Flushed
		err := backoff.Until(ctx, func() error {
			call, err := Slices.Open(ctx, st.worker.Pool, addr, &Request{Lane: st.worker.Lane, Plan: st.plan.ID, Heir: heir})
			if err != nil {
				return err
			}
			defer call.Close()
			return call.RecvValue(&some)
		})
		if err != nil {
			return nil, 0, err
		}
		for _, f := range some {
			add(all, f)
		}
	}
	for _, segment := range st.plan.Segments {
		through = segment.Last
	}
	return all, through, nil
}
