package parallel

import (
	"context"
	"iter"
	"sync"
)

// pipelineWidth is how many items a Pipeline works on, or holds, ahead of its consumer.
const pipelineWidth = 8

// Pipeline runs produce on a goroutine of its own, works on several of its items at once, and yields the results in order.
// emit returns false once the context of produce has ended. The first error of either function is the last pair.
func Pipeline[In, Out any](ctx context.Context, produce func(ctx context.Context, emit func(In) bool) error, work func(In) (Out, error)) iter.Seq2[Out, error] {
	type result struct {
		out Out
		err error
	}
	return func(yield func(Out, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan chan result, pipelineWidth)
		var last result
		running.Go(func() {
			defer close(results)
			last.err = produce(ctx, func(in In) bool {
				done := make(chan result, 1)
				select {
				case results <- done:
				case <-ctx.Done():
					return false
				}
				running.Go(func() {
					out, err := work(in)
					done <- result{out, err}
				})
				return ctx.Err() == nil
			})
		})
		for done := range results {
			if r := <-done; !yield(r.out, r.err) || r.err != nil {
				return
			}
		}
		if last.err != nil {
			yield(last.out, last.err)
		}
	}
}
