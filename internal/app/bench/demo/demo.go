// Package demo is `tern demo`, a first look at a cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/app/progress"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	tableName      = "demo"
	family         = "r"
	defaultDevices = 200 // A million readings: a few seconds on a laptop.
	tablets        = 6
	batchRows      = 2000

	// The truck that is shown has a year of readings, of which the older are thinned out. The console's main.js names it too.
	shownTruck = 1
	history    = 365 * day
	thinnedTo  = 10 * time.Minute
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
			manifest, _ := local.Load(given.File) // Without one, the console's address is not known.
			return run(cmd.Context(), given.Client, manifest, cmd.OutOrStdout(), int(devices))
		},
	}
	cmd.Flags().Uint16Var(&devices, "devices", defaultDevices, "vehicles in the fleet")
	return cmd
}

// Run streams a small fleet's last day into a table named demo, and shows one truck's part of it.
func Run(ctx context.Context, c *tern.Client, cluster *local.Manifest, out io.Writer) error {
	return run(ctx, c, cluster, out, defaultDevices)
}

func run(ctx context.Context, c *tern.Client, cluster *local.Manifest, out io.Writer, trucks int) error {
	var cuts [][]byte
	for i := 1; i < tablets && trucks >= tablets; i++ {
		cuts = append(cuts, []byte(prefixOf(1+i*trucks/tablets)))
	}
	schema := tern.Schema{Name: tableName, Families: []tern.Family{{Name: family}}}
	if err := c.CreateTable(ctx, schema, cuts...); err != nil && !errors.Is(err, tern.ErrExists) {
		return fmt.Errorf("creating table %s: %w", tableName, err)
	}
	if _, err := fmt.Fprintf(out, "Streaming the last day of %d made-up trucks into table %q, and the last year of one.\n", trucks, tableName); err != nil {
		return err
	}
	table, now := c.Table(tableName), time.Now()
	var done atomic.Int64
	gauge := func() (float64, string) {
		return float64(done.Load()) / float64(trucks), fmt.Sprint(done.Load(), " trucks")
	}
	err := progress.Show(out, "write", gauge, func() error {
		return parallel.Times(ctx, runtime.GOMAXPROCS(0), trucks, func(ctx context.Context, i int) error {
			defer done.Add(1)
			return write(ctx, table, i+1, now)
		})
	})
	if err != nil {
		return err
	}
	shown, err := describeDay(ctx, table, now)
	if err == nil {
		_, err = io.WriteString(out, shown+suggestions(cluster))
	}
	return err
}

func write(ctx context.Context, table *tern.Table, truck int, now time.Time) error {
	var batch tern.Batch
	from := now.Add(-day)
	if truck == shownTruck {
		from = now.Add(-history)
	}
	for r := range readings(truck, from, now) {
		if now.Sub(r.at) > day && !r.at.Truncate(thinnedTo).Equal(r.at) {
			continue
		}
		if batch.Len() == batchRows {
			if err := table.Write(ctx, &batch); err != nil {
				return err
			}
			batch.Reset()
		}
		at := tern.Timestamp(r.at.UnixMicro())
		number := func(column string, x float64, decimals int) tern.Mutation {
			return tern.Put(family, []byte(column), at, strconv.AppendFloat(nil, x, 'f', decimals, 64))
		}
		batch.Add(r.at.AppendFormat([]byte(prefixOf(truck)), time.RFC3339), number("cargo_c", r.cargo, 1), number("fuel", r.fuel, 1),
			number("outside_c", r.outside, 1), number("speed", r.speed, 0), tern.Put(family, []byte("state"), at, []byte(r.state)))
	}
	return table.Write(ctx, &batch)
}

// describeDay draws the means of each half hour.
func describeDay(ctx context.Context, table *tern.Table, now time.Time) (string, error) {
	var lines strings.Builder
	var rows int64
	began := time.Now()
	for _, column := range [][2]string{{"speed", "km/h"}, {"fuel", "%"}, {"cargo_c", "°C"}, {"outside_c", "°C"}} {
		query := tern.SeriesQuery{Family: family, Qualifier: []byte(column[0]), Bucket: 30 * time.Minute, From: tern.Timestamp(now.Add(-day).UnixMicro())}
		series, err := table.Series(ctx, tern.Prefix([]byte(prefixOf(shownTruck))), query)
		if err != nil {
			return "", err
		} else if len(series.Buckets) == 0 {
			return "", fmt.Errorf("no reading of %s came back: is something else changing table %s?", column[0], tableName)
		}
		var means []float64
		rows = 0
		for _, b := range series.Buckets {
			means, rows = append(means, b.Mean), rows+b.Count
		}
		low, high := slices.Min(means), slices.Max(means)
		fmt.Fprintf(&lines, "  %-9s  %s  %.0f to %.0f %s\n", column[0], report.Sparkline(means, low, high), low, high, column[1])
	}
	return fmt.Sprintf("\nThe last day of %s: %s readings, charted by the servers in %.1f ms.\n\n%s",
		strings.TrimSuffix(prefixOf(shownTruck), "#"), humanize.Comma(rows), time.Since(began).Seconds()*1000, &lines), nil
}

// suggestions is given a nil cluster if its addresses are not known.
func suggestions(cluster *local.Manifest) string {
	console := "a master's --http address"
	if cluster != nil {
		console = map[bool]string{true: "http://", false: "https://"}[cluster.CA == ""] + cluster.WithRole(local.Master)[0].HTTP
	}
	return fmt.Sprintf(`
See it plotted at %[4]s/#plot?table=%[1]s&prefix=%[5]s

Try next:
  %[3]s latest %[1]s '%[2]s' '%[6]s'
  %[3]s series %[1]s --prefix '%[2]s' --column r:outside_c --bucket 30d
  %[3]s scan %[1]s --prefix '%[2]s' --reverse --limit 3
  %[3]s count %[1]s
  %[3]s status
`, tableName, prefixOf(shownTruck), asTyped(os.Args[0]), console, url.QueryEscape(prefixOf(shownTruck)), prefixOf(shownTruck+1))
}

// asTyped returns what the user typed to run a program. Those who follow the README have no tern on their path.
func asTyped(program string) string {
	if filepath.Base(program) == "tern" && strings.Contains(program, "go-build") {
		return "go run ./cmd/tern"
	}
	return program
}
