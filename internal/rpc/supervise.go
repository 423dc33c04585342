package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// recheckEvery is how often a supervised call asks whether its caller is still admitted.
const recheckEvery = 250 * time.Millisecond

// ErrHungUp is the cause with which the context of a supervised call ends when its connection does.
var ErrHungUp = fmt.Errorf("the caller has hung up: %w", context.Canceled)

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
	ctx, cancel := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	timer := time.AfterFunc(after, func() {
		defer close(stopped)
		s.sendInterim()
		s.onHangUp(func() { cancel(ErrHungUp) })
		guard, guarded := s.Conn.(Guarded)
		for guarded && backoff.Sleep(ctx, recheckEvery) == nil {
			if !guard.Admitted() {
				cancel(nil)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		if !timer.Stop() {
			<-stopped // The session may use its reader and s.watching only after this.
		}
		s.interim = nil
	}
}

// IfSlow gives a supervised call a small message, which is sent when its supervision begins, unless it has sent another by then.
// A caller's window then takes the call for answered, so that calls which are slow for reasons of their own keep no others unsent.
func (p *Peer) IfSlow(parts ...[]byte) { p.session.setInterim(parts) }

// setInterim waits for one that is being sent.
func (s *session) setInterim(parts [][]byte) {
	s.interimMu.Lock()
	defer s.interimMu.Unlock()
	s.interim = parts
}

func (s *session) sendInterim() {
	s.interimMu.Lock()
	defer s.interimMu.Unlock()
	if s.interim != nil {
		_ = s.send(frameData, s.interim...) // If the caller has gone, the answer fails too.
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
