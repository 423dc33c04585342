package late

// A sender that is killed can neither cancel its attempt nor wait for it to run out. So a write is applied only if its
// caller was still waiting when every write that other senders have made to its rows had been made already. Otherwise it is
// refused, and a sender that lives sends it again: the refusal names a time, and the new attempt proves that the caller waited until then.
//
// That alone would keep a distant writer out of a busy row for ever. So a refused write keeps its place in a Queue for about a round
// trip, and writes to its rows that come later wait for it. Places overlap, so a busy row still takes many writes in each round trip.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
)

const (
	// A place is kept for minHold and twice the time that the request seems to have been on its way, but no longer than an attempt lasts.
	minHold, maxHold = 100 * time.Millisecond, 10 * time.Minute
	// maxFirm is how long others wait for a place that has not been taken. After that, the first to want one of its rows ends it.
	maxFirm = 10 * time.Second
	// maxQueuedRows bounds a Queue. A write for which it has no room is refused all the same.
	maxQueuedRows = 1 << 18
	// With over maxPatient places no write waits for long. That is half of the updates that a server runs at once.
	maxPatient = 128
)

// Queue has the places of refused writes. The zero value is ready.
type Queue struct {
	mu     sync.Mutex // Guards the fields below, and those of its places and turns.
	last   time.Duration
	byTime map[time.Duration]*place
	byRow  map[Row][]*place // Oldest first.
	rows   int
}

type place struct {
	at     time.Duration // When it was given. No two have the same.
	sender uint64
	rows   []Row
	hold   time.Duration
	lapse  *time.Timer   // Nil while its request is at the server.
	yields time.Duration // When maxFirm has passed, if it has a lapse.
	left   chan struct{} // Closed when it has left the queue.
}

// Turn is one attempt at a write, from its arrival until it has been committed or refused.
type Turn struct {
	guard  *Guard
	queue  *Queue
	rows   []Row
	sender uint64
	came   time.Duration
	made   time.Duration // The write had been made by then.
	wanted time.Duration
	hold   time.Duration

	place   *place // That of the attempt before it.
	next    *place // That for the attempt after it.
	refusal *errs.Error
}

// Await waits for the places that other senders have ahead of an attempt, whose terms may be nil. If it succeeds,
// the caller must call Leave, and keep the rows as they are until then.
func (q *Queue) Await(ctx context.Context, g *Guard, validity *Validity, rows []Row, timeout time.Duration) (*Turn, error) {
	t := &Turn{guard: g, queue: q, rows: rows}
	ahead := q.join(t, validity)
	if len(ahead) == 0 {
		return t, nil
	}
	// A write of one row that would wait in vain gets a place, so that no more get ahead of it, and with that it waits for as long as it can land.
	// One that is large or has several rows does not, since it would hold up others.
	patient := validity != nil && validity.Patient && !rpc.Large(ctx) &&
		!slices.ContainsFunc(rows, func(r Row) bool { return r != rows[0] }) && q.hasRoom()
	if patient && t.place != nil {
		timeout = max(timeout, min(validity.Name.Until-t.came, maxFirm))
	} else if patient && slices.ContainsFunc(ahead, func(p *place) bool { return p.hold > timeout }) {
		timeout = 0
	}
	admit.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, p := range ahead {
		select {
		case <-p.left:
		case <-ctx.Done():
			defer t.Leave()
			if patient && t.place == nil {
				return nil, t.refuse()
			}
			return nil, errs.New(errs.Busy, "the row is busy with other writes")
		}
	}
	return t, nil
}

func (q *Queue) hasRoom() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.byTime) < maxPatient
}

