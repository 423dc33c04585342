// Package once lets a named attempt at a write be sent any number of times, by any route, and be applied at most once.
//
// Each sending is a copy. All the copies of a name have the same terms and entries, and go to the one process that the terms name.
// Its Memory runs the first copy that claims the name, and gives that copy's outcome to all the others. The sender counts
// its copies and their answers in Copies, which says when the entries may be sent under a new name.
//
// # Invariants
//
//  1. A name is claimed at most once, before anything is done for it. However many records its copy then commits, and whatever
//     refuses it, what that copy ends with is the outcome. So no lapse, confirmation or move of a tablet changes an outcome.
//  2. Names are forgotten in the order of their Until, and never before it. A name that is as old as one that was forgotten is not claimed.
//  3. An answer says whether it is about the name or about one copy. A copy that has claimed nothing has done nothing.
//  4. A sender takes a new name only if the name was refused, or if every copy is known to have done nothing.
//
// That a copy does not land after its call has returned is the business of package late.
package once

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// KeptFor is how long after its Until an outcome is remembered, if there is room.
	KeptFor = 10 * time.Second
	// Names are forgotten by the page, which has those whose Until lies in one span of 1<<pageBits ns: 134 ms.
	pageBits = 27

	// About what the heap has for a page, for an outcome that is only a position, and for any other besides its text.
	pageBytes, plainBytes, otherBytes = 1 << 10, 40, 160
	// smallReplyBytes is the most that a reply may have to be kept whatever else is.
	smallReplyBytes = 1 << 10
)

// limits are in bytes.
type limits struct {
	ended      int // Of names that are past their Until.
	replies    int // A larger reply than smallReplyBytes is kept only if the whole memory then has no more.
	token      int // Of one token's names.
	all, ofFew int // Once all tokens together have all, each may have only ofFew.
}

// A token's limit is 1.6 million plain writes, whose terms last about a second.
var defaultLimits = limits{ended: 2 << 20, replies: 16 << 20, token: 64 << 20, all: 128 << 20, ofFew: 256 << 10}

// Memory has the names that have come to a process. It is safe for concurrent use.
type Memory struct {
	guard  *late.Guard
	bootID uint64
	limits limits

	mu      sync.Mutex // Guards the fields below.
	running map[late.Name]claim
	pages   map[int64]*page
	// kept is the first page that is whole. No name of an earlier one is claimed.
	kept    int64
	swept   int64 // The page in which the time lay at the last sweep.
	bytes   int
	byToken map[string]int
}

// claim is a name whose copy is at work.
type claim struct {
	token   string
	awaited *awaited // Nil until somebody waits.
}

type awaited struct {
	settled chan struct{}
	outcome outcome
}

type outcome struct {
	done wire.Done
	err  *errs.Error
}

func (o outcome) result() (wire.Done, error) {
	if o.err != nil {
		return wire.Done{}, o.err
	}
	return o.done, nil
}

type page struct {
	// plain has the outcomes that are only a position in writer's log. Nearly all are, and they give the collector nothing to follow.
	plain   map[late.Name]ids.Position
	writer  ids.Incarnation
	others  map[late.Name]outcome
	bytes   int
	byToken map[string]int
}

func pageOf(elapsed time.Duration) int64 { return int64(elapsed) >> pageBits }

// NewMemory returns that of the process whose terms guard checks. There must be no other.
func NewMemory(guard *late.Guard) *Memory {
	return &Memory{
		guard: guard, bootID: guard.Read().BootID, limits: defaultLimits,
		running: map[late.Name]claim{}, pages: map[int64]*page{}, byToken: map[string]int{},
	}
}

// Handle has a server answer wire.Inquire.
func (m *Memory) Handle(calls *rpc.Server) {
	wire.Inquire.Handle(calls, func(ctx context.Context, q *wire.Inquiry) (*wire.Done, error) {
		done, err := m.Ask(ctx, q.BootID, q.Name, q.Void)
		return &done, err
	})
}

// Bytes is about what the memory takes.
func (m *Memory) Bytes() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes
}

var (
	errOtherProcess = forgotten("was made before this node started")
	errTooOld       = forgotten("was held up too long")
	errFull         = errs.New(errs.Busy, "the node remembers too many requests, and has not applied this one: try again")
	errUnderWay     = errs.New(errs.Busy, "the request is under way")
	errNotCome      = errs.New(errs.NotFound, "the request has not come")
	errVoid         = &errs.Error{Kind: errs.Busy, Message: "the request did not come in time, and will not be applied: try again", Overdue: true, Outcome: true}
	errReplyGone    = &errs.Error{Kind: errs.Unknown, Message: "the answer to the request was lost, and was too large to keep", Outcome: true}
)

func forgotten(why string) *errs.Error {
	return &errs.Error{Kind: errs.Busy, Message: "the request " + why + ", and was not applied: try again", Overdue: true, Forgotten: true}
}

// NotCome reports whether a question was answered that no copy has claimed the name so far.
func NotCome(err error) bool { return AnswerOf(err) == Declined && errs.Is(err, errs.NotFound) }

