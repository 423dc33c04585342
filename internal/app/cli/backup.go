package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

func (a *app) backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Take and restore backups, and copy them out and in",
		Long: `A backup is a table as it once was, with every write acknowledged before it began.
It shares the table's files, so neither taking nor restoring it copies any data.
To outlive the cluster it must be copied out.`,
		Example: "  tern backup create readings monday --keep 30d\n  tern backup restore monday readings-again",
	}
	return parentCommand(cmd, a.listBackupsCommand(), a.keepBackupCommand(), a.restoreCommand(), a.deleteBackupCommand(),
		a.copyOutCommand(), a.copyInCommand(), a.verifyCommand(),
		a.newBackupCommand((*tern.Client).CreateBackup, &cobra.Command{
			Use: "create TABLE BACKUP", Short: "Take a backup of a table", Example: "  tern backup create readings monday --keep 30d",
		}),
		a.newBackupCommand((*tern.Client).CopyBackup, &cobra.Command{
			Use: "copy BACKUP COPY", Short: "Copy a backup within the cluster", Example: "  tern backup copy monday january",
		}))
}

// parseKeep returns the time that is so long from now, or the zero time for "forever".
func parseKeep(text string) (time.Time, error) {
	if text == "forever" {
		return time.Time{}, nil
	}
	if age := parseAge(text); age > 0 {
		return time.Now().Add(age), nil
	}
	return time.Time{}, fmt.Errorf("cannot keep a backup for '%s': write it like 30d, 12h or forever", text)
}

func expiry(at time.Time) string {
	if at.IsZero() {
		return "never expires"
	}
	return "expires at " + at.Format(time.RFC3339)
}

func (a *app) newBackupCommand(
	create func(c *tern.Client, ctx context.Context, backup, source string, expires time.Time) (tern.Backup, error), cmd *cobra.Command,
) *cobra.Command {
	keep := cmd.Flags().String("keep", "forever", "delete it after this `TIME`, such as 30d or 12h")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		expires, err := parseKeep(*keep)
		return func(ctx context.Context, c *tern.Client, out *output) error {
			b, err := create(c, ctx, args[1], args[0], expires)
			if err == nil {
				out.either(b, func() {
					out.printf("Made backup %s: %s in %s. It %s.\n", b.Name, size(b.Bytes), count(int(b.Tablets), "tablet"), expiry(b.Expires))
				})
			}
			return err
		}, err
	})
}

func (a *app) listBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the backups", Example: "  tern backup list --json"}
	return a.clientCommand(cmd, listBackups)
}

func listBackups(ctx context.Context, c *tern.Client, out *output, _ []string) error {
	backups, err := c.ListBackups(ctx)
	if err != nil {
		return err
	}
	out.either(backups, func() {
		if len(backups) == 0 {
			out.printf("There are no backups: take one with 'tern backup create'.\n")
			return
		}
		out.table("BACKUP\tTABLE\tTAKEN\tEXPIRES\tSIZE", len(backups), func(i int) string {
			b, expires := backups[i], "never"
			if !b.Expires.IsZero() {
				expires = b.Expires.Format(time.RFC3339)
			}
			return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", b.Name, b.Table, b.Started.Format(time.RFC3339), expires, size(b.Bytes))
		})
	})
	return nil
}

func (a *app) keepBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keep BACKUP TIME",
		Short:   "Say for how long from now a backup is to be kept",
		Example: "  tern backup keep monday 90d\n  tern backup keep monday forever",
	}
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		expires, err := parseKeep(args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return out.done(c.ExpireBackup(ctx, args[0], expires), "Backup %s now %s.", args[0], expiry(expires))
		}, err
	})
}

func addRestoreOptions(cmd *cobra.Command) *tern.RestoreOptions {
	options := new(tern.RestoreOptions)
	cmd.Flags().BoolVar(&options.KeepRules, "keep-rules", false, "keep the expiry rules, by which cells that are now too old expire at once")
	return options
}

func (a *app) restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore BACKUP TABLE",
		Short: "Make a new table out of a backup",
		Long: `Make a new table out of a backup. Its families have no expiry rules, so that it shows all
that the backup holds: give them some with 'tern table alter', or restore with --keep-rules.`,
		Example: "  tern backup restore monday readings-again",
	}
	options := addRestoreOptions(cmd)
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		rules := map[bool]string{true: "its", false: "no"}[options.KeepRules]
		backup, err := c.DescribeBackup(ctx, args[0])
		if err == nil {
			err = c.RestoreTable(ctx, args[1], args[0], *options)
		}
		if err != nil {
			return err
		}
		later, err := dropsToUndo(ctx, c, backup.Table, backup.Started)
		if err == nil {
			out.either(struct {
				OK bool `json:"ok"`
				undone
			}{true, later}, func() {
				out.printf("Restored table %s, with %s expiry rules.\n", args[1], rules)
				later.print(out, args[1])
			})
		}
		return err
	})
}

func (a *app) deleteBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete BACKUP", Short: "Delete a backup", Example: "  tern backup delete monday"}
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		return out.done(c.DeleteBackup(ctx, args[0]), "Deleted backup %s.", args[0])
	})
}
