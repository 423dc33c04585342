package s3

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// No request is cut off while its bytes move. One that has stood still for requestTimeout has failed, unless it is large.
	requestTimeout = 5 * time.Second
	// A large one may wait in buffers on its way, or keep the store busy. It fails after largeTimeout, or once the store
	// fails a probe, which is sent every secondOpinionAfter while the request stands still.
	largeTimeout       = time.Minute
	secondOpinionAfter = 2 * time.Second
	// From these sizes on, reads and writes are large.
	largeReadBytes, largeWriteBytes = 1 << 20, 64 << 10
	// probeEvery is the least time between two probes of a store that is away.
	probeEvery = 250 * time.Millisecond
	// staleAfter is how long a failure is believed if no probe has followed it.
	staleAfter = 2 * time.Second
)

var errSilent = errors.New("the store does not answer in time: check it, and the network to it")

var errNoRoute = errors.New("the answer to a write is 404: check the store, and what is in front of it")

// gate shuts when a request fails and no other has succeeded meanwhile. Requests then
// fail at once, so that a store that hangs ties up no server's reads, and stops no
// tablet for a flush that cannot end. Those refusals set off probes, one at a time,
// and the first that succeeds opens the gate.
type gate struct {
	probe     func(context.Context) error
	forWrites bool                    // A write finds nothing missing, so its 404 is a failure.
	failure   atomic.Pointer[failure] // Nil while the gate is open.
	successes atomic.Int64
	probing   atomic.Bool
	unfit     atomic.Bool // The last result of fails, or a large request has stood still since. Tiny ones may pass all the same.
}

type failure struct {
	err error
	at  time.Time
}

func (g *gate) refusal() error {
	latest := g.failure.Load()
	if latest == nil || time.Since(latest.at) > staleAfter && !g.probing.Load() {
		return nil
	}
	if g.probing.CompareAndSwap(false, true) {
		go func() {
			_ = g.send(context.Background(), small, g.probe) // Its outcome is in g.failure.
			time.AfterFunc(probeEvery, func() { g.probing.Store(false) })
		}()
	}
	return latest.err
}

// fails makes a request, even if the gate is shut.
func (g *gate) fails(ctx context.Context, request func(context.Context) error) bool {
	failed := !answered(g.send(ctx, small, request))
	g.unfit.Store(failed)
	return failed
}

func (g *gate) failing() bool { return g.failure.Load() != nil || g.unfit.Load() }

// size says how long a request may stand still.
type size bool

const small, large size = false, true

// pass makes a request, unless the gate is shut.
func (g *gate) pass(ctx context.Context, s size, request func(context.Context) error) error {
	if err := g.refusal(); err != nil {
		return err
	}
	return g.send(ctx, s, request)
}

// answered reports whether the outcome of a request shows a store that works.
func answered(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return err == nil || code == minio.NoSuchKey || code == minio.InvalidRange
}

// awaitStall returns once a request has stood still for too long, or ctx has ended.
func (g *gate) awaitStall(ctx context.Context, s size, p *progress) {
	timeout := requestTimeout
	if s == large {
		timeout = largeTimeout
	}
	for pause := time.Duration(0); backoff.Sleep(ctx, pause) == nil && p.silence() < timeout; pause = min(timeout-p.silence(), secondOpinionAfter) {
		if s == small || p.silence() < secondOpinionAfter/2 {
			continue
		}
		if p.silence() > 2*requestTimeout {
			g.unfit.Store(true)
		}
		asked := time.Now()
		if !answered(g.send(context.Background(), small, g.probe)) && p.silence() > time.Since(asked) {
			return
		}
	}
}

func (g *gate) send(ctx context.Context, s size, request func(context.Context) error) error {
	ctx, p := watched(ctx)
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(secondOpinionAfter, func() { g.awaitStall(limited, s, p); cancel() }).Stop()
	before := g.successes.Load()
	err := request(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		err = errSilent
	}
	if g.forWrites && minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = errNoRoute
	}
	switch {
	case answered(err):
		g.successes.Add(1)
		g.failure.Store(nil)
	case ctx.Err() == nil && g.successes.Load() == before:
		g.failure.Store(&failure{err, time.Now()})
	}
	return err
}
