// Package stranger bounds what a connection can make a gateway hold before one of its calls has shown a good token.
package stranger

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
)

const (
	// A frame counts as its length and frameCost. One that begins a call counts as callCost,
	// since a few bytes can stand for all the headers that a call may have.
	frameCost, callCost = 256, 2 * grpcconn.MaxHeaderBytes
	// idleAllowance is for the settings and pings of a connection that has yet to make a call.
	idleAllowance = 4 << 10
	// MaxPlaces connections may send more: up to strangerAllowance since their last answer.
	MaxPlaces, strangerAllowance = 128, 256 << 10
	// strangerTimeout is how long a frame waits for the answer to an earlier call, or for a place.
	strangerTimeout = 10 * time.Second
)

var errTooMuch = errors.New("the caller has shown no token, and sends more than it reads")

// Meter has a stranger's calls read one at a time, each once the last has been answered or
// abandoned. So a caller with a bad token still hears why, and one with a good token waits only once.
type Meter struct {
	ctx       context.Context // Ends when the connection is closed.
	cancel    context.CancelFunc
	strangers *budget.Budget
	caller    budget.Caller
	lifted    atomic.Bool   // A good token has been shown.
	changed   notify.Signal // Wakes Await.

	// The reader's own.
	hello  *budget.Hello // Done once it is placed, since TLS takes certificates after a handshake too.
	placed bool          // It has its place among the strangers.

	mu    sync.Mutex // Guards the fields below.
	call  uint32     // The stream that is yet to be answered, or zero.
	last  uint32     // The highest stream that has begun.
	spent int
}

// NewBudget returns the places that a gateway's Meters share.
func NewBudget() *budget.Budget { return budget.New("callers without a token", 2*MaxPlaces) } // Strangers may hold half.

// NewMeter returns that of a new connection, which evict closes.
func NewMeter(places *budget.Budget, hello *budget.Hello, evict func()) *Meter {
	m := &Meter{strangers: places, hello: hello, changed: notify.NewSignal()}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.caller.Evict = evict
	return m
}

// Lift is told of each call that has shown a good token. It ends the metering, and gives back the connection's place. The meter may be nil.
func (m *Meter) Lift() {
	if m.Metering() {
		m.lifted.Store(true)
		m.strangers.Release(&m.caller)
		m.changed.Raise()
	}
}

// Metering reports whether the caller has yet to show a good token. The meter may be nil.
func (m *Meter) Metering() bool { return m != nil && !m.lifted.Load() }

// Close is for when the connection has been.
func (m *Meter) Close() {
	m.cancel()
	m.strangers.Release(&m.caller)
}

// Await returns nil once a frame may be read.
func (m *Meter) Await(f http2.FrameHeader) error {
	ctx, cancel := context.WithTimeout(m.ctx, strangerTimeout)
	defer cancel()
	for !m.lifted.Load() {
		switch spent, ok := m.charge(f); {
		case ok && (m.placed || spent <= idleAllowance):
			return nil
		case ok:
			return m.takePlace(ctx)
		}
		select {
		case <-m.changed:
		case <-ctx.Done():
			return errTooMuch
		}
	}
	return nil
}

func (m *Meter) charge(f http2.FrameHeader) (spent int, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	begins := f.Type == http2.FrameHeaders
	if spent = m.spent + frameCost + int(f.Length); begins {
		spent += callCost
	}
	// The answer to an old stream would renew the allowance while later ones are still held.
	if spent > strangerAllowance || begins && (m.call != 0 || f.StreamID <= m.last) {
		return 0, false
	}
	if m.spent = spent; begins {
		m.call, m.last = f.StreamID, f.StreamID
	} else if f.Type == http2.FrameRSTStream && f.StreamID == m.call {
		m.call = 0
	}
	return spent, true
}

// takePlace keeps it until Lift, since the connection keeps the buffers that a call has made grow.
func (m *Meter) takePlace(ctx context.Context) error {
	if err := backoff.Until(ctx, func() error { return m.strangers.Take(ctx, &m.caller, 1) }); err != nil {
		return err
	}
	m.placed = true
	m.hello.Done()
	if m.caller.Await(0); m.lifted.Load() || m.ctx.Err() != nil { // It may have been too early to release anything.
		m.strangers.Release(&m.caller)
	}
	return nil
}

// Ended renews the allowance for an answer alone: a reset can be provoked before its call has begun.
func (m *Meter) Ended(f http2.FrameHeader) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.StreamID == m.call {
		if m.call = 0; f.Type == http2.FrameHeaders {
			m.spent = 0
		}
		m.changed.Raise()
	}
}
