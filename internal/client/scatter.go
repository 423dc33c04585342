package client

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxScatterCalls bounds the calls that one reduction has under way, and so the replies that it holds.
	maxScatterCalls = 64
	// maxRoutedPieces bounds how far ahead of its calls a reduction cuts its ranges at the ends of tablets.
	maxRoutedPieces = 8192
)

// piece is some keys that a reduction has yet to deal with.
type piece struct {
	keys.Range
	of   int  // Which of the reduction's ranges they belong to.
	part bool // They are a part that a server has suggested, and are not to be cut again.
}

// scatter runs a reduction on the owners of its keys, side by side.
//
// Invariant: each key that has not been dealt with is in exactly one piece, which is unrouted, in a server's
// queue or in a call. A reply is taken whole or not at all, so no row counts twice, and none is skipped.
type scatter struct {
	table   *Table
	request wire.ReduceRequest // But for Table and Ranges.
	// A server is given at most callsEach calls at once, and no more than it has minPieces for.
	callsEach, minPieces int
	// take adds a reply, whose outcomes are for the pieces. Its error ends the reduction.
	take func([]piece, *wire.ReduceReply) error

	tablets  *locate.Map // Fixed once some rows have been dealt with: a reduction is of one table.
	unrouted []piece
	owners   map[ownerKey]*owner
	order    []*owner // The same, so that a simulation repeats itself.
	routed   int      // The pieces in their queues.
	calls    int      // Under way.
	ended    chan *scatterCall
	silence  time.Duration
	retry    retry
	began    time.Time
}

type ownerKey struct {
	tablets *locate.Map
	server  *locate.Server
}

type owner struct {
	ownerKey
	queue []piece
	calls int
}

type scatterCall struct {
	owner    *owner
	pieces   []piece
	spare    int
	favoured bool // The reduction has had a reply, which is wasted unless it ends.
	reply    *wire.ReduceReply
	err      error
	took     time.Duration
}

// run deals with the pieces, which are best given in key order.
func (s *scatter) run(ctx context.Context, pieces []piece) error {
	ctx, cancel := context.WithCancel(ctx)
	s.unrouted, s.silence, s.began = pieces, firstSilence, time.Now()
	s.owners, s.ended = map[ownerKey]*owner{}, make(chan *scatterCall, maxScatterCalls)
	defer func() { // The calls refer to the caller's keys.
		for cancel(); s.calls > 0; s.calls-- {
			<-s.ended
		}
	}()
	for len(s.unrouted)+s.routed+s.calls > 0 {
		setback := s.route(ctx)
		if errs.KindOf(setback).Final() {
			return setback
		}
		s.send(ctx)
		for first := setback == nil; s.calls > 0 && (first || len(s.ended) > 0); first = false {
			failure, err := s.settle(ctx, <-s.ended)
			if err != nil {
				return err
			}
			setback = longer(setback, failure)
		}
		if setback != nil {
			if err := s.table.client.wait(ctx, &s.retry, harmless(setback)); err != nil {
				return err
			}
		}
	}
	return nil
}

// place returns where the scan of a piece begins.
func (s *scatter) place(p piece) locate.Place {
	if s.request.Reduction == wire.LastRows {
		return locate.Place{Key: p.End, Before: true}
	}
	return locate.Place{Key: p.Start}
}

// route moves pieces to the queues of their servers. A search for a last row goes to one tablet at a
// time, since the first mostly has it. Any other piece is cut up, for all its tablets to work at once.
func (s *scatter) route(ctx context.Context) error {
	var to *owner
	var tablet keys.Range
	for len(s.unrouted) > 0 && s.routed < maxRoutedPieces {
		p := s.unrouted[0]
		at := s.place(p)
		if to == nil || !at.In(tablet) {
			m, found, err := s.table.findIn(ctx, s.tablets, at)
			if err != nil {
				return err
			}
			key := ownerKey{m, found.Server}
			if to, tablet = s.owners[key], found.Range; to == nil {
				to = &owner{ownerKey: key}
				s.owners[key], s.order = to, append(s.order, to)
			}
		}
		if !at.Before && keys.CompareEnds(tablet.End, p.End) < 0 {
			p.End, s.unrouted[0].Start = tablet.End, tablet.End
		} else {
			s.unrouted = s.unrouted[1:]
		}
		to.queue = append(to.queue, p)
		s.routed++
	}
	return nil
}

