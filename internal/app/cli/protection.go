package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

const protectedUsage = "refuse to drop the table or a family, and to delete its rows or tighten a rule without --force"

func addForce(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("force", false, "delete data even if the table is protected")
}

// checkUnprotected comes before a command that deletes rows or cells.
func checkUnprotected(ctx context.Context, c *tern.Client, table string, force bool) error {
	if force {
		return nil
	}
	schema, err := c.DescribeTable(ctx, table)
	if err == nil && schema.Protected {
		err = errProtected(table)
	}
	return err
}

func errProtected(table string) error {
	return fmt.Errorf("table %s is protected, so nothing was changed: to delete its data all the same, add --force", table)
}

// expiries says, in a line for each, what new rules expire that a table's present ones keep.
func expiries(table tern.Schema, rules []tern.Family) (lines []string) {
	for _, f := range table.Families {
		i := slices.IndexFunc(rules, func(next tern.Family) bool { return next.Name == f.Name })
		if i < 0 {
			continue
		}
		var lost []string
		byAge := false
		for _, t := range rules[i].Rule.ExpiresBeyond(f.Rule) {
			cells := "every cell"
			if t.Age > 0 {
				cells, byAge = cells+" older than "+spellAge(t.Age), true
			}
			if t.Versions > 0 {
				cells += " but the newest " + count(t.Versions, "version") + " of each column"
			}
			lost = append(lost, cells)
		}
		if len(lost) == 0 {
			continue
		}
		line := fmt.Sprintf("In family %s, the change from %s to %s expires, for good, %s.",
			f.Name, formatRule(f.Rule), formatRule(rules[i].Rule), strings.Join(lost, ", and "))
		if byAge && f.Aggregate != 0 {
			line += fmt.Sprintf(" A %v is as old as its timestamp, however lately it was added to: those of 'tern add' without --timestamp date from 1970.", f.Aggregate)
		}
		lines = append(lines, line)
	}
	return lines
}

// spellAge names the unit in full, since 6m is easily taken for six months.
func spellAge(age time.Duration) string {
	for _, unit := range []struct {
		length time.Duration
		name   string
	}{{day, "day"}, {time.Hour, "hour"}, {time.Minute, "minute"}, {time.Second, "second"}, {time.Millisecond, "millisecond"}} {
		if age%unit.length == 0 {
			return count(int(age/unit.length), unit.name)
		}
	}
	return age.String()
}
