package wal

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// pingHedge is how long a confirmation waits before every replica is asked.
const pingHedge = 2 * time.Millisecond

// Confirmation is the question whether the writer has been fenced.
type Confirmation struct {
	writer *Writer
	number uint64
}

// Confirm asks the question, and does not wait for the answer.
func (w *Writer) Confirm() Confirmation {
	c := Confirmation{w, w.asked.Add(1)}
	w.ping(registry.Quorum)
	return c
}

// InTouch is Confirm for a caller that only wants a hint. If the writer has been fenced
// or cut off, calls of it soon begin to return false.
func (w *Writer) InTouch() bool {
	w.Confirm()
	return w.Err() == nil && w.responsive()
}

// Wait returns nil once two nodes of the open segment have said "not fenced" to a
// message that was sent after Confirm was called. The log had then not been sealed
// at the time of that call, so its tablets had no other owner.
func (c Confirmation) Wait(ctx context.Context) error {
	w := c.writer
	if w.confirmed.Load() < c.number {
		defer time.AfterFunc(pingHedge, func() { w.ping(registry.Copies) }).Stop()
	}
	return w.await(ctx, &w.confirmed, c.number, &w.moreConfirmed)
}

// ping has enough replicas of each open segment asked, not counting those that are
// late with an answer. Every message wakes two processes, which costs more than it does.
//
// For the same reason the caller sends the pings itself. That cannot block, since a
// replica has only one in flight: it serves all who asked before it was sent, and
// hear sends the next for those who asked since.
func (w *Writer) ping(enough int) {
	due := make([]ping, 0, registry.Copies)
	w.mu.Lock()
	for _, l := range w.open {
		prompt := 0
		for _, r := range l.replicas {
			if prompt == enough {
				break
			}
			if r.pings != nil && (r.pingOwed.IsZero() || time.Since(r.pingOwed) < pingHedge/2) {
				prompt++
			}
			r.wanted = int64(w.asked.Load())
			due = r.appendPing(due)
		}
	}
	w.mu.Unlock()
	send(due)
}

type ping struct {
	to     *replica
	call   *rpc.Call
	number int64
}

// appendPing needs Writer.mu. What it appends must be sent.
func (r *replica) appendPing(due []ping) []ping {
	w := r.writer
	if r.pings == nil || !r.pingOwed.IsZero() || r.wanted <= max(r.echoed, int64(w.confirmed.Load())) {
		return due
	}
	r.pingOwed = time.Now()
	r.pinging.Add(1)
	w.stir()
	return append(due, ping{r, r.pings, int64(w.asked.Load())})
}

func send(due []ping) {
	for _, p := range due {
		_ = p.call.Send(storerpc.Number(p.number)) // If that fails, so does hear, and says why.
		p.to.pinging.Done()
	}
}

// hear takes a replica's answers to pings, until its stream breaks.
func (r *replica) hear(call *rpc.Call) (err error) {
	w := r.writer
	defer r.pinging.Wait()
	var due []ping
	for echoed := int64(0); err == nil; echoed, err = storerpc.RecvNumber(call) {
		w.mu.Lock()
		if r.pings, r.echoed, r.pingOwed = call, echoed, (time.Time{}); slices.Contains(w.open, r.link) {
			w.settle()
		}
		due = r.appendPing(due[:0])
		w.mu.Unlock()
		send(due)
	}
	r.lose(err)
	w.mu.Lock()
	defer w.mu.Unlock()
	r.pings = nil
	return err
}

// settle answers the confirmations that two copies have echoed.
func (w *Writer) settle() {
	echoed := uint64(w.least(func(open *activeSegment) int64 { return open.quorum(func(r *replica) int64 { return r.echoed }) }))
	if echoed > w.confirmed.Load() {
		w.confirmed.Store(echoed)
		w.moreConfirmed.Raise()
	}
}
