package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
)

func (a *app) alterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "alter TABLE",
		Short: "Add, change or drop a table's families",
		Long: `Change a table: all that is asked, or nothing. Drops come first, then additions, then new rules.
It first says what a new rule expires, which no later rule brings back. Such a rule needs --force
if the table is or becomes protected, or if it would delete most of a family's history.

` + ruleHelp,
		Example: `  tern table alter readings --add alerts:versions=10 --set r:age=90d
  tern table alter readings --set r:age=30d --dry-run
  tern table alter readings --protected=false --drop alerts`,
	}
	flags := cmd.Flags()
	add := flags.StringArray("add", nil, "add a `FAMILY[:RULE]`")
	set := flags.StringArray("set", nil, "give a family a new rule, as `FAMILY:RULE`")
	drop := flags.StringArray("drop", nil, "drop a `FAMILY` and all its cells")
	protected := flags.Bool("protected", false, protectedUsage)
	readOnly := flags.Bool("read-only", false, "refuse all writes and drops of rows")
	filters := flags.Bool("bloom-filters", true, bloomFiltersUsage)
	tierText := flags.String("tier-after", "", tierAfterUsage+"; or off")
	futureText := flags.String("max-future", "", maxFutureUsage+"; or off")
	var maxBytes int64
	flags.Var(limitFlag{sizeFlag{&maxBytes}}, "max-bytes", maxBytesUsage)
	dryRun := flags.Bool("dry-run", false, "only say what the rules of --set would expire")
	force := flags.Bool("force", false, "set a rule even if it deletes most of a family's history, or data of a protected table")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		change := alteration{table: args[0], dryRun: *dryRun, force: *force}
		err := change.parseFamilies(*drop, *add, *set)
		if flags.Changed("protected") {
			change.changes, change.protected = append(change.changes, tern.SetProtected(*protected)), protected
		}
		if flags.Changed("read-only") {
			change.changes = append(change.changes, tern.SetReadOnly(*readOnly))
		}
		if flags.Changed("bloom-filters") {
			change.changes = append(change.changes, tern.SetBloomFilters(*filters))
		}
		if flags.Changed("max-bytes") {
			change.changes = append(change.changes, tern.SetMaxBytes(maxBytes))
		}
		if err == nil && flags.Changed("tier-after") {
			var tierAfter time.Duration
			tierAfter, err = parseAgeOrOff("tier-after", *tierText)
			change.changes = append(change.changes, tern.SetTierAfter(tierAfter))
		}
		if err == nil && flags.Changed("max-future") {
			var maxFuture time.Duration
			maxFuture, err = parseAgeOrOff("max-future", *futureText)
			change.changes = append(change.changes, tern.SetMaxFuture(maxFuture))
		}
		switch {
		case err != nil:
		case len(change.changes) == 0:
			err = errors.New("nothing to change: give --add, --set, --drop, --protected, --read-only, --bloom-filters, --max-bytes, --max-future or --tier-after")
		case *dryRun && len(change.changes) > len(change.rules):
			err = errors.New("--dry-run judges only new rules: give it with --set alone")
		}
		return change.run, err
	})
}

// alteration is what `tern table alter` was asked for.
type alteration struct {
	table   string
	changes []tern.Change
	rules   []tern.Family // Those of the changes that give a new rule to a family that the table has.
	// protected is nil unless the command sets that, which takes effect before its other changes.
	protected     *bool
	dryRun, force bool
}

