//go:build unix

package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// BenchmarkCalls has both ends in one process, and counts the CPU time of both.
func BenchmarkCalls(b *testing.B) {
	const fetch = Method[int, []byte]("node.fetch")
	data := make([]byte, 1<<20)
	var s Server
	fetch.Handle(&s, func(_ context.Context, n *int) (*[]byte, error) { return new(data[:*n]), nil })
	listener, err := TCP{}.Listen(testkit.Addr(b))
	testkit.Check(b, err)
	go s.Serve(b.Context(), listener)
	pool := NewPool(TCP{})
	defer pool.Close()
	for _, size := range []int{100, 70_000} {
		for _, callers := range []int{1, 8, 256} {
			b.Run(fmt.Sprintf("bytes=%d/callers=%d", size, callers), func(b *testing.B) {
				var made atomic.Int64
				var running sync.WaitGroup
				before := cpuTime(b)
				for range callers {
					running.Go(func() {
						for made.Add(1) <= int64(b.N) {
							if _, err := fetch.Call(b.Context(), pool, listener.Addr().String(), &size); err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				running.Wait()
				b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testkit.Check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
