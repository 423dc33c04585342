package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/gateway/mapping"
)

const (
	// previewRecords is how many a dry run looks at.
	previewRecords = 10
	// defaultMaxBad is more than one device with a wrong clock is likely to send in a row.
	defaultMaxBad = 1000
)

// mappingFlags are those that import and the bridges share.
type mappingFlags struct {
	cmd                 *cobra.Command
	key, time, family   string
	unit, zone, order   string
	dryRun              bool
	keepCase, lowerCase bool
	maxBad              uint32
}

func addMapping(cmd *cobra.Command) *mappingFlags {
	f, flags := &mappingFlags{cmd: cmd}, cmd.Flags()
	flags.StringVar(&f.key, "key", "", "make each row's key from its fields by this `TEMPLATE`, such as '{device}#{time}' or '{device}#{seq:10}'")
	flags.StringVar(&f.time, "time", "", "the `FIELD` that is the cells' timestamp, or none (default: the time in --key, or else a file's time or timestamp)")
	flags.BoolVar(&f.keepCase, "keep-case", false, "name each column just as its field is named, also from CSV")
	flags.BoolVar(&f.lowerCase, "lower-case", false, "name each column in lower case, from any format")
	cmd.MarkFlagsMutuallyExclusive("keep-case", "lower-case")
	flags.StringVar(&f.family, "family", "", "the `FAMILY` whose columns the other fields become (default: the table's only one)")
	flags.StringVar(&f.unit, "time-unit", "", "the `UNIT` of timestamps that are bare numbers: s, ms, us or ns since 1970, or excel for a spreadsheet's days")
	flags.StringVar(&f.zone, "time-zone", "", "the `ZONE` of timestamps that name none, such as UTC, Europe/Berlin or +02:00")
	flags.StringVar(&f.order, "date-order", "", "the `ORDER` of day and month in dates such as 08/01/2027: dmy or mdy")
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the first rows as they would be stored, and write nothing")
	flags.Uint32Var(&f.maxBad, "max-bad", defaultMaxBad, "take `N` bad records in a row for a wrong mapping, and stop; 0 never stops")
	return f
}

// parse returns no mapping if there is no --key.
func (f *mappingFlags) parse() (*mapping.Mapping, mapping.Times, error) {
	times, err := mapping.NewTimes(f.unit, f.zone, f.order)
	if err != nil {
		return nil, times, err
	}
	if f.cmd.Flags().Changed("key") {
		m, err := mapping.New(f.key, f.time, f.family, times)
		if err == nil && f.keepCase {
			m.SetCase(mapping.KeepCase)
		} else if err == nil && f.lowerCase {
			m.SetCase(mapping.LowerCase)
		}
		return m, times, err
	}
	for _, name := range []string{"time", "family", "keep-case", "lower-case"} {
		if f.cmd.Flags().Changed(name) {
			return nil, times, errors.New("--" + name + " needs a template for the rows' keys, such as --key '{device}#{time}'")
		}
	}
	return nil, times, nil
}

// previewRow shows a row as a scan would.
func (o *output) previewRow(row tern.Row) {
	slices.SortStableFunc(row.Cells, func(a, b tern.Cell) int {
		return cmp.Or(cmp.Compare(a.Family, b.Family), bytes.Compare(a.Qualifier, b.Qualifier), cmp.Compare(b.Timestamp, a.Timestamp))
	})
	o.row(row)
	_ = o.flush() // The next may be long in coming. An error comes again at the end.
}

// previewVerdict ends a dry run.
func previewVerdict(bad, expiredCells int) (err error) {
	_, _ = fmt.Fprintf(os.Stderr, "This was a dry run of up to %d records. Nothing was written.\n", previewRecords)
	if bad > 0 {
		err = fmt.Errorf("%s would be left out", count(bad, "record"))
	}
	if expiredCells > 0 {
		err = errors.Join(err, fmt.Errorf("%s could never be read, being older than the family's age limit", count(expiredCells, "cell")))
	}
	return err
}
