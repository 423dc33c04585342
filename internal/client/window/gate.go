package window

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrHopeless is for those whose wait has turned out to be so: see Window.End.
var ErrHopeless = errors.New("another call to it has failed")

// Gate is a Window and its Line, for calls that are not merged. The zero value is ready, and it is safe for concurrent use.
type Gate struct {
	mu     sync.Mutex
	window Window
	line   Line[chan<- *Call] // A waiter is sent its room, or nil if that is hopeless.
	timer  *time.Timer        // Nil until it is first needed.
}

// Enter waits for room, which the caller must Leave. since and favoured are as in Waiter. Its error is that of ctx, or ErrHopeless.
func (g *Gate) Enter(ctx context.Context, since time.Time, favoured bool) (Call, error) {
	now := time.Now()
	g.mu.Lock()
	if g.line.Len() == 0 && g.window.Wait(now) == 0 {
		defer g.mu.Unlock()
		return g.window.Begin(now, 0), nil
	}
	given := make(chan *Call, 1)
	w := &Waiter[chan<- *Call]{Value: given, Since: since, Favoured: favoured}
	w.Deadline, _ = ctx.Deadline()
	g.line.Push(w)
	g.serveAndUnlock(now)

	var room *Call
	select {
	case room = <-given:
	case <-ctx.Done():
		g.mu.Lock()
		left := g.line.Leave(w, time.Now(), &g.window)
		if g.mu.Unlock(); left {
			return Call{}, ctx.Err()
		}
		room = <-given
	}
	if room == nil {
		return Call{}, ErrHopeless
	}
	return *room, nil
}

// Leave is Window.End.
func (g *Gate) Leave(c Call, outcome Outcome, comeBack time.Duration) {
	now := time.Now()
	g.mu.Lock()
	if g.window.End(now, c, outcome, comeBack) {
		for _, given := range g.line.Drain() {
			given <- nil
		}
	}
	g.serveAndUnlock(now)
}

// Calm reports whether nobody waits, and the window has not had to shrink lately.
func (g *Gate) Calm() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.line.Len() == 0 && g.window.Calm(time.Now())
}

// IdleSince reports whether nobody waits, and there has been no call since that time.
func (g *Gate) IdleSince(t time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.line.Empty() && g.window.IdleSince(t)
}

func (g *Gate) serveAndUnlock(now time.Time) {
	defer g.mu.Unlock()
	if g.line.Len() == 0 {
		return
	}
	for w := range g.line.Next(now, &g.window) {
		if wait := g.window.Wait(now); wait > 0 {
			g.serveAfter(wait)
			return
		}
		g.line.Remove(w)
		w.Value <- new(g.window.Begin(now, 0))
	}
	if g.line.Len() > 0 {
		g.serveAfter(Again)
	}
}

func (g *Gate) serveAfter(wait time.Duration) {
	if g.timer != nil {
		g.timer.Reset(wait)
		return
	}
	g.timer = time.AfterFunc(wait, func() {
		g.mu.Lock()
		g.serveAndUnlock(time.Now())
	})
}
