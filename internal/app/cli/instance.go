package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/schema"
)

func (a *app) instanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instance",
		Short: "Say under which instance names Bigtable calls are taken",
		Long: `Say under which instance names the cluster takes Bigtable calls. Without TLS, the name is all that
keeps it from taking calls that are meant for another cluster, so give no two clusters the same one.

A cluster founded by 'tern init' takes its own name, and those that you add. One that 'tern up'
or an earlier version founded takes any, until 'tern instance restrict'.

A NAME is an instance's ID, in whichever project, or else projects/PROJECT/instances/ID.`,
		Example: "  tern instance list\n  tern instance add fleet",
	}
	list := &cobra.Command{Use: "list", Short: "List the names", Example: "  tern instance list --json"}
	changing := func(use, short, example string, change func(names []string) tern.InstancesChange) *cobra.Command {
		cmd := &cobra.Command{Use: use, Short: short, Example: "  tern instance " + example}
		return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, names []string) error {
			if err := c.ChangeInstances(ctx, change(names)); err != nil {
				return err
			}
			return listInstances(ctx, c, out, nil)
		})
	}
	return parentCommand(cmd, a.clientCommand(list, listInstances),
		changing("add NAME...", "Take calls under more names", "add fleet projects/acme/instances/trips",
			func(names []string) tern.InstancesChange { return tern.InstancesChange{Add: names} }),
		changing("remove NAME...", "Take names off the list; their tables stay", "remove fleet",
			func(names []string) tern.InstancesChange { return tern.InstancesChange{Remove: names} }),
		changing("restrict", "Take calls only under the listed names", "restrict",
			func([]string) tern.InstancesChange { return tern.InstancesChange{Any: new(false)} }),
		changing("open", "Take calls under any name", "open",
			func([]string) tern.InstancesChange { return tern.InstancesChange{Any: new(true)} }))
}

// instanceList is the JSON form of a cluster's instance names.
type instanceList struct {
	Own string `json:"own"`
	tern.Instances
	// Refused are the instances that have tables, and whose calls are not taken.
	Refused []string `json:"refused"`
}

func listInstances(ctx context.Context, c *tern.Client, out *output, _ []string) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	tables, err := c.ListTables(ctx)
	if err != nil {
		return err
	}
	list := instanceList{Own: status.Instance, Instances: status.Instances, Refused: []string{}}
	list.Names = orEmpty(list.Names)
	for _, t := range tables {
		if t.Instance != "" && !list.Takes(schema.Instance(t.Instance), list.Own) && !slices.Contains(list.Refused, t.Instance) {
			list.Refused = append(list.Refused, t.Instance)
		}
	}
	out.either(list, func() {
		out.instances(status, true)
		for _, instance := range list.Refused {
			out.printf("%s has tables, and its calls are refused: 'tern instance add' lets them in.\n", instance)
		}
	})
	return nil
}

// instances says which names are taken. If not all is wanted, it says only that any is.
func (o *output) instances(s *tern.Status, all bool) {
	if s.Instances.Any {
		o.printf("Bigtable calls are taken under any instance name, until 'tern instance restrict'.\n")
	}
	if !all {
		return
	}
	o.printf("The cluster's own Bigtable instance is %s.\n", s.Instance)
	if len(s.Instances.Names) > 0 {
		o.printf("Added instance names: %s\n", strings.Join(s.Instances.Names, " "))
	}
}
