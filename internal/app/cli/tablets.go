package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

// shownTablet is a JSON form that outside scripts rely on.
type shownTablet struct {
	Start  string `json:"start"`
	End    string `json:"end"`
	Server string `json:"server"`

	// The bounds again, as the command line reads them. An open end is left out.
	StartKey string `json:"start_key,omitempty"`
	EndKey   string `json:"end_key,omitempty"`

	// These are left out unless some of the tablet is in the bucket.
	NodeBytes   *int64 `json:"node_bytes,omitempty"`
	BucketBytes int64  `json:"bucket_bytes,omitempty"`
}

// These stand for the open ends of a table's first and last tablets.
const (
	openStart = "(first)"
	openEnd   = "(last)"
)

func formatBound(key []byte, open string) string {
	text := keys.Bare(key)
	if text == openStart || text == openEnd {
		return `\x28` + text[1:]
	}
	return cmp.Or(text, open)
}

func (a *app) tabletsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tablets TABLE",
		Short: "List a table's tablets and their servers",
		Long: `List a table's tablets in key order. With --json, start and end are in hex, with "" for an open end,
and start_key and end_key are the same keys as other commands take them.`,
		Example: "  tern tablets readings --json",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		tablets, err := c.Tablets(ctx, args[0])
		if err != nil {
			return err
		}
		shown := make([]shownTablet, len(tablets))
		for i, t := range tablets {
			shown[i] = shownTablet{Start: hex.EncodeToString(t.Start), End: hex.EncodeToString(t.End), Server: t.Server, BucketBytes: t.BucketBytes}
			shown[i].StartKey, shown[i].EndKey = keys.Escape(t.Start), keys.Escape(t.End)
			if t.BucketBytes > 0 {
				shown[i].NodeBytes = new(t.Bytes - t.BucketBytes)
			}
		}
		out.either(shown, func() {
			heading := "START\tEND\tSERVER\tSTORED"
			usesBucket := slices.ContainsFunc(tablets, func(t tern.Tablet) bool { return t.BucketBytes > 0 })
			if usesBucket {
				heading += "\tON NODES\tIN BUCKET"
			}
			out.table(heading, len(tablets), func(i int) string {
				t := tablets[i]
				line := fmt.Sprintf("%s\t%s\t%s\t%s",
					formatBound(t.Start, openStart), formatBound(t.End, openEnd), cmp.Or(t.Server, "(none)"), size(t.Bytes))
				if usesBucket {
					line += "\t" + size(t.Bytes-t.BucketBytes) + "\t" + size(t.BucketBytes)
				}
				return line
			})
		})
		return nil
	})
}

func (a *app) splitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "split TABLE KEY",
		Short:   "Cut the tablet that holds KEY in two, at KEY",
		Example: "  tern split readings truck-5\n  tern split readings '\\x00\\x80'",
	}
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, err := keys.Unescape(args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.Split(ctx, args[0], key), "Split %s at %s.", args[0], keys.Quote(key))
		}, err
	})
}

func (a *app) moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move TABLE KEY SERVER",
		Short:   "Give the tablet that holds KEY to another server",
		Example: "  tern move readings truck-5 server-2",
	}
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, err := keys.Unescape(args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.Move(ctx, args[0], key, args[2]), "Moved the tablet to %s.", args[2])
		}, err
	})
}

func (a *app) mergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge TABLE KEY",
		Short:   "Join the tablet that holds KEY with its right neighbour",
		Example: "  tern merge readings truck-4",
	}
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		key, err := keys.Unescape(args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.Merge(ctx, args[0], key), "Merged the tablet with the next.")
		}, err
	})
}

func (a *app) flushCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "flush TABLE", Short: "Write a table's buffers to sorted files", Example: "  tern flush readings"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.Flush(ctx, args[0]), "Flushed %s.", args[0])
	})
}

func (a *app) compactCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compact TABLE",
		Short: "Merge the files of each of a table's tablets",
		Long: `Merge the files of each of a table's tablets, or only those that have some rows. What was dropped or
deleted there then leaves the disks soon: 'tern table drops' says when it has.`,
		Example: "  tern compact readings\n  tern compact readings --prefix truck-7#",
	}
	parseRows := addRowsToErase(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		rows, _, err := parseRows()
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.CompactRows(ctx, args[0], rows), "Compacted %s.", args[0])
		}, err
	})
}
