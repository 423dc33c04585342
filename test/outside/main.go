// Outside checks Tern's promises at full load, knowing only what its documents say. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type options struct {
	seed                           uint64
	length                         time.Duration
	rate, devices, turn            int
	age                            time.Duration
	program, dir, cpus             string // Of a cluster on this machine.
	serverFlags                    string
	masters, gateways, ca, tokenAt string // Of a cluster elsewhere.
	faults                         string
	calm                           bool
}

// A check is one run.
type check struct {
	options
	clients
	verdict verdict
	waits   waits
	ledger  *ledger
	tables  atomic.Int64 // How many of the fleet's tables have been made,
	thinned atomic.Int64 // and how many of those may have lost rows to thin.
	round   atomic.Int64 // The newest reading that has been sent.
	retired struct {
		sync.Mutex
		rows []*history
	}
}

// All times in the record count from origin, on this process's monotonic clock. None is zero.
var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "decides the data, the faults and the tables' names")
	flag.DurationVar(&o.length, "for", 30*time.Minute, "how long the load lasts; SIGUSR1 ends it sooner")
	flag.IntVar(&o.rate, "rate", 2_000_000, "readings a second")
	flag.IntVar(&o.devices, "devices", 20_000, "a multiple of 1,000")
	flag.IntVar(&o.turn, "turn", 6000, "readings of each device in one table")
	flag.DurationVar(&o.age, "age", 0, "give the fleet's tables this age limit, so that they have time windows; at least a day")
	flag.StringVar(&o.program, "tern", "", "start a cluster with this `program`, and strike it")
	flag.StringVar(&o.dir, "dir", "", "a new `folder` for that cluster")
	flag.StringVar(&o.cpus, "cpus", "", "the cores for that cluster, as taskset takes them")
	flag.StringVar(&o.serverFlags, "server-flags", "", "more `flags` for that cluster's servers, such as --buffer-bytes=24MiB")
	flag.BoolVar(&o.calm, "calm", false, "spare that cluster, to find the rate that it carries")
	flag.StringVar(&o.masters, "masters", "", "use the cluster at these `addresses`, which somebody else strikes")
	flag.StringVar(&o.gateways, "bigtable", "", "that cluster's Bigtable `addresses`")
	flag.StringVar(&o.ca, "ca", "", "that cluster's ca.crt `file`, if it has TLS")
	flag.StringVar(&o.tokenAt, "token-file", "", "a `file` with an admin's token")
	flag.StringVar(&o.faults, "faults", "faults.txt", "the `file` that lists the faults")
	flag.Parse()
	log.SetOutput(os.Stdout)
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)

	status, err := run(o)
	if err != nil {
		log.Print("NO VERDICT: ", err)
		status = 3
	}
	os.Exit(status)
}

func run(o options) (status int, err error) {
	if (o.program == "") == (o.masters == "") || o.devices < batchRows || o.devices%batchRows != 0 || o.turn < day || o.rate < batchRows {
		return 0, fmt.Errorf("give -tern or -masters, -devices and -rate in thousands, and a -turn of at least %d", day)
	}
	if o.age != 0 {
		if o.age < 24*time.Hour {
			return 0, errors.New("give an -age of a day or more, since no reading may expire")
		}
		firstMs = origin.UnixMilli()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	c := &check{options: o}
	c.ledger = newLedger(o.seed, o.devices, int(o.length.Seconds()+10)*o.rate/o.devices+2*o.turn)
	var local *cluster
	if o.program != "" {
		if local, err = startCluster(ctx, c); err != nil {
			return 0, err
		}
		defer local.close()
	}
	if err := errors.Join(c.connect(ctx), ctx.Err()); err != nil {
		return 0, err
	}
	if !c.createContested(ctx) || !c.createNext(ctx) {
		return 0, errors.New("the tables could not be made")
	}
	rates := c.load(ctx, local)
	if local != nil {
		local.killAll(ctx)
	}
	log.Print("the load has ended; reading everything back")
	c.auditFleet(ctx)
	c.auditContested(ctx)
	c.awaitSound(ctx)
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	return c.report(rates)
}

// load runs all the traffic, and returns the readings that were acknowledged in each second.
// Calls are made under ctx, so that the end of the load cuts none of them short.
func (c *check) load(ctx context.Context, local *cluster) (rates []int64) {
	running, stop := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stop()
	running, cancel := context.WithTimeout(running, c.length)
	defer cancel()
	jobs := []func(ctx, running context.Context){c.write, c.watch, c.contest, c.probe, c.makeTables, c.retireTables, c.backUp, c.reuseName, c.reshape}
	if local != nil && !c.calm {
		jobs = append(jobs, local.strike)
	}
	var all sync.WaitGroup
	for _, job := range jobs {
		all.Go(func() { job(ctx, running) })
	}
	log.Print("the load begins")
	var before int64
	for tick := time.Tick(time.Second); running.Err() == nil; {
		<-tick
		total := c.verdict.counted(readingsAcked)
		rates, before = append(rates, total-before), total
		if n := len(rates); n%10 == 0 {
			log.Printf("%4d s: %8d readings a second, %d violations", n, mean(rates[n-10:]), c.verdict.violations())
		}
	}
	all.Wait()
	return rates
}

// rest waits, and reports whether ctx is still alive.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// pace starts call(0), call(1) and so on at a rate, with no more than limit under way.
// It makes up for at most a second of lost time.
func pace(running context.Context, perSecond float64, limit int, call func(i int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	places := make(chan struct{}, limit)
	for i, due := 0, now(); running.Err() == nil; i++ {
		due = max(due, now()-time.Second) + time.Duration(float64(time.Second)/perSecond)
		time.Sleep(due - now())
		places <- struct{}{}
		calls.Go(func() {
			call(i)
			<-places
		})
	}
}

// share has some workers do the jobs from 0 up to n.
func share(workers, n int, job func(i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				job(i)
			}
		})
	}
	all.Wait()
}

func list(s string) []string { return strings.Split(s, ",") }
