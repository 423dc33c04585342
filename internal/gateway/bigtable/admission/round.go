package admission

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
)

const (
	// maxPingWait is how long the connections of a round wait for each other's answers to its pings.
	// One that has taken longer is not waited for until it has been in time again.
	maxPingWait = 2 * time.Millisecond
	// Those that are left then wait for each other as long, up to so many times. Busy or distant callers thus still share calls.
	laggardTurns = 4
)

var errOneGivenUp = errs.New(errs.Busy, "not sent, because a write that shared its call was given up")

// round is batches with one token and about the same deadline.
//
// All its calls were read before it asked whether their callers still wait. So none was made after
// another had been given up, and they may be applied in any order.
type round struct {
	server  *Server
	batches []*batch
	bytes   int
	due     deadlines
	asked   time.Time
}

func (s *Server) roundsOf(batches []*batch) (rounds []*round) {
	slices.SortStableFunc(batches, func(a, b *batch) int {
		return cmp.Or(cmp.Compare(a.token(), b.token()), a.due.last.Compare(b.due.last))
	})
	var r *round
	for _, b := range batches {
		if r == nil || r.bytes+b.bytes > maxRoundBytes || r.batches[0].token() != b.token() || !r.due.narrow(b.due) {
			r = &round{server: s, due: b.due}
			rounds = append(rounds, r)
		}
		r.batches, r.bytes = append(r.batches, b), r.bytes+b.bytes
	}
	return rounds
}

func (r *round) run() {
	r.asked = time.Now()
	connections := ping(r.batches)
	for _, b := range r.batches {
		b.answered = connections[b.connection]
		b.caller.Await(aheadOfPingBytes)
	}
	r.takeTurn(0)
}

// takeTurn writes the batches whose pings are answered in time, and leaves the others to the next turn.
func (r *round) takeTurn(turn int) {
	if first := r.batches[0].connection; slices.ContainsFunc(r.batches, func(b *batch) bool { return b.connection != first }) {
		r.splitOffLaggards(turn)
	}
	if len(r.batches) > 0 {
		r.write()
	}
}

// ping sends one on each connection of some batches.
func ping(batches []*batch) map[*connection]<-chan struct{} {
	answered := map[*connection]<-chan struct{}{}
	for _, b := range batches {
		if answered[b.connection] == nil {
			answered[b.connection] = b.connection.grpc.Ping()
		}
	}
	return answered
}

// splitOffLaggards gives the connections that do not answer in time another round: one for all, or after the last turn one each.
func (r *round) splitOffLaggards(turn int) {
	timer := time.NewTimer(maxPingWait)
	defer timer.Stop()
waiting:
	for _, b := range r.batches {
		if turn > 0 || !b.connection.lags.Load() {
			select {
			case <-b.answered:
			case <-timer.C:
				break waiting
			}
		}
	}
	laggards, late := map[*connection][]*batch{}, turn > 0 && time.Since(r.asked) >= maxPingWait
	r.batches = slices.DeleteFunc(r.batches, func(b *batch) bool {
		select {
		case <-b.answered:
			b.connection.lags.Store(late)
			return false
		default:
			var own *connection
			if b.connection.lags.Store(true); turn == laggardTurns {
				own = b.connection
			}
			laggards[own] = append(laggards[own], b)
			return true
		}
	})
	for _, batches := range laggards {
		next := &round{server: r.server, batches: batches, due: r.due, asked: r.asked}
		r.server.spawn(func() { next.takeTurn(turn + 1) })
	}
}

// write is for a round of one connection, or one whose pings have all been answered.
func (r *round) write() {
	s, first := r.server, r.batches[0]
	ctx, cancel := context.WithDeadline(context.Background(), r.due.last)
	unanswered := awaitPing(ctx, first.answered)
	if unanswered == nil && time.Since(r.asked) < maxPingWait {
		first.connection.lags.Store(false)
	}
	var calls []member
	var requests []SmallWrite
	for _, b := range r.batches {
		b.caller.Arrived()
		requests = append(requests, b.writes...)
		for i := range b.calls {
			calls = append(calls, member{from: b, arrival: &b.calls[i]})
		}
	}
	var merges []*merge
	if c, err := s.clientFor(ctx, tokenOf(first.calls[0].Stream)); err == nil {
		for _, w := range s.merge(c, requests) {
			merges = append(merges, r.newMerge(w, calls, requests))
		}
	}
	cancel()
	for _, b := range r.batches {
		b.leave()
	}
	for i := 1; i < len(merges); i++ {
		s.spawn(func() { merges[i].run(unanswered) })
	}
	for _, call := range calls {
		if !call.merged {
			call.from.connection.serveAlone(*call.arrival)
			s.finished(1)
		}
	}
	if len(merges) > 0 {
		merges[0].run(unanswered)
	}
}

// member is a call of a round.
type member struct {
	*arrival
	from   *batch
	merged bool
}

// merge is the calls of a round that are written together.
type merge struct {
	MergedWrite
	round   *round
	batches []*batch // Its calls, in the order of Members.
}

