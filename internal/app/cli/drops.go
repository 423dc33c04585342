package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

func (a *app) dropRowsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop-rows TABLE",
		Short: "Delete a range of rows, however many, at once",
		Long: `Delete a range of rows, however many, at once. Their bytes leave the disks within a week, or sooner
with 'tern compact'. 'tern table drops' says when they have.`,
		Example: `  tern table drop-rows readings --prefix truck-7#
  tern table drop-rows readings --prefixes devices.txt
  tern table drop-rows readings --all`,
	}
	parseRows, all := addRowsToErase(cmd), cmd.Flags().Bool("all", false, "drop every row")
	force := addForce(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		rows, bounded, err := parseRows()
		if err == nil && bounded == *all {
			err = errors.New("say which rows to drop: give --prefix, --prefixes, or --start and --end, or else --all")
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(unlessProtected(c, *force).DropRows(ctx, args[0], rows), "Dropped the rows.")
		}, err
	})
}

// shownDrop is a JSON form that outside scripts rely on.
type shownDrop struct {
	ID           uint64    `json:"id"`
	Who          string    `json:"who"`
	When         time.Time `json:"when"`
	What         shownRows `json:"what"`
	Forgotten    int       `json:"forgotten,omitempty"`
	EarlierTable bool      `json:"earlier_table,omitempty"`
	Complete     bool      `json:"complete"`
	Erased       bool      `json:"erased"`
	ErasedAt     time.Time `json:"erased_at,omitzero"`
	WaitsFor     string    `json:"waits_for,omitempty"`

	Backups        []string `json:"backups"`
	RestoredTables []string `json:"restored_tables"`
	OffsiteCopies  []string `json:"offsite_copies"`
	Streams        []string `json:"streams"`
	DeadLetters    []string `json:"dead_letters"`
}

// shownRows has keys as the command line reads them.
type shownRows struct {
	Prefixes []string     `json:"prefixes"`
	Ranges   []shownRange `json:"ranges"`
}

// shownRange has "" for an open end.
type shownRange struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

func showDrop(d *tern.Drop) shownDrop {
	s := shownDrop{
		ID: d.ID, Who: strings.TrimPrefix(d.Token+"@"+d.Host, "@"), When: d.When, Forgotten: d.Forgotten, EarlierTable: d.EarlierTable,
		Complete: d.Complete, Erased: !d.Erased.IsZero(), ErasedAt: d.Erased, WaitsFor: d.WaitsFor, Backups: orEmpty(d.Backups),
		RestoredTables: orEmpty(d.RestoredTables), OffsiteCopies: orEmpty(d.OffsiteCopies), Streams: orEmpty(d.Streams), DeadLetters: orEmpty(d.DeadLetters),
	}
	s.What = shownRows{[]string{}, []shownRange{}}
	for start, end := range d.Rows.Ranges() {
		if len(start) > 0 && keys.Prefix(start).Equal(keys.Range{Start: start, End: end}) {
			s.What.Prefixes = append(s.What.Prefixes, formatPrefix(start))
		} else {
			s.What.Ranges = append(s.What.Ranges, shownRange{keys.Bare(start), keys.Bare(end)})
		}
	}
	return s
}

func (s *shownDrop) rows() string {
	switch prefixes, ranges := s.What.Prefixes, s.What.Ranges; {
	case s.Forgotten > 0:
		return count(s.Forgotten, "forgotten drop")
	case len(ranges) == 0 && len(prefixes) == 1:
		return "prefix " + prefixes[0]
	case len(ranges) == 0:
		return fmt.Sprintf("%d prefixes, from %s", len(prefixes), prefixes[0])
	case len(prefixes)+len(ranges) == 1:
		return cmp.Or(ranges[0].Start, openStart) + " to " + cmp.Or(ranges[0].End, openEnd)
	default:
		return count(len(prefixes)+len(ranges), "range")
	}
}

