package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/cli/transfer"
	"github.com/terntables/tern/internal/app/progress"
)

// standardStream, in place of a file, is the standard input or output.
const standardStream = "-"

// addJob adds the flags that import and export share. The function reads them, with TABLE and FILE.
func addJob(cmd *cobra.Command) func(args []string) (transfer.Job, error) {
	format := cmd.Flags().String("format", "", "csv, jsonl or parquet (default: by the file's name)")
	resume := cmd.Flags().Bool("resume", false, "go on with a run that did not finish")
	progressFile := cmd.Flags().String("progress-file", "", "keep progress in this `FILE` (default FILE.TABLE.progress)")
	return func(args []string) (transfer.Job, error) {
		job := transfer.Job{Table: args[0], Resume: *resume, ProgressFile: *progressFile}
		if args[1] != standardStream {
			job.ProgressFile = cmp.Or(job.ProgressFile, args[1]+"."+filepath.Base(job.Table)+".progress")
		}
		name := args[1]
		if cmd.Name() == "import" {
			name, _ = transfer.CutCompression(name)
		}
		switch kind := strings.ToLower(cmp.Or(*format, strings.TrimPrefix(filepath.Ext(name), "."))); {
		case kind == "csv", kind == "tsv" && cmd.Name() == "import": // The header shows the separator.
			job.Format = transfer.CSV
		case kind == "jsonl", kind == "ndjson", kind == "json":
			job.Format = transfer.JSONLines
		case kind == "parquet":
			job.Format = transfer.Parquet
		default:
			return job, fmt.Errorf("cannot tell the format of the file %q: give --format csv, jsonl or parquet, or a name that ends so", args[1])
		}
		if job.Resume && job.ProgressFile == "" {
			return job, errors.New("there is nothing to --resume from without a file, or a --progress-file")
		}
		return job, nil
	}
}

func (a *app) importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import TABLE FILE...",
		Short: "Write the rows of CSV, JSON Lines or Parquet files to a table",
		Long: `Write the rows of a file, or of the standard input if FILE is -, to a table that has their families.

With --key it takes ordinary records, such as device,time,lat,lon. The template makes each
row's key, one field is the timestamp, and the others become columns. Without --key it takes
what 'tern export' writes, and CSV with a header such as key,timestamp,r:speed,r:fuel.
A field with \x in it then needs --escaped, as an export does, or --literal.
A file whose name ends in .gz, .zst, .bz2 or .xz is decompressed.

Several files are imported in their order. One that fails is named, and the others go on.
With --resume, a file that was finished is passed over unless it has changed.

A line that is malformed, or could mean two things, is reported by its number and left out.
The other lines are written, and the exit code is then 1.

Each line is written as soon as it arrives. When interrupted, the import first writes
the lines that it has read, says how far it came, and exits with 1. So it does if a pipe
or an export ends in the middle of a line, which is not written.`,
		Example: `  tern import readings fleet.csv --key '{device}#{time}' --dry-run
  tern import readings fleet.jsonl.gz --key '{device}#{ts}' --time ts --time-unit ms
  tern import readings export.csv --escaped --resume
  tern import readings history/*.parquet --key '{device}#{time}' --resume
  zcat readings.jsonl.gz | tern import readings - --format jsonl --progress-file readings.progress`,
	}
	parseJob := addJob(cmd)
	literal := cmd.Flags().Bool("literal", false, `take \xNN for four characters, and not for a byte`)
	escaped := cmd.Flags().Bool("escaped", false, `take \xNN for a byte, as an export in CSV or JSON Lines means it`)
	cmd.MarkFlagsMutuallyExclusive("literal", "escaped")
	flags := addMapping(cmd)
	cmd.MarkFlagsMutuallyExclusive("key", "escaped")
	allData := cmd.Flags().Bool("all-data", false, "take a CSV line for data, though it looks like totals or another header")
	force := cmd.Flags().Bool("force", false, "with --resume, go on though what the earlier run wrote may have been dropped")
	decimal := cmd.Flags().String("decimal", "", "the `MARK` in a CSV file's numbers: comma stores 1.234,5 as 1234.5, and point stores it as it is")
	when := cmd.Flags().String("timestamp", "", "the `TIME` of cells that have none, such as 2027-01-15T08:00:00Z or 1800000000s "+
		"(default: when the import began, or for - when each line is read)")
	parseImport := func(table, path string) (*transfer.Import, error) {
		job, jobErr := parseJob([]string{table, path})
		timestamp, err := parseTimestamp(*when)
		m, times, mappingErr := flags.parse()
		if m != nil && *when != "" {
			m.SetStamped()
		}
		im := &transfer.Import{Job: job, Times: times, Timestamp: timestamp, Decimal: *decimal, AllData: *allData, Force: *force, MaxBad: int64(flags.maxBad)}
		if m != nil {
			im.Readings = &transfer.Readings{Mapping: m}
		}
		switch {
		case m != nil && m.TimeField() != "" && *when != "":
			mappingErr = fmt.Errorf("--timestamp has no use, since the field %s is the cells' timestamp", m.TimeField())
		case *decimal != "" && (*decimal != "comma" && *decimal != "point" || job.Format != transfer.CSV):
			mappingErr = errors.New("--decimal is for CSV, and must be comma or point")
		case *force && !job.Resume:
			mappingErr = errors.New("--force is for --resume")
		case *allData && job.Format != transfer.CSV:
			mappingErr = errors.New("--all-data is for CSV")
		}
		if *literal {
			im.Escapes = transfer.Literal
		} else if *escaped {
			im.Escapes = transfer.Escaped
		}
		return im, errors.Join(jobErr, err, mappingErr)
	}
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		if len(args) > 2 {
			newImport := func(path string) (*transfer.Import, error) { return parseImport(args[0], path) }
			return importFiles(args[1:], cmd.Flag("progress-file").Value.String(), flags.dryRun, newImport)
		}
		im, err := parseImport(args[0], args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := im.Use(ctx, c); err != nil {
				return err
			}
			return runImport(ctx, im, args[1], flags.dryRun, out)
		}, err
	})
}

