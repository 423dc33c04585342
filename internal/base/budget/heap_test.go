package budget

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// B104: callers offer a gigabyte a second to a heap whose collections take three seconds.
func TestBugHeapRunsAwayFromAHeldUpCollector(t *testing.T) {
	const limit, live, each = 1216 << 20, 700 << 20, 1 << 20
	for _, answers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var used atomic.Int64
			used.Store(live)
			h := &Heap{Used: used.Load, Collect: func() { time.Sleep(3 * time.Second); used.Store(live) }}
			h.SetLimit(limit)
			for range 10_000 {
				time.Sleep(time.Millisecond)
				if answers {
					h.Pace(each)
				} else if err := h.Admit(t.Context(), each); errs.Is(err, errs.Busy) {
					continue
				}
				if now := used.Add(each); now > limit+heapMargin+each {
					t.Fatalf("the heap has %d MiB", now>>20)
				}
			}
			h.Pace(0)
		})
	}
}

func TestALiveHeapOverItsLimitKeepsNobodyOut(t *testing.T) {
	used, collections := int64(2<<30), 0
	h := &Heap{Used: func() int64 { return used }, Collect: func() { collections++ }}
	h.SetLimit(1 << 30)
	for range 100 {
		h.Pace(measureEvery)
	}
	if collections != 1 {
		t.Errorf("callers waited for %d collections that freed nothing", collections)
	}
	// Once the heap has been under its limit, that limit holds again.
	for _, used = range []int64{1 << 29, 3 << 29} {
		h.Pace(measureEvery)
	}
	if collections != 2 {
		t.Error("the limit has stayed raised")
	}
}

func TestTheProcessHeapIsMeasuredWithItsGarbage(t *testing.T) {
	const size = 64 << 20
	ProcessHeap.Collect()
	before := ProcessHeap.Used()
	held := make([]byte, size)
	if grown := ProcessHeap.Used() - before; grown < size/2 {
		t.Errorf("it grew by %d bytes", grown)
	}
	runtime.KeepAlive(held)
	ProcessHeap.Collect()
	if grown := ProcessHeap.Used() - before; grown > size/2 {
		t.Errorf("%d bytes are left", grown)
	}
}