func (a *alteration) parseFamilies(drop, add, set []string) error {
	for _, name := range drop {
		a.changes = append(a.changes, tern.DropFamily(name))
	}
	added, err1 := parseEach(add, parseFamily)
	for _, f := range added {
		a.changes = append(a.changes, tern.AddAggregateFamily(f.Name, f.Aggregate, f.Rule))
	}
	changed, err2 := parseEach(set, func(text string) (tern.Family, error) {
		if name, _, hasRule := strings.Cut(text, ":"); strings.Contains(name, "=") {
			return tern.Family{}, fmt.Errorf("--set %s: only a family's rule can be changed, so write FAMILY:RULE", text)
		} else if !hasRule {
			return tern.Family{}, fmt.Errorf("--set %s gives no rule: write %[1]s:never to keep every version", text)
		}
		return parseFamily(text)
	})
	for i, f := range changed {
		if err2 == nil && slices.ContainsFunc(changed[:i], named(f.Name)) {
			err2 = fmt.Errorf(`--set gives family %s two rules: join them with "or" or "and"`, f.Name)
		}
		if a.changes = append(a.changes, tern.SetRule(f.Name, f.Rule)); !slices.ContainsFunc(added, named(f.Name)) {
			a.rules = append(a.rules, f)
		}
	}
	return errors.Join(err1, err2)
}

func named(family string) func(tern.Family) bool {
	return func(f tern.Family) bool { return f.Name == family }
}

func (a *alteration) run(ctx context.Context, c *tern.Client, out *output) error {
	var lost []string
	guarded := client.Derive(c, client.Options{Guard: func(table *schema.Table) error {
		lost = expiries(table, a.rules)
		if err := a.judgeRules(ctx, c, table, lost); err != nil {
			return err
		}
		if a.dryRun {
			return errDryRun
		}
		if !out.json {
			out.lines(lost)
		} else if len(lost) > 0 {
			_, _ = fmt.Fprintln(os.Stderr, strings.Join(lost, "\n"))
		}
		return out.flush()
	}})
	if err := guarded.AlterTable(ctx, a.table, a.changes...); err != nil && !errors.Is(err, errDryRun) {
		return err
	}
	result := struct {
		OK      bool     `json:"ok"`
		Expires []string `json:"expires,omitempty"`
	}{true, lost}
	out.either(result, func() {
		if a.dryRun {
			out.printf("Table %s was not altered: this is a dry run.\n", a.table)
			out.lines(lost)
		} else {
			out.printf("Altered table %s.\n", a.table)
		}
		if len(a.rules) > 0 && len(lost) == 0 {
			out.printf("The change expires nothing that was kept before.\n")
		}
	})
	return nil
}

var errDryRun = errors.New("this is a dry run")

func (o *output) lines(lines []string) {
	for _, line := range lines {
		o.printf("%s\n", line)
	}
}

// judgeRules fails if the new rules, whose expiries are lost, need --force and lack it.
func (a *alteration) judgeRules(ctx context.Context, c *tern.Client, table *schema.Table, lost []string) error {
	for _, f := range a.rules {
		if table.Families.Find([]byte(f.Name)) == nil {
			return fmt.Errorf("table %q has no family %q", a.table, f.Name)
		}
	}
	if len(lost) == 0 || a.force || a.dryRun {
		return nil
	}
	refusal := errProtected(a.table)
	if protected := cmp.Or(a.protected, &table.Protected); !*protected {
		refusal = a.refuseWipe(ctx, c, table)
	}
	if refusal != nil {
		return fmt.Errorf("%w\n%s", refusal, strings.Join(lost, "\n"))
	}
	return nil
}

// refuseWipe fails if a new rule would delete most of a family's history, or if that cannot be told.
func (a *alteration) refuseWipe(ctx context.Context, c *tern.Client, table *schema.Table) error {
	for _, f := range a.rules {
		for _, t := range f.Rule.ExpiresBeyond(table.Families.Find([]byte(f.Name)).Rule) {
			switch most, err := wipes(ctx, c.Table(a.table), f.Name, t); {
			case err != nil:
				return fmt.Errorf("nothing was changed, since family %s cannot be read through to see what its rule would delete (%w): to set it all the same, add --force",
					f.Name, err)
			case most:
				return fmt.Errorf("the rule would delete most of the history in family %s, so nothing was changed: if that is meant, add --force", f.Name)
			}
		}
	}
	return nil
}