func (q *Queue) join(t *Turn, validity *Validity) (ahead []*place) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t.came = t.guard.Elapsed()
	t.made = max(t.came, q.last)
	if validity != nil {
		t.sender, t.wanted = validity.Sender, validity.Wanted
		t.hold = min(minHold+2*max(t.came-t.wanted, 0), max(validity.Name.Until-t.wanted, minHold), maxHold)
		if validity.Place > 0 && validity.Place <= q.last {
			t.made = validity.Place
		}
		if p := q.byTime[validity.Place]; p != nil && p.sender == t.sender && p.lapse != nil && p.lapse.Stop() {
			t.place, p.lapse = p, nil
		}
	}
	if len(q.byRow) == 0 {
		return nil
	}
	seen := map[*place]bool{}
	for _, row := range t.rows {
		for _, p := range q.byRow[row] {
			if p.at <= t.made && p.sender != t.sender && !seen[p] {
				seen[p], ahead = true, append(ahead, p)
			}
		}
	}
	for _, p := range ahead {
		if p.lapse != nil && t.came >= p.yields && p.lapse.Stop() {
			q.remove(p)
		}
	}
	return ahead
}

// refuse gives the write a place, unless this attempt has been given one.
func (t *Turn) refuse() error {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.refusal != nil {
		return t.refusal
	}
	q.last = max(t.guard.Elapsed(), q.last+1)
	t.refusal = errs.New(errs.Busy, "another client has written the row since the request was sent, so it was not applied: try again")
	t.refusal.Place = q.last
	if q.rows+len(t.rows) > maxQueuedRows {
		return t.refusal
	}
	if q.byTime == nil {
		q.byTime, q.byRow = map[time.Duration]*place{}, map[Row][]*place{}
	}
	p := &place{at: q.last, sender: t.sender, hold: t.hold, rows: slices.Compact(slices.Sorted(slices.Values(t.rows))), left: make(chan struct{})}
	t.next, q.byTime[p.at] = p, p
	q.rows += len(p.rows)
	for _, row := range p.rows {
		q.byRow[row] = append(q.byRow[row], p)
	}
	return t.refusal
}

// remove needs q.mu.
func (q *Queue) remove(p *place) {
	delete(q.byTime, p.at)
	q.rows -= len(p.rows)
	for _, row := range p.rows {
		q.byRow[row] = slices.DeleteFunc(q.byRow[row], func(other *place) bool { return other == p })
		if len(q.byRow[row]) == 0 {
			delete(q.byRow, row)
		}
	}
	close(p.left)
}

// Pass lets those that wait for the attempt go on, once it has nothing more to commit. The turn may be nil.
func (t *Turn) Pass() {
	if t == nil || t.place == nil {
		return
	}
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.remove(t.place)
	t.place = nil
}

// Leave is called when the attempt is answered. The turn may be nil.
func (t *Turn) Leave() {
	t.Pass()
	if t == nil || t.next == nil {
		return
	}
	q, p := t.queue, t.next
	q.mu.Lock()
	defer q.mu.Unlock()
	t.next, p.yields = nil, t.guard.Elapsed()+maxFirm
	p.lapse = time.AfterFunc(t.hold, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.remove(p)
	})
}

// PlaceOf returns the place that a write was given with its refusal, or zero.
func PlaceOf(err error) time.Duration {
	if err == nil {
		return 0
	}
	return errs.From(err).Place
}

// At returns when the clock sample came.
func (h *Heard) At() time.Time { return h.at }

// OnBehalf makes the attempt that of another sender, which was last known to be waiting at a time. That must not be before its clock sample came.
func (a *Attempt) OnBehalf(sender uint64, wanted time.Time) {
	a.Sender, a.Wanted = sender, a.heard.wantedAt(wanted)
}

// Resuming returns the clock sample with which to Begin an attempt that will Resume another.
func (h *Heard) Resuming() *Heard {
	same := *h
	same.resumes = true
	return &same
}

// Resume makes the attempt take the place that an earlier one of the same request was given. It reports false if that was by another process.
func (a *Attempt) Resume(earlier *Attempt, place time.Duration) bool {
	if a.BootID != earlier.BootID {
		return false
	}
	a.Place, a.Wanted = place, max(a.Wanted, place)
	return true
}
