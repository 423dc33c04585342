package tabletserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
)

const (
	// A read's filter may work for filterGrace, and the time that its cells take at slowestFilterBytesPerS. It
	// holds room meanwhile that other reads need. An answer ends at the first row after a second, so this limits the work on one row.
	filterGrace            = 20 * time.Second
	slowestFilterBytesPerS = 4 << 20
	// filterTick is how often the work is sampled. A pause of the whole process then counts as one tick.
	filterTick = 250 * time.Millisecond
)

var errFilterTooSlow = errs.New(errs.Precondition, "the filter has worked on one row for too long, and holds memory that other reads need: make it simpler")

// filtersAtWork counts those that were working at their last tick. They share the cores of the process.
var filtersAtWork atomic.Int64

// limitedFilter is that of a read or a conditional write, which has only so much time. Waits for storage, for the caller and for cores that
// other filters have do not count, since the error is final: the client would otherwise send the same filter again.
type limitedFilter struct {
	block.Cursor // The filter's input, once it has one.
	program      *filter.Program
	fixed        bool // Its cells earn it no more time.
	ctx          context.Context
	cancel       context.CancelCauseFunc

	working atomic.Bool
	left    atomic.Int64 // A time.Duration.

	mu      sync.Mutex // Guards the rest.
	timer   *time.Timer
	counted bool // In filtersAtWork.
}

// compileLimited returns a filter that must be stopped. It is nil if the tree is, and then lets every cell through.
func compileLimited(ctx context.Context, tree *filter.Tree, grace time.Duration) (_ *limitedFilter, err error) {
	if tree == nil {
		return nil, nil
	}
	f := new(limitedFilter)
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	if f.program, err = filter.Compile(f.ctx, tree); err != nil {
		f.cancel(nil)
		return nil, err
	}
	f.left.Store(int64(grace))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.timer = time.AfterFunc(filterTick, f.tick)
	return f, nil
}

func (f *limitedFilter) tick() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count(f.working.Load() && f.ctx.Err() == nil); f.counted {
		cores := int64(workclass.Cores())
		if f.left.Add(-int64(filterTick)*cores/max(cores, filtersAtWork.Load())) < 0 {
			f.cancel(errFilterTooSlow)
		}
	}
	if f.ctx.Err() == nil {
		f.timer.Reset(filterTick)
	}
}

// count needs f.mu.
func (f *limitedFilter) count(atWork bool) {
	if atWork && !f.counted {
		filtersAtWork.Add(1)
	} else if !atWork && f.counted {
		filtersAtWork.Add(-1)
	}
	f.counted = atWork
}

func (f *limitedFilter) stop() {
	if f == nil {
		return
	}
	f.cancel(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.timer.Stop()
	f.count(false)
}

// Next implements block.Cursor.
func (f *limitedFilter) Next() (block.Span, error) {
	f.working.Store(false)
	defer f.working.Store(true)
	span, err := f.Cursor.Next()
	if err == nil && span.To > span.From && !f.fixed {
		bytes := int64(span.Block.Size()) * int64(span.To-span.From) / int64(span.Block.Len())
		f.left.Add(bytes * int64(time.Second) / slowestFilterBytesPerS)
	}
	return span, err
}

// stream is scanreply.Stream within the limit.
func (f *limitedFilter) stream(cells block.Cursor, request *wire.ReadRequest, tablet keys.Range, scratch []byte, send func(*wire.Chunk) error) error {
	if f == nil {
		return scanreply.Stream(cells, request, nil, tablet, scratch, send)
	}
	f.Cursor = cells
	err := scanreply.Stream(f, request, f.program, tablet, scratch, func(chunk *wire.Chunk) error {
		f.working.Store(false)
		defer f.working.Store(true)
		return send(chunk)
	})
	if err != nil && errors.Is(context.Cause(f.ctx), errFilterTooSlow) {
		return errFilterTooSlow
	}
	return err
}

// Enough passes on what a scanreply.Bounded cursor says.
func (f *limitedFilter) Enough() bool {
	bounded, ok := f.Cursor.(scanreply.Bounded)
	return ok && bounded.Enough()
}
