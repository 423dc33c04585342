package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

func (a *app) topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "List the busiest tables, tablets and callers",
		Long: `List the tables, tablets and callers that have caused the most work in the last seconds.
LOAD is cells written a second, plus 20 for each read and 1 for each KiB that reads go through.`,
		Example: "  tern top\n  tern top --json",
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		top, err := c.Top(ctx)
		if err != nil {
			return err
		}
		top.Tables, top.Tablets, top.Callers = orEmpty(top.Tables), orEmpty(top.Tablets), orEmpty(top.Callers)
		out.either(top, func() { out.top(top) })
		return nil
	})
}

func (o *output) top(t *tern.Top) {
	if len(t.Tables)+len(t.Callers) == 0 {
		o.printf("Nothing was read or written in the last %.0f s.\n", t.Seconds)
		return
	}
	const heading = "LOAD\tWRITES/S\tREADS/S\tREAD/S\tTABLE"
	work := func(b tern.BusyTable) string {
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", rate(b.Load), rate(b.WritesPerS), rate(b.ReadsPerS), size(int64(b.ReadBytesPerS)), b.Table)
	}
	bound := func(escaped, open string) string {
		key, _ := keys.Unescape(escaped) // The master has escaped it.
		return formatBound(key, open)
	}
	o.printf("The busiest of the last %.0f s:\n\n", t.Seconds)
	o.table(heading, len(t.Tables), func(i int) string { return work(t.Tables[i]) })
	o.printf("\n")
	o.table(heading+"\tSTART\tEND\tSERVER", len(t.Tablets), func(i int) string {
		b := t.Tablets[i]
		return fmt.Sprintf("%s\t%s\t%s\t%s", work(b.BusyTable), bound(b.StartKey, openStart), bound(b.EndKey, openEnd), b.Server)
	})
	o.printf("\n")
	o.table(heading+"\tTOKEN\tHOST", len(t.Callers), func(i int) string {
		b := t.Callers[i]
		return fmt.Sprintf("%s\t%s\t%s", work(b.BusyTable), cmp.Or(b.Token, "-"), b.Host)
	})
}

func rate(perSecond float64) string {
	if perSecond < 10 {
		return humanize.Ftoa(perSecond)
	}
	return humanize.Comma(int64(perSecond))
}
