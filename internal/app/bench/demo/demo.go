// Package demo is `tern demo`, a first look at a cluster.
package demo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

const (
	tableName      = "demo"
	defaultDevices = 200 // A million readings: a few seconds on a laptop.
	tablets        = 6
	shownRows      = 3 // Shown from each end of the day.
	sparkWidth     = 48
)

// Command returns `tern demo`.
func Command(connect func(context.Context) (*scenario.Given, error)) *cobra.Command {
	var devices uint16
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Stream a small fleet into the cluster, and show one device's last day",
		Example: "  tern demo\n  tern demo --cluster /tmp/trial/cluster.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if devices == 0 {
				return errors.New("--devices must be at least 1")
			}
			given, err := connect(cmd.Context())
			if err != nil {
				return err
			}
			defer given.Client.Close()
			return run(cmd.Context(), given.Client, cmd.OutOrStdout(), int(devices))
		},
	}
	cmd.Flags().Uint16Var(&devices, "devices", defaultDevices, "vehicles in the fleet")
	return cmd
}

// Run streams a small fleet's day into a table named demo, and shows one device's
// part of it. The rows are always the same, so a second run only overwrites them.
func Run(ctx context.Context, c *tern.Client, out io.Writer) error {
	return run(ctx, c, out, defaultDevices)
}

func run(ctx context.Context, c *tern.Client, out io.Writer, devices int) error {
	f := fleet.Fleet{Seed: 1, Devices: devices}
	shape := fleet.Messy{Fleet: f} // Unlike the tidy rows, people can read these.
	schema := tern.Schema{Name: tableName, Families: []tern.Family{{Name: fleet.Family}}}
	if err := c.CreateTable(ctx, schema, shape.Cuts(tablets)...); err != nil && !errors.Is(err, tern.ErrExists) {
		return fmt.Errorf("creating table %s: %w", tableName, err)
	}
	if _, err := fmt.Fprintf(out, "Streaming a day of readings from %d vehicles into table %q.\n", devices, tableName); err != nil {
		return err
	}
	table := c.Table(tableName)
	writers := load.NewWriters(f, shape, api.NewNative(table, shape.Columns()))
	if _, err := scenario.Fill(ctx, out, "write", writers, f, fleet.Epoch+fleet.Day); err != nil {
		return err
	}

	prefix, start := shape.AppendPrefix(nil, f.Device(devices/5)), time.Now()
	var day []tern.Row
	for row, err := range table.Scan(ctx, tern.Prefix(prefix)) {
		if err != nil {
			return fmt.Errorf("scanning %s: %w", prefix, err)
		}
		day = append(day, row.Clone())
	}
	took := time.Since(start)
	if len(day) < sparkWidth {
		return fmt.Errorf("only %d rows of %s came back: is something else changing table %s?", len(day), prefix, tableName)
	}
	_, err := io.WriteString(out, describeDay(prefix, day, took))
	return err
}

func describeDay(prefix []byte, day []tern.Row, took time.Duration) string {
	value := func(row tern.Row, column string) []byte {
		v, _ := row.Value(fleet.Family, []byte(column))
		return v
	}
	var speeds, fuels []float64
	for _, row := range day {
		var speed int64
		_, _ = binary.Decode(value(row, "speed"), binary.BigEndian, &speed) // What is unreadable shows as zero.
		fuel, _ := strconv.ParseFloat(string(value(row, "fuel")), 64)
		speeds, fuels = append(speeds, float64(speed)), append(fuels, fuel/10)
	}

	var rows strings.Builder
	rows.WriteString("  time (UTC)\tkm/h\tfuel\tposition\tstate\n")
	for i, row := range day {
		if i < shownRows || i >= len(day)-shownRows {
			fmt.Fprintf(&rows, "  %s\t%.0f\t%.1f%%\t%s\t%s\n",
				row.Cells[0].Timestamp.Time().UTC().Format(time.DateTime), speeds[i], fuels[i], value(row, "pos"), value(row, "state"))
		} else if i == shownRows {
			rows.WriteString("  ...\t\t\t\t\n")
		}
	}

	var b strings.Builder
	fmt.Fprintf(&b, "\nThe last day of %s: %s rows, scanned in %.1f ms.\n\n",
		bytes.TrimSuffix(prefix, []byte("#")), humanize.Comma(int64(len(day))), took.Seconds()*1000)
	columns := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	_, _ = io.WriteString(columns, rows.String()) // A Builder takes everything.
	_ = columns.Flush()
	fmt.Fprintf(&b, "\n  speed  %s\n  fuel   %s\n", sparkline(speeds, " km/h"), sparkline(fuels, "%"))
	fmt.Fprintf(&b, `
Try next:
  %[4]s get %[1]s '%[2]s'
  %[4]s scan %[1]s --prefix '%[3]s' --reverse --limit 3
  %[4]s tablets %[1]s
  %[4]s status
`, tableName, day[len(day)-1].Key, prefix, asTyped(os.Args[0]))
	return b.String()
}

// asTyped returns what the user typed to run a program. Those who follow the README have no tern on their path.
func asTyped(program string) string {
	if filepath.Base(program) == "tern" && strings.Contains(program, "go-build") {
		return "go run ./cmd/tern"
	}
	return program
}

// sparkline draws the means of sparkWidth equal parts of values, and their range.
func sparkline(values []float64, unit string) string {
	means := make([]float64, sparkWidth)
	for i := range means {
		part := values[i*len(values)/sparkWidth : (i+1)*len(values)/sparkWidth]
		for _, v := range part {
			means[i] += v / float64(len(part))
		}
	}
	low, high := slices.Min(means), slices.Max(means)
	return fmt.Sprintf("%s  %.0f to %.0f%s", report.Sparkline(means, low, high), low, high, unit)
}
