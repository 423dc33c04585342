package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// selection is the flags that choose among a row's cells.
type selection struct {
	columns  []string
	versions uint16
	times    func() (from, until tern.Timestamp, _ error)
}

func addSelection(cmd *cobra.Command) *selection {
	s := &selection{times: addTimes(cmd)}
	cmd.Flags().StringArrayVar(&s.columns, "column", nil, "take only this `FAMILY[:QUALIFIER]`; may be repeated")
	cmd.Flags().Uint16Var(&s.versions, "versions", 0, "take only the newest `N` versions of each column")
	return s
}

// addTimes adds the flags that choose cells by their timestamps, and returns the function that reads them.
func addTimes(cmd *cobra.Command) func() (from, until tern.Timestamp, _ error) {
	fromText := cmd.Flags().String("from", "", "take only cells of this `TIME` or later: RFC 3339, microseconds since 1970, or like now-1d")
	untilText := cmd.Flags().String("to", "", "take only cells from before this `TIME`")
	return func() (tern.Timestamp, tern.Timestamp, error) {
		from, until, err := rowtext.ParseTimes(*fromText, *untilText, time.Now())
		return tern.Timestamp(from), tern.Timestamp(until), err
	}
}

func (s *selection) options() ([]tern.ReadOption, error) {
	columns, err := parseEach(s.columns, parseColumn)
	var filters []tern.Filter
	for i, c := range columns {
		same := func(o column) bool {
			return o.family == c.family && o.whole == c.whole && bytes.Equal(o.qualifier, c.qualifier)
		}
		if slices.ContainsFunc(columns[:i], same) {
			continue
		}
		if c.whole {
			filters = append(filters, tern.InFamily(c.family))
		} else if !slices.Contains(s.columns, c.family) { // Or else it would come twice.
			filters = append(filters, tern.Column(c.family, c.qualifier))
		}
	}
	var options []tern.ReadOption
	if len(filters) == 1 {
		options = append(options, tern.Where(filters[0]))
	} else if len(filters) > 1 {
		options = append(options, tern.Where(tern.Interleave(filters...)))
	}
	from, until, timeErr := s.times()
	if from > 0 || int64(until) < cell.Forever {
		options = append(options, tern.Where(tern.Between(from, until)))
	}
	if s.versions > 0 {
		options = append(options, tern.Where(tern.Newest(int(s.versions))))
	}
	return options, errors.Join(err, timeErr)
}

// checkFamilies refuses a column of a family that the table lacks, which a read would just find empty.
func (s *selection) checkFamilies(ctx context.Context, c *tern.Client, table string) error {
	if len(s.columns) == 0 {
		return nil
	}
	schema, err := c.DescribeTable(ctx, table)
	if err != nil {
		return err
	}
	var names []string
	for _, f := range schema.Families {
		names = append(names, f.Name)
	}
	for _, column := range s.columns {
		if family, _, _ := strings.Cut(column, ":"); !slices.Contains(names, family) {
			return fmt.Errorf("the table has no family %q: write --column FAMILY[:QUALIFIER], with one of %v", family, names)
		}
	}
	return nil
}

func (a *app) getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get TABLE KEY",
		Short: "Read one row",
		Long:  "Read one row. The exit code is 1 if there is nothing to show.",
		Example: `  tern get readings truck-7#0900
  tern get readings truck-7#0900 --column r:speed --versions 1 --json`,
	}
	cells := addSelection(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, keyErr := keys.Unescape(args[1])
		options, err := cells.options()
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := cells.checkFamilies(ctx, c, args[0]); err != nil {
				return err
			}
			row, err := c.Table(args[0]).Get(ctx, key, options...)
			if err != nil {
				return err
			}
			if len(row.Cells) == 0 {
				return fmt.Errorf("found no cells in row %s of table %s", keys.Quote(key), args[0])
			}
			out.row(row)
			return nil
		}, errors.Join(keyErr, err)
	})
}

func (a *app) scanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan TABLE",
		Short: "Read rows in key order",
		Long:  "Read rows in key order. With --json, each row is a line of its own.",
		Example: `  tern scan readings --prefix truck-7# --reverse --limit 10
  tern scan readings --prefix truck-7# --from 2027-01-15T08:00:00Z --to now
  tern scan readings --start truck-7#0900 --end truck-7#1000 --json`,
	}
	flags := cmd.Flags()
	parseRows := addRange(cmd)
	reverse := flags.Bool("reverse", false, "read the same rows from last to first")
	limit := flags.Uint32("limit", 0, "stop after `N` rows")
	cells := addSelection(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		rows, rowsErr := parseRows()
		options, err := cells.options()
		if options = append(options, tern.Limit(int(*limit))); *reverse {
			options = append(options, tern.Reverse())
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := cells.checkFamilies(ctx, c, args[0]); err != nil {
				return err
			}
			for row, err := range c.Table(args[0]).Scan(ctx, tern.Range(rows.Start, rows.End), options...) {
				if err != nil {
					return err
				}
				out.row(row)
			}
			return nil
		}, errors.Join(rowsErr, err)
	})
}

// addRange adds the flags that choose rows, and returns the function that reads them.
func addRange(cmd *cobra.Command) func() (keys.Range, error) {
	flags := cmd.Flags()
	start := flags.String("start", "", "begin at this `KEY`")
	end := flags.String("end", "", "stop before this `KEY`")
	prefix := flags.String("prefix", "", "take the rows whose keys begin with this `KEY`")
	return func() (keys.Range, error) {
		if *prefix != "" && *start+*end != "" {
			return keys.Range{}, errors.New("give either --prefix, or --start and --end")
		}
		given, err := parseEach([]string{*start, *end, *prefix}, parseBound)
		if *prefix != "" {
			return keys.Prefix(given[2]), err
		}
		if len(given[1]) > 0 && bytes.Compare(given[0], given[1]) > 0 {
			err = errors.New("the range starts after its end: give the lower key first")
		}
		return keys.Range{Start: given[0], End: given[1]}, err
	}
}

// parseBound refuses what tern tablets prints for an open end, which is no key.
func parseBound(text string) ([]byte, error) {
	if text == openStart || text == openEnd {
		return nil, fmt.Errorf(`%s stands for an open end: leave the flag out, or write \x28%s for a key of that name`, text, text[1:])
	}
	return keys.Unescape(text)
}

type shownRow struct {
	Key   string      `json:"key"`
	Cells []shownCell `json:"cells"`
}

type shownCell struct {
	Family    string         `json:"family"`
	Qualifier string         `json:"qualifier"`
	Timestamp tern.Timestamp `json:"timestamp"`
	Value     string         `json:"value"`
}

func (o *output) row(row tern.Row) {
	shown := shownRow{Key: keys.Escape(row.Key)}
	for _, c := range row.Cells {
		shown.Cells = append(shown.Cells, shownCell{c.Family, keys.Escape(c.Qualifier), c.Timestamp, keys.Escape(c.Value)})
	}
	o.either(shown, func() {
		width := 0
		for _, c := range row.Cells {
			width = max(width, len(formatColumn(c.Family, c.Qualifier)))
		}
		o.printf("%s\n", keys.Bare(row.Key))
		for _, c := range row.Cells {
			o.printf("  %-*s  %s  %s\n", width, formatColumn(c.Family, c.Qualifier), formatTimestamp(c.Timestamp), keys.Bare(c.Value))
		}
	})
}