func (s *shownDrop) state() string {
	switch {
	case !s.Complete:
		return "no: the drop is incomplete"
	case s.EarlierTable:
		return "its table was dropped"
	case s.Erased:
		return s.ErasedAt.Format(time.RFC3339)
	}
	return "not yet"
}

func (s *shownDrop) holders() string {
	var all []string
	add := func(kind string, names []string) {
		if len(names) > 3 {
			all = append(all, count(len(names), kind))
		} else if len(names) > 0 {
			all = append(all, kind+" "+strings.Join(names, ", "))
		}
	}
	add("backup", s.Backups)
	add("restored table", s.RestoredTables)
	add("off-site copy", s.OffsiteCopies)
	add("the stream of", s.Streams)
	add("dead-letter table", s.DeadLetters)
	return cmp.Or(strings.Join(all, "; "), "-")
}

func showDrops(drops []tern.Drop) []shownDrop {
	shown := make([]shownDrop, len(drops))
	for i := range drops {
		shown[i] = showDrop(&drops[i])
	}
	return shown
}

func (a *app) dropsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drops TABLE",
		Short: "List who dropped which rows, and whether their bytes are gone",
		Long: `List a table's drops of rows, oldest first: who made each and when, whether its bytes have left the
table's files, and what else may still hold them. With --json there is a line for each, with all its prefixes.`,
		Example: "  tern table drops readings\n  tern table drops readings --since 2027-01-08T09:00:00Z --json",
	}
	sinceText := cmd.Flags().String("since", "", "only those after this `TIME`, in earlier tables of that name too")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		since, err := parseTimestamp(*sinceText)
		return func(ctx context.Context, c *tern.Client, out *output) error {
			drops, err := c.Drops(ctx, args[0])
			if err == nil && *sinceText != "" {
				drops, err = c.DropsSince(ctx, args[0], since.Time())
			}
			if err == nil {
				printDrops(out, showDrops(drops))
			}
			return err
		}, err
	})
}

func printDrops(out *output, drops []shownDrop) {
	switch {
	case out.json:
		for _, d := range drops {
			out.either(d, nil)
		}
	case len(drops) == 0:
		out.printf("No drop of rows is on record.\n")
	default:
		waitsFor := ""
		out.table("WHEN\tWHO\tWHAT\tERASED\tMAY STILL BE IN", len(drops), func(i int) string {
			d := &drops[i]
			waitsFor = cmp.Or(waitsFor, d.WaitsFor)
			return strings.Join([]string{d.When.Format(time.RFC3339), cmp.Or(d.Who, "-"), d.rows(), d.state(), d.holders()}, "\t")
		})
		if waitsFor != "" {
			out.printf("\nAn erasure is under way: %s.\n", waitsFor)
		}
	}
}

// undone is the drops that a restore has undone, as part of its JSON form.
type undone struct {
	Drops []shownDrop `json:"later_drops,omitempty"`

	source string
	since  time.Time
}

// dropsToUndo follows a restore of a table as it was at a time.
func dropsToUndo(ctx context.Context, c *tern.Client, source string, since time.Time) (undone, error) {
	drops, err := c.DropsSince(ctx, source, since)
	if err != nil {
		err = fmt.Errorf("the table has been restored, but the drops that came later could not be listed: try 'tern table drops %s --since %s': %w",
			source, since.UTC().Format(time.RFC3339Nano), err)
	}
	return undone{showDrops(drops), source, since}, err
}

func (u undone) print(out *output, table string) {
	const most = 20
	if len(u.Drops) == 0 {
		return
	}
	out.printf("\nIt may have rows that have since been dropped from %s, by %s:\n", u.source, count(len(u.Drops), "drop"))
	out.table("WHEN\tWHO\tWHAT", min(len(u.Drops), most), func(i int) string {
		d := &u.Drops[i]
		return strings.Join([]string{d.When.Format(time.RFC3339), cmp.Or(d.Who, "-"), d.rows()}, "\t")
	})
	out.printf("Repeat them in %s before it is written to. This lists them in full: tern table drops %s --since %s --json\n",
		table, u.source, u.since.UTC().Format(time.RFC3339Nano))
}
