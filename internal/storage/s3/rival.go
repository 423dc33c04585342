package s3

import (
	"context"
	"time"
)

// entrant is one of the like requests of a race.
type entrant[T any] struct {
	progress
	cancel context.CancelFunc
	done   chan struct{} // Closed once result and err are set.
	result T
	err    error
}

// enter sends a request. Its progress counts as that of whole, which may be nil.
func enter[T any](ctx context.Context, whole *progress, request func(context.Context) (T, error)) *entrant[T] {
	e := &entrant[T]{progress: progress{began: time.Now()}, done: make(chan struct{})}
	e.whole.Store(whole)
	ctx, e.cancel = context.WithCancel(context.WithValue(ctx, progressKey{}, &e.progress))
	go func() {
		defer close(e.done)
		defer e.cancel()
		e.result, e.err = request(ctx)
	}()
	return e
}

// race makes a request that may be repeated. Only a second connection can tell a slow one from a narrow link, so after
// a pause, which doubles, a rival is sent for a quarter as long. Whichever has then moved more bytes goes on.
// On a narrow link that is the first, which loses nothing but a share of the link. One that has moved no bytes gets no rival.
func race[T any](ctx context.Context, pause time.Duration, request func(context.Context) (T, error)) (T, error) {
	ctx, whole := watched(ctx)
	for leader := enter(ctx, whole, request); ; pause *= 2 {
		select {
		case <-leader.done:
			return leader.result, leader.err
		case <-time.After(pause):
		}
		if leader.bytes.Load() == 0 {
			continue
		}
		rival := enter(ctx, nil, request)
		var overtaken bool
		select {
		case <-leader.done:
			overtaken = leader.err != nil // A store may refuse one of two writes to a name.
		case <-rival.done:
			overtaken = rival.err == nil
		case <-time.After(pause / 4):
			overtaken = rival.bytes.Load() > leader.bytes.Load()
		}
		if overtaken {
			leader, rival = rival, leader
			leader.whole.Store(whole)
		}
		rival.cancel()
		<-rival.done // The caller may reuse its buffer.
	}
}

// raceWrite is race for an upload of so many bytes. A small one fits the kernel's buffer, so on a slow connection it stands still and fails.
func raceWrite[T any](ctx context.Context, bytes int, request func(context.Context) (T, error)) (T, error) {
	if bytes < largeWriteBytes {
		return request(ctx)
	}
	return race(ctx, 2*requestTimeout, request) // A store that hangs has been given up by then.
}
