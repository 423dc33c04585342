package tabletserver

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// A reduction's reply ends at the first boundary between rows after this much work. That lets go of
// the snapshot, gives other calls their turn, and bounds what a failure makes the caller ask for again.
const (
	enoughReduceTime  = 250 * time.Millisecond
	maxReduceTime     = 2 * time.Second
	enoughReduceCells = 16 << 20
)

// reduction is one call of wire.Reduce.
type reduction struct {
	request *wire.ReduceRequest
	open    func(key []byte) (*tabletgroup.Snapshot, error)
	filter  *limitedFilter
	options tablet.ScanOptions
	folder  reduce.Folder

	// The folder's Reducer is one of these.
	counter  reduce.Counter
	last     reduce.FirstRows
	bucketer *reduce.Bucketer

	recent  reduce.Recent
	began   time.Time
	allowed time.Duration // Zero until the first cells have come.

	snapshot *tabletgroup.Snapshot   // The one that is open, or nil.
	used     []*tabletgroup.Snapshot // All are to be confirmed.
	counted  int64                   // The cells of those that are closed.
}

func (s *server) reduce(ctx context.Context, request *wire.ReduceRequest) (*wire.ReduceReply, error) {
	l, err := s.dataLane(request.Table)
	if err != nil {
		return nil, err
	}
	r := &reduction{request: request}
	if r.filter, err = compileLimited(ctx, request.Filter, filterGrace); err != nil {
		return nil, err
	}
	defer r.filter.stop()
	if err := r.prepare(charge.Of(ctx)); err != nil {
		return nil, err
	}
	r.open = func(key []byte) (*tabletgroup.Snapshot, error) {
		return l.Snapshot(request.Table, key, r.options.Reverse)
	}
	reply, err := r.run(s.files.Rationed(ctx))
	if err != nil {
		return nil, err
	}
	reply.Logged = wire.LogMark{Writer: l.Owner.Incarnation, Position: l.Log.Durable()}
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
		r.folder.Reducer, r.options.Once = &r.counter, true
	case request.Reduction == wire.LastRows:
		r.folder.Reducer, r.options.Reverse = &r.last, true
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
	return r.folder.Cells >= enoughReduceCells || took >= r.allowed
}

func (r *reduction) run(ctx context.Context) (*wire.ReduceReply, error) {
	defer r.closeSnapshot()
	reply := &wire.ReduceReply{Outcomes: make([]wire.Outcome, 0, len(r.request.Ranges))}
	for _, rows := range r.request.Ranges {
		outcome, err := r.reduceRange(ctx, rows)
		if err != nil {
			return nil, err
		}
		if reply.Outcomes = append(reply.Outcomes, outcome); r.last.Full() || r.folder.Enough() {
			break
		}
	}
	reply.Rows = r.counter.Rows
	if r.last.Cells.Len() > 0 {
		reply.Cells = r.last.Cells.Encode(nil, block.Raw)
	}
	if r.bucketer != nil {
		reply.Buckets = r.bucketer.Encode()
	}
	return reply, nil
}

func (r *reduction) reduceRange(ctx context.Context, rows keys.Range) (wire.Outcome, error) {
	if err := r.moveTo(rows); errs.Is(err, errs.NotServing) {
		return wire.Outcome{NotServing: true}, nil
	} else if err != nil {
		return wire.Outcome{}, err
	}
	here := rows.Intersect(r.snapshot.Tablet)
	if r.options.Reverse {
		return r.lastRow(ctx, rows, here)
	}
	rest, err := r.fold(ctx, here)
	return leaving(rows, rest), err
}

// leaving returns the outcome of a range of which the keys in rest, if any, have not been reached.
func leaving(rows keys.Range, rest *keys.Range) wire.Outcome {
	if rest == nil || !rest.Overlaps(rows) {
		return wire.Outcome{}
	}
	return wire.Outcome{Rest: new(rest.Intersect(rows))}
}

// lastRow searches the part of a range that is here, from its end.
func (r *reduction) lastRow(ctx context.Context, rows, here keys.Range) (wire.Outcome, error) {
	for part := r.recent.Narrow(rows.Start, here); ; {
		rest, err := r.fold(ctx, part)
		switch {
		case errors.Is(err, reduce.ErrLargeRow):
			r.folder.Enough = func() bool { return true } // The filter has stopped within a row.
			return wire.Outcome{Large: true}, nil
		case err != nil:
			return wire.Outcome{}, err
		case r.last.Found():
			r.recent.Saw(rows.Start, r.last.Cells.Row(r.last.From))
			return wire.Outcome{From: r.last.From, To: r.last.Cells.Len()}, nil
		case rest == nil || !rest.Overlaps(here) || r.folder.Enough():
			return leaving(rows, rest), nil
		}
		part = rest.Intersect(here)
	}
}

// fold reduces rows of the open snapshot. It returns the keys beyond those that it reached, or nil if there are none.
func (r *reduction) fold(ctx context.Context, rows keys.Range) (rest *keys.Range, err error) {
	cells := r.snapshot.Scan(ctx, keys.Set{rows}, r.options)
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

// moveTo sees that the open snapshot is of the tablet in which a scan of the rows begins.
func (r *reduction) moveTo(rows keys.Range) (err error) {
	key := rows.Start
	if r.options.Reverse {
		key = rows.End
	}
	if s := r.snapshot; s != nil && s.Tablet.Overlaps(rows) {
		if here := rows.Intersect(s.Tablet); r.options.Reverse && bytes.Equal(here.End, key) || !r.options.Reverse && bytes.Equal(here.Start, key) {
			return nil
		}
	}
	r.closeSnapshot()
	if r.snapshot, err = r.open(key); err == nil {
		r.used = append(r.used, r.snapshot)
	}
	return err
}

func (r *reduction) closeSnapshot() {
	if r.snapshot != nil {
		r.snapshot.CountRead(r.folder.Cells - r.counted)
		r.snapshot.Close()
		r.snapshot, r.counted = nil, r.folder.Cells
	}
}
