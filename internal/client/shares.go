package client

// This file is a call to a relay. Each share is a named attempt: see package once. One that has no answer is sent again as it is,
// by whatever way there is then, until its owner says what became of it.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// relaySilence is how long a relay may send nothing before its shares go through another too. They are then still within their terms.
	relaySilence = promptRead + wire.RelayPulse
	// relayTimeout is when the call is broken off. That costs its connection, which thousands of writers would make anew.
	relayTimeout = 2 * time.Second
)

// exchange takes one copy of some of a call's shares to one server.
type exchange struct {
	call *call
	to   *locate.Server
	own  bool // That is their owner, and no relay.
	// room guards the next two, and keeps their changes in order.
	room sync.Mutex
	// first says that it has the call's room in the window, and answered that it has given back all of that but its connection.
	first, answered bool
	// shares has the index among the call's parts of each, or -1 once its answer has been heard. The call's lock guards it.
	shares []int
	pause  backoff.Backoff // Before the next copy.
}

// runRelayed makes a call to a relay, and returns its parts to their writes. The call belongs to none of those.
func (c *call) runRelayed() {
	x := &exchange{call: c, to: c.queue.to.server, first: true, shares: make([]int, 0, len(c.parts))}
	var of *write
	var wanted time.Time
	var relaying *late.Relaying
	var err error
	now := time.Now()
	for i, p := range c.parts {
		if p.write != of || !p.via.wanted.Equal(wanted) {
			of, wanted = p.write, p.via.wanted
			relaying, err = beginRelaying(p)
		}
		if err != nil {
			c.finishShare(i, nil, err)
			of = nil // Its write may have ended.
			continue
		}
		if of.caller != nil {
			p.via.sender = of.caller.id
		}
		p.via.sent, p.via.relaying, p.via.validity = now, relaying, relaying.ValidityFor(p.via.sender, p.via.heard)
		x.shares = append(x.shares, i)
	}
	if len(x.shares) == 0 {
		c.mu.Unlock()
		c.queue.ended(c, errNeutral)
		return
	}
	x.run()
}

// beginRelaying is call.begin for the shares of a part's write.
func beginRelaying(p *part) (*late.Relaying, error) {
	relaying, err := late.BeginRelaying(p.write.ctx)
	if !p.via.wanted.IsZero() {
		relaying.Wanted = p.via.wanted
	}
	if ended := p.write.ctx.Err(); err == nil && ended != nil {
		err = errs.New(errs.Unreachable, "not sent: %w", ended)
	}
	return &relaying, err
}

// finishShare needs c.mu.
func (c *call) finishShare(i int, failures []error, err error) {
	p := c.parts[i]
	c.parts[i] = nil
	p.finish(failures, err)
}

// run needs the call's lock, and releases it. It returns when the server has sent its last message.
func (x *exchange) run() {
	c, client := x.call, x.call.queue.client
	r := requests.Get().(*request)
	defer requests.Put(r)
	request := x.encode(r)
	c.mu.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if c.queue.to.background {
		ctx = admit.Background(ctx)
	}
	silence := time.AfterFunc(relaySilence, func() {
		x.fellSilent()
		if backoff.Sleep(ctx, relayTimeout-relaySilence) == nil {
			cancel()
		}
	})
	client.directory.KeepUp(x.to.Addr)
	request.NextMove = client.relays.nextMove(x.to, request.Table)
	err := x.converse(ctx, request, silence)
	silence.Stop()
	if err != nil && !x.own && !errs.Is(err, errs.Busy) && !errs.KindOf(err).Final() {
		client.relays.failed(x.to)
		if errs.KindOf(err).Refused() {
			err = errs.New(errs.Unreachable, "%w", err)
		}
	}
	x.leaveWindow(err, true)
	if err != nil {
		x.hear(&wire.ShareOutcomes{}, err)
	}
}

// encode needs the call's lock.
func (x *exchange) encode(r *request) *wire.SharedWrite {
	parts := make([]*part, len(x.shares))
	for n, i := range x.shares {
		parts[n] = x.call.parts[i]
	}
	r.encode(parts)
	r.shares, r.sums = r.shares[:0], r.sums[:0]
	for _, p := range parts {
		p.via.copies.Sent()
		p.via.holder = x
		r.shares = append(r.shares, wire.Share{ShareValidity: p.via.validity, Entries: len(p.entries), Milliseconds: p.milliseconds})
		for _, e := range p.entries {
			r.summer.Add(block.Span{Block: p.write.cells, From: e.from, To: e.to})
		}
		r.sums = append(r.sums, r.summer.Sum(r.message.Table, p.via.validity.Name))
	}
	return &wire.SharedWrite{Table: r.message.Table, Cells: r.message.Cells, Entries: r.message.Entries, Shares: r.shares, Sums: r.sums, Own: x.own}
}

