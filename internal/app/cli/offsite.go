package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/node/bootstrap"
)

func (a *app) offsiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "offsite",
		Short: "Keep a continuous copy in a distant bucket, and go back in time",
		Long: `The servers ship their files and logs to a bucket, where a new point is complete every 30 s.
If the site is lost, 'tern init --from' founds a cluster that serves the newest point.`,
		Example: "  tern offsite start s3://far/tern\n  tern offsite status",
	}
	return parentCommand(cmd, a.startOffsiteCommand(), a.restoreOffsiteCommand(),
		a.clientCommand(&cobra.Command{Use: "status", Short: "Show the copy's age and URL", Example: "  tern offsite status --json"}, showOffsite),
		a.clientCommand(&cobra.Command{
			Use: "sync", Short: "Wait until the copy has all that has been written so far", Example: "  tern offsite sync --timeout 1h",
			Long: `Wait for a new point, and have the servers read back all that it needs. That downloads as much as the tables hold.
To know only that a point has been taken, see 'tern offsite status'.`,
		}, syncOffsite),
		a.clientCommand(&cobra.Command{Use: "stop", Short: "Stop adding to the copy, and delete nothing", Example: "  tern offsite stop"},
			func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
				return out.done(c.StopOffsite(ctx), "Stopped the off-site copy. 'tern offsite start' with the same URL resumes it.")
			}),
		a.releaseOffsiteCommand(), a.unpinOffsiteCommand())
}

const forcePinUsage = "delete a pin from Tern 0.1.0, though a copy that its cluster has left may need it"

func (a *app) releaseOffsiteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "release", Short: "Give up the copy that this cluster was founded from, unless it is needed", Example: "  tern offsite release"}
	force := cmd.Flags().Bool("force", false, forcePinUsage)
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		release := c.ReleaseOffsite
		if *force {
			release = c.ForceReleaseOffsite
		}
		return out.done(release(ctx), "This cluster no longer needs the copy that it was founded from.")
	})
}

func (a *app) unpinOffsiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unpin PIN",
		Short: "Delete the pin of a cluster that was founded from this copy, and is gone",
		Long: `Delete a pin that 'tern offsite status' lists, so that its point can be collected.
If the cluster that made it still runs, that loses whatever it has yet to fetch.
It is refused while a point in the copy of that cluster needs the pin.`,
		Example: "  tern offsite unpin pins/4DJQ7ZP2LRM6XWCVTN3BHKA5YE-K2M7QX4A-at-1799398800000000-c",
	}
	force := cmd.Flags().Bool("force", false, forcePinUsage)
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, args []string) error {
		unpin := c.UnpinOffsite
		if *force {
			unpin = c.ForceUnpinOffsite
		}
		return out.done(unpin(ctx, args[0]), "Deleted %s.", args[0])
	})
}

func (a *app) startOffsiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start URL",
		Short: "Begin a copy, or resume it or change its settings",
		Long: `Keep a copy of the cluster in a new folder under s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX.
Masters and table servers take the keys from where the AWS tools do.
Given the URL of the present copy, it resumes that. Settings that are not given stay as they are.`,
		Example: "  tern offsite start s3://far/tern\n  tern offsite start s3://far/tern --every 5s --history 2d --daily 30",
	}
	given, flags := tern.DefaultOffsiteSettings(), cmd.Flags()
	flags.DurationVar(&given.Every, "every", given.Every, "begin a point this often")
	history := flags.String("history", formatAge(given.History), "keep every point for this `TIME`, such as 7d or 12h")
	flags.IntVar(&given.Daily, "daily", 0, "also keep one point a day for so many `DAYS`")
	rate := flags.String("rate", "unlimited", "let each server upload sorted files at this `SIZE` a second, such as 20MB")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		if given.History = parseAge(*history); given.History <= 0 {
			return nil, fmt.Errorf("cannot keep points for '%s': write it like 7d or 12h", *history)
		}
		if *rate != "unlimited" {
			if err := (sizeFlag{&given.BytesPerS}).Set(*rate); err != nil {
				return nil, fmt.Errorf("--rate: %w", err)
			}
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			status, err := c.ChangeOffsite(ctx, args[0], tern.OffsiteChange{
				Every: ifGiven(cmd, "every", &given.Every), History: ifGiven(cmd, "history", &given.History),
				Daily: ifGiven(cmd, "daily", &given.Daily), BytesPerS: ifGiven(cmd, "rate", &given.BytesPerS),
			})
			if err == nil {
				out.either(status, func() {
					out.printf("Copying to %s\nKeep that URL away from this site: 'tern init --from' takes it.\n", status.URL)
					if status.AgeS == nil {
						out.printf("The copy protects nothing until its first point, which 'tern offsite sync' waits for.\n")
					}
				})
			}
			return err
		}, nil
	})
}

func pointTime(micros int64) string { return formatTimestamp(tern.Timestamp(micros)) }

func syncOffsite(ctx context.Context, c *tern.Client, out *output, _ []string) error {
	point, err := c.SyncOffsite(ctx)
	if err == nil {
		out.either(point, func() {
			out.printf("The copy has every write that was acknowledged before %s.\n", pointTime(point.Began))
		})
	}
	return err
}

