// Package parallel does one thing for each of many items, a bounded number at a time.
// Every function makes all its calls, and returns when they have ended.
package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// Each calls f with each item and its index.
func Each[T any](limit int, items []T, f func(int, T)) {
	_ = Times(context.Background(), limit, len(items), func(_ context.Context, i int) error {
		f(i, items[i])
		return nil
	})
}

// Map returns what f makes of each item.
func Map[T, Result any](limit int, items []T, f func(T) Result) []Result {
	results := make([]Result, len(items))
	Each(limit, items, func(i int, item T) { results[i] = f(item) })
	return results
}

// Try calls f with each item. It returns the first error, which also ends the context of the other calls.
func Try[T any](ctx context.Context, limit int, items []T, f func(context.Context, T) error) error {
	return Times(ctx, limit, len(items), func(ctx context.Context, i int) error { return f(ctx, items[i]) })
}

// Times is Try for the numbers below n.
func Times(ctx context.Context, limit, n int, f func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := range n {
		group.Go(func() error { return f(ctx, i) })
	}
	return group.Wait()
}
