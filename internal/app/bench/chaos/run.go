package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/faults"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/app/bench/chaos/traffic"
	"github.com/terntables/tern/internal/app/bench/chaos/verdict"
	"github.com/terntables/tern/internal/app/local"
)

const (
	serviceLimit = 60 * time.Second  // From the end of the faults until all serves: the hard limit on recovery.
	repairLimit  = 120 * time.Second // For `tern check` to pass after that.
	collectLimit = 30 * time.Second  // For damaged files that nothing needs to go: thirty rounds of collection.
	recordName   = "history.jsonl"
)

// trial is one run.
type trial struct {
	options
	report   *report
	progress *log.Logger
	record   *history.History
	nodes    *faults.Nodes // Nil if the cluster is not ours.
	clients  *traffic.Traffic
}

// run fills in the report. An error means that the run could not be completed.
func run(ctx context.Context, o options, r *report, progress io.Writer) (err error) {
	if r.Folder, err = os.MkdirTemp("", "tern-chaos-"); err != nil {
		return err
	}
	t := &trial{options: o, report: r, progress: log.New(progress, "", 0), record: &history.History{Began: time.Now()}}
	t.progress.Printf("seed %d, faults %v, folder %s", o.seed, o.kinds, r.Folder)
	if o.seeds == nil {
		if err := t.startCluster(ctx); err != nil {
			return err
		}
	}
	err = t.exercise(ctx)
	if t.nodes != nil {
		for _, failure := range t.nodes.Stop() {
			r.add(verdict.Violation{Kind: verdict.NodeFailed, What: failure})
		}
	}
	t.tell("checking the record")
	r.tally(t.record)
	r.add(verdict.Check(t.record)...)
	if err == nil && r.Violations == 0 && !o.keep {
		folder := r.Folder
		r.Folder = ""
		return os.RemoveAll(folder)
	}
	f, createErr := os.Create(filepath.Join(r.Folder, recordName))
	if createErr != nil {
		return errors.Join(err, createErr)
	}
	return errors.Join(err, t.record.Save(f), f.Close())
}

// startCluster starts one so cramped that it flushes, compacts, rolls logs and collects files all the time.
func (t *trial) startCluster(ctx context.Context) error {
	cluster, err := local.Start(ctx, local.Options{
		Dir:     filepath.Join(t.report.Folder, "cluster"),
		Masters: t.masters, Servers: t.servers, Stores: t.stores, Secure: t.secure, Bucket: t.bucket,
		MasterArgs: []string{"--lease", faults.Lease.String(), "--collect-every", "1s"},
		ServerArgs: []string{"--lease", faults.Lease.String(), "--buffer-bytes", "4MiB", "--log-bytes", "4MiB", "--cache-bytes", "8MiB"},
	})
	if err != nil {
		return err
	}
	t.use(&cluster.Manifest)
	t.nodes = faults.NewNodes(cluster)
	t.credentials, err = cluster.Credentials()
	return err
}

func (t *trial) tell(what string) {
	now := t.record.Now()
	t.record.AddEvent(history.Event{At: now, What: what})
	t.progress.Printf("%8.3f %s", now.Seconds(), what)
}

// exercise does all that needs the cluster.
func (t *trial) exercise(ctx context.Context) (err error) {
	connect := func(ctx context.Context) (*tern.Client, error) { return t.credentials.Connect(ctx, t.seeds...) }
	o := traffic.Options{Crowd: traffic.FullCrowd, Connect: connect, Bigtable: t.bigtable, Credentials: t.credentials, Seed: t.seed, Rate: t.rate}
	t.clients, err = traffic.Open(ctx, o, t.record)
	if err != nil {
		return err
	}
	defer t.clients.Close()
	schedule := &faults.Schedule{Seed: t.seed, Kinds: t.kinds, Nodes: t.nodes, Admin: t.clients.Admin(), Place: t.clients.SomePlace, Tell: t.tell}
	defer schedule.Attend(ctx)()
	if err := t.storm(ctx, schedule); err != nil {
		return err
	}
	t.require(ctx, verdict.Unreadable, t.clients.ReadBack(ctx, false, serviceLimit))
	t.tell("waiting for tern check to pass")
	repair, cancel := context.WithTimeout(ctx, repairLimit)
	defer cancel()
	complaint := faults.AwaitRepair(repair, t.clients.Admin())
	t.require(ctx, verdict.CheckFailed, complaint)
	if complaint == nil && t.nodes != nil {
		collection, cancel := context.WithTimeout(ctx, collectLimit)
		defer cancel()
		t.require(ctx, verdict.CopiesDiffer, t.nodes.AwaitSameCopies(collection))
	}
	t.require(ctx, verdict.Unreadable, t.clients.ReadBack(ctx, true, serviceLimit)) // Repair must not have changed an answer.
	return ctx.Err()
}

// storm sends traffic through the faults, and on until the cluster is back.
func (t *trial) storm(ctx context.Context, schedule *faults.Schedule) (err error) {
	sending, stopSending := context.WithCancel(ctx)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		t.clients.Run(sending)
	}()
	defer func() {
		stopSending()
		<-sent
		t.report.LongestOutage = t.clients.LongestOutage().Seconds()
	}()

	t.tell("the faults begin")
	striking, stopStriking := context.WithTimeout(ctx, time.Duration(t.seconds*float64(time.Second)))
	defer stopStriking()
	if t.report.Faults, err = schedule.Run(striking); err != nil {
		return err
	}

	t.tell("the faults have ended")
	ended := time.Now()
	healing, cancel := context.WithTimeout(ctx, serviceLimit)
	defer cancel()
	late := t.clients.AwaitService(healing)
	if late == nil && t.nodes != nil {
		late = t.nodes.AwaitHealth(healing)
	}
	t.report.BackAfter = time.Since(ended).Seconds()
	t.require(ctx, verdict.NotBack, late)
	return ctx.Err()
}

// require makes a violation of an error, unless the user has interrupted the run.
func (t *trial) require(ctx context.Context, kind verdict.Kind, err error) {
	if err != nil && ctx.Err() == nil {
		t.tell(fmt.Sprintf("VIOLATION %s: %v", kind, err))
		t.report.add(verdict.Violation{Kind: kind, What: err.Error()})
	}
}
