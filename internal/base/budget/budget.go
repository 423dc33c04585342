// Package budget shares something scarce, such as memory, among callers of whom
// some may never send what they promised, or never read what they asked for.
//
// A limit alone would bound the memory and hand all of it to such callers. So a
// holder says when it is waiting for its caller, and while others are in need,
// those who have kept it waiting too long are evicted. With room to spare, a
// caller may be as slow as it likes.
//
// Nothing tells a stalling caller from an honest one before it has been let in.
// But eviction costs it its connection, so it is always a stranger. Strangers may
// hold only half of a budget, so known callers need not wait for them. When all of
// it is in use, the two kinds take turns.
package budget

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
)

const (
	// A caller has stalled once it has had grace, and the time that its bytes take
	// at slowestBytesPerS. The grace outlasts one retransmission by TCP.
	grace            = 250 * time.Millisecond
	slowestBytesPerS = 8 << 20
	// sweepEvery is how often stalled callers are looked for, while there is need.
	sweepEvery = 20 * time.Millisecond
	// A sweep frees this fraction of the limit more than is needed, so that those
	// who come one at a time do not each wait for a sweep.
	headroom = 16

	// MaxWait leaves a refusal time to arrive within a second.
	MaxWait = 800 * time.Millisecond
	// maxQueue bounds each of the two queues, since those who wait cost memory too.
	maxQueue = 1024
)

// Caller is whoever holds shares of budgets: a connection, or one call.
type Caller struct {
	// Evict must soon lead to Release, and must not block. It may be called more
	// than once, and just after the caller has got going again.
	Evict func()
	// Known says that the caller has been seen to take an answer.
	Known atomic.Bool
	// Link is the connection that it shares with other callers, or nil. It is set before Await.
	Link *Link

	wait atomic.Pointer[wait] // Nil unless it is awaited.
}

type wait struct {
	due time.Time // When it will have stalled, unless it is waiting for its turn on the link.
	// turn is the link's share by which it has had its turn. Zero if it does not wait for the link.
	turn int64
	// total is how many bytes must have crossed the link by then too.
	total int64
	// unexcused says that it has kept others out for too long to wait for its turn: see turnover.
	unexcused atomic.Bool
}

// Await says that nothing will happen until the caller has sent or read so many bytes.
func (c *Caller) Await(bytes int) { c.AwaitBehind(bytes, 0) }

// AwaitBehind is Await on a link that may first have to carry so many bytes for callers that are not awaited.
func (c *Caller) AwaitBehind(bytes, ahead int) {
	w := &wait{due: time.Now().Add(grace + timeFor(bytes))}
	if c.Link != nil && bytes > 0 {
		w.turn, w.total = c.Link.join(bytes, ahead)
	}
	c.replace(w)
}

// Expect is Await for something else than the caller, which may take d and the time for so many bytes.
func (c *Caller) Expect(d time.Duration, bytes int) {
	c.replace(&wait{due: time.Now().Add(d + timeFor(bytes))})
}

// Arrived ends Await.
func (c *Caller) Arrived() { c.replace(nil) }

func (c *Caller) replace(w *wait) {
	if old := c.wait.Swap(w); old != nil && old.turn > 0 {
		c.Link.leave()
	}
}

// Stalled reports whether the caller is still overdue.
func (c *Caller) Stalled() bool {
	_, stalled := c.stalledSince(time.Now())
	return stalled
}

func (c *Caller) stalledSince(now time.Time) (time.Time, bool) {
	w := c.wait.Load()
	if w == nil || !w.due.Before(now) || w.turn > 0 && !w.unexcused.Load() && c.Link.excuses(w.turn, w.total, now) {
		return time.Time{}, false
	}
	return w.due, true
}

func timeFor(bytes int) time.Duration { return time.Duration(bytes) * time.Second / slowestBytesPerS }

// Budget is safe for concurrent use. It has no goroutine or timer unless it is short.
type Budget struct {
	what  string
	limit int64
	// outsize lets in, one at a time and on top of the limit, those who want more
	// than half of it. They would otherwise keep everyone out, or never get in.
	outsize *Budget
	// reserve is for TakeSoon, also on top of the limit. It may be nil.
	reserve *Budget
	turns   turns

	mu       sync.Mutex // Guards the fields below.
	held     map[*Caller]amounts
	used     amounts      // The sum of held. Only Owe takes it over the limit.
	queues   [2]list.List // Of *waiter, by rank.
	wanted   amounts      // By all who wait.
	turn     rank         // Whose queue is served next.
	sweeping bool         // A sweep is scheduled.
	turnover turnover
}

type rank int

const (
	stranger rank = iota
	known
)

func (r rank) other() rank { return known - r }

func rankOf(c *Caller) rank {
	if c.Known.Load() {
		return known
	}
	return stranger
}

