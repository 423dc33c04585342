package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/rpc/certs"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs MACHINE...",
		Short: "Make a cluster's authority, and a certificate for each machine",
		Long: `Make a folder for each machine, to be copied there and given to its nodes as --certs.
A MACHINE is all the names and IP addresses by which it is reached, with commas between.

The first run makes the authority. Later runs on the same --dir add machines, or renew
their certificates, with the names that they had. Running nodes take those up. Clients need ` + certs.AuthorityFile + `.
Keep ` + certs.AuthorityKeyFile + ` off the cluster: whoever has it, or a machine's folder, can do anything.`,
		Example: "  tern certs 10.0.0.1 10.0.0.2 10.0.0.3\n  tern certs --dir /secrets/tern db4.example.com,10.0.0.4",
		Args:    asInUse,
	}
	dir := cmd.Flags().String("dir", "tern-certs", "the authority's `FOLDER`, in which those of the machines are made")
	days := cmd.Flags().Uint16("days", certs.DefaultDays, "how long the machines' certificates last")
	only := cmd.Flags().Bool("only", false, "leave out the names that a machine's earlier certificate had beside those given")
	cmd.RunE = func(cmd *cobra.Command, machines []string) error {
		if *days == 0 {
			return errors.New("--days must be at least 1")
		}
		_, absent := os.Stat(filepath.Join(*dir, certs.AuthorityFile))
		for i, machine := range machines {
			hosts := strings.Split(machine, ",")
			if !*only {
				hosts = append(hosts, certs.EarlierHosts(*dir, hosts)...)
			}
			made, err := certs.Issue(*dir, hosts, int(*days))
			if err != nil {
				return err
			}
			if i == 0 && absent != nil {
				whole, _ := filepath.Abs(*dir)
				_, _ = fmt.Fprintf(cmd.OutOrStdout(), "Made a new authority in %s. A cluster that has another will refuse these certificates:\n"+
					"to renew one or to add a machine, give --dir the folder with that cluster's %s.\n", whole, certs.AuthorityKeyFile)
			}
			_, _ = fmt.Fprintf(cmd.OutOrStdout(), "%s is for %s, for %s\n", made, strings.Join(hosts, ","), count(int(*days), "day"))
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s is for clients\n", filepath.Join(*dir, certs.AuthorityFile))
		return err
	}
	return cmd
}

func (a *app) tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke clients' tokens",
		Long: `Create, list and revoke the tokens that clients present to a cluster that runs with --certs.
This takes a token with admin rights on '*'. Make the first with a machine's --certs instead.`,
		Example: "  tern token create ops --admin '*' --certs /etc/tern/certs --masters 10.0.0.1:7001",
	}
	return parentCommand(cmd, a.createTokenCommand(), a.listTokensCommand(), a.revokeTokenCommand())
}

func (a *app) createTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Make a token, and print it this once",
		Long: `Make a token and print it. The cluster keeps only its hash, so it cannot be shown again.
The tables need not exist yet. '*' is every table; admin rights on it also run the cluster.`,
		Example: "  tern token create ingest --write readings --out ingest.token\n  tern token create dashboards --read readings,alarms\n" +
			"  tern token create prometheus --monitor",
	}
	var g tern.Grants
	cmd.Flags().StringSliceVar(&g.Read, "read", nil, "`TABLES` that it may read")
	cmd.Flags().StringSliceVar(&g.Write, "write", nil, "`TABLES` that it may write")
	cmd.Flags().StringSliceVar(&g.Follow, "follow", nil, "`TABLES` that it may read, and follow from a second site")
	cmd.Flags().StringSliceVar(&g.Admin, "admin", nil, "`TABLES` that it may read, write, create, alter and drop")
	cmd.Flags().BoolVar(&g.Monitor, "monitor", false, "let it see metrics and the cluster's status")
	cmd.Flags().BoolVar(&g.Background, "background", false, "make its bearers' reads and writes yield to all others")
	cmd.Flags().Int64Var(&g.RowsPerSecond, "rows-per-second", 0, "slow its bearers to `N` rows read or written a second, in all; 0 is no limit")
	cmd.Flags().Var(limitFlag{sizeFlag{&g.BytesPerSecond}}, "bytes-per-second", "slow them to this `SIZE` a second, such as 10MiB; 0 is no limit")
	cmd.MarkFlagsOneRequired("read", "write", "follow", "admin", "monitor")
	file := cmd.Flags().String("out", "", "put it in this `FILE`, which only you can read, and which stays as it is if no token is made")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		if *file != "" {
			return out.done(createTokenIn(ctx, c, args[0], g, *file), "Put the token %s in %s.", args[0], *file)
		}
		keepPrivate(cmd.OutOrStdout())
		secret, err := c.CreateToken(ctx, args[0], g)
		if err == nil {
			out.either(map[string]string{"name": args[0], "token": secret}, func() { out.printf("%s\n", secret) })
		}
		return err
	})
}

func createTokenIn(ctx context.Context, c *tern.Client, name string, g tern.Grants, path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() { // It would be replaced, and not written to.
		return fmt.Errorf("%s is not a plain file: name another, or leave out --out to print the token", path)
	}
	secret, err := c.CreateToken(ctx, name, g)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(path, []byte(secret+"\n"), 0o600); err != nil { // Nobody has the token, so its name can be used again.
		if failure := c.RevokeToken(ctx, name); failure != nil {
			return fmt.Errorf("%w. Revoke the token %s before you try again (%w)", err, name, failure)
		}
		return err
	}
	return nil
}

// keepPrivate takes others' rights off an empty file, as a shell makes for the standard output. One with content may be a log.
func keepPrivate(out io.Writer) {
	if f, ok := out.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
			_ = f.Chmod(info.Mode().Perm() &^ 0o077) // It may be another user's, who has then chosen its rights.
		}
	}
}

func (a *app) listTokensCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens and their rights", Example: "  tern token list --json"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		tokens, err := c.ListTokens(ctx)
		if err != nil {
			return err
		}
		list := func(tables []string) string { return cmp.Or(strings.Join(tables, ","), "-") }
		limit := func(n int64) string {
			if n == 0 {
				return "-"
			}
			return fmt.Sprint(n)
		}
		out.either(tokens, func() {
			out.table("NAME\tREAD\tWRITE\tADMIN\tMONITOR\tCREATED\tROWS/S\tBYTES/S\tBACKGROUND\tFOLLOW", len(tokens), func(i int) string {
				t := tokens[i]
				return fmt.Sprintf("%s\t%s\t%s\t%s\t%t\t%s\t%s\t%s\t%t\t%s",
					t.Name, list(t.Read), list(t.Write), list(t.Admin), t.Monitor, t.Created.UTC().Format(time.RFC3339),
					limit(t.RowsPerSecond), limit(t.BytesPerSecond), t.Background, list(t.Follow))
			})
		})
		return nil
	})
}

func (a *app) revokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "Make a token stop working, within two seconds", Example: "  tern token revoke ingest"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.RevokeToken(ctx, args[0]), "Revoked %s.", args[0])
	})
}
