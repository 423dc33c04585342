// Package notify lets goroutines tell each other that there is something new to look at.
package notify

import (
	"context"
	"sync"
)

// Signal wakes the one goroutine that receives from it. Raises do not add up.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns when the signal has been raised, or with the error of a context that has ended.
func (s Signal) Wait(ctx context.Context) error {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Broadcast wakes every goroutine that waits. The zero value is ready.
type Broadcast struct {
	mu sync.Mutex
	ch chan struct{}
}

// Next returns a channel that the next Raise closes. Call it before looking at
// the state that the raise is about.
func (b *Broadcast) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

// Raise never blocks.
func (b *Broadcast) Raise() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}