// newMerge takes over the places of its calls.
func (r *round) newMerge(w MergedWrite, calls []member, requests []SmallWrite) *merge {
	m := &merge{MergedWrite: w, round: r}
	for rest := w.Members(); len(rest) > 0; {
		from, b := calls[rest[0]].from, new(batch)
		for ; len(rest) > 0 && calls[rest[0]].from == from; rest = rest[1:] {
			calls[rest[0]].merged = true
			b.calls = append(b.calls, *calls[rest[0]].arrival)
			b.requestBytes += len(requests[rest[0]].Request)
		}
		b.join(from.connection)
		r.server.calls.Pass(&from.caller, &b.caller, int64(len(b.calls)))
		m.batches = append(m.batches, b)
	}
	return m
}

// run writes them and answers, unless it is given the reason why they are not sent.
func (m *merge) run(unsent error) {
	defer m.Free()
	var outcomes []error
	final := unsent != nil // A refusal is the answer.
	if final {
		outcomes = slices.Repeat([]error{unsent}, len(m.Members()))
	} else if outcomes, final = m.write(); outcomes == nil {
		outcomes = make([]error, len(m.Members()))
	}
	m.round.server.finished(len(m.Members())) // First, or a caller who is quick to come back would count twice.
	for _, b := range m.batches {
		m.answer(b, outcomes, final)
		outcomes = outcomes[len(b.calls):]
	}
}

// unsentAnswer is one for which the caller has no room yet.
type unsentAnswer struct {
	*arrival
	message []byte
}

// answer does not wait, since other connections have their turn after it.
func (m *merge) answer(b *batch, outcomes []error, final bool) {
	s, now := m.round.server, time.Now()
	var refused []arrival
	var unsent []unsentAnswer
	for i := range b.calls {
		a := &b.calls[i]
		if outcomes[i] != nil && !final && errs.KindOf(outcomes[i]).Refused() {
			refused = append(refused, *a)
		} else if message, err := m.Answer(a.Method, outcomes[i]); err != nil || a.TrySend(message) {
			a.end(s, err, now)
		} else {
			unsent = append(unsent, unsentAnswer{a, message})
		}
	}
	if len(refused)+len(unsent) == 0 {
		b.finish(nil, nil)
	} else {
		s.spawn(func() { b.finish(unsent, refused) })
	}
}

func (b *batch) finish(unsent []unsentAnswer, refused []arrival) {
	for _, a := range unsent {
		a.end(b.connection.server, b.send(context.Background(), a.Stream, a.message), time.Now())
	}
	b.leave() // First, or a call that comes again would count twice, and could find the queue for places full.
	b.connection.grpc.Flush()
	for _, a := range refused {
		b.connection.serveAlone(a)
	}
}

// deadline also reports whether it is near that of every call. A round's calls agree only on a wait of up to maxWriteWait.
func (m *merge) deadline() (_ time.Time, suitsAll bool) {
	if m.Repeatable() {
		return m.round.due.last, true
	}
	due := m.batches[0].calls[0].deadlines(maxUnrepeatedWait)
	for _, b := range m.batches {
		for i := range b.calls {
			own := b.calls[i].deadlines(maxUnrepeatedWait)
			if due.last = pulse.Earlier(due.last, own.last); own.first.After(due.first) {
				due.first = own.first
			}
		}
	}
	return due.last, !due.first.After(due.last)
}

// write also reports whether the calls have had all their time, or have had to make way.
func (m *merge) write() (outcomes []error, ended bool) {
	r, s := m.round, m.round.server
	deadline, suitsAll := m.deadline()
	ctx, release := context.WithDeadline(context.Background(), deadline)
	defer release()
	ctx, makeWay := context.WithCancelCause(ctx)
	defer makeWay(nil)
	first := m.batches[0].calls[0].Dating
	for _, b := range m.batches {
		b.yield(makeWay)
		for i := range b.calls {
			first = first.With(b.calls[i].Dating)
		}
	}
	ctx, cancel := s.pulse.Permit(ctx, s.Host, first, func() error { return cmp.Or(m.checkWaiting(), m.checkCaughtUp()) })
	defer cancel()
	outcomes = m.Write(client.WithCaller(ctx, client.Caller{Asked: r.asked, Waits: m.askAgain}))
	for _, b := range m.batches {
		b.stopYielding()
	}
	return outcomes, ctx.Err() != nil && (suitsAll || !errors.Is(ctx.Err(), context.DeadlineExceeded))
}

// Another's call, which this one shared, may use the next three after it has been freed.

func (m *merge) askAgain(ctx context.Context) error {
	for _, answered := range ping(m.batches) {
		if err := awaitPing(ctx, answered); err != nil {
			return err
		}
	}
	return m.checkWaiting()
}

func (m *merge) checkWaiting() error {
	for _, b := range m.batches {
		for i := range b.calls {
			if b.calls[i].Cancelled() {
				return errOneGivenUp
			}
		}
	}
	return nil
}

func (m *merge) checkCaughtUp() error {
	for _, b := range m.batches {
		if err := b.connection.checkCaughtUp(); err != nil {
			return err
		}
	}
	return nil
}