// converse returns nil if every share has had its answer. It returns a refusal only if no share was passed on.
func (x *exchange) converse(ctx context.Context, request *wire.SharedWrite, silence *time.Timer) error {
	client := x.call.queue.client
	call, err := rpc.Stream[wire.SharedWrite](wire.RelayWrite).Open(ctx, client.pool, x.to.Addr, request)
	if err != nil {
		return err
	}
	defer call.Close()
	for first, began := true, time.Now(); ; first = false {
		var answer wire.ShareOutcomes
		switch err := call.RecvValue(&answer); {
		case err != nil && first:
			return err
		case err != nil:
			return errs.New(errs.Unknown, "no last answer from %s: %v", x.to.Addr, err)
		case len(answer.Logged) != len(request.Shares):
			return errs.New(errs.Unknown, "the answer of %s makes no sense", x.to.Addr)
		}
		if !x.own && (answer.NextMove != request.NextMove || len(answer.Moves) > 0) {
			client.relays.noteMoves(x.to, x.call.queue.to.tablets, &answer)
		}
		if call.Ended() {
			x.leaveWindow(nil, true)
			x.hear(&answer, errs.New(errs.Unknown, "%s has not answered for a share", x.to.Addr))
			return nil
		}
		if time.Since(began) < 2*late.RelayWindow && silence.Stop() { // No share waits longer, for its turn and then for its answer.
			silence.Reset(relaySilence)
		}
		x.leaveWindow(nil, false)
		x.hear(&answer, nil)
	}
}

// leaveWindow tells the call's queue of its first answer, and of its end. So a slow owner's shares keep no others waiting there.
func (x *exchange) leaveWindow(err error, ended bool) {
	c := x.call
	x.room.Lock()
	defer x.room.Unlock()
	first, answered := x.first, x.answered
	x.first, x.answered = first && !ended, true
	switch {
	case first && ended:
		c.queue.ended(c, err)
	case first && !answered:
		c.queue.answered(c, err)
	}
}

// fellSilent has the shares sent another way too. Whichever answer comes first counts.
func (x *exchange) fellSilent() {
	if x.own { // There is no other.
		return
	}
	c := x.call
	c.queue.client.relays.failed(x.to)
	x.leaveWindow(errs.New(errs.Unknown, "no answer from %s", x.to.Addr), false)
	c.mu.Lock()
	defer c.mu.Unlock()
	var open []int
	for _, i := range x.shares {
		if i >= 0 && c.parts[i] != nil && c.parts[i].via.holder == x {
			c.queue.client.relays.noteSetback(c.parts[i])
			c.parts[i].via.holder, open = nil, append(open, i)
		}
	}
	if len(open) > 0 {
		go c.repeat(open, x.pause)
	}
}

// hear acts on the answers that are new. Unless rest is nil, it is the answer to all the shares that have none.
func (x *exchange) hear(answer *wire.ShareOutcomes, rest error) {
	c, failures, now := x.call, answer.Failures, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	var open []int
	for n, i := range x.shares {
		var failure *wire.ShareFailure
		if len(failures) > 0 && failures[0].Share == n {
			failure, failures = &failures[0], failures[1:]
		}
		if i < 0 || c.parts[i] == nil {
			continue
		}
		p := c.parts[i]
		switch {
		case n < len(answer.Logged) && answer.Logged[n].Position != 0:
			c.queue.client.directory.Wrote(answer.Logged[n])
			c.queue.client.relays.noteApplied(p, now)
			c.finishShare(i, nil, nil)
			continue
		case failure != nil && failure.Error != nil:
			c.queue.client.relays.noteFailure(x.to, p, failure)
		case rest != nil:
			failure = &wire.ShareFailure{Error: errs.From(rest)}
		default:
			continue
		}
		if x.shares[n] = -1; x.failed(i, failure) {
			open = append(open, i)
		}
	}
	if len(open) > 0 {
		go c.repeat(open, x.pause)
	}
}

var errBesideMisrouted = errs.New(errs.Busy, "not applied, because the tablet of another row has moved")