func runImport(ctx context.Context, im *transfer.Import, path string, dryRun bool, out *output) (err error) {
	file := os.Stdin
	if im.Stream = path == standardStream; !im.Stream {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
	}
	in, done, err := im.Open(file)
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	defer func() { _ = in.Close() }()
	if dryRun {
		complainTo(os.Stderr, im, file.Name())
		if err := im.Preview(ctx, in, previewRecords, out.previewRow); err != nil {
			return err
		}
		return previewVerdict(int(im.BadLines.Load()), int(im.Expired.Load()))
	}
	err = progress.ShowBelow(os.Stderr, "import", func() (float64, string) {
		return done(), count(int(im.Cells.Load()), "cell") + " from " + size(im.Bytes.Load())
	}, func(above io.Writer) error {
		if err := transfer.Verify(ctx, file); err != nil {
			return err
		}
		complainTo(above, im, file.Name())
		return im.Run(ctx, in)
	})
	if err != nil {
		return err
	}
	return reportImport(im, file.Name(), out)
}

func reportImport(im *transfer.Import, name string, out *output) error {
	counts, notes, err := judgeImport(os.Stderr, im, name)
	out.either(counts, func() { out.printf("Imported %s.%s\n", count(counts["cells"], "cell"), notes) })
	return err
}

func complainTo(w io.Writer, im *transfer.Import, name string) {
	im.OnBad = func(first, last int64, why error) {
		if last > first {
			why = fmt.Errorf("%w (it runs on to line %d)", why, last)
		}
		_, _ = fmt.Fprintf(w, "%s:%d: %v\n", name, first, why)
	}
	im.OnPushback = func(why error) { _, _ = fmt.Fprintf(w, "waiting: %v\n", why) }
	im.OnNote = func(note string) { _, _ = fmt.Fprintf(w, "%s: %s\n", name, note) }
}

// judgeImport counts as imported only the cells that the table can be expected to have.
func judgeImport(w io.Writer, im *transfer.Import, name string) (counts map[string]int, notes string, err error) {
	expired, repeated, replaced := int(im.Expired.Load()), int(im.Repeats.Same), int(im.Repeats.Replaced)
	cells, bad := int(im.Cells.Load())-expired-repeated-replaced-int(im.Repeats.Unchecked), int(im.BadLines.Load())
	counts = map[string]int{"cells": cells, "bad_lines": bad}
	if bad > 0 {
		err = fmt.Errorf("left out %s, listed above; the others were imported", count(bad, "bad line"))
	}
	if expired > 0 {
		counts["expired"] = expired
		err = errors.Join(err, fmt.Errorf("%s cannot be read, being older than the family's age limit; the others were imported", count(expired, "cell")))
	}
	for _, lines := range im.Repeats.Examples {
		_, _ = fmt.Fprintf(w, "%s:%d: it replaces a value of line %d, which has the same key, column and timestamp\n", name, lines[1], lines[0])
	}
	if replaced > 0 {
		counts["replaced"] = replaced
		err = errors.Join(err, fmt.Errorf("later lines replaced %s, having the same key, column and timestamp: "+
			"to keep them all, give each reading a key or a time of its own", count(replaced, "cell")))
	}
	if repeated > 0 {
		counts["repeated"] = repeated
		notes += " Not counted: " + count(repeated, "exact repeat") + "."
	}
	if n := int(im.Repeats.Unchecked); n > 0 {
		counts["unchecked"] = n
		err = errors.Join(err, fmt.Errorf("all was written, but the last %s may have replaced others, and are not counted: %w",
			count(n, "cell"), im.Repeats.WhyUnchecked))
	}
	return counts, notes, err
}