// Claim is called for each copy, before anything is done for it. It does not wait. If the copy is the first, the caller does its
// work and must then call Settle. Otherwise, unless the copy is declined, Await gives the outcome.
func (m *Memory) Claim(ctx context.Context, bootID uint64, name late.Name) (first bool, declined error) {
	if bootID != m.bootID {
		return false, errOtherProcess
	}
	token, now := access.CallerOf(ctx).Identity(), m.guard.Elapsed()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sweep(pageOf(now))
	if _, running := m.running[name]; running {
		return false, nil
	}
	if _, settled := m.find(name); settled {
		return false, nil
	}
	if pageOf(name.Until) < m.kept {
		return false, errTooOld
	}
	if has := m.byToken[token]; has >= m.limits.token || has >= m.limits.ofFew && m.bytes >= m.limits.all {
		return false, errFull
	}
	m.running[name] = claim{token: token}
	return true, nil
}

// Settle is told what the first copy has ended with, once that is durable. It returns the error to answer that copy with.
func (m *Memory) Settle(name late.Name, done wire.Done, err error) error {
	o := outcome{done: done}
	if err != nil {
		o = outcome{err: errs.Detached(err)}
		o.err.Outcome, o.err.Forgotten = true, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.running[name]
	delete(m.running, name)
	m.keep(c.token, name, o)
	if c.awaited != nil {
		c.awaited.outcome = o
		close(c.awaited.settled)
	}
	_, err = o.result()
	return err
}

// Await returns the outcome of a name that has been claimed. If ctx ends first, it declines the caller's copy.
func (m *Memory) Await(ctx context.Context, name late.Name) (wire.Done, error) {
	m.mu.Lock()
	c, running := m.running[name]
	if !running {
		defer m.mu.Unlock()
		if o, settled := m.find(name); settled {
			return o.result()
		}
		return wire.Done{}, errTooOld
	}
	if c.awaited == nil {
		c.awaited = &awaited{settled: make(chan struct{})}
		m.running[name] = c
	}
	m.mu.Unlock()
	admit.Of(ctx).Pause()
	select {
	case <-c.awaited.settled:
		return c.awaited.outcome.result()
	case <-ctx.Done():
		return wire.Done{}, errUnderWay
	}
}

// Ask answers a question about a name, as if it were a copy. With void it refuses a name that has not come, and waits for
// one that is at work. Otherwise it does not wait, and harms no copy that could still be applied: see NotCome.
func (m *Memory) Ask(ctx context.Context, bootID uint64, name late.Name, void bool) (wire.Done, error) {
	if bootID == m.bootID && !void {
		m.mu.Lock()
		_, running := m.running[name]
		o, settled := m.find(name)
		m.mu.Unlock()
		switch {
		case running:
			return wire.Done{}, errUnderWay
		case settled:
			return o.result()
		case name.Until > m.guard.Elapsed():
			return wire.Done{}, errNotCome
		}
	}
	first, declined := m.Claim(ctx, bootID, name)
	if declined != nil {
		return wire.Done{}, declined
	}
	if first {
		return wire.Done{}, m.Settle(name, wire.Done{}, errVoid)
	}
	return m.Await(ctx, name)
}

// find needs m.mu.
func (m *Memory) find(name late.Name) (o outcome, found bool) {
	p := m.pages[pageOf(name.Until)]
	if p == nil {
		return o, false
	}
	if position, found := p.plain[name]; found {
		return outcome{done: wire.Done{Logged: wire.LogMark{Writer: p.writer, Position: position}}}, true
	}
	o, found = p.others[name]
	return o, found
}

// keep needs m.mu.
func (m *Memory) keep(token string, name late.Name, o outcome) {
	number, bytes := pageOf(name.Until), 0
	if number < m.kept {
		return
	}
	p := m.pages[number]
	if p == nil {
		p = &page{plain: map[late.Name]ids.Position{}, others: map[late.Name]outcome{}, byToken: map[string]int{}}
		m.pages[number], bytes = p, pageBytes
	}
	if size := len(o.done.Reply); size > smallReplyBytes && m.bytes+size > m.limits.replies {
		o = outcome{err: errReplyGone}
	}
	switch {
	case o.err != nil:
		p.others[name], bytes = o, bytes+otherBytes+len(o.err.Message)
	case o.done.Reply == nil && (len(p.plain) == 0 || p.writer == o.done.Logged.Writer):
		p.plain[name], p.writer, bytes = o.done.Logged.Position, o.done.Logged.Writer, bytes+plainBytes
	default:
		p.others[name], bytes = o, bytes+otherBytes+len(o.done.Reply)
	}
	p.bytes += bytes
	p.byToken[token] += bytes
	m.bytes += bytes
	m.byToken[token] += bytes
}

// sweep forgets the oldest of the pages before now's. It needs m.mu.
func (m *Memory) sweep(now int64) {
	if now <= m.swept {
		return
	}
	m.swept = now
	ended := 0
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(m.pages))) {
		if number >= now {
			continue
		}
		p := m.pages[number]
		if ended += p.bytes; ended <= m.limits.ended && now-number <= pageOf(KeptFor)+2 {
			continue
		}
		m.kept = max(m.kept, number+1)
		delete(m.pages, number)
		m.bytes -= p.bytes
		for token, bytes := range p.byToken {
			if m.byToken[token] -= bytes; m.byToken[token] == 0 {
				delete(m.byToken, token)
			}
		}
	}
}