// failed acts on the answer to one copy. It reports whether another is to be sent. It needs the call's lock.
func (x *exchange) failed(i int, f *wire.ShareFailure) (again bool) {
	c, p := x.call, x.call.parts[i]
	if f.Error.Overdue || errs.Silent(f.Error) && !f.Logging {
		c.queue.client.relays.noteSetback(p)
	}
	p.via.copies.Heard(once.AnswerOf(f.Error))
	switch step := p.via.copies.Next(); {
	case step == once.Rename && f.Error.Kind.Final():
		c.finishShare(i, nil, errGoDirect)
	case step == once.Rename && f.Entry > 0 && f.Entry <= len(p.entries):
		failures := slices.Repeat([]error{errBesideMisrouted}, len(p.entries))
		failures[f.Entry-1] = f.Error
		c.finishShare(i, failures, nil)
	case step == once.Rename:
		c.finishShare(i, nil, f.Error)
	case step == once.Unknown || x.own && (errs.Is(f.Error, errs.Unreachable) || c.queue.client.relays.isLast(p)):
		c.giveUp(i, f.Error)
	case p.via.holder == x:
		p.via.holder = nil
		return true
	}
	return false
}

// isLast reports whether only its owner is left to ask about a share: that has left the groups, or will soon have forgotten it.
func (r *relays) isLast(p *part) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.memberAt(p.server).group == nil || time.Since(p.via.relaying.Ends) >= once.KeptFor-relayTimeout
}

var errDead = errs.New(errs.Unreachable, "it has stopped answering its relays, and has lost its tablets")

// isDead reports whether it is no use to ask an owner about a share. A crowd's dials to a silent machine would each take seconds.
func (r *relays) isDead(owner *locate.Server) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.memberAt(owner).dead
}

// repeat sends a copy of each of some shares, once it has a way. It leaves those of writes that have ended to abandonRelayed.
func (c *call) repeat(open []int, pause backoff.Backoff) {
	relays := &c.queue.client.relays
	owners, ways := make([]*locate.Server, len(c.parts)), make([]way, len(open))
	isOver := func(i int) bool { return c.parts[i] == nil || c.parts[i].write.ctx.Err() != nil }
	dropped := func(i int) bool {
		if !isOver(i) && relays.isDead(c.parts[i].server) {
			c.giveUp(i, errDead)
			return true
		}
		return isOver(i)
	}
	for len(open) > 0 {
		_ = pause.Wait(context.Background()) // That never ends.
		c.mu.Lock()
		open = slices.DeleteFunc(open, dropped)
		for _, i := range open {
			owners[i] = c.parts[i].server
		}
		if c.mu.Unlock(); len(open) == 0 {
			return
		}
		relays.ways(context.Background(), ways[:len(open)], func(n int) *locate.Server { return owners[open[n]] }, time.Time{}, nil)

		var exchanges []*exchange
		var left []int
		c.mu.Lock()
		for n, i := range open {
			if dropped(i) {
				continue
			}
			own := ways[n].direct || relays.isLast(c.parts[i]) || c.parts[i].write.hasLostPatience()
			to := ways[n].relay
			if own {
				to = owners[i]
			} else if to == nil {
				left = append(left, i)
				continue
			}
			at := slices.IndexFunc(exchanges, func(x *exchange) bool { return x.to == to && x.own == own })
			if at < 0 {
				at, exchanges = len(exchanges), append(exchanges, &exchange{call: c, to: to, own: own, pause: pause})
			}
			exchanges[at].shares = append(exchanges[at].shares, i)
		}
		c.mu.Unlock()
		for _, x := range exchanges {
			go func() {
				c.mu.Lock()
				if x.shares = slices.DeleteFunc(x.shares, isOver); len(x.shares) == 0 {
					c.mu.Unlock()
					return
				}
				x.run()
			}()
		}
		open = left
	}
}

// giveUp returns a share as unknown once it can no longer land, unless its answer comes first. That nearly always comes
// sooner than all of a write's owners could cancel their shares. It needs c.mu.
func (c *call) giveUp(i int, why error) {
	time.AfterFunc(time.Until(c.parts[i].via.relaying.Ends), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if p := c.parts[i]; p != nil {
			c.queue.client.relays.noteSetback(p)
			p.via.relaying.Attempt(c.queue.client.senderTo(p.server.Addr), &p.via.validity).Abandon()
			c.finishShare(i, nil, errs.New(errs.Unknown, "no answer from %s: %w", p.server.Addr, why))
		}
	})
}

// abandonRelayed is abandon for a call to a relay.
func (c *call) abandonRelayed(p *part, reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.parts, p); i >= 0 {
		c.giveUp(i, reason)
	}
}
