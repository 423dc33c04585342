package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// search runs the random tests in rounds, each with a new seed, until the rounds or the time are used up.
// Every second round has the stock runtime, whose threads and preemption give orders that the seeded one cannot.
func search(ctx context.Context, o options) (err error) {
	if o.duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, o.duration)
		defer cancel()
	}
	var lines []string
	for i := 0; ctx.Err() == nil && (i < o.rounds || o.duration > 0); i++ {
		round := o
		round.seed, round.stock = 2+rand.Uint64N(1e12), o.stock || i%2 == 1
		fmt.Printf("\nRound %d: TERN_SEED=%d, stock runtime: %t\n", i+1, round.seed, round.stock)
		jobs, failure := run(ctx, round)
		if failure != nil && !errors.Is(failure, errFailed) {
			return failure
		}
		for _, j := range jobs {
			if j.outcome == failed && j.step == prepare {
				return failure
			} else if j.outcome == failed {
				lines = append(lines, seedLine(j, round.seed))
			}
		}
	}
	for _, line := range lines {
		fmt.Printf("Once it is fixed, add to %s:\n%s\n", seedsFile, line)
		err = errFailed
	}
	fmt.Printf("The search has found %d failures.\n", len(lines))
	return err
}

// withoutUnfinished drops the jobs that the end of a search has cut short.
func withoutUnfinished(jobs []*job) []*job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.outcome == notRun })
}