func (a *app) exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export TABLE FILE",
		Short: "Write a table's rows to a CSV, JSON Lines or Parquet file",
		Long: `Write every version of every cell to a new file, or to the standard output if FILE is -.

Tablets are read side by side, so the rows are in key order only with --workers 1.
Until it is whole, the file is called FILE.partial.
Bytes that are not text are written as \xNN, so import CSV or JSON Lines with --escaped.

With --wide a line has the cells of one row and one timestamp, with a field for each column.
The N runs of --shard 1/N to N/N have each row once between them, whenever and wherever they run.`,
		Example: `  tern export readings readings.jsonl
  tern export readings readings.jsonl --resume
  tern export readings day.parquet --wide --from 2027-01-08T00:00:00Z --to 2027-01-09T00:00:00Z --shard 1/4
  tern export readings - --format csv --prefix truck-7# --workers 1`,
	}
	parseJob, parseRows, parseTimes := addJob(cmd), addRange(cmd), addTimes(cmd)
	workers := cmd.Flags().Uint8("workers", 4, "read `N` tablets at once")
	wide := cmd.Flags().Bool("wide", false, "write a line for each reading, with a field for each column")
	shard := cmd.Flags().String("shard", "", "take only part `I/N` of the rows, where I is 1 to N, and 0 stands for N")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		job, jobErr := parseJob(args)
		rows, err := parseRows()
		if args[1] == standardStream && job.ProgressFile != "" {
			jobErr = errors.New("an export to the standard output cannot be resumed: name a file")
		}
		ex := &transfer.Export{Job: job, Rows: rows, Workers: max(1, int(*workers)), Wide: *wide}
		from, until, timesErr := parseTimes()
		if fromText, untilText := cmd.Flag("from").Value.String(), cmd.Flag("to").Value.String(); fromText+untilText != "" {
			ex.Period, ex.PeriodText = &transfer.Period{From: from, Until: until}, fmt.Sprintf("from '%s' to '%s'", fromText, untilText)
		}
		var shardErr error
		if cmd.Flags().Changed("shard") {
			ex.Shard, ex.Shards, shardErr = parseShard(*shard, ex.PeriodText)
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := ex.Use(ctx, c); err != nil {
				return err
			}
			return runExport(ctx, ex, args[1], out)
		}, errors.Join(jobErr, err, timesErr, shardErr)
	})
}

// parseShard returns a shard that counts from 0.
func parseShard(text, period string) (shard, shards int, _ error) {
	first, second, _ := strings.Cut(text, "/")
	shard, err1 := strconv.Atoi(first)
	shards, err2 := strconv.Atoi(second)
	switch {
	case err1 != nil || err2 != nil || shard < 0 || shards < max(shard, 1):
		return 0, 0, fmt.Errorf("bad --shard '%s': write I/N, such as 1/4, where I is at most N", text)
	case strings.Contains(period, "now"):
		return 0, 0, errors.New("each --shard would take 'now' for another time: give --from and --to as dates")
	}
	return shard % shards, shards, nil
}

func runExport(ctx context.Context, ex *transfer.Export, path string, out *output) error {
	gauge := func() (float64, string) {
		if ex.Converting.Load() {
			return 1, count(int(ex.Cells.Load()), "cell") + ", making the file"
		}
		done, all := ex.TabletsDone.Load(), ex.Tablets.Load()
		return float64(done) / float64(max(all, 1)), fmt.Sprintf("%s, %d of %s", count(int(ex.Cells.Load()), "cell"), done, count(int(all), "tablet"))
	}
	if path == standardStream {
		return progress.Show(os.Stderr, "export", gauge, func() error { return ex.To(ctx, os.Stdout) })
	}
	err := progress.Show(os.Stderr, "export", gauge, func() error { return ex.ToFile(ctx, path) })
	if cells := int(ex.Cells.Load()); err == nil {
		out.either(map[string]int{"cells": cells}, func() { out.printf("Exported %s.\n", count(cells, "cell")) })
		if ex.HasEscapes.Load() {
			_, _ = fmt.Fprintf(os.Stderr, "%s has bytes that are written as \\xNN: to import it, give --escaped.\n", path)
		}
	}
	return err
}
