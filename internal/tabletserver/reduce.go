package tabletserver

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// A reduction's reply ends at the first boundary between rows after this much work. That lets go of
// the snapshot, gives other calls their turn, and bounds what a failure makes the caller ask for again.
const (
	enoughReduceTime  = 250 * time.Millisecond
	maxReduceTime     = 2 * time.Second
	enoughReduceCells = 16 << 20
)

// A series is cut into parts that each take longer than the call which suggests them.
const (
	leastPartBytes = 384 << 10
	maxCuts        = 15
)

// reduction is one call of wire.Reduce.
type reduction struct {
	request *wire.ReduceRequest
	open    func(rows keys.Range) (*tabletgroup.Snapshot, error)
	filter  *limitedFilter
	account quota.Account
	options tablet.ScanOptions
	folder  reduce.Folder

	// The folder's Reducer is one of these.
	counter  reduce.Counter
	last     *reduce.FirstRows
	bucketer *reduce.Bucketer

	late     [][]byte // For the next ranges of LastRows, from LateBufferedRows of the open snapshot.
	began    time.Time
	patience block.Patience // Of the current fold.
	allowed  time.Duration  // Zero until the first cells have come.

	snapshot *tabletgroup.Snapshot   // The one that is being read, or nil.
	ahead    []*tabletgroup.Snapshot // Open too, for the ranges that come next.
	used     []*tabletgroup.Snapshot // All are to be confirmed.
	counted  int64                   // The cells of those that are closed.

	countedBytes int64 // Of those cells.
}

var lastRows = sync.Pool{New: func() any { return new(reduce.FirstRows) }}

