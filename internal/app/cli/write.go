package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

func (a *app) putCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put TABLE KEY FAMILY:QUALIFIER=VALUE...",
		Short: "Write cells to one row, atomically",
		Example: `  tern put readings truck-7#0900 r:speed=61 r:fuel=0.8
  tern put readings '\x00\x07' 'r:raw=\xca\xfe' --timestamp 2027-01-15T08:00:00Z`,
	}
	when := cmd.Flags().String("timestamp", "",
		"an RFC 3339 `TIME`, microseconds since 1970, or a number with a unit such as 1800000000s (default: the server's time)")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, keyErr := keys.Unescape(args[1])
		timestamp, timeErr := parseTimestamp(*when)
		puts, err := parseEach(args[2:], func(text string) (tern.Mutation, error) { return parsePut(text, timestamp) })
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := checkAge(ctx, c, args[0], args[2:], timestamp, true); err != nil {
				return err
			}
			return out.done(c.Table(args[0]).Apply(ctx, key, puts...), "Wrote %s.", count(len(puts), "cell"))
		}, errors.Join(keyErr, timeErr, err)
	})
}

// checkAge refuses cells that would have expired when they are written.
// Unless the user has chosen their timestamp, it refuses any that an age limit could make expire.
func checkAge(ctx context.Context, c *tern.Client, table string, cells []string, timestamp tern.Timestamp, chosen bool) error {
	if timestamp == tern.ServerTime {
		return nil
	}
	schema, err := c.DescribeTable(ctx, table)
	if err != nil {
		return err
	}
	cutoffs, err := c.ExpiredBefore(ctx, table)
	if err != nil {
		return err
	}
	for _, f := range schema.Families {
		switch {
		case !slices.ContainsFunc(cells, func(text string) bool { return strings.HasPrefix(text, f.Name+":") }):
		case !chosen && f.Rule.CountsAge():
			return fmt.Errorf("family %s has the rule %s, and the default timestamp is in 1970: "+
				"give --timestamp, such as the start of the day or hour that the cell is for",
				f.Name, formatRule(f.Rule))
		case timestamp < cutoffs[f.Name]:
			return fmt.Errorf("family %s has the rule %s, so a cell of %s could never be read: give a later --timestamp",
				f.Name, formatRule(f.Rule), formatTimestamp(timestamp))
		}
	}
	return nil
}

func parsePut(text string, timestamp tern.Timestamp) (tern.Mutation, error) {
	name, value, hasValue := strings.Cut(text, "=")
	c, err := parseColumn(name)
	if err != nil {
		return tern.Mutation{}, err
	}
	if !hasValue || c.whole {
		return tern.Mutation{}, fmt.Errorf("'%s' is not a cell: write FAMILY:QUALIFIER=VALUE", text)
	}
	raw, err := keys.Unescape(value)
	return tern.Put(c.family, c.qualifier, timestamp, raw), err
}

func (a *app) addCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add TABLE KEY FAMILY:QUALIFIER=NUMBER...",
		Short: "Add to sums, minimums or maximums in one row, atomically",
		Long:  "Add to cells of aggregate families. Each timestamp has a cell of its own, which holds a big-endian integer of 8 bytes.",
		Example: `  tern table create usage bytes=sum peak=max
  tern add usage truck-7 bytes:sent=1400 peak:speed=61 --timestamp 2027-01-15T00:00:00Z`,
	}
	when := cmd.Flags().String("timestamp", "0",
		"of the cells: an RFC 3339 `TIME`, microseconds since 1970, or a number with a unit; needed if a family has an age limit")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, keyErr := keys.Unescape(args[1])
		timestamp, timeErr := parseTimestamp(*when)
		adds, err := parseEach(args[2:], func(text string) (tern.Mutation, error) {
			name, number, _ := strings.Cut(text, "=")
			c, err := parseColumn(name)
			n, numberErr := strconv.ParseInt(number, 10, 64)
			if c.whole || numberErr != nil {
				err = fmt.Errorf("'%s' is not an addition: write FAMILY:QUALIFIER=NUMBER", text)
			}
			return tern.Add(c.family, c.qualifier, timestamp, n), err
		})
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := checkAge(ctx, c, args[0], args[2:], timestamp, cmd.Flags().Changed("timestamp")); err != nil {
				return err
			}
			return out.done(c.Table(args[0]).Apply(ctx, key, adds...), "Added to %s.", count(len(adds), "cell"))
		}, errors.Join(keyErr, timeErr, err)
	})
}

func (a *app) deleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete TABLE KEY [FAMILY[:QUALIFIER]...]",
		Short: "Delete a row, or some of its families and columns",
		Example: `  tern delete readings truck-7#0900
  tern delete readings truck-7#0900 r:fuel`,
	}
	force := addForce(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, keyErr := keys.Unescape(args[1])
		deletes, err := parseEach(args[2:], parseDelete)
		if len(deletes) == 0 {
			deletes = append(deletes, tern.DeleteRow())
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if !*force {
				_, err := unlessProtected(c, false).Table(args[0]).CheckAndMutate(ctx, key, tern.Filter{}, deletes, deletes)
				return out.done(err, "Deleted.")
			}
			return out.done(c.Table(args[0]).Apply(ctx, key, deletes...), "Deleted.")
		}, errors.Join(keyErr, err)
	})
}

func parseDelete(text string) (tern.Mutation, error) {
	c, err := parseColumn(text)
	if c.whole {
		return tern.DeleteFamily(c.family), err
	}
	return tern.DeleteColumn(c.family, c.qualifier), err
}
