package headline

// A flood runs in a process of its own. Inside the load generator, the measured requests would wait for Go's
// scheduler behind it, and that wait would be put down to the cluster.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	floodCommand = "flood"
	// Of floodReaders, one checks every cell. The others check the order of their blocks and the number of their rows, which lets them read faster.
	floodReaders = 16
)

// floodOrder is the standard input of a flood's process. Its output is the rows that it read or wrote a second.
type floodOrder struct {
	Manifest, Table string
	Fleet           fleet.Fleet
	Messy           bool
	Cores           []int // Nil for those of its parent.
	Until           time.Time
	// For readers, each device's turns that are acknowledged, and the most that can be sent before Until. Nil for a writer.
	Acknowledged, MostSent []int64
	LeastRows              int64
}

// FloodCommand returns the hidden command that `tern bench fleet` starts for a flood.
func FloodCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: floodCommand, Hidden: true, Args: cobra.NoArgs,
		Short:   "Be the flood of 'tern bench fleet --disturb', which starts this command itself",
		Example: "  tern bench flood < order.json",
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var order floodOrder
		if err := json.NewDecoder(cmd.InOrStdin()).Decode(&order); err != nil {
			return fmt.Errorf("only tern bench fleet starts this command: %w", err)
		}
		rate, err := order.run(cmd.Context())
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(rate)
	}
	return cmd
}

// runFlood runs a flood until ctx's deadline, and returns its rows a second.
func (r *run) runFlood(ctx context.Context, order floodOrder) (report.Figure, error) {
	order.Manifest, order.Fleet, order.Messy, order.Cores = r.rig.Own.ManifestPath(), r.fleet, r.messy, r.rig.SpareCores
	order.Until, _ = ctx.Deadline()
	input, err := json.Marshal(order)
	if err != nil {
		return 0, err
	}
	// The process ends by itself after the deadline, and is killed only if the run is given up before.
	running, kill := context.WithCancel(context.WithoutCancel(ctx))
	defer kill()
	defer context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			kill()
		}
	})()
	cmd := exec.CommandContext(running, r.rig.Own.Nodes[0].Argv[0], "bench", floodCommand)
	var complaint strings.Builder
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		return 0, fmt.Errorf("the flood has failed: %w: %s", err, strings.TrimSpace(complaint.String()))
	}
	var rate float64
	err = json.Unmarshal(output, &rate)
	return report.Figure(rate), err
}

// readFlood has floodReaders scan the whole table again and again.
func (r *run) readFlood(ctx context.Context) (report.Figure, error) {
	writers := r.crews[0].Writers
	deadline, _ := ctx.Deadline()
	order := floodOrder{Table: r.table, LeastRows: writers.Acknowledged().Readings}
	growth := 1.1 + float64(r.rate)*(time.Until(deadline).Seconds()+1)/float64(order.LeastRows)
	for id := range r.fleet.Devices {
		turns := writers.AcknowledgedTurns(r.fleet.Device(id))
		order.Acknowledged, order.MostSent = append(order.Acknowledged, turns), append(order.MostSent, int64(growth*float64(turns+1))+1)
	}
	return r.runFlood(ctx, order)
}

// flood is many readers, which say nothing of themselves.
func (r *run) flood(ctx context.Context) (err error) {
	out := r.record.disturb
	out.ExportRowsPerS, err = r.readFlood(ctx)
	out.What = fmt.Sprintf("%d clients scanned the whole table, at %v rows a second", floodReaders, out.ExportRowsPerS)
	return err
}

// floodAlone measures what the same readers get from a cluster that does nothing else.
func (r *run) floodAlone(ctx context.Context, length time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	out, from := r.record.disturb, r.mark()
	out.AloneRowsPerS, err = r.readFlood(ctx)
	out.AloneCores = busyCores(from, r.mark())
	return err
}

// writeFlatOut has one client write to the neighbour's table.
func (n *neighbour) writeFlatOut(ctx context.Context) (err error) {
	out := n.record.disturb
	out.OtherWritesPerS, err = n.runFlood(ctx, floodOrder{Table: n.table})
	out.What = fmt.Sprintf("one client wrote to another table, at %v readings a second", out.OtherWritesPerS)
	return err
}

func (o *floodOrder) shape() fleet.Shape {
	if o.Messy {
		return fleet.Messy{Fleet: o.Fleet}
	}
	return fleet.Tidy{Fleet: o.Fleet}
}

func (o *floodOrder) run(ctx context.Context) (rowsPerS float64, _ error) {
	if o.Cores != nil {
		if err := meter.PinSelf(o.Cores); err != nil {
			return 0, err
		}
	}
	cluster, err := local.Load(o.Manifest)
	if err != nil {
		return 0, err
	}
	clients := floodReaders
	if o.Acknowledged == nil {
		clients = 1
	}
	var rows atomic.Int64
	start := time.Now()
	err = parallel.Times(ctx, clients, clients, func(ctx context.Context, i int) error {
		client, err := cluster.Connect(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		if o.Acknowledged == nil {
			return o.write(ctx, client.Table(o.Table), &rows)
		}
		read := o.countRows
		if i == 0 {
			read = o.checkRows
		}
		ctx, cancel := context.WithDeadline(ctx, o.Until)
		defer cancel()
		return repeatScan(ctx, &rows, func() (int64, error) { return read(ctx, client.Table(o.Table)) })
	})
	return float64(rows.Load()) / time.Since(start).Seconds(), err
}

// write waits for the batches that it has sent by o.Until.
func (o *floodOrder) write(ctx context.Context, table *tern.Table, rows *atomic.Int64) error {
	did, err := load.NewWriters(o.Fleet, o.shape(), api.NewNative(table, o.shape().Columns())).Run(ctx, 0, time.Until(o.Until))
	if err != nil {
		return fmt.Errorf("writing to another table: %w", err)
	}
	rows.Add(did.Readings)
	return nil
}

func (o *floodOrder) checkRows(ctx context.Context, table *tern.Table) (int64, error) {
	check := fleet.NewExport(o.Fleet, o.shape(),
		func(d fleet.Device) int64 { return o.Acknowledged[d.ID] }, func(d fleet.Device) int64 { return o.MostSent[d.ID] })
	return checkWholeTable(ctx, api.NewNative(table, o.shape().Columns()), check)
}

func (o *floodOrder) countRows(ctx context.Context, table *tern.Table) (rows int64, _ error) {
	var last []byte
	for block, err := range table.ScanBlocks(ctx, tern.All()) {
		if err != nil {
			return rows, err
		}
		if bytes.Compare(block.Key(0), last) <= 0 {
			return rows, fmt.Errorf("%w: row %q follows row %q", fleet.ErrWrong, block.Key(0), last)
		}
		for i := 0; i < block.Len(); i = block.RowEnd(i) {
			rows++
		}
		last = append(last[:0], block.Key(block.Len()-1)...)
	}
	if rows < o.LeastRows {
		return rows, fmt.Errorf("%w: the table has %d rows, and %d were acknowledged", fleet.ErrWrong, rows, o.LeastRows)
	}
	return rows, nil
}
