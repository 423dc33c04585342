package s3

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A request may take this long, plus the time that its bytes take at 256 KiB a second.
	requestTimeout = 5 * time.Second
	timeoutPerMiB  = 4 * time.Second
	// A large request has a long deadline, so a probe finds out sooner if the store hangs.
	largeBytes         = 1 << 20
	secondOpinionAfter = 2 * time.Second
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
			_ = g.send(context.Background(), 0, g.probe) // Its outcome is in g.failure.
			time.AfterFunc(probeEvery, func() { g.probing.Store(false) })
		}()
	}
	return latest.err
}

// pass makes a request that moves so many bytes, unless the gate is shut.
func (g *gate) pass(ctx context.Context, bytes int64, request func(context.Context) error) error {
	if err := g.refusal(); err != nil {
		return err
	}
	return g.send(ctx, bytes, request)
}

func (g *gate) send(ctx context.Context, bytes int64, request func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, requestTimeout+timeoutPerMiB*time.Duration(bytes>>10)>>10)
	defer cancel()
	if bytes >= largeBytes {
		defer time.AfterFunc(secondOpinionAfter, func() {
			if g.send(limited, 0, g.probe) != nil {
				cancel()
			}
		}).Stop()
	}
	before := g.successes.Load()
	err := request(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		err = errSilent
	}
	if g.forWrites && minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = errNoRoute
	}
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil || code == minio.NoSuchKey || code == minio.InvalidRange:
		g.successes.Add(1)
		g.failure.Store(nil)
	case ctx.Err() == nil && g.successes.Load() == before:
		g.failure.Store(&failure{err, time.Now()})
	}
	return err
}
