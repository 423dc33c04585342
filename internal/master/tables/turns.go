package tables

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// firstTurn bounds the wait for a ticket that may never be used. The bound doubles each time that it proves too short,
	// so it grows for a client that is always slow, but not for one long pause.
	firstTurn = 5 * time.Second
	// headStart lets a drop that has arrived reach its tablets.
	headStart = 200 * time.Millisecond
	// maxTurns bounds the tickets that are remembered.
	maxTurns = 4096
)

// turns keeps a distant client's drops of rows from being overtaken without end. A drop is refused where one with a
// higher ticket has landed, and a nearer client can get a ticket and use it while the first is on its way. So
// once that has happened in a table, its drops wait for those with lower tickets. It only delays: no promise rests on it.
type turns struct {
	mu      sync.Mutex
	tickets []turn // Oldest first.
}

type turn struct {
	table           string
	ticket          ids.Ticket
	issued, arrived time.Time
	bound           time.Duration // On its timeout.
	timeout         time.Duration // Zero unless it was overtaken: then how long its table's drops wait for a lower ticket.
}

func (t turn) travel() time.Duration { return t.arrived.Sub(t.issued) }

// inForce reports whether its timeout still counts. An overtaken client asks again at once.
func (t turn) inForce() bool {
	return t.timeout > 0 && time.Since(t.arrived) < 2*max(t.timeout, firstTurn)
}

// spent reports whether its client has had ample time to take its next ticket.
func (t turn) spent() bool {
	return !t.arrived.IsZero() && time.Since(t.arrived) > max(3*firstTurn, 4*t.travel())
}

func (ts *turns) issued(table string, ticket ids.Ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.tickets = slices.DeleteFunc(ts.tickets, turn.spent)
	if len(ts.tickets) >= maxTurns {
		ts.tickets = ts.tickets[1:]
	}
	bound := firstTurn
	for _, t := range ts.tickets {
		if t.table == table {
			bound = max(bound, 2*t.timeout)
		}
	}
	ts.tickets = append(ts.tickets, turn{table: table, ticket: ticket, issued: time.Now(), bound: bound})
}

// with calls f with a ticket's turn, if that is remembered.
func (ts *turns) with(ticket ids.Ticket, f func(*turn)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if i := slices.IndexFunc(ts.tickets, func(t turn) bool { return t.ticket == ticket }); i >= 0 {
		f(&ts.tickets[i])
	}
}

func (ts *turns) arrived(ticket ids.Ticket) {
	ts.with(ticket, func(t *turn) { t.arrived = time.Now() })
}

func (ts *turns) overtaken(ticket ids.Ticket) {
	ts.with(ticket, func(t *turn) { t.timeout = min(2*t.travel(), t.bound) })
}

// await returns when it is a ticket's turn, or ctx has ended.
func (ts *turns) await(ctx context.Context, table string, ticket ids.Ticket) {
	for retry := new(backoff.Backoff); ts.othersFirst(table, ticket); {
		if retry.Wait(ctx) != nil {
			return
		}
	}
}

// othersFirst reports whether a lower ticket is on its way, for less than twice as long as an overtaken one took, or has just come.
func (ts *turns) othersFirst(table string, ticket ids.Ticket) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	var timeout time.Duration
	for _, t := range ts.tickets {
		if t.table == table && t.inForce() {
			timeout = max(timeout, t.timeout)
		}
	}
	return timeout > 0 && slices.ContainsFunc(ts.tickets, func(t turn) bool {
		return t.table == table && t.ticket < ticket && (t.arrived.IsZero() && time.Since(t.issued) < timeout || time.Since(t.arrived) < headStart)
	})
}
