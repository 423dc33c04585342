package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/progress"
	"github.com/terntables/tern/internal/client/archive"
)

const aboutPlaces = `PLACE is a folder on this machine, or s3://BUCKET/PREFIX, or https://HOST/BUCKET/PREFIX.
A bucket's keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials.`

// addCopy adds the flag that all jobs on copies share. The function makes the job.
func addCopy(cmd *cobra.Command) func(where string) (*tern.Copy, error) {
	workers := cmd.Flags().Uint16("workers", archive.DefaultWorkers, "work on `N` tablets at once")
	cmd.Long += "\n\n" + aboutPlaces
	return func(where string) (*tern.Copy, error) {
		opened, err := openPlace(where)
		return &tern.Copy{Place: opened, Workers: int(*workers)}, err
	}
}

func (a *app) copyOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "copy-out BACKUP PLACE",
		Short: "Copy a backup to a folder or a bucket",
		Long: `Copy a backup to a place of its own, where it needs nothing of the cluster.
Run again, it reads through what is there, mends it, and goes on where it left off.`,
		Example: "  tern backup copy-out monday /mnt/safe/monday\n  tern backup copy-out monday s3://backups/readings/monday --workers 32",
	}
	newJob := addCopy(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		job, err := newJob(args[1])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			return runCopy(out, job, "out", "Copied backup "+args[0]+" out", func() error { return c.CopyOut(ctx, args[0], job) })
		}, err
	})
}

func (a *app) copyInCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "copy-in PLACE TABLE",
		Short: "Make a new table out of a backup that was copied out",
		Long: `Make a new table out of a copy from this cluster or any other. The table appears only when it
is whole, and as with restore it has no expiry rules. Run again, it goes on where it left off.`,
		Example: "  tern backup copy-in s3://backups/readings/monday readings --keep-rules",
	}
	newJob, options := addCopy(cmd), addRestoreOptions(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		job, err := newJob(args[0])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			if err := withBar(job, "in", func() error { return c.CopyIn(ctx, args[1], job, *options) }); err != nil {
				return err
			}
			later, err := dropsToUndo(ctx, c, job.Source, job.Started)
			if err == nil {
				out.either(struct {
					copied
					undone
				}{tallyOf(job), later}, func() {
					out.printf("Restored table %s: %s.\n", args[1], tallyOf(job))
					later.print(out, args[1])
				})
			}
			return err
		}, err
	})
}

func (a *app) verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify PLACE",
		Short:   "Check a backup that was copied out",
		Long:    "Read a copy through, and fail if it is incomplete or damaged. It needs no cluster.",
		Example: "  tern backup verify /mnt/safe/monday",
	}
	newJob := addCopy(cmd)
	return a.plainCommand(cmd, func(ctx context.Context, out *output, args []string) error {
		job, err := newJob(args[0])
		if err != nil {
			return err
		}
		return runCopy(out, job, "verify", "The copy is sound", func() error { return job.Verify(ctx) })
	})
}

// copied is how far a job on a copy has come.
type copied struct {
	Bytes   int64 `json:"bytes"`
	Cells   int64 `json:"cells"`
	Tablets int64 `json:"tablets"`
}

func tallyOf(job *tern.Copy) copied {
	return copied{job.Bytes.Load(), job.Cells.Load(), job.Tablets.Load()}
}

func (c copied) String() string { return count(int(c.Cells), "cell") + " in " + size(c.Bytes) }

func withBar(job *tern.Copy, name string, run func() error) error {
	return progress.Show(os.Stderr, name, func() (float64, string) {
		done, all := job.TabletsDone.Load(), job.Tablets.Load()
		return float64(done) / float64(max(all, 1)), fmt.Sprintf("%d of %s, %s", done, count(int(all), "tablet"), tallyOf(job))
	}, run)
}

func runCopy(out *output, job *tern.Copy, name, success string, run func() error) error {
	err := withBar(job, name, run)
	if err == nil {
		out.either(tallyOf(job), func() { out.printf("%s: %s.\n", success, tallyOf(job)) })
	}
	return err
}
