package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// PollEvery is how often the backlog is sampled.
	PollEvery = 250 * time.Millisecond
	// QuietTime is how long the cluster must look idle to have settled. Servers
	// report twice a second, so this covers two reports made after the last write.
	QuietTime = 1500 * time.Millisecond
	// SettleTimeout ends a run whose merging never does.
	SettleTimeout = 30 * time.Minute
	statusTimeout = time.Minute
)

// Backlog is the background work of a whole cluster.
type Backlog struct {
	Servers     int
	MergedBytes int64 // Since they joined.
	DebtBytes   int64
	StoredBytes int64 // One copy of the sorted files in use.
	DiskBytes   int64 // All that the storage nodes hold.
	MostFiles   int   // In one tablet.
	busy        bool

	MemtableBytes, UnflushedBytes int64
	ReadCells, ReadMemtableCells  int64 // Since the servers joined.
}

// Backlog asks the cluster for it.
func (r *Rig) Backlog(ctx context.Context) (Backlog, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := r.Client.Status(ctx)
	if err != nil {
		return Backlog{}, fmt.Errorf("asking for the cluster's status: %w", err)
	}
	b := Backlog{Servers: len(status.Servers), busy: status.Unserved > 0}
	for _, server := range status.Servers {
		b.DebtBytes += server.DebtBytes
		b.StoredBytes += server.StoredBytes
		b.MergedBytes += server.MergedBytes
		b.MemtableBytes += server.BufferBytes
		b.UnflushedBytes += server.UnflushedBytes
		b.ReadCells += server.ReadCells
		b.ReadMemtableCells += server.ReadMemtableCells
		b.MostFiles = max(b.MostFiles, server.MostFiles)
		b.busy = b.busy || server.Flushing || server.DebtBytes > 0
	}
	for _, store := range status.Stores {
		b.DiskBytes += store.UsedBytes
	}
	return b, nil
}

// WatchBacklog samples the backlog at even intervals for the given time.
func (r *Rig) WatchBacklog(ctx context.Context, length time.Duration) (samples []Backlog, err error) {
	for start := time.Now(); time.Since(start) < length; {
		b, err := r.Backlog(ctx)
		if err != nil {
			return nil, err
		}
		samples = append(samples, b)
		if err := backoff.Sleep(ctx, min(PollEvery, length-time.Since(start))); err != nil {
			return nil, err
		}
	}
	return samples, nil
}

// AwaitQuiet returns once nothing has been flushed or merged for QuietTime. It
// shows each sample to seen.
func (r *Rig) AwaitQuiet(ctx context.Context, seen func(Backlog)) error {
	start := time.Now()
	for lastBusy := start; ; {
		b, err := r.Backlog(ctx)
		if err != nil {
			return err
		}
		seen(b)
		switch {
		case !b.busy && time.Since(lastBusy) >= QuietTime:
			return nil
		case time.Since(start) > SettleTimeout:
			return fmt.Errorf("the cluster is still busy %v after the last write, with %d bytes to merge", SettleTimeout, b.DebtBytes)
		case b.busy:
			lastBusy = time.Now()
		}
		if err := backoff.Sleep(ctx, PollEvery); err != nil {
			return err
		}
	}
}
