package budget

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	// heapMargin is how far the heap may pass its limit before callers wait. A collector that keeps up stays within it.
	heapMargin = 96 << 20
	// measureEvery is how many bytes callers may handle between two measurements of the heap.
	measureEvery = 1 << 20
)

// ProcessHeap is the heap of this process. It holds up nobody until it is given a limit.
var ProcessHeap = &Heap{Used: heapInUse, Collect: runtime.GC}

// Heap makes callers wait while the garbage collector is behind.
//
// Budgets bound what is live, and not the garbage. Go's own limit is soft: once collecting seems to take half of the
// processors' time, as it does when its threads are kept waiting, nothing slows those who allocate. Large
// requests and answers then add a gigabyte a second. So they wait here until a whole collection has been made.
// What is left after that is live, and waiting would not free it, so nobody is kept out for good.
//
// The callers measure the heap themselves, since a goroutine of its own could be kept waiting too.
type Heap struct {
	Used    func() int64
	Collect func()

	limit      atomic.Int64 // Zero is none.
	unmeasured atomic.Int64
	collecting atomic.Pointer[chan struct{}] // Closed when the collection has ended. Usually nil.

	mu   sync.Mutex
	left int64 // By the last collection, for as long as the heap stays over its limit. Guarded by mu.
}

// SetLimit is told the limit of Go's collector.
func (h *Heap) SetLimit(bytes int64) { h.limit.Store(bytes) }

// Admit is called before a request of so many bytes is read. If the collector does not catch up in time, the error is errs.Busy.
func (h *Heap) Admit(ctx context.Context, bytes int) error {
	return h.AdmitWithin(ctx, bytes, MaxWait)
}

// AdmitWithin is Admit for a caller that would rather wait for up to timeout than be refused.
func (h *Heap) AdmitWithin(ctx context.Context, bytes int, timeout time.Duration) error {
	collected := h.behind(bytes)
	if collected == nil {
		return nil
	}
	select {
	case <-collected:
		return nil
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return errs.New(errs.Busy, "the node is short of memory just now: try again")
}

// Pace is called before an answer of so many bytes is sent. It does not refuse, since
// the caller would only have the answer made again.
func (h *Heap) Pace(bytes int) {
	if collected := h.behind(bytes); collected != nil {
		<-collected
	}
}

// behind returns the collection to wait for, or nil.
func (h *Heap) behind(bytes int) <-chan struct{} {
	limit := h.limit.Load()
	if limit > 0 && h.unmeasured.Add(int64(bytes)) >= measureEvery {
		h.unmeasured.Store(0)
		h.measure(limit)
	}
	if collected := h.collecting.Load(); collected != nil {
		return *collected
	}
	return nil
}

func (h *Heap) measure(limit int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.collecting.Load() != nil {
		return
	}
	used := h.Used()
	h.left = min(h.left, used)
	if used-heapMargin <= max(limit, h.left) {
		return
	}
	collected := make(chan struct{})
	h.collecting.Store(&collected)
	go func() {
		h.Collect()
		h.mu.Lock()
		defer h.mu.Unlock()
		h.left = h.Used()
		h.collecting.Store(nil)
		close(collected)
	}()
}

// heapInUse returns what Go's limit counts, less the free pages.
func heapInUse() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64())
}
