package lane

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/pushback"
)

const (
	// cellOverheadBytes is about what a buffer adds to each cell.
	cellOverheadBytes = 32
	// maxDelayedBytes keeps throttled writes from filling the room that all share.
	maxDelayedBytes = maxInFlightBytes / 2
	// mergeBurstBytes is how far merging may get ahead of its limit.
	mergeBurstBytes = 64 << 10
	// speedSmoothing is the weight of the latest period in the speed of merging.
	speedSmoothing = 0.1
	// maxBacklog stands for the backlog of merging that makes no progress.
	maxBacklog = 24 * time.Hour
)

// mergeMeter limits and measures what the lane's compactions write.
type mergeMeter struct {
	limiter *rate.Limiter
	total   atomic.Int64
	running atomic.Int64 // Of total, by those that have not ended.

	// Only the goroutine that measures uses these.
	lastTotal int64
	bytesPerS float64 // While there was work to do. Zero until there has been.
}

// pacedOutput is the file of one round of compaction.
type pacedOutput struct {
	ctx     context.Context
	meter   *mergeMeter
	out     *output
	written int64
}

func (p *pacedOutput) Name() ids.File { return p.out.file.Name() }
func (p *pacedOutput) Size() int64    { return p.out.file.Size() }

func (p *pacedOutput) Write(data []byte) (int, error) {
	for left := len(data); left > 0; left -= mergeBurstBytes {
		n := min(left, mergeBurstBytes)
		if err := p.meter.limiter.WaitN(p.ctx, n); err != nil {
			return 0, err
		}
		p.written += int64(n)
		p.meter.total.Add(int64(n))
		p.meter.running.Add(int64(n))
	}
	return p.out.file.Write(data)
}

func (p *pacedOutput) close() { p.meter.running.Add(-p.written) }

// backlog returns how long the merges will take that are needed to keep reads
// short, and counts the tablets.
func (l *Lane) backlog(elapsed time.Duration) (_ time.Duration, tablets int) {
	var due int64
	for h := range l.all() {
		if n := h.currentNeed(); n.overdue() || h.merging.running.Load() {
			due += n.bytes
		}
		tablets++
	}
	m := &l.mergeMeter
	total := m.total.Load()
	speed := float64(total-m.lastTotal) / elapsed.Seconds()
	if m.lastTotal = total; due == 0 {
		return 0, tablets
	}
	if m.bytesPerS == 0 {
		m.bytesPerS = speed
	}
	if m.bytesPerS += speedSmoothing * (speed - m.bytesPerS); m.bytesPerS == 0 {
		return 0, tablets // Too early to tell.
	}
	seconds := float64(max(due-m.running.Load(), 1)) / min(m.bytesPerS, float64(m.limiter.Limit()))
	return time.Duration(min(seconds, maxBacklog.Seconds()) * float64(time.Second)), tablets
}

// adjustThrottle reports whether the tablet then has one.
func (l *Lane) adjustThrottle(h *held, backlog time.Duration, tablets int, elapsed time.Duration) bool {
	var next *pushback.Throttle
	if old, n := h.throttle.Load(), h.currentNeed(); l.advice.Load().Pushback && (old != nil || n.overdue()) {
		next = pushback.Adjust(old, pushback.Debt{
			Depth:      n.depth,
			Overdue:    n.overdue(),
			Buffered:   buffered([]*held{h}),
			FlushBytes: max(h.meter.flushBytes.Load(), l.flushAbove()/int64(max(tablets, 1))),
			Backlog:    backlog,
			Written:    h.meter.bytesPerS,
		}, elapsed)
	}
	h.throttle.Store(next)
	return next != nil
}

// tooDeepToFlush is the wall behind the throttle: it bounds the files of a read.
func (l *Lane) tooDeepToFlush(h *held) bool {
	return l.advice.Load().Pushback && !h.replaying && h.currentNeed().depth >= pushback.MaxDepth
}

// pace keeps a batch waiting as long as its tablets' throttles ask. It returns
// the refusals of those that would ask for too long.
func (l *Lane) pace(ctx context.Context, b *batch) (refusals map[*held]error) {
	var longest time.Duration
	for _, p := range b.parts {
		throttle := p.throttle.Load()
		if throttle == nil {
			continue
		}
		patience := maxDelay
		if l.delayed.Load() > maxDelayedBytes {
			patience = 0
		}
		wait, admitted := throttle.Admit(time.Now(), p.bytes, patience)
		if admitted {
			longest = max(longest, wait)
			continue
		}
		if refusals == nil {
			refusals = map[*held]error{}
		}
		busy := errs.New(errs.Busy, "the tablet is being written faster than %s can merge its files: slow down", l.Owner.Name)
		busy.RetryAfter = max(wait, maxDelay/4)
		refusals[p.held] = busy
	}
	if size := int64(b.cells.Size()); longest > 0 {
		l.delayed.Add(size)
		_ = backoff.Sleep(ctx, longest)
		l.delayed.Add(-size)
	}
	return refusals
}

// paceAll is pace for a batch that cannot be divided.
func (l *Lane) paceAll(ctx context.Context, b *batch) error {
	for _, err := range l.pace(ctx, b) {
		return err
	}
	return nil
}
