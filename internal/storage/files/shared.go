package files

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// sharedCalls holds the started reads of one scan back until the first is finished. Those whose files have a node in common
// then go in one call. If that fails or is late, each is sent by itself, and so is hedged, and judged, as any other read.
type sharedCalls struct{ unsent []*sharedCall }

type sharedCallsKey struct{}

// WithSharedCalls returns the context for a scan. One goroutine must start, finish and abandon all the reads that are started with it.
func WithSharedCalls(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedCallsKey{}, new(sharedCalls))
}

// sharedCall is some reads that all have node first in their order.
type sharedCall struct {
	node  *Node
	reads []*sharedRead // Those that have not ended.
	bytes int           // Of all that it has had.

	sent *request // Nil before it is sent, and once the reads are on their own.
	data []byte   // Nil until the answer has come.
	took time.Duration
}

type sharedRead struct {
	*hedgedRead
	of   *sharedCalls
	call *sharedCall
	at   int // Where its bytes begin in the answer.
}

// add returns nil if the read would have to wait for a connection.
func (s *sharedCalls) add(r *hedgedRead) StartedRead {
	i := slices.IndexFunc(s.unsent, func(c *sharedCall) bool { return c.takes(r) })
	if i < 0 {
		if !r.client.pool.HasIdle(r.order[0].Addr) {
			return nil
		}
		i, s.unsent = len(s.unsent), append(s.unsent, &sharedCall{node: r.order[0]})
	}
	call := s.unsent[i]
	at := slices.Index(r.order, call.node)
	r.order[0], r.order[at] = r.order[at], r.order[0]
	read := &sharedRead{hedgedRead: r, of: s, call: call}
	call.reads, call.bytes = append(call.reads, read), call.bytes+r.bytes
	return read
}

func (c *sharedCall) takes(r *hedgedRead) bool {
	return len(c.reads) < storerpc.MaxSharedReads && c.bytes+r.bytes <= storerpc.MaxSharedBytes &&
		slices.Contains(r.nodes[:min(len(r.nodes), registry.Copies)], c.node) && c.node.reluctance() <= r.order[0].reluctance()
}

func (c *sharedCall) send() {
	if len(c.reads) < 2 {
		c.sendEach()
		return
	}
	first := c.reads[0]
	message := first.message(c.node)
	c.bytes, message.More = first.bytes, make([]storerpc.SortedRange, 0, len(c.reads)-1)
	for _, r := range c.reads[1:] {
		r.at, c.bytes = c.bytes, c.bytes+r.bytes
		message.More = append(message.More, storerpc.SortedRange{File: r.name.File, Offset: r.off, Bytes: r.bytes})
	}
	if c.sent = first.trySend(message); c.sent == nil {
		c.sendEach()
	}
}

func (c *sharedCall) sendEach() {
	for _, r := range c.reads {
		r.order = readOrder(r.nodes, r.name.File)
		r.first = r.trySend(r.message(r.order[0]))
	}
}

func (c *sharedCall) receive(timeout time.Duration) {
	q := c.sent
	data, late, err := q.await(timeout)
	switch {
	case late:
		c.node.shun()
		go func() {
			defer time.AfterFunc(loserGrace, q.cancel).Stop()
			_, _ = q.call.Recv() // It is only for the connection's sake.
			q.close()
		}()
	case err != nil || len(data) != c.bytes:
		q.close()
	default:
		c.data, c.took = data, time.Since(q.began)
		return
	}
	c.sent = nil
	c.sendEach()
}

// Finish implements StartedRead.
func (r *sharedRead) Finish(p []byte, verify func([]byte) error) error {
	for _, call := range r.of.unsent {
		call.send()
	}
	r.of.unsent = r.of.unsent[:0]
	c := r.call
	if c.sent != nil && c.data == nil {
		c.receive(r.client.hedge.After(c.bytes))
	}
	done := c.data != nil && r.take(answer{node: c.node, data: c.data[r.at:][:r.bytes], took: c.took}, p, verify)
	if r.leave(); done {
		return nil
	} else if r.first == nil && r.failed == 0 { // Its fellows may have found a node late meanwhile.
		r.order = readOrder(r.nodes, r.name.File)
	}
	return r.hedgedRead.Finish(p, verify)
}

// Abandon implements StartedRead.
func (r *sharedRead) Abandon() {
	r.leave()
	r.hedgedRead.Abandon()
}

func (r *sharedRead) leave() {
	c := r.call
	if c.reads = slices.DeleteFunc(c.reads, func(other *sharedRead) bool { return other == r }); len(c.reads) == 0 && c.sent != nil {
		c.sent.close()
	}
}
