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
)

func (a *app) alterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "alter TABLE",
		Short: "Add, change or drop a table's families",
		Long: `Change a table: all that is asked, or nothing. Drops come first, then additions, then new rules.
It says what a new rule expires, which no later rule brings back. On a protected table, such a rule needs --force.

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
	filters := flags.Bool("bloom-filters", true, bloomFiltersUsage)
	tierText := flags.String("tier-after", "", tierAfterUsage+"; or off")
	var maxBytes int64
	flags.Var(limitFlag{sizeFlag{&maxBytes}}, "max-bytes", maxBytesUsage)
	dryRun := flags.Bool("dry-run", false, "only say what the rules of --set would expire")
	force := addForce(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		change := alteration{table: args[0], dryRun: *dryRun, force: *force}
		err := change.parseFamilies(*drop, *add, *set)
		if flags.Changed("protected") {
			change.changes, change.protected = append(change.changes, tern.SetProtected(*protected)), protected
		}
		if flags.Changed("bloom-filters") {
			change.changes = append(change.changes, tern.SetBloomFilters(*filters))
		}
		if flags.Changed("max-bytes") {
			change.changes = append(change.changes, tern.SetMaxBytes(maxBytes))
		}
		if err == nil && flags.Changed("tier-after") {
			var tierAfter time.Duration
			tierAfter, err = parseTierAfter(*tierText)
			change.changes = append(change.changes, tern.SetTierAfter(tierAfter))
		}
		switch {
		case err != nil:
		case len(change.changes) == 0:
			err = errors.New("nothing to change: give --add, --set, --drop, --protected, --bloom-filters, --max-bytes or --tier-after")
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
	lost, err := a.judgeRules(ctx, c)
	if err == nil && !a.dryRun {
		err = c.AlterTable(ctx, a.table, a.changes...)
	}
	if err != nil {
		if len(lost) > 0 && !errors.Is(err, tern.ErrRefused) { // They are why it was stopped, or may have happened.
			err = fmt.Errorf("%w\n%s", err, strings.Join(lost, "\n"))
		}
		return err
	}
	result := struct {
		OK      bool     `json:"ok"`
		Expires []string `json:"expires,omitempty"`
	}{true, lost}
	out.either(result, func() {
		if a.dryRun {
			out.printf("Table %s was not altered: this is a dry run.\n", a.table)
		} else {
			out.printf("Altered table %s.\n", a.table)
		}
		for _, line := range lost {
			out.printf("%s\n", line)
		}
		if len(a.rules) > 0 && len(lost) == 0 {
			out.printf("The change expires nothing that was kept before.\n")
		}
	})
	return nil
}

// judgeRules returns the expiries of the new rules, and fails if the table's protection forbids them.
func (a *alteration) judgeRules(ctx context.Context, c *tern.Client) ([]string, error) {
	if len(a.rules) == 0 {
		return nil, nil
	}
	table, err := c.DescribeTable(ctx, a.table)
	if err != nil {
		return nil, err
	}
	for _, f := range a.rules {
		if !slices.ContainsFunc(table.Families, named(f.Name)) {
			return nil, fmt.Errorf("table %q has no family %q", a.table, f.Name)
		}
	}
	lost := expiries(table, a.rules)
	lifted := a.protected != nil && !*a.protected
	if len(lost) > 0 && table.Protected && !lifted && !a.force && !a.dryRun {
		return lost, errProtected(a.table)
	}
	return lost, nil
}
