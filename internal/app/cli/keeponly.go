package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

// safeToKeepOnlyCommand is for the chart, whose image has no shell.
func (a *app) safeToKeepOnlyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "safe-to-keep-only NODE...", Short: "Say whether the other storage nodes have all been given up",
		Example: "  tern safe-to-keep-only store-1 store-2 store-3", Hidden: true,
	}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, kept []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		var needed []string
		for _, s := range status.Stores {
			if s.State != "lost" && !slices.Contains(kept, s.Name) {
				needed = append(needed, s.Name)
			}
		}
		if len(needed) > 0 {
			err = fmt.Errorf("these storage nodes would go, and may have data: %s. Keep them, or drain and stop them, and run tern forget-store",
				strings.Join(needed, ", "))
		}
		return out.done(err, "No other storage node is needed.")
	})
}
