package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentHelp = `

Any flag can also come from the environment: --%[1]s from $%[2]s or, for this command alone, $%[3]s.`

func variable(words ...string) string {
	return "TERN_" + strings.ToUpper(strings.ReplaceAll(strings.Join(words, "_"), "-", "_"))
}

// configurable lets the environment give the flags of a command that runs nodes.
func configurable(cmd *cobra.Command, example string) *cobra.Command {
	cmd.Long += fmt.Sprintf(environmentHelp, example, variable(example), variable(cmd.Name(), example))
	cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return fill(cmd.LocalFlags(), func(flag string) []string {
			if flag == "masters" { // Alone, that name is the clients' list of addresses.
				return []string{variable(cmd.Name(), flag)}
			}
			return []string{variable(cmd.Name(), flag), variable(flag)}
		})
	}
	return cmd
}

// refuseFlag makes a removed flag an error that says what to do. Its variables fail too, which an unknown flag's would not.
func refuseFlag(cmd *cobra.Command, name, advice string) {
	cmd.Flags().BoolFunc(name, "", func(string) error { return errors.New("this flag is gone: " + advice) })
	cmd.Flag(name).Hidden = true
}

// fillConnection takes from the environment how a client finds the cluster, and who it
// is. Nothing else: a forgotten variable must not change what a command does to data.
func (a *app) fillConnection(cmd *cobra.Command, _ []string) error {
	if flags := cmd.Root().PersistentFlags(); flags.Changed("cluster") && a.cluster == "" || flags.Changed("masters") && len(a.masters) == 0 {
		return errors.New("--cluster or --masters is empty: name the cluster, or leave the flag out for the default one")
	}
	wanted := map[string]bool{
		"ca": true, "token-file": true, "masters": os.Getenv(clusterVariable) == "",
		// Whoever presents a token does not mean to have a node's rights.
		"certs": cmp.Or(a.credentials.tokenFile, os.Getenv(variable("token-file")), os.Getenv(tokenVariable)) == "",
	}
	return fill(cmd.Root().PersistentFlags(), func(flag string) []string {
		if wanted[flag] {
			return []string{variable(flag)}
		}
		return nil
	})
}

// fill gives each flag that was left out the value of the first of its variables that is set.
func fill(flags *pflag.FlagSet, variables func(flag string) []string) (failure error) {
	flags.VisitAll(func(f *pflag.Flag) {
		for _, name := range variables(f.Name) {
			if value := os.Getenv(name); value != "" && !f.Changed && f.Name != "help" {
				if err := flags.Set(f.Name, value); err != nil {
					failure = errors.Join(failure, fmt.Errorf("$%s: %w", name, err))
				}
			}
		}
	})
	return failure
}
