package scenario

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

// Job is a phase of a scenario, or something that goes on during one.
type Job = func(context.Context) error

// Duration converts the value of a flag.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Wait returns a job that only takes time.
func Wait(length time.Duration) Job {
	return func(ctx context.Context) error { return backoff.Sleep(ctx, length) }
}

// InTurn runs one job after another, until one fails.
func InTurn(ctx context.Context, jobs ...Job) error {
	for _, job := range jobs {
		if err := job(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Together runs the jobs side by side. If one fails, the others are told to stop.
func Together(ctx context.Context, jobs ...Job) error {
	return parallel.Try(ctx, len(jobs), jobs, func(ctx context.Context, job Job) error { return job(ctx) })
}

// Beside runs job, and calls tick at even intervals until that returns.
func Beside(ctx context.Context, every time.Duration, tick, job Job) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- job(ctx) }()
	for ticks := time.Tick(every); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
			if err := tick(ctx); err != nil {
				cancel()
				return errors.Join(err, <-done)
			}
		}
	}
}
