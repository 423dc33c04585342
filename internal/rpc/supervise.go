package rpc

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// recheckEvery is how often a supervised call asks whether its caller is still admitted.
const recheckEvery = 250 * time.Millisecond

// Supervise ends the context of a call to some registered methods if its caller hangs up, or is
// no longer admitted, as when its token is revoked. That begins when the call has run for some
// time, and from then on costs two goroutines. The handlers must not receive.
func (s *Server) Supervise(after time.Duration, methods ...string) {
	for _, name := range methods {
		m := s.methods[name]
		m.supervised, m.superviseAfter = true, after
	}
}

// supervise returns the context for a handler, and a function to call when that has returned.
func (s *session) supervise(ctx context.Context, after time.Duration) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	timer := time.AfterFunc(after, func() {
		defer close(stopped)
		s.onHangUp(cancel)
		guard, guarded := s.Conn.(Guarded)
		for guarded && backoff.Sleep(ctx, recheckEvery) == nil {
			if !guard.Admitted() {
				cancel()
			}
		}
	})
	return ctx, func() {
		cancel()
		if !timer.Stop() {
			<-stopped // The session may use its reader and s.watching only after this.
		}
	}
}

// onHangUp calls f if the connection ends before the next call begins.
func (s *session) onHangUp(f func()) {
	done := make(chan struct{})
	s.watching, s.early = done, s.reader.Buffered() > 0
	go func() {
		defer close(done)
		if _, err := s.reader.Peek(1); err != nil {
			s.callerGone.Store(true)
			f()
		}
	}()
}

// calledEarly reports whether the caller is known to have sent its next call before this one was answered.
func (s *session) calledEarly() bool {
	if s.watching != nil { // The reader is in use.
		return s.early
	}
	return s.reader.Buffered() > 0
}