// send shares out each server's queue among the calls that it has room for. Every server gets one before any gets two.
func (s *scatter) send(ctx context.Context) {
	for busy := range s.callsEach {
		for _, o := range s.order {
			if o.calls != busy || len(o.queue) == 0 || s.calls == maxScatterCalls {
				continue
			}
			room := max(min(s.callsEach-busy, len(o.queue)/s.minPieces), 1)
			n := min((len(o.queue)+room-1)/room, wire.MaxReduceRanges)
			call := &scatterCall{owner: o, pieces: slices.Clip(o.queue[:n]), favoured: s.tablets != nil}
			o.queue, o.calls, s.routed, s.calls = o.queue[n:], o.calls+1, s.routed-n, s.calls+1
			if n == 1 && len(o.queue) == 0 && !call.pieces[0].part {
				call.spare = s.callsEach - o.calls
			}
			if s.calls == 1 && s.routed == 0 {
				s.call(ctx, call, s.silence) // Alone, it needs no goroutine.
			} else {
				go s.call(ctx, call, s.silence)
			}
		}
	}
}

func (s *scatter) call(ctx context.Context, call *scatterCall, silence time.Duration) {
	c, server := s.table.client, call.owner.server
	pass, err := enter(ctx, c.gate(ctx, call.owner.tablets, server, false), server, s.began, call.favoured)
	if err != nil {
		call.err = err
		s.ended <- call
		return
	}
	addr, began := server.Addr, time.Now()
	request := s.request
	request.Spare, request.Pulses = call.spare, true
	request.Table, request.Ranges = call.owner.tablets.Table(), make([]keys.Range, len(call.pieces))
	for i, p := range call.pieces {
		request.Ranges[i] = p.Range
	}
	call.reply, call.err = c.reduceAt(ctx, addr, &request, &pass, func(_ context.Context, silent time.Duration) error {
		if silent < silence && c.answers(addr) {
			return nil
		}
		return errs.New(errs.Unknown, "no answer from %s in %v", addr, silent.Round(time.Second))
	})
	call.took, call.err = time.Since(began), pass.leave(ctx, call.err)
	s.ended <- call
}

// reduceAt makes one call, whose silence begins anew with each pulse.
func (c *Client) reduceAt(ctx context.Context, addr string, request *wire.ReduceRequest, pass *pass, hopeless judge) (*wire.ReduceReply, error) {
	w := newWatch(ctx)
	defer w.close()
	w.start(hopeless)
	c.directory.KeepUp(addr)
	call, err := rpc.Stream[wire.ReduceRequest](wire.Reduce).Open(w.ctx, c.pool, addr, request)
	if err != nil {
		return nil, w.stop(err)
	}
	defer call.Close()
	for ; ; w.start(hopeless) {
		reply := new(wire.ReduceReply)
		if err := w.stop(call.RecvValue(reply)); err != nil || call.Ended() {
			return reply, err
		}
		_ = pass.leave(ctx, nil)
	}
}

// settle takes in a call that has ended. A setback is a reason to wait before going on.
func (s *scatter) settle(ctx context.Context, call *scatterCall) (setback, err error) {
	o := call.owner
	s.calls, o.calls = s.calls-1, o.calls-1
	if errs.KindOf(call.err).Final() {
		return nil, call.err
	}
	if call.err != nil {
		if call.took >= s.silence {
			s.silence *= 2
		}
		if ctx.Err() == nil {
			blame(o.tablets, o.server, s.place(call.pieces[0]), call.err)
		}
		s.unrouted = append(append(s.unrouted, call.pieces...), o.queue...) // Those would go the same way.
		s.routed, o.queue = s.routed-len(o.queue), nil
		return call.err, nil
	}
	outcomes := call.reply.Outcomes
	if len(outcomes) == 0 || len(outcomes) > len(call.pieces) {
		return nil, errs.New(errs.Corrupt, "%s answered for %d ranges, and was asked for %d", o.server.Addr, len(outcomes), len(call.pieces))
	}
	for i, p := range call.pieces[:len(outcomes)] {
		if outcomes[i].NotServing {
			o.tablets.Doubt(s.place(p), o.server)
			s.unrouted, setback = append(s.unrouted, p), errs.New(errs.NotServing, "%s does not serve the rows' tablet just now", o.server.Addr)
			continue
		}
		if len(outcomes[i].Cuts) == 0 { // Those are only advice, which even a replaced server may give.
			if s.tablets != nil && o.tablets.Table() != s.tablets.Table() {
				return nil, s.table.errDroppedDuringRead()
			}
			s.tablets, s.retry = o.tablets, retry{}
		}
		for _, rest := range outcomes[i].Left(p.Range) {
			if rest.Empty() || !p.Covers(rest) || p.Equal(rest) {
				return nil, errs.New(errs.Corrupt, "%s left %v to do of %v", o.server.Addr, rest, p.Range)
			}
			s.unrouted = append(s.unrouted, piece{rest, p.of, len(outcomes[i].Cuts) > 0})
		}
	}
	s.unrouted = append(s.unrouted, call.pieces[len(outcomes):]...)
	s.table.client.directory.Read(call.reply.Logged)
	return setback, s.take(call.pieces, call.reply)
}
