package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

func (a *app) tableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "table",
		Short:   "Create, list, describe, alter and drop tables",
		Example: "  tern table create readings r:age=30d\n  tern table describe readings",
	}
	cmd.SuggestFor = []string{"create", "list", "describe", "alter", "drop"}
	return parentCommand(cmd, a.createCommand(), a.listCommand(), a.describeCommand(), a.alterCommand(), a.dropRowsCommand(), a.dropsCommand(), a.dropCommand())
}

const bloomFiltersUsage = "write Bloom filters, which speed up reads of single rows; a table that is only scanned needs none"

const tierAfterUsage = "keep files on the storage nodes until they are of this `AGE`, such as 7d, and then move them to the cluster's bucket"

const maxBytesUsage = "refuse all writes but deletes once the table has this `SIZE`, such as 500GiB; 0 is no limit"

const maxFutureUsage = "refuse cells that are stamped further ahead than this `TIME`, such as 1h"

// parseAgeOrOff reads a flag's age, or "off" for zero.
func parseAgeOrOff(flag, text string) (time.Duration, error) {
	age := parseAge(text)
	if age <= 0 && text != "off" {
		return 0, fmt.Errorf("bad --%s '%s': give a positive age with its unit, as in 7d or 36h, or off", flag, text)
	}
	return age, nil
}

func (a *app) createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create TABLE [FAMILY[:RULE]...]",
		Short: "Create a table",
		Long:  "Create a table with some column families.\n\n" + ruleHelp,
		Example: `  tern table create readings r:age=30d
  tern table create users profile:versions=1 'log:versions=100 or age=7d' --cut g --cut p
  tern table create usage bytes=sum:age=90d peak=max`,
	}
	cutTexts := cmd.Flags().StringArray("cut", nil, "start a tablet at this `KEY`; may be repeated")
	protected := cmd.Flags().Bool("protected", false, protectedUsage)
	filters := cmd.Flags().Bool("bloom-filters", true, bloomFiltersUsage)
	tierText := cmd.Flags().String("tier-after", "off", tierAfterUsage)
	futureText := cmd.Flags().String("max-future", "off", maxFutureUsage)
	var maxBytes int64
	cmd.Flags().Var(limitFlag{sizeFlag{&maxBytes}}, "max-bytes", maxBytesUsage)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		families, err1 := parseEach(args[1:], parseFamily)
		for _, word := range []string{"true", "false"} {
			if slices.Contains(args[1:], word) && (cmd.Flags().Changed("protected") || cmd.Flags().Changed("bloom-filters")) {
				err1 = fmt.Errorf("join '%s' to its flag with '=', as in --flag=%[1]s; for a family of that name, write %[1]s:never", word)
			}
		}
		cuts, err2 := parseEach(*cutTexts, keys.Unescape)
		tierAfter, err3 := parseAgeOrOff("tier-after", *tierText)
		maxFuture, err4 := parseAgeOrOff("max-future", *futureText)
		return func(ctx context.Context, c *tern.Client, out *output) error {
			schema := tern.Schema{Name: args[0], Families: families, Protected: *protected, NoBloomFilters: !*filters, TierAfter: tierAfter, MaxBytes: maxBytes}
			schema.MaxFuture = maxFuture
			message := "Created table %s."
			if len(families) == 0 {
				message += " It can hold nothing until it has a family: tern table alter %[1]s --add FAMILY"
			}
			return out.done(c.CreateTable(ctx, schema, cuts...), message, args[0])
		}, errors.Join(err1, err2, err3, err4)
	})
}

// description is the JSON form of a table. Its rules are written as they are read.
type description struct {
	Name      string              `json:"name"`
	Families  []familyDescription `json:"families"`
	Protected bool                `json:"protected"`

	NoBloomFilters bool   `json:"no_bloom_filters,omitempty"`
	TierAfter      string `json:"tier_after,omitempty"`
	MaxBytes       int64  `json:"max_bytes,omitempty"`
	MaxFuture      string `json:"max_future,omitempty"`
	ReadOnly       bool   `json:"read_only,omitempty"`
	Follows        string `json:"follows,omitempty"`
	Instance       string `json:"instance,omitempty"`
}

type familyDescription struct {
	Name      string `json:"name"`
	Rule      string `json:"rule"`
	Aggregate string `json:"aggregate,omitempty"`
}

func describe(s tern.Schema) description {
	d := description{Name: s.Name, Families: make([]familyDescription, len(s.Families)), Protected: s.Protected, NoBloomFilters: s.NoBloomFilters}
	d.Instance, d.MaxBytes = s.Instance, s.MaxBytes
	for i, f := range s.Families {
		d.Families[i] = familyDescription{f.Name, formatRule(f.Rule), f.Aggregate.String()}
	}
	d.ReadOnly, d.Follows = s.ReadOnly, s.Follows
	if s.MaxFuture > 0 {
		d.MaxFuture = formatAge(s.MaxFuture)
	}
	if s.TierAfter > 0 {
		d.TierAfter = formatAge(s.TierAfter)
	}
	return d
}

func (a *app) listCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tables", Example: "  tern table list --json"}
	return a.clientCommand(cmd, listTables)
}

func listTables(ctx context.Context, c *tern.Client, out *output, _ []string) error {
	schemas, err := c.ListTables(ctx)
	if err != nil {
		return err
	}
	tables := make([]description, len(schemas))
	for i, s := range schemas {
		tables[i] = describe(s)
	}
	out.either(tables, func() {
		if len(tables) == 0 {
			out.printf("There are no tables: make one with 'tern table create'.\n")
			return
		}
		out.table("TABLE\tFAMILIES", len(tables), func(i int) string {
			var names []string
			for _, f := range tables[i].Families {
				names = append(names, f.Name)
			}
			return tables[i].Name + "\t" + strings.Join(names, " ")
		})
	})
	return nil
}

func (a *app) describeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe TABLE", Short: "Show a table's families and their rules", Example: "  tern table describe readings"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		schema, err := c.DescribeTable(ctx, args[0])
		if err != nil {
			return err
		}
		d := describe(schema)
		out.either(d, func() {
			out.table("FAMILY\tEXPIRES", len(d.Families), func(i int) string {
				f := d.Families[i]
				return strings.TrimSuffix(f.Name+"="+f.Aggregate, "=") + "\t" + f.Rule
			})
			if d.NoBloomFilters {
				out.printf("\nIts files are written without Bloom filters.\n")
			}
			if d.TierAfter != "" {
				out.printf("\nIts files move to the bucket after %s.\n", d.TierAfter)
			}
			if d.MaxBytes > 0 {
				out.printf("\nIts size limit is %s.\n", size(d.MaxBytes))
			}
			if d.MaxFuture != "" {
				out.printf("\nIt refuses cells that are stamped more than %s ahead.\n", d.MaxFuture)
			}
			if d.Instance != "" {
				out.printf("\nBigtable clients reach it only through %s.\n", d.Instance)
			}
			if d.Follows != "" {
				out.printf("\nIt follows the table in cluster %s, and refuses writes until 'tern promote'.\n", d.Follows)
			} else if d.ReadOnly {
				out.printf("\nIt is read-only.\n")
			}
			if d.Protected {
				out.printf("\nThe table is protected from being dropped, and commands that would delete its data need --force.\n")
			}
		})
		return nil
	})
}

func (a *app) dropCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drop TABLE", Short: "Delete a table and all that it holds", Example: "  tern table drop readings"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.DropTable(ctx, args[0]), "Dropped table %s.", args[0])
	})
}