func showOffsite(ctx context.Context, c *tern.Client, out *output, _ []string) error {
	s, err := c.OffsiteStatus(ctx)
	if err != nil {
		return err
	}
	out.either(s, func() {
		showCopy(out, s)
		if r := s.Restore; r != nil {
			out.printf("Founded   from %s, as of %s\n", r.From, pointTime(r.Point.Began))
			switch {
			case r.Problem != "":
				out.printf("          the restore is held up: %s\n", r.Problem)
			case !r.Serving:
				out.printf("          some tablets are not served yet\n")
			case r.Released:
				out.printf("          that copy is no longer needed\n")
			default:
				out.printf("          keep that copy until 'tern offsite release' succeeds\n")
			}
		}
		for _, url := range s.Needs {
			out.printf("Needs     %s: keep that folder\n", url)
		}
		if s.UnfetchedBytes > 0 {
			out.printf("To fetch  %s\n", size(s.UnfetchedBytes))
		}
	})
	return nil
}

func showCopy(out *output, s *tern.OffsiteStatus) {
	if s.URL == "" {
		out.printf("This cluster has no off-site copy: begin one with 'tern offsite start URL'.\n")
		return
	}
	out.printf("Copy      %s\n", s.URL)
	if s.Running {
		out.printf("Points    every %v, kept for %s, and one a day for %s\n", s.Every, formatAge(s.History), count(s.Daily, "day"))
	} else {
		out.printf("Points    stopped\n")
	}
	if s.AgeS == nil {
		out.printf("Age       no point is complete yet\n")
	} else {
		out.printf("Age       %.1f s: the newest point began at %s, and has %s\n", *s.AgeS, pointTime(s.Point.Began), count(s.Point.Tablets, "tablet"))
	}
	if s.MayBeOlder {
		out.printf("          or more, if the clocks were set back while all machines were off\n")
	}
	if s.Problem != "" {
		out.printf("Problem   %s\n", s.Problem)
	}
	for _, keys := range s.Late {
		out.printf("Late      %s\n", keys)
	}
	for _, pin := range s.Pins {
		out.printf("Pin       %s, of a cluster that was founded from this copy\n", pin)
	}
}

// parseBefore takes a time with its zone, since the wrong hour would restore the mistake too.
func parseBefore(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if t, err := time.Parse(layout, text); err == nil && t.Unix() > 0 {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("--before needs a time with its zone, such as 2027-01-08T09:00:00Z, and not '%s'", text)
}

func (a *app) restoreOffsiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore TABLE NEW",
		Short: "Make a new table of what a table was before some time",
		Long: `Make a new table from the last point that ended before a time. The old table may have been dropped since.
The new one's families have no expiry rules, so that it shows all that the point holds: give them
some with 'tern table alter', or restore with --keep-rules.`,
		Example: "  tern offsite restore readings readings-old --before 2027-01-08T09:00:00Z",
	}
	before := cmd.Flags().String("before", "", "the `TIME` of the mistake, such as 2027-01-08T09:00:00Z")
	options := addRestoreOptions(cmd)
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		when, err := parseBefore(*before)
		return func(ctx context.Context, c *tern.Client, out *output) error {
			point, err := c.RestoreOffsite(ctx, args[1], args[0], when, *options)
			if err != nil {
				return err
			}
			later, err := dropsToUndo(ctx, c, args[0], time.UnixMicro(point.Began))
			if err == nil {
				rules := map[bool]string{true: "its", false: "no"}[options.KeepRules]
				out.either(struct {
					*tern.OffsitePoint
					undone
				}{point, later}, func() {
					out.printf("Restored table %s as of %s, with %s expiry rules.\n", args[1], pointTime(point.Began), rules)
					later.print(out, args[1])
				})
			}
			return err
		}, err
	})
}

// addFromFlags adds the flags of a founding from an off-site copy, and returns a function that reads them.
func addFromFlags(cmd *cobra.Command) func() (bootstrap.From, error) {
	var from bootstrap.From
	cmd.Flags().StringVar(&from.URL, "from", "", "restore the off-site copy at this `URL`, as 'tern offsite status' showed it")
	before := cmd.Flags().String("before", "", "with --from, take the last point that ended before this `TIME`, and not the newest")
	cmd.Flags().BoolVar(&from.AdoptInstances, "adopt-instances", false, "with --from, take Bigtable calls under the old cluster's instance names")
	return func() (bootstrap.From, error) {
		if from.URL == "" && (cmd.Flags().Changed("from") || *before != "" || from.AdoptInstances) {
			return from, errors.New("a restore needs the copy's URL: give it with --from")
		}
		if !cmd.Flags().Changed("before") {
			return from, nil
		}
		when, err := parseBefore(*before)
		from.Before = when.UnixMicro()
		return from, err
	}
}

func describeRestore(r *tern.RestoreStatus, from bootstrap.From) string {
	names := strings.Join(r.Instances.Names, ", ")
	if r.Instances.Any {
		names += ", and any ordinary name"
	}
	adoption := "'tern instance add' adopts them"
	if from.AdoptInstances {
		adoption = "this one does too"
	}
	return fmt.Sprintf(`Restored %s, with every write that was acknowledged before %s.
The old cluster took Bigtable calls for %s: %s.
Keep the old copy until 'tern offsite release' succeeds. 'tern offsite start' gives this cluster its own.
`, count(r.Point.Tablets, "tablet"), pointTime(r.Point.Began), names, adoption)
}