func (s *server) reduce(ctx context.Context, request *wire.ReduceRequest, peer *rpc.Peer) (*wire.ReduceReply, error) {
	tg, err := s.dataGroup(request.Table)
	if err != nil {
		return nil, err
	}
	account := s.quotas.Account(ctx)
	if _, err := account.Admit(0, 0); err != nil {
		return nil, err
	}
	r := &reduction{request: request, account: account, last: lastRows.Get().(*reduce.FirstRows)}
	defer lastRows.Put(r.last)
	r.last.Cells.Reset()
	if r.filter, err = compileLimited(ctx, request.Filter, filterGrace); err != nil {
		return nil, err
	}
	defer r.filter.stop()
	if err := r.prepare(charge.Of(ctx)); err != nil {
		return nil, err
	}
	if err := tg.AwaitAbandoned(ctx, request.Table, request.Ranges); err != nil {
		return nil, err
	}
	if request.Pulses {
		peer.IfSlow(reducePulse...)
		r.patience.Pulse = func() { _ = peer.Send(reducePulse...) } // If the caller has gone, the reply fails too.
	}
	r.open = func(rows keys.Range) (*tabletgroup.Snapshot, error) {
		if r.options.Reverse {
			return tg.Snapshot(request.Table, rows.End, true)
		}
		return tg.Snapshot(request.Table, rows.Start, false)
	}
	reply, err := r.run(files.WithSharedCalls(s.files.WithBucketLimit(ctx)))
	account.Spend(max(r.counted, 1), r.countedBytes)
	if err != nil {
		return nil, err
	}
	reply.Logged = wire.LogMark{Writer: tg.Owner.Incarnation, Position: tg.Log.Durable()}
	for _, snapshot := range r.used {
		if err := snapshot.Confirm(ctx); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// prepare checks the request, and chooses the reducer.
func (r *reduction) prepare(account *charge.Account) (err error) {
	request := r.request
	if n := len(request.Ranges); n == 0 || n > wire.MaxReduceRanges {
		return errs.New(errs.Invalid, "malformed reduction: it needs 1 to %d ranges, and has %d", wire.MaxReduceRanges, n)
	}
	for _, rows := range request.Ranges {
		if rows.Empty() {
			return errs.New(errs.Invalid, "malformed reduction: range %v is empty or inverted", rows)
		}
	}
	r.options = tablet.ScanOptions{Once: request.Once, Wanted: request.Filter.Bounds()}
	switch {
	case request.Reduction == wire.CountRows:
		r.folder.Reducer = &r.counter
	case request.Reduction == wire.LastRows:
		r.folder.Reducer, r.options.Reverse, r.options.Rows = r.last, true, 1
	case request.Reduction == wire.BucketSeries && request.Series != nil:
		if r.bucketer, err = reduce.NewBucketer(request.Series, account); err != nil {
			return err
		}
		r.folder.Reducer, r.options.Wanted = r.bucketer, request.Series.Bounds(request.Filter)
	default:
		return errs.New(errs.Invalid, "malformed reduction: this server knows none of kind %d", request.Reduction)
	}
	if r.filter != nil {
		r.folder.Filter = r.filter.program
	}
	r.began, r.folder.Enough = time.Now(), r.enough
	return nil
}

// enough is first called when the first cells have come. If storage is slow that takes long, and
// each call would pay it again, so the call goes on for several times as long.
func (r *reduction) enough() bool {
	took := time.Since(r.began)
	if r.allowed == 0 {
		r.allowed = took + min(max(8*took, enoughReduceTime), maxReduceTime)
	}
	return r.folder.Cells >= enoughReduceCells || took >= r.allowed || r.account.Limited() && r.account.Enough(r.folder.Cells, r.bytes())
}

// bytes is about the size of the cells so far.
func (r *reduction) bytes() int64 {
	if r.snapshot == nil {
		return r.countedBytes
	}
	return r.countedBytes + r.snapshot.BytesOf(r.folder.Cells-r.counted)
}

func (r *reduction) run(ctx context.Context) (*wire.ReduceReply, error) {
	defer func() {
		r.closeSnapshot()
		for _, unused := range r.ahead {
			unused.Close()
		}
	}()
	reply := &wire.ReduceReply{Outcomes: make([]wire.Outcome, 0, len(r.request.Ranges))}
	for i, rows := range r.request.Ranges {
		outcome, err := r.reduceRange(ctx, rows, r.request.Ranges[i:])
		if err != nil {
			return nil, err
		}
		if reply.Outcomes = append(reply.Outcomes, outcome); r.last.Full() || r.folder.Enough() {
			break
		}
	}
	reply.Rows = r.counter.Rows
	if r.last.Cells.Len() > 0 {
		reply.Cells = r.last.Cells.Encode(make([]byte, 0, r.last.Cells.Size()+256), block.Raw)
	}
	if r.bucketer != nil {
		reply.Buckets, reply.Rests = r.bucketer.Encode(), r.bucketer.EncodeRests()
	}
	return reply, nil
}

// reduceRange is given the ranges that are left too, of which rows is the first.
func (r *reduction) reduceRange(ctx context.Context, rows keys.Range, left []keys.Range) (wire.Outcome, error) {
	if err := r.moveTo(left); errs.Is(err, errs.NotServing) {
		return wire.Outcome{NotServing: true}, nil
	} else if err != nil {
		return wire.Outcome{}, err
	}
	here := rows.Intersect(r.snapshot.Tablet)
	if r.options.Reverse {
		return r.lastRow(ctx, rows, here, r.likelyEnd(ctx, here, left))
	}
	if r.request.Reduction == wire.CountRows { // It is bulk work and spares the cache, unless its next range needs the same indexes.
		r.options.Once = r.request.Once || len(left) == 1 || !r.beginsIn(r.snapshot, left[1])
	}
	if r.bucketer != nil && r.request.Spare > 0 && len(r.request.Ranges) == 1 {
		if cuts := r.snapshot.ScanCuts(ctx, here, r.options, min(r.request.Spare, maxCuts), leastPartBytes); len(cuts) > 0 {
			r.used = nil // Any cuts would do, so nothing needs to be confirmed.
			return wire.Outcome{Cuts: cuts}, nil
		}
	}
	rest, err := r.fold(ctx, here)
	return leaving(rows, rest), err
}

// leaving returns the outcome of a range of which the keys in rest, if any, have not been reached.
func leaving(rows keys.Range, rest *keys.Range) wire.Outcome {
	if rest == nil || !rest.Overlaps(rows) {
		return wire.Outcome{}
	}
	left := rest.Intersect(rows)
	left.End = bytes.Clone(left.End) // It may be a row in a memtable.
	return wire.Outcome{Rest: &left}
}

// likelyEnd returns an end of here that is likely to have its last row. It looks ahead to the next ranges of the same tablet.
func (r *reduction) likelyEnd(ctx context.Context, here keys.Range, left []keys.Range) keys.Range {
	const together = 16 // What their searches touch stays in the processor's cache.
	if len(r.late) == 0 {
		parts := make([]keys.Range, 0, together)
		for ; len(parts) < together && len(left) > 0 && r.beginsIn(r.snapshot, left[0]); left = left[1:] {
			parts = append(parts, left[0].Intersect(r.snapshot.Tablet))
		}
		r.late = r.snapshot.LateBufferedRows(ctx, parts)
	}
	row := r.late[0]
	if r.late = r.late[1:]; row == nil {
		row = r.snapshot.LateStoredRow(ctx, here, r.options)
	}
	if row != nil {
		here.Start = row
	}
	return here
}

// lastRow searches a part of the range, which ends where the range does here, and then the rest of what is here.
func (r *reduction) lastRow(ctx context.Context, rows, here, part keys.Range) (wire.Outcome, error) {
	for {
		rest, err := r.fold(ctx, part)
		switch {
		case errors.Is(err, reduce.ErrLargeRow):
			r.folder.Enough = func() bool { return true } // The filter has stopped within a row.
			return wire.Outcome{Large: true}, nil
		case err != nil:
			return wire.Outcome{}, err
		case r.last.Found():
			return wire.Outcome{From: r.last.From, To: r.last.Cells.Len()}, nil
		case rest == nil || !rest.Overlaps(here) || r.folder.Enough():
			return leaving(rows, rest), nil
		}
		part = rest.Intersect(here)
	}
}

// fold reduces rows of the open snapshot. It returns the keys beyond those that it reached, or nil if there are none.
func (r *reduction) fold(ctx context.Context, rows keys.Range) (rest *keys.Range, err error) {
	options := r.options
	r.patience, options.Patience = block.Patience{Limit: maxReduceTime / 2, Pulse: r.patience.Pulse}, &r.patience
	cells := r.snapshot.Scan(ctx, keys.Set{rows}, options)
	defer cells.Close()
	if r.filter != nil {
		r.filter.Cursor, cells = cells, r.filter
		defer r.filter.working.Store(false)
	}
	switch next, err := r.folder.Fold(cells); {
	case err != nil && r.filter != nil && errors.Is(context.Cause(r.filter.ctx), errFilterTooSlow):
		return nil, errFilterTooSlow
	case err != nil:
		return nil, err
	case next == nil:
		return rows.Beyond(r.options.Reverse), nil
	case r.options.Reverse:
		return &keys.Range{End: keys.After(next)}, nil
	default:
		return &keys.Range{Start: next}, nil
	}
}

// beginsIn reports whether a scan of the rows begins in the snapshot's tablet.
func (r *reduction) beginsIn(s *tabletgroup.Snapshot, rows keys.Range) bool {
	if r.options.Reverse {
		return keys.Below(s.Tablet.Start, rows.End) && keys.CompareEnds(rows.End, s.Tablet.End) <= 0
	}
	return s.Tablet.Contains(rows.Start)
}

// moveTo makes r.snapshot one in which the first of the ranges begins. Last rows take less time to find than a snapshot
// does to confirm. So for those it opens the next few tablets too, whose confirmations then come while it works.
func (r *reduction) moveTo(left []keys.Range) error {
	const maxAhead = 16
	if r.snapshot != nil && r.beginsIn(r.snapshot, left[0]) {
		return nil
	}
	r.closeSnapshot()
	if len(r.ahead) > 0 {
		left = nil
	} else if !r.options.Reverse {
		left = left[:1]
	}
	for i := 0; i < len(left) && len(r.ahead) < maxAhead; i++ {
		if i > 0 && r.beginsIn(r.ahead[len(r.ahead)-1], left[i]) {
			continue
		}
		s, err := r.open(left[i])
		if err != nil && i == 0 {
			return err
		} else if err != nil {
			break
		}
		r.ahead = append(r.ahead, s)
	}
	r.snapshot, r.ahead, r.used = r.ahead[0], r.ahead[1:], append(r.used, r.ahead[0])
	return nil
}

func (r *reduction) closeSnapshot() {
	if r.snapshot != nil {
		r.countedBytes = r.bytes()
		r.snapshot.CountRead(r.folder.Cells - r.counted)
		r.snapshot.Close()
		r.snapshot, r.counted = nil, r.folder.Cells
	}
}
