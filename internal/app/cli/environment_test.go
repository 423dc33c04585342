package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// A variable that was passed over would leave replaced disks unconfirmed, until a second one stopped writes.
func TestARemovedFlagNamesTheStepThatReplacesIt(t *testing.T) {
	for _, way := range []string{"--replaceable-disks", "--replaceable-disks=true", "TERN_REPLACEABLE_DISKS", "TERN_STORE_REPLACEABLE_DISKS"} {
		t.Run(way, func(t *testing.T) {
			cmd := configurable(storeCommand(nil), "dir")
			cmd.RunE = func(*cobra.Command, []string) error { return nil }
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			if strings.HasPrefix(way, "--") {
				cmd.SetArgs([]string{way})
			} else {
				cmd.SetArgs([]string{})
				t.Setenv(way, "true")
			}
			if err := cmd.ExecuteContext(context.Background()); err == nil || !strings.Contains(err.Error(), "tern forget-disk NAME") {
				t.Errorf("the node says %v", err)
			}
		})
	}
}
