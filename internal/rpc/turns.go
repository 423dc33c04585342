package rpc

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A process that is short of cores answers its own dials late. If it began all that are wanted, they would time out in its run
// queue and be made again, and it would do nothing else, for good. So its pools take turns, and a dial's time counts from its turn.
const (
	// processDials cost some milliseconds of a core together.
	processDials = 32
	// dialTurn is how long a dial that has no answer keeps the others waiting, if the process has cores to spare.
	dialTurn = 10 * time.Millisecond
	// A process whose turn ends lateBy too late counts as short of cores for lateFor.
	lateBy, lateFor = 100 * time.Millisecond, 5 * time.Second
)

// turns paces the dials of a process. A nil one lets all begin at once.
type turns struct {
	slots  chan struct{}             // One is held, by sending, for each dial that has just begun.
	lateAt atomic.Pointer[time.Time] // When a turn last ended late.
}

func newTurns() *turns { return &turns{slots: make(chan struct{}, processDials)} }

// tcpTurns are those of the real network.
var tcpTurns = newTurns()

// turnsOf returns nil for a simulated network, whose nodes share a process only by accident.
func turnsOf(n Network) *turns {
	if layered, ok := n.(Layered); ok {
		n = layered.Under()
	}
	if _, ok := n.(TCP); ok {
		return tcpTurns
	}
	return nil
}

// take waits for a turn. That ends by itself, or sooner when end is called.
func (t *turns) take(ctx context.Context) (end func(), _ error) {
	if t == nil {
		return func() {}, nil
	}
	select {
	case t.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	leave := sync.OnceFunc(func() { <-t.slots })
	timer := time.AfterFunc(dialTurn, func() {
		runtime.Gosched() // A timer's goroutine jumps the run queue. This puts it behind the dials that have been answered.
		t.ranOut(began)
		leave()
	})
	return func() { timer.Stop(); leave() }, nil
}

// ranOut notes the end of a turn whose dial has no answer yet.
func (t *turns) ranOut(began time.Time) {
	if now := time.Now(); now.Sub(began) >= dialTurn+lateBy {
		t.lateAt.Store(&now)
	}
}

// full reports whether a dial would have to wait.
func (t *turns) full() bool { return t != nil && len(t.slots) == cap(t.slots) }

// ShortOfCores reports whether the process has lately been slow to attend to its dials. A node's silence then says little about that node.
func (p *Pool) ShortOfCores() bool {
	if p.turns == nil {
		return false
	}
	at := p.turns.lateAt.Load()
	return at != nil && time.Since(*at) < lateFor
}
