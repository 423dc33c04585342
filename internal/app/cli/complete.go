package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// completeTimeout is as long as a person will wait after a tab.
const completeTimeout = time.Second

// complete offers the cluster's names for an argument that the Use line calls a table or a node.
func (a *app) complete(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if words := strings.Fields(cmd.Use)[1:]; len(args) < len(words) && a.fillConnection(cmd, nil) == nil {
		ctx, cancel := context.WithTimeout(cmd.Context(), completeTimeout)
		defer cancel()
		names = a.namesOf(ctx, words[len(args)])
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// namesOf has nothing to offer if the cluster does not answer.
func (a *app) namesOf(ctx context.Context, kind string) (names []string) {
	if kind != "TABLE" && kind != "SERVER" && kind != "NODE" {
		return nil
	}
	given, err := a.connect(ctx)
	if err != nil {
		return nil
	}
	defer given.Client.Close()
	if kind == "TABLE" {
		tables, _ := given.Client.ListTables(ctx)
		for _, table := range tables {
			names = append(names, table.Name)
		}
	} else if status, err := given.Client.Status(ctx); err == nil {
		for _, server := range status.Servers {
			names = append(names, server.Name)
		}
		for i := 0; kind == "NODE" && i < len(status.Stores); i++ {
			names = append(names, status.Stores[i].Name)
		}
	}
	return names
}
