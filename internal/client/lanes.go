package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/client/window"
)

// A server shares its time among tables, and serves reads before writes. So a client has a window for each of
// those at each server: a flood that the server refuses must not keep waiting what the server would take at once.

// lanes has the queues or the gates of a client, and forgets those that are idle. The zero value is ready.
// One that is forgotten just as it is used goes on working, beside its successor.
type lanes[Key comparable, Lane idler] struct {
	byKey sync.Map
	swept atomic.Int64 // When, as a Unix time.
}

type idler interface{ IdleSince(time.Time) bool }

func (l *lanes[Key, Lane]) of(key Key, newLane func() Lane) Lane {
	found, ok := l.byKey.Load(key)
	if ok {
		return found.(Lane)
	}
	if now, swept := time.Now(), l.swept.Load(); now.Sub(time.Unix(swept, 0)).Abs() > timeout && l.swept.CompareAndSwap(swept, now.Unix()) {
		for key, lane := range l.byKey.Range {
			if lane.(Lane).IdleSince(now.Add(-timeout)) {
				l.byKey.Delete(key)
			}
		}
	}
	found, _ = l.byKey.LoadOrStore(key, newLane())
	return found.(Lane)
}

// gateKey is a destination of calls that are not merged.
type gateKey struct {
	tablets    *locate.Map
	server     *locate.Server
	updates    bool // They are conditional writes and increments. Otherwise they only read.
	background bool
}

func (c *Client) gate(ctx context.Context, m *locate.Map, server *locate.Server, updates bool) *window.Gate {
	return c.gates.of(gateKey{m, server, updates, admit.IsBackground(ctx)}, func() *window.Gate { return new(window.Gate) })
}

// pass is a call's room in a gate. The zero value is none.
type pass struct {
	gate *window.Gate
	room window.Call
}

// enter is Gate.Enter. Its errors are refusals.
func enter(ctx context.Context, gate *window.Gate, server *locate.Server, since time.Time, favoured bool) (pass, error) {
	room, err := gate.Enter(ctx, since, favoured)
	if err != nil {
		return pass{}, errNotSent(server, err)
	}
	return pass{gate, room}, nil
}

func errNotSent(server *locate.Server, reason error) error {
	return errs.New(errs.Busy, "not sent to %s, which has too many calls unanswered: %w", server.Addr, reason)
}

// leave gives the room back, unless it has been. It returns the call's error, as paced if it is.
func (p *pass) leave(ctx context.Context, err error) error {
	if p.gate == nil {
		return err
	}
	outcome, comeBack := outcomeOf(unlessEnded(ctx, err))
	p.gate.Leave(p.room, outcome, comeBack)
	if p.gate = nil; outcome == window.Refused {
		return paced(err)
	}
	return err
}

// errNeutral tells a window of a call that says nothing of its server's load. No caller sees it.
var errNeutral = errs.New(errs.NotServing, "nothing was done")

// unlessEnded keeps a window from taking it for silence that a caller has left.
func unlessEnded(ctx context.Context, err error) error {
	if errs.Silent(err) && ctx.Err() != nil {
		return errNeutral
	}
	return err
}

// outcomeOf returns what a call's error says of its server's load.
func outcomeOf(err error) (_ window.Outcome, comeBack time.Duration) {
	if err == nil {
		return window.Answered, 0
	} else if errs.Silent(err) {
		return window.Silent, 0
	}
	if e, _ := errors.AsType[*errs.Error](err); e.Kind == errs.Busy && e.RetryAfter > 0 && !e.Tell && (e.Scope == errs.OfServer || e.Scope == errs.OfTable) {
		return window.Refused, e.RetryAfter
	}
	return window.Neutral, 0
}

// pacedError is a refusal that a window has taken in. The window is the pause before the next attempt.
type pacedError struct{ error }

func (e pacedError) Unwrap() error { return e.error }

func paced(err error) error { return pacedError{err} }

func isPaced(err error) bool {
	_, is := err.(pacedError) //nolint:errorlint // One that is wrapped may be another call's.
	return is
}
