package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// call is one write request, made of parts from one queue.
//
// A call of one part has that part's context, and so ends with it. A call of several belongs to
// no one caller: each may abandon it, and the last one to do so cancels it.
type call struct {
	queue *queue
	bytes int
	room  room

	// mu is held from newCall until the parts' cells have been encoded. So a caller that has abandoned
	// the call may change its cells.
	mu      sync.Mutex
	parts   []*part            // Nil in place of one that has been returned.
	cancel  context.CancelFunc // Nil if there is one part.
	attempt *late.Attempt      // The latest. Nil until there is one.
	left    []span             // The entries of the parts that have been abandoned.
	prompt  int                // How many of its shares were applied within slowShare.
}

// span is some adjacent entries of a call.
type span struct{ from, to int }

func newCall(q *queue, mostParts int) *call {
	c := &call{queue: q, parts: make([]*part, 0, mostParts)}
	c.mu.Lock()
	return c
}

// run makes the call, and returns its parts to their writes.
func (c *call) run() {
	if c.queue.to.relayed {
		c.runRelayed()
		return
	}
	ctx := c.parts[0].write.ctx
	if len(c.parts) > 1 {
		ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
		defer c.cancel()
	}
	r := requests.Get().(*request)
	row := r.encode(c.parts)
	var behalf callerSet
	for _, p := range c.parts {
		behalf.add(p.write.caller)
	}
	c.mu.Unlock()

	failures, attempt, err := c.send(ctx, r, row, behalf.of(func(s *late.Sender, h *late.Heard) (*late.Attempt, error) {
		return c.begin(s, h, r)
	}))
	if c.bytes <= maxPartBytes {
		requests.Put(r)
	}
	if err == nil && failures != nil && !slices.Contains(failures, nil) {
		c.queue.ended(c, errNeutral)
	} else {
		c.queue.ended(c, unlessEnded(ctx, err))
	}
	c.queue.client.outlast(ctx, c.queue.to.server.Addr, attempt, err)
	c.finish(failures, err)
}

func (c *call) finish(failures []error, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, p := range c.parts {
		if p == nil {
			continue
		}
		c.parts[i] = nil
		if failures == nil {
			p.finish(nil, err)
		} else {
			p.finish(failures[p.offset:p.offset+len(p.entries)], nil)
		}
	}
}

