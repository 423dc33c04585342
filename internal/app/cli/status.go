package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
)

// fewNotes keeps a status short when many nodes say the same.
const fewNotes = 5

func (a *app) statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Say whether anything needs a person, and what to do",
		Example: "  tern status\n  tern status --all\n  tern status --masters 10.0.0.1:7001 --json",
	}
	all := cmd.Flags().Bool("all", false, "list every node and every note")
	return a.clientCommand(cmd, func(ctx context.Context, c *tern.Client, out *output, _ []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		status.Servers, status.Stores, status.Notes = orEmpty(status.Servers), orEmpty(status.Stores), orEmpty(status.Notes)
		status.Needs, status.Instances.Names = orEmpty(status.Needs), orEmpty(status.Instances.Names)
		out.either(status, func() { out.status(status, *all) })
		return nil
	})
}

func (o *output) status(s *tern.Status, all bool) {
	switch {
	case len(s.Needs) > 0:
		o.printf("NEEDS A PERSON:\n")
		o.notes(s.Needs, all)
	case s.Unserved > 0:
		o.printf("NOT ALL IS SERVED. Requests for some keys wait: if that lasts, tern check says why.\n")
	default:
		o.printf("Nothing needs a person.\n")
	}
	if rest := slices.DeleteFunc(slices.Clone(s.Notes), func(note string) bool { return slices.Contains(s.Needs, note) }); len(rest) > 0 {
		o.printf("Under way:\n")
		o.notes(rest, all)
	}
	o.printf("\n")
	o.totals(s)
	o.instances(s, all)
	if all {
		o.printf("\n")
		o.nodes(s)
	}
}

func (o *output) notes(notes []string, all bool) {
	for i, note := range notes {
		if i == fewNotes && !all {
			o.printf("  and %d more, which --all shows\n", len(notes)-i)
			break
		}
		o.printf("  - %s\n", note)
	}
}

func (o *output) totals(s *tern.Status) {
	served := "all served"
	if s.Unserved > 0 {
		served = fmt.Sprintf("%d NOT SERVED", s.Unserved)
	}
	o.printf("%s leads. %s, %s, %s.\n", s.Leader, count(s.Tables, "table"), count(s.Tablets, "tablet"), served)
	var writes, reads float64
	for _, v := range s.Servers {
		writes, reads = writes+v.WritesPerS, reads+v.ReadsPerS
	}
	o.printf("%s: %s and %s a second.\n", count(len(s.Servers), "server"), count(int(writes), "write"), count(int(reads), "read"))
	var up int
	var used, free int64
	for _, v := range s.Stores {
		if used, free = used+v.UsedBytes, free+v.FreeBytes; v.Up {
			up++
		}
	}
	o.printf("%d of %s running: %s used, %s free.\n", up, count(len(s.Stores), "storage node"), size(used), size(free))
	if s.Bucket != "" {
		o.bucket(s)
	}
	for _, stream := range s.Streams {
		if stream.Broken == "" { // Otherwise it has a note.
			o.printf("The change stream of %s is %.1f s behind, and keeps %s.\n", stream.Table, stream.AgeS, formatAge(time.Duration(stream.KeepS)*time.Second))
		}
	}
	for i := range s.Replicas {
		o.replica(&s.Replicas[i])
	}
}

func (o *output) bucket(s *tern.Status) {
	var stored, inBucket, due int64
	for _, v := range s.Servers {
		stored += v.StoredBytes
		inBucket += v.BucketBytes
		due += v.TieringBytes
	}
	o.printf("Sorted files: %s on the storage nodes, and %s in %s.\n", size(stored-inBucket), size(inBucket), s.Bucket)
	if c := s.Collection; c.HeldBytes > 0 {
		o.printf("Since all masters were rebooted or upgraded, %s of garbage stays in the bucket for %s more of running.\n"+
			"If no clone of these machines will ever need it, tern confirm-recovery --claim-bucket deletes it now.\n",
			size(c.HeldBytes), count(int(c.HeldFor/time.Hour)+1, "hour"))
	}
	if due > 0 {
		o.printf("Tables that are tiered by age have %s to move.\n", size(due))
	}
}

func (o *output) nodes(s *tern.Status) {
	o.table("MASTER\tADDRESS\tSTATE", len(s.Masters), func(i int) string {
		if v := s.Masters[i]; v.Up {
			return v.Name + "\t" + v.Addr + "\tup"
		}
		return s.Masters[i].Name + "\t-\tDOWN"
	})
	o.printf("\n")
	o.table("SERVER\tADDRESS\tTABLETS\tWRITES/S\tREADS/S\tSTORED\tBUFFERED\tLOG\tTO MERGE", len(s.Servers), func(i int) string {
		v := s.Servers[i]
		return fmt.Sprintf("%s\t%s\t%d\t%.0f\t%.0f\t%s\t%s\t%s\t%s", v.Name, v.Addr, v.Tablets, v.WritesPerS, v.ReadsPerS,
			size(v.StoredBytes), size(v.BufferBytes), size(v.LogBytes), size(v.DebtBytes))
	})
	o.printf("\n")
	o.table("STORE\tADDRESS\tDOMAIN\tSTATE\tUSED\tFREE", len(s.Stores), func(i int) string {
		v := s.Stores[i]
		state := v.State
		if state != "up" {
			state = strings.ToUpper(state)
		}
		if v.Unconfirmed {
			state += ", UNCONFIRMED"
		}
		if !v.Up {
			return fmt.Sprintf("%s\t%s\t%s\t%s\t-\t-", v.Name, v.Addr, v.Domain, state)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s", v.Name, v.Addr, v.Domain, state, size(v.UsedBytes), size(v.FreeBytes))
	})
}
