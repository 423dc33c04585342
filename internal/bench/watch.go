package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/backoff"
)

const (
	pollEvery = 250 * time.Millisecond
	// quietTime is how long the cluster must look idle to have settled. Servers
	// report twice a second, so this covers two reports made after the last write.
	quietTime = 1500 * time.Millisecond
	// settleTimeout ends a run whose merging never does.
	settleTimeout = 30 * time.Minute
	statusTimeout = time.Minute
)

// backlog is the background work of a whole cluster.
type backlog struct {
	servers     int
	mergedBytes int64 // Since they joined.
	debtBytes   int64
	storedBytes int64 // One copy of the sorted files in use.
	diskBytes   int64 // All that the storage nodes hold.
	mostFiles   int   // In one tablet.
	busy        bool
}

func readBacklog(ctx context.Context, client *tern.Client) (backlog, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := client.Status(ctx)
	if err != nil {
		return backlog{}, fmt.Errorf("asking for the cluster's status: %w", err)
	}
	b := backlog{servers: len(status.Servers), busy: status.Unserved > 0}
	for _, server := range status.Servers {
		b.debtBytes += server.DebtBytes
		b.storedBytes += server.StoredBytes
		b.mergedBytes += server.MergedBytes
		b.mostFiles = max(b.mostFiles, server.MostFiles)
		b.busy = b.busy || server.Flushing || server.DebtBytes > 0
	}
	for _, store := range status.Stores {
		b.diskBytes += store.UsedBytes
	}
	return b, nil
}

// watchBacklog samples the backlog at even intervals for the given time.
func watchBacklog(ctx context.Context, client *tern.Client, length time.Duration) (samples []backlog, err error) {
	for start := time.Now(); time.Since(start) < length; {
		b, err := readBacklog(ctx, client)
		if err != nil {
			return nil, err
		}
		samples = append(samples, b)
		if err := backoff.Sleep(ctx, min(pollEvery, length-time.Since(start))); err != nil {
			return nil, err
		}
	}
	return samples, nil
}

// awaitQuiet returns once nothing has been flushed or merged for quietTime. It
// shows each sample to seen.
func awaitQuiet(ctx context.Context, client *tern.Client, seen func(backlog)) error {
	start := time.Now()
	for lastBusy := start; ; {
		b, err := readBacklog(ctx, client)
		if err != nil {
			return err
		}
		seen(b)
		switch {
		case !b.busy && time.Since(lastBusy) >= quietTime:
			return nil
		case time.Since(start) > settleTimeout:
			return fmt.Errorf("the cluster is still busy %v after the last write, with %d bytes to merge", settleTimeout, b.debtBytes)
		case b.busy:
			lastBusy = time.Now()
		}
		if err := backoff.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}

// debtGrew reports whether merging fell behind while some bytes were ingested,
// or nil if there are too few samples to say.
//
// Debt is a saw-tooth even in health, so its peaks say nothing. What counts is
// whether it still comes down: its low point in the last third of the time is
// compared with its low point before.
func debtGrew(samples []backlog, ingested int64) *bool {
	const tolerance = 100 // A rise below this fraction of the last third's bytes is noise.
	third := len(samples) / 3
	if third == 0 {
		return nil
	}
	lowest := func(samples []backlog) int64 {
		return slices.MinFunc(samples, func(a, b backlog) int { return cmp.Compare(a.debtBytes, b.debtBytes) }).debtBytes
	}
	rise := lowest(samples[len(samples)-third:]) - lowest(samples[:len(samples)-third])
	return new(rise > ingested/3/tolerance)
}
