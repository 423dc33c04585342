package admission

import (
	"context"
	"errors"
	"sync"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
)

var errMadeWay = errs.New(errs.Busy, "the read was waiting for its tablet, and the gateway needed its place: try again")

// read is a call's place among the reads. It keeps that until its connection has taken all of its answer.
//
// Those that wait for the cluster, as for a recovery or a bucket, must not keep out
// those that could be answered. So while places are short, a read that has stalled makes
// way, whoever it waits for. If that is not its caller, just the read is ended, and its
// client asks again. A few are spared, or a crowd of slow scans would never get on.
type read struct {
	call    *call
	ctx     context.Context
	cancel  context.CancelCauseFunc
	place   budget.Caller
	account charge.Account
	kind    *kind // Nil unless it may be a get.

	mu            sync.Mutex // Guards the fields below.
	table         string     // As the caller wrote it.
	spared, ended bool
}

// slowReads counts the reads that are spared, by table.
type slowReads struct {
	mu      sync.Mutex
	total   int
	byTable map[string]int
}

// spare reports whether there is room for one more. A table with next to none has some even
// when others have taken it all, so that a table that is stuck costs the others no answers.
func (s *slowReads) spare(table string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.total >= maxSlowReads+fairSlowReads || s.total >= maxSlowReads && s.byTable[table] >= fewSlowReads {
		return false
	}
	if s.byTable == nil {
		s.byTable = map[string]int{}
	}
	s.total++
	s.byTable[table]++
	return true
}

func (s *slowReads) release(table string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total--
	if s.byTable[table]--; s.byTable[table] == 0 {
		delete(s.byTable, table)
	}
}

// isOf is told the table once the request has been decoded.
func (r *read) isOf(table string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.spared {
		r.table = table
	}
}

func newRead(c *call) *read {
	r := &read{call: c}
	r.ctx, r.cancel = context.WithCancelCause(c.ctx)
	r.account.Reserve = r.reserve
	r.account.Release = func() { c.server.memory.Release(&c.caller) }
	r.ctx = charge.To(r.ctx, &r.account)
	r.place.Evict = r.makeWay
	return r
}

// reserve takes room for large cells and rows. A long scan gives it back after each answer of a server, so that others have their turn.
func (r *read) reserve(bytes int64) error {
	if err := r.call.server.memory.GrowAs(r.ctx, tokenOf(r.call.Stream), &r.call.caller, bytes); err != nil {
		return err
	}
	r.call.server.heap.Pace(int(bytes))
	return nil
}

func (r *read) takePlace() error {
	r.place.Known.Store(r.call.caller.Known.Load())
	defer r.place.Await(0)
	return r.call.server.reads.Take(r.ctx, &r.place, 1)
}

func (r *read) makeWay() {
	if r.call.caller.Stalled() {
		r.call.caller.Evict()
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.ended:
		r.place.Await(0)
	case r.spared || r.call.server.slowReads.spare(r.table):
		r.spared = true
		r.place.Await(0) // It is looked at again, since its caller may yet stall.
	default:
		r.cancel(errMadeWay)
	}
}

// end is given what the handler returned, and returns what the caller is to hear.
func (r *read) end(err error) error {
	r.call.server.memory.Release(&r.call.caller)
	r.call.server.reads.Release(&r.place)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = true; r.spared {
		r.call.server.slowReads.release(r.table)
	}
	if r.cancel(nil); err != nil && errors.Is(context.Cause(r.ctx), errMadeWay) {
		return errMadeWay
	}
	return err
}
