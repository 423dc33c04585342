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
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
)

const protectedUsage = "refuse to drop the table or a family, and to delete its rows or tighten a rule without --force"

func addForce(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("force", false, "delete data even if the table is protected")
}

// unlessProtected returns a client that deletes no row or cell of a protected table, unless that is forced.
func unlessProtected(c *tern.Client, force bool) *tern.Client {
	if force {
		return c
	}
	return client.Derive(c, client.Options{Guard: func(table *schema.Table) error {
		if table.Protected {
			return errProtected(table.Name)
		}
		return nil
	}})
}

func errProtected(table string) error {
	return fmt.Errorf("table %s is protected, so nothing was changed: to delete its data all the same, add --force", table)
}

// expiries says, in a line for each, what new rules expire that a table's present ones keep.
func expiries(table *schema.Table, rules []tern.Family) (lines []string) {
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

// sampledCells bounds the search for a column with many versions. One old cell is enough to judge an age limit.
const sampledCells = 100_000

// wipes reports whether a threshold would take most of the history that a family holds: all its cells,
// or those of a history that is more than twice as long, in time or in versions, as what it keeps.
func wipes(ctx context.Context, table *tern.Table, family string, t schema.Threshold) (bool, error) {
	if t.Age == 0 {
		return hasVersions(ctx, table, tern.InFamily(family), 2*min(t.Versions, sampledCells)+1)
	}
	between := func(from, until tern.Timestamp, versions int) (bool, error) {
		if until <= 0 {
			return false, nil
		}
		return hasVersions(ctx, table, tern.Chain(tern.InFamily(family), tern.Between(max(from, 0), until)), versions)
	}
	age := tern.Timestamp(t.Age.Microseconds())
	cutoff := tern.At(time.Now()) - age
	if long, err := between(0, cutoff-age, 2*min(t.Versions, sampledCells)+1); long || err != nil || t.Versions > 0 {
		return long, err
	}
	if loses, err := between(0, cutoff, 1); !loses || err != nil {
		return false, err
	}
	keeps, err := between(cutoff, tern.Forever, 1)
	return !keeps, err
}

// hasVersions reports whether some column has so many versions, among the cells that a filter lets through. It fails if those are too many to tell.
func hasVersions(ctx context.Context, table *tern.Table, filter tern.Filter, versions int) (bool, error) {
	var key, qualifier []byte
	seen, inColumn := 0, 0
	for c, err := range table.ScanCells(ctx, tern.All(), tern.Where(tern.Chain(filter, tern.StripValues())), tern.Once()) {
		if errors.Is(err, tern.ErrRowRestarted) {
			inColumn = 0
			continue
		} else if err != nil {
			return false, err
		}
		if !bytes.Equal(c.Key, key) || !bytes.Equal(c.Qualifier, qualifier) {
			key, qualifier, inColumn = append(key[:0], c.Key...), append(qualifier[:0], c.Qualifier...), 0
		}
		seen++
		inColumn++
		if inColumn == versions {
			return true, nil
		} else if seen > sampledCells {
			return false, fmt.Errorf("it has over %d cells", sampledCells)
		}
	}
	return false, nil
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
