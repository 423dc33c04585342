package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

func (a *app) putCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put TABLE KEY FAMILY:QUALIFIER=VALUE...",
		Short: "Write cells to one row, atomically",
		Example: `  tern put readings truck-7#0900 r:speed=61 r:fuel=0.8
  tern put readings '\x00\x07' 'r:raw=\xca\xfe' --timestamp 2027-01-15T08:00:00Z`,
	}
	when := cmd.Flags().String("timestamp", "", "microseconds since 1970, or an RFC 3339 `TIME` (default: the server's time)")
	return a.clientCommand(cmd, func(args []string) (action, error) {
		key, keyErr := unescape(args[1])
		timestamp, timeErr := tern.ServerTime, error(nil)
		if *when != "" {
			timestamp, timeErr = parseTimestamp(*when)
		}
		puts, err := parseEach(args[2:], func(text string) (tern.Mutation, error) { return parsePut(text, timestamp) })
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.Table(args[0]).Apply(ctx, key, puts...), "Wrote %s.", count(len(puts), "cell"))
		}, errors.Join(keyErr, timeErr, err)
	})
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
	raw, err := unescape(value)
	return tern.Put(c.family, c.qualifier, timestamp, raw), err
}

func (a *app) deleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete TABLE KEY [FAMILY[:QUALIFIER]...]",
		Short: "Delete a row, or some of its families and columns",
		Example: `  tern delete readings truck-7#0900
  tern delete readings truck-7#0900 r:fuel`,
	}
	return a.clientCommand(cmd, func(args []string) (action, error) {
		key, keyErr := unescape(args[1])
		deletes, err := parseEach(args[2:], parseDelete)
		if len(deletes) == 0 {
			deletes = append(deletes, tern.DeleteRow())
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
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