// abandon returns a part of a shared call as unknown, unless it has been returned already. It does so
// once the attempt can no longer land, but does not wait for that: the write may have parts in other calls.
func (c *call) abandon(p *part, reason error) {
	if c.queue.to.relayed {
		c.abandonRelayed(p, reason)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	at := slices.Index(c.parts, p)
	if at < 0 || c.cancel == nil {
		return
	}
	c.parts[at], c.left = nil, append(c.left, span{p.offset, p.offset + len(p.entries)})
	attempt, unknown := c.attempt, errs.New(errs.Unknown, "no answer from %s: %w", p.server.Addr, reason)
	if attempt != nil {
		attempt.Abandon()
	}
	go func() {
		c.queue.client.outlast(p.write.ctx, p.server.Addr, attempt, unknown)
		p.finish(nil, unknown)
	}()
	if !slices.ContainsFunc(c.parts, func(other *part) bool { return other != nil }) {
		c.cancel()
	}
}

// request is the message of a call, and the memory to make it in.
type request struct {
	message wire.WriteRequest
	shares  wire.Shares
	sums    []uint64
	summer  wire.Summer
	entries int
	cells   block.Block

	borrowed block.Block
	indexes  []int32 // Of its cells.
}

var requests = sync.Pool{New: func() any { return new(request) }}

// encode makes the message, and sets the parts' offsets. It returns a copy of one row's key.
func (r *request) encode(parts []*part) (row []byte) {
	cells := parts[0].write.cells
	if len(parts) > 1 {
		cells = r.copyCells(parts)
	} else if parts[0].cells < cells.Len() {
		cells = r.borrowCells(parts[0])
		defer cells.Reset()
	}
	r.message.Table, r.message.Milliseconds, r.message.Follower = parts[0].tablets.Table(), parts[0].milliseconds, parts[0].follower
	r.message.Cells = cells.Encode(r.message.Cells[:0], block.Fast)
	// A server would take many single writes for a batch, and keep them waiting. That would make the next call larger still.
	r.message.Urgent = (len(parts) > 1 || parts[0].write.options.Separate) && !slices.ContainsFunc(parts, func(p *part) bool {
		return p.write.entries > 1 && !p.write.options.Separate || p.write.options.Batched
	})
	r.entries, r.message.Batch = 0, 0
	for _, p := range parts {
		r.message.Batch = cmp.Or(r.message.Batch, p.batch)
		p.offset = r.entries
		r.entries += len(p.entries)
	}
	r.message.Entries = r.message.Entries[:0]
	if cells.Len() > r.entries {
		for _, p := range parts {
			for _, e := range p.entries {
				r.message.Entries = append(r.message.Entries, e.to-e.from)
			}
		}
	}
	return bytes.Clone(cells.Row(0))
}

// leaveOut marks some entries of the message, so that the server refuses them.
func (r *request) leaveOut(entries span) {
	if len(r.message.Entries) == 0 {
		r.message.Entries = slices.Repeat([]int{1}, r.entries)
	}
	sizes := r.message.Entries[entries.from:entries.to]
	for i, size := range sizes {
		sizes[i] = min(size, -size)
	}
}

// keepOnly leaves all the other entries out.
func (r *request) keepOnly(indexes []int) {
	r.leaveOut(span{0, r.entries})
	for _, i := range indexes {
		r.message.Entries[i] = -r.message.Entries[i]
	}
}

func (r *request) borrowCells(p *part) *block.Block {
	indexes := r.indexes[:0]
	for _, e := range p.entries {
		for i := e.from; i < e.to; i++ {
			indexes = append(indexes, int32(i))
		}
	}
	r.indexes = indexes
	r.borrowed.Borrow(p.write.cells, indexes)
	return &r.borrowed
}

func (r *request) copyCells(parts []*part) *block.Block {
	r.cells.Reset()
	var room [16]cell.Cell
	for _, p := range parts {
		for _, e := range p.entries {
			for from := e.from; from < e.to; from += len(room) {
				cells := room[:min(len(room), e.to-from)]
				for i := range cells {
					p.write.cells.Cell(from+i, &cells[i])
				}
				r.cells.AddRow(cells)
			}
		}
	}
	return &r.cells
}

// send makes the call, and sends again at once the entries whose refusal has given them a place.
// If it returns both failures and an error, the error is that of some entries, and is among the failures.
func (c *call) send(ctx context.Context, r *request, row []byte, begin begin) ([]error, *late.Attempt, error) {
	failures, attempt, err := c.sendOnce(ctx, r, row, begin)
	for resumes := 0; err == nil && resumes < resumesAtOnce; resumes++ {
		var only []int
		for i, failure := range failures {
			if late.PlaceOf(failure) != 0 {
				only = append(only, i)
			}
		}
		if len(only) == 0 {
			break
		}
		var again []error
		r.keepOnly(only)
		again, attempt, err = c.sendOnce(ctx, r, row, resuming(begin, attempt, late.PlaceOf(failures[only[0]])))
		for _, i := range only {
			failures[i] = err
			if again != nil {
				failures[i] = again[i]
			}
		}
	}
	return failures, attempt, err
}

// sendOnce makes one call. If the server falls silent, it watches who has one of the rows.
func (c *call) sendOnce(ctx context.Context, r *request, row []byte, begin begin) ([]error, *late.Attempt, error) {
	client, to := c.queue.client, c.queue.to
	reply, attempt, err := sendChange(ctx, client, to.server.Addr, wire.Write, &r.message, client.judgeWrite(to.tablets, to.server, row), begin)
	if err != nil {
		return nil, attempt, err
	}
	client.directory.Wrote(reply.Logged)
	if at := slices.IndexFunc(reply.Failures, func(f wire.Failure) bool { return f.Error != nil && f.Error.Overdue }); at >= 0 {
		attempt.End(reply.Failures[at].Error)
	}
	failures, err := failuresOf(reply, r.entries)
	if err != nil {
		return nil, nil, err
	}
	return failures, attempt, nil
}

var errAllGaveUp = errs.New(errs.Unreachable, "not sent: %w", context.Canceled)

// begin makes an attempt, and leaves the parts that have been abandoned out of its request. Their callers wait for no later attempt.
func (c *call) begin(s *late.Sender, h *late.Heard, r *request) (_ *late.Attempt, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	callers := make([]late.Caller, 0, len(c.parts))
	for _, p := range c.parts {
		if p != nil {
			callers = append(callers, late.Caller{Context: p.write.ctx, Change: p.write.change})
		}
	}
	if len(callers) == 0 {
		return nil, errAllGaveUp
	}
	for _, entries := range c.left {
		r.leaveOut(entries)
	}
	c.attempt, err = s.Begin(h, c.bytes, callers...)
	return c.attempt, err
}

// failuresOf returns a slot for each entry, or nil if all were acknowledged.
func failuresOf(reply *wire.WriteReply, entries int) ([]error, error) {
	if len(reply.Failures) == 0 {
		return nil, nil
	}
	failures := make([]error, entries)
	for _, f := range reply.Failures {
		for _, i := range f.Entries {
			if f.Error == nil || i < 0 || i >= entries || failures[i] != nil {
				return nil, errors.New("the server's reply makes no sense")
			}
			failures[i] = f.Error
		}
	}
	return failures, nil
}
