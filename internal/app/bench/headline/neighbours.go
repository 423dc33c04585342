package headline

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

// The disturbances in this file are other users of the cluster. Each has connections of its own.

const (
	// The table whose ranges are dropped holds this part of a day, and is cut into so many ranges.
	droppedDayShare = 8
	droppedRanges   = 1000
)

// timeIsUp reports whether a job's error only shows that its context has ended.
func timeIsUp(ctx context.Context, err error) bool {
	deadline, _ := ctx.Deadline()
	return !errors.Is(err, fleet.ErrWrong) && (ctx.Err() != nil || time.Now().After(deadline))
}

// repeatScan adds up the rows of one scan after another, until ctx ends.
func repeatScan(ctx context.Context, rows *atomic.Int64, scan func() (int64, error)) error {
	for {
		read, err := scan()
		rows.Add(read)
		if timeIsUp(ctx, err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading the whole table: %w", err)
		}
	}
}

func checkWholeTable(ctx context.Context, store *api.Native, check *fleet.Export, options ...tern.ReadOption) (rows int64, err error) {
	if err := store.Export(ctx, func(row *fleet.Row) error { rows++; return check.Row(row) }, options...); err != nil {
		return rows, err
	}
	return rows, check.End()
}

// export is one reader, which says that its rows need not be cached.
func (r *run) export(ctx context.Context) error {
	client, err := r.rig.Own.Connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	var rows atomic.Int64
	store, start := api.NewNative(client.Table(r.table), r.shape.Columns()), time.Now()
	err = repeatScan(ctx, &rows, func() (int64, error) { return checkWholeTable(ctx, store, r.crews[0].Writers.NewExport(), tern.Once()) })
	out := r.record.disturb
	out.ExportRowsPerS = report.Figure(float64(rows.Load()) / time.Since(start).Seconds())
	out.What = fmt.Sprintf("one client scanned the whole table, at %v rows a second", out.ExportRowsPerS)
	return err
}

// neighbour is the user of a second table.
type neighbour struct {
	*run
	client  *tern.Client
	table   string
	writers *load.Writers
}

// newNeighbour makes the table. The caller closes the client.
func (r *run) newNeighbour(ctx context.Context) (*neighbour, error) {
	table := r.table + "-neighbour"
	if err := r.rig.CreateTable(ctx, table, r.shape.Cuts(r.tablets)...); err != nil {
		return nil, err
	}
	client, err := r.rig.Own.Connect(ctx)
	if err != nil {
		return nil, err
	}
	store := api.NewNative(client.Table(table), r.shape.Columns())
	return &neighbour{run: r, client: client, table: table, writers: load.NewWriters(r.fleet, r.shape, store)}, nil
}

// fillForDrops leaves rows both in files and in memtables.
func (n *neighbour) fillForDrops(ctx context.Context) error {
	const length = fleet.Day / droppedDayShare
	if _, err := scenario.Fill(ctx, n.rig.Progress, "other", n.writers, n.fleet, fleet.Epoch+length/2); err != nil {
		return err
	}
	if err := n.client.Flush(ctx, n.table); err != nil {
		return err
	}
	_, err := n.writers.FillUntil(ctx, fleet.Epoch+length)
	return err
}

// dropRanges drops one random range after another, until ctx ends.
func (n *neighbour) dropRanges(ctx context.Context) error {
	cuts := append(append([][]byte{nil}, n.shape.Cuts(droppedRanges)...), nil)
	random, start := rand.New(rand.NewPCG(n.Seed, 0)), time.Now()
	for dropped := 0; ; dropped++ {
		i := random.IntN(len(cuts) - 1)
		err := n.client.DropRows(ctx, n.table, tern.Range(cuts[i], cuts[i+1]))
		if timeIsUp(ctx, err) {
			out := n.record.disturb
			out.DropsPerS = report.Figure(float64(dropped) / time.Since(start).Seconds())
			out.What = fmt.Sprintf("one client dropped %d key ranges of another table", dropped)
			return nil
		}
		if err != nil {
			return fmt.Errorf("dropping rows of another table: %w", err)
		}
	}
}

// erase drops a key among the fleet's own rows and has its files compacted, and begins on another when that has been erased.
// No row has the key, so every scan can still be checked. The files that are rewritten are the same as for a device.
func (r *run) erase(ctx context.Context) error {
	client, err := r.rig.Own.Connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	cuts, random := r.shape.Cuts(droppedRanges), rand.New(rand.NewPCG(r.Seed, 0))
	for erased := 0; ; erased++ {
		err := eraseRows(ctx, client, r.table, tern.Keys(append(slices.Clone(cuts[random.IntN(len(cuts))]), "\xfferased"...)))
		if timeIsUp(ctx, err) {
			r.record.disturb.What = fmt.Sprintf("one client had %d devices of the table erased, and began on another", erased)
			return nil
		} else if err != nil {
			return fmt.Errorf("erasing a device: %w", err)
		}
	}
}

func eraseRows(ctx context.Context, client *tern.Client, table string, rows tern.RowSet) error {
	if err := client.DropRows(ctx, table, rows); err != nil {
		return err
	}
	if err := client.CompactRows(ctx, table, rows); err != nil {
		return err
	}
	for {
		drops, err := client.Drops(ctx, table)
		if err != nil || !drops[len(drops)-1].Erased.IsZero() {
			return err
		}
		if err := backoff.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}
