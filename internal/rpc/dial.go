package rpc

import (
	"context"
	"errors"
	"maps"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	dialTimeout = 2 * time.Second
	// maxDials bounds the connections to one node that are being made. A handshake costs
	// it as much as dozens of calls, and after an outage thousands of callers come at once.
	// If each dialled, all would time out and dial again, and the node do nothing else.
	maxDials = 16
	// A client tries again to dial so many nodes a second. With a zone down and thousands
	// of writers, more would take the cores and the network that the recovery needs.
	redialsPerS = 100
	redialBurst = 32
)

// redials is the token bucket of a client's dials to nodes whose last dial failed. The zero value is ready.
type redials struct {
	tokens *rate.Limiter
	at     map[string]time.Time // When each has its token.
}

func (r *redials) failed(addr string, now time.Time) {
	if r.tokens == nil {
		r.tokens, r.at = rate.NewLimiter(redialsPerS, redialBurst), map[string]time.Time{}
	}
	maps.DeleteFunc(r.at, func(_ string, at time.Time) bool { return !at.After(now) })
	if _, has := r.at[addr]; !has {
		r.at[addr] = now.Add(r.tokens.ReserveN(now, 1).DelayFrom(now))
	}
}

// queue is the calls to one node that have found no idle connection. Each dials
// in its turn, but takes one that another call has done with if that comes first: a lost
// packet can make a dial take a second.
type queue struct {
	calls int           // And dials, which may outlast theirs. Guarded by Pool.mu.
	turns chan struct{} // Held, by sending, for a dial.
	freed chan *conn
	// failed ends when a dial has, which spares the others trying in turn.
	failed context.Context
	fail   context.CancelCauseFunc
	// departed is closed to end the waits for a dial too.
	departed chan struct{}
}

// offer reports whether a call has taken c. The queue may be nil.
func (q *queue) offer(c *conn) bool {
	if q == nil {
		return false
	}
	select {
	case q.freed <- c:
		return true
	default:
		return false
	}
}

// await returns a connection that is new, or has only just been used.
func (p *Pool) await(ctx context.Context, addr, method string) (*conn, error) {
	q, redialAt := p.join(addr)
	defer p.leave(addr, q)
	wanted, cancel := context.WithCancel(ctx)
	defer cancel()
	turns, failed, own := q.turns, q.failed.Done(), make(chan dialled)
	var token <-chan time.Time
	if wait := time.Until(redialAt); wait > 0 && !ofNode(method) {
		turns, token = nil, time.After(wait)
	}
	for {
		select {
		case <-token:
			turns = q.turns
		case turns <- struct{}{}:
			turns, failed = nil, nil
			p.mu.Lock()
			q.calls++
			p.mu.Unlock()
			go p.dialFor(wanted, addr, method, q, own)
		case d := <-own:
			return d.conn, d.err
		case c := <-q.freed:
			if !hungUp(c.Conn) { // As in get.
				return c, nil
			}
			_ = c.Close()
		case <-q.departed:
			return nil, errDeparted
		case <-failed:
			return nil, context.Cause(q.failed)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

type dialled struct {
	conn *conn
	err  error
}

// dialFor uses up a turn. If the call no longer wants the connection, the next one will.
func (p *Pool) dialFor(wanted context.Context, addr, method string, q *queue, own chan<- dialled) {
	defer p.leave(addr, q)
	defer func() { <-q.turns }()
	end, err := p.turns.take(wanted)
	if err != nil {
		return
	}
	c, err := p.dial(context.WithoutCancel(wanted), addr)
	end()
	if err != nil {
		if p.mu.Lock(); q.failed.Err() == nil && !ofNode(method) {
			p.redials.failed(addr, time.Now())
		}
		q.fail(err)
		p.mu.Unlock()
	}
	select {
	case own <- dialled{c, err}:
	case <-wanted.Done():
		if err == nil && c.traces(method) {
			go p.putLabelled(addr, c)
		} else if err == nil {
			p.put(addr, c)
		}
	}
}

func (p *Pool) join(addr string) (_ *queue, redialAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.queues[addr]
	if q == nil || q.failed.Err() != nil {
		q = &queue{turns: make(chan struct{}, maxDials), freed: make(chan *conn), departed: make(chan struct{})}
		q.failed, q.fail = context.WithCancelCause(context.Background())
		p.queues[addr] = q
	}
	q.calls++
	return q, p.redials.at[addr]
}

func (p *Pool) leave(addr string, q *queue) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if q.calls--; q.calls == 0 && p.queues[addr] == q {
		delete(p.queues, addr)
	}
}

func (p *Pool) dialDirectly(ctx context.Context, addr string) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c, err := p.network.Dial(ctx, addr)
	for errors.Is(err, syscall.EMFILE) && p.evict(0) {
		c, err = p.network.Dial(ctx, addr)
	}
	if err != nil {
		return nil, err
	}
	made := newConn(c)
	_, made.far = otherHost(c)
	return made, nil
}