// amounts is by the rank under which they were asked for.
type amounts [2]int64

func (a amounts) total() int64 { return a[stranger] + a[known] }

type waiter struct {
	caller  *Caller
	amount  int64
	granted chan struct{}
}

// New returns a budget. Its refusals say that there are too many of what.
func New(what string, limit int64) *Budget {
	return &Budget{what: what, limit: limit, held: map[*Caller]amounts{},
		outsize: &Budget{what: what, limit: 1, held: map[*Caller]amounts{}}}
}

// NewWithReserve returns a budget that also has TakeSoon.
func NewWithReserve(what string, limit, reserve int64) *Budget {
	b := New(what, limit)
	b.reserve = New(what, reserve)
	return b
}

// Used returns how much is held.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used.total()
}

func (b *Budget) half() int64 { return (b.limit + 1) / 2 }

// Take adds to what c holds. If no room is made in time, the error is errs.Busy.
func (b *Budget) Take(ctx context.Context, c *Caller, amount int64) error {
	return b.TakeWithin(ctx, c, amount, MaxWait)
}

// TakeWithin is Take for a caller that would rather wait for up to timeout than be refused.
func (b *Budget) TakeWithin(ctx context.Context, c *Caller, amount int64, timeout time.Duration) error {
	if amount > b.half() {
		err := b.outsize.TakeWithin(ctx, c, 1, timeout)
		if err == nil {
			b.Owe(c, 0) // So that Release looks there.
		}
		return err
	}
	return b.take(ctx, c, rankOf(c), amount, timeout)
}

// TakeSoon is Take for a caller that must not queue behind the patient. It uses the reserve instead, if the amount is small enough.
func (b *Budget) TakeSoon(ctx context.Context, c *Caller, amount int64) error {
	if amount > b.reserve.half() {
		return b.Take(ctx, c, amount)
	}
	if b.tryTake(c, rankOf(c), amount) {
		return nil
	}
	err := b.reserve.Take(ctx, c, amount)
	if err == nil {
		b.Owe(c, 0) // So that Release looks there.
	}
	return err
}

// TryTake is Take for a caller that must not wait. The amount must be under half of the limit.
func (b *Budget) TryTake(c *Caller, amount int64) bool { return b.tryTake(c, rankOf(c), amount) }

// Pass moves part of what one caller has had from TryTake to another of the same rank.
func (b *Budget) Pass(from, to *Caller, amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(from, rankOf(from), -amount)
	b.add(to, rankOf(from), amount)
}

// Wanted reports whether somebody is waiting for room.
func (b *Budget) Wanted() bool {
	b.mu.Lock()
	wanted := b.wanted.total() > 0
	b.mu.Unlock()
	return wanted || b.outsize != nil && b.outsize.Wanted()
}

// Grow is Take for a caller that learns only bit by bit how much it needs. Such callers could fill the budget
// between them, and none get enough to finish. So one at a time goes on top of it, and may then take any amount.
// It must not overlap another Grow for the same caller.
func (b *Budget) Grow(ctx context.Context, c *Caller, amount int64) error {
	return b.GrowAs(ctx, "", c, amount)
}

// GrowAs is Grow for a caller that has a token. Tokens take turns on top.
func (b *Budget) GrowAs(ctx context.Context, token string, c *Caller, amount int64) error {
	err := b.grow(ctx, token, c, amount)
	if err != nil {
		b.turns.refused(token, b.outsize.inUse())
	}
	return err
}

func (b *Budget) grow(ctx context.Context, token string, c *Caller, amount int64) error {
	if b.outsize.holds(c) > 0 {
		return nil
	}
	r, large := rankOf(c), b.holds(c)+amount > b.half()
	if !large && b.tryTake(c, r, amount) {
		return nil
	}
	if b.turns.allow(token) && b.outsize.tryTake(c, r, 1) {
		b.turns.granted(token)
		b.Owe(c, 0) // So that Release looks there.
		return nil
	}
	if large {
		return b.takeTop(ctx, token, c)
	}
	if b.holds(c) == 0 {
		return b.Take(ctx, c, amount)
	}
	// All the others that hold room may be waiting too. So it takes what comes first, more room or its turn on top.
	ctx, cancel := context.WithCancel(ctx)
	onTop := make(chan error)
	go func() {
		err := b.takeTop(ctx, token, c)
		if err == nil {
			cancel()
		}
		onTop <- err
	}()
	err := b.Take(ctx, c, amount)
	if cancel(); <-onTop == nil {
		return nil
	}
	return err
}

func (b *Budget) holds(c *Caller) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held[c].total()
}

func (b *Budget) tryTake(c *Caller, r rank, amount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.addIfFree(c, r, amount)
}

