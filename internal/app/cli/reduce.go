package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/model/rowtext"
)

func (a *app) countCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "count TABLE",
		Short: "Count rows, on the servers",
		Long:  "Count the rows that tern scan would show with the same flags. The servers count side by side, and send no rows.",
		Example: `  tern count readings
  tern count readings --prefix truck-7# --column r:speed --from now-1d --json`,
	}
	parseRows, cells := addRange(cmd), addSelection(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		rows, rowsErr := parseRows()
		options, err := cells.options()
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := cells.checkFamilies(ctx, c, args[0]); err != nil {
				return err
			}
			n, err := c.Table(args[0]).Count(ctx, tern.Range(rows.Start, rows.End), options...)
			if err == nil {
				out.either(map[string]int64{"rows": n}, func() { out.printf("%d\n", n) })
			}
			return err
		}, errors.Join(rowsErr, err)
	})
}

func (a *app) latestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "latest TABLE PREFIX...",
		Short: "Read the last row under each prefix",
		Long: `Read the row with the greatest key under each prefix, in the order given. If keys end in a time, that is
the newest. A prefix with no row is left out. With --column, --from or --to, it is the last row that has such a cell.`,
		Example: `  tern latest readings truck-7# truck-8# truck-9#
  tern latest readings truck-7# --column r:fuel --json`,
	}
	cells := addSelection(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		prefixes, prefixErr := parseEach(args[1:], keys.Unescape)
		options, err := cells.options()
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := cells.checkFamilies(ctx, c, args[0]); err != nil {
				return err
			}
			rows, err := c.Table(args[0]).Latest(ctx, prefixes, options...)
			for _, row := range rows {
				if len(row.Cells) > 0 {
					out.row(row)
				}
			}
			return err
		}, errors.Join(prefixErr, err)
	})
}

func (a *app) seriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "series TABLE",
		Short: "Sum up a numeric column by buckets of time, on the servers",
		Long: `Print the count, minimum, mean and maximum of a column's numbers, for each bucket of cell timestamps
that has one. Buckets count from 1970 in UTC. Every version of the column counts. Cells that hold
no number are counted apart.`,
		Example: `  tern series readings --prefix truck-7# --column r:speed --bucket 1h --from now-1d
  tern series readings --prefix truck-7# --column r:raw --encoding float32le --offset 8 --bucket 1d --json`,
	}
	var q tern.SeriesQuery
	flags := cmd.Flags()
	parseRows, parseTimes := addRange(cmd), addTimes(cmd)
	name := flags.String("column", "", "the `FAMILY:QUALIFIER` that holds the numbers")
	bucket := flags.String("bucket", "", "the `WIDTH` of a bucket, such as 5m, 1h or 7d")
	flags.StringVar((*string)(&q.Encoding), "encoding", string(tern.Text), "how a value holds its number: "+reduce.Encodings)
	flags.IntVar(&q.Offset, "offset", 0, "the number begins after `N` bytes of the value")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		col, columnErr := parseColumn(*name)
		if *name == "" || col.whole || *bucket == "" {
			return nil, errors.New("a series needs one column and the width of its buckets, as in --column r:speed --bucket 1h")
		}
		rows, rowsErr := parseRows()
		from, until, timeErr := parseTimes()
		width, widthErr := rowtext.ParseDuration(*bucket)
		_, numberErr := reduce.NumberAt(string(q.Encoding), q.Offset)
		q.Family, q.Qualifier, q.Bucket, q.From, q.Until = col.family, col.qualifier, width, from, until
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := (&selection{columns: []string{*name}}).checkFamilies(ctx, c, args[0]); err != nil || from == until {
				return err
			}
			series, err := c.Table(args[0]).Series(ctx, tern.Range(rows.Start, rows.End), q)
			if err != nil {
				return err
			}
			if out.series(series.Buckets); series.NotNumbers > 0 {
				cmd.PrintErrf("tern: left out %s with no number in the encoding %s\n", count(int(series.NotNumbers), "cell"), q.Encoding)
			}
			return nil
		}, errors.Join(columnErr, rowsErr, timeErr, widthErr, numberErr)
	})
}

// seriesFigure leaves out the noise in a float's last digits, but no digit before the point.
func seriesFigure(x float64, rest int64) []byte {
	if math.Abs(x) < 1e15 {
		return fmt.Appendf(nil, "%.15g", x)
	}
	return rowtext.AppendNumber(nil, x, rest)
}

func (o *output) series(buckets []tern.Bucket) {
	if !o.json {
		o.table("TIME\tCOUNT\tMIN\tMEAN\tMAX", len(buckets), func(i int) string {
			b := buckets[i]
			return fmt.Sprintf("%s\t%d\t%s\t%s\t%s", b.Start.Time().UTC().Format(time.RFC3339Nano), b.Count,
				seriesFigure(b.Min, b.MinRest), seriesFigure(b.Mean, b.MeanRest), seriesFigure(b.Max, b.MaxRest))
		})
		return
	}
	for _, b := range buckets {
		line := rowtext.Bucket{
			Start: int64(b.Start), Count: b.Count, NotNumbers: b.NotNumbers, Min: b.Min, Mean: b.Mean, Max: b.Max,
			MinRest: b.MinRest, MeanRest: b.MeanRest, MaxRest: b.MaxRest,
		}
		_, _ = o.w.Write(line.AppendJSON(o.w.AvailableBuffer())) // flush returns the error.
	}
}