func (b *Budget) addIfFree(c *Caller, r rank, amount int64) bool {
	free := b.wanted.total() == 0 && b.used.total()+amount <= b.limit && b.allows(r, amount)
	if free {
		b.noteGrant(r, amount)
		b.add(c, r, amount)
	}
	return free
}

// Admit is Take for one more connection, which cannot be known yet and is not held
// to the strangers' half. It waits until ctx ends.
func (b *Budget) Admit(ctx context.Context, c *Caller) error {
	for b.take(ctx, c, known, 1, MaxWait) != nil {
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (b *Budget) take(ctx context.Context, c *Caller, r rank, amount int64, timeout time.Duration) error {
	b.mu.Lock()
	if b.addIfFree(c, r, amount) {
		b.mu.Unlock()
		return nil
	}
	b.turnover.lack(c)
	if b.queues[r].Len() >= maxQueue {
		b.mu.Unlock()
		return b.refusal()
	}
	w := &waiter{c, amount, make(chan struct{})}
	place := b.queues[r].PushBack(w)
	b.wanted[r] += amount
	b.grant()
	b.scheduleSweep()
	b.mu.Unlock()

	admit.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
	}
	b.queues[r].Remove(place)
	b.wanted[r] -= amount
	b.grant()
	return b.refusal()
}

// Owe is Take for what is in memory already. It does not wait, and may overdraw.
func (b *Budget) Owe(c *Caller, amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(c, known, amount)
	b.scheduleSweep()
}

// Release gives back all that c holds, if it holds anything.
func (b *Budget) Release(c *Caller) {
	b.mu.Lock()
	held, found := b.held[c]
	delete(b.held, c)
	for r, amount := range held {
		b.used[r] -= amount
	}
	b.grant()
	b.mu.Unlock()
	if found && b.outsize != nil {
		b.outsize.Release(c)
	}
	if found && b.reserve != nil {
		b.reserve.Release(c)
	}
}

func (b *Budget) refusal() error {
	return errs.New(errs.Busy, "the node has too many %s just now: try again", b.what)
}

func (b *Budget) allows(r rank, amount int64) bool {
	return r == known || b.used[stranger]+amount <= b.half()
}

func (b *Budget) add(c *Caller, r rank, amount int64) {
	held := b.held[c]
	held[r] += amount
	b.held[c] = held
	b.used[r] += amount
}

// next returns the waiter at the head of a queue, if its rank may hold more.
func (b *Budget) next(r rank) *waiter {
	if first := b.queues[r].Front(); first != nil && b.allows(r, first.Value.(*waiter).amount) {
		return first.Value.(*waiter)
	}
	return nil
}

func (b *Budget) grant() {
	for {
		r := b.turn
		if b.next(r) == nil {
			r = r.other()
		}
		w := b.next(r)
		if w == nil || b.used.total()+w.amount > b.limit {
			return
		}
		b.queues[r].Remove(b.queues[r].Front())
		b.noteGrant(r, w.amount)
		b.add(w.caller, r, w.amount)
		b.wanted[r], b.turn = b.wanted[r]-w.amount, r.other()
		close(w.granted)
	}
}

// short returns how much must be given back to let in all who wait: by strangers,
// and by anyone.
func (b *Budget) short() (ofStrangers, ofAll int64) {
	strangers := b.used[stranger] + b.wanted[stranger]
	return strangers - b.half(), min(strangers, b.half()) + b.used[known] + b.wanted[known] - b.limit
}

func (b *Budget) scheduleSweep() {
	if ofStrangers, ofAll := b.short(); !b.sweeping && max(ofStrangers, ofAll) > 0 {
		b.sweeping = true
		time.AfterFunc(sweepEvery, func() {
			for _, c := range b.sweep() {
				c.Evict()
			}
		})
	}
}

// sweep chooses whom to evict: strangers first, and the longest stalled first.
func (b *Budget) sweep() (evicted []*Caller) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweeping = false
	ofStrangers, ofAll := b.short()
	if max(ofStrangers, ofAll) <= 0 {
		return nil
	}
	defer b.scheduleSweep()
	type stalled struct {
		*Caller
		rank  rank
		since time.Time
	}
	var all []stalled
	now := time.Now()
	b.noteSweep()
	for c, held := range b.held {
		if w := c.wait.Load(); w != nil && b.starves(c) {
			w.unexcused.Store(true)
		}
		if since, overdue := c.stalledSince(now); overdue && (held[stranger] > 0 || held[known] > 0 && ofAll > 0) {
			all = append(all, stalled{c, rankOf(c), since})
		}
	}
	slices.SortFunc(all, func(a, b stalled) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.since.Compare(b.since)) })
	for short := max(ofStrangers, 0) + max(ofAll, 0) + b.limit/headroom; short > 0 && len(all) > 0; all = all[1:] {
		evicted, short = append(evicted, all[0].Caller), short-b.held[all[0].Caller].total()
	}
	return evicted
}
