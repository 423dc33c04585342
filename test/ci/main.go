// Ci runs everything that a change must pass, from one queue. Start it through .ci/run.
//
// plan.go turns the steps into jobs, with one for each test. queue.go starts the longest
// first, as far as machine.go has cores and memory for what costs.go expects of them.
// process.go runs a job, and report.go tells how it went.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/terntables/tern/internal/base/testkit"
)

// fullTrials is the simulation's budget of random trials, whatever the machine.
const fullTrials = 2048

type options struct {
	steps     []string
	run, skip *regexp.Regexp // Of the jobs' names. Either may be nil.
	cores     []int
	memory    int // In MiB.
	trials    int
	count     int
	list      bool
	record    bool
}

// buildEarlier, with a commit, is the hidden command by which a job builds an earlier program.
const buildEarlier = "build-earlier"

func main() {
	if len(os.Args) == 3 && os.Args[1] == buildEarlier {
		if _, err := testkit.BuildEarlierProgram(os.Args[2]); err != nil && !errors.Is(err, testkit.ErrNoHistory) {
			log.Fatal(err)
		}
		return
	}
	o, err := parse(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	if err := run(o); err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func parse(args []string) (options, error) {
	o := options{cores: allowedCores()}
	flags := flag.NewFlagSet(".ci/run", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: .ci/run [FLAG...] [STEP...]\nThe steps, by default all: %s\n", strings.Join(allSteps, " "))
		flags.PrintDefaults()
	}
	flags.Func("run", "only the tests whose name, such as \"race test/e2e TestChaos\", matches this `regexp`", func(s string) (err error) {
		o.run, err = regexp.Compile(s)
		return err
	})
	flags.Func("skip", "leave out the tests whose name matches this `regexp`", func(s string) (err error) {
		o.skip, err = regexp.Compile(s)
		return err
	})
	flags.Func("cores", "use only these `cores`, such as 0-7,12", func(s string) (err error) {
		o.cores, err = parseCores(s)
		return err
	})
	gib := flags.Int("memory", 0, "plan for so many `GiB`, and not for three quarters of what is free")
	flags.IntVar(&o.trials, "trials", fullTrials, "the simulation's budget of random trials")
	flags.IntVar(&o.count, "count", 1, "run each test so many times")
	flags.BoolVar(&o.list, "list", false, "print the names of the tests, and run none")
	flags.BoolVar(&o.record, "record", false, "write what each test took to "+costsFile)
	for _ = flags.Parse(args); flags.NArg() > 0; _ = flags.Parse(flags.Args()[1:]) { // It exits on an error.
		step := flags.Arg(0)
		if !slices.Contains(allSteps, step) {
			return o, fmt.Errorf("there is no step %q, only: %s", step, strings.Join(allSteps, " "))
		}
		o.steps = append(o.steps, step)
	}
	if o.trials < 1 || o.count < 1 || *gib < 0 {
		return o, errors.New("-trials, -count and -memory must be positive")
	}
	if len(o.steps) == 0 {
		o.steps = allSteps
	}
	if o.memory = *gib << 10; o.memory == 0 {
		o.memory = availableMemory() * 3 / 4
	}
	return o, nil
}

func (o options) selects(j *job) bool {
	return slices.Contains(o.steps, j.step) && (o.run == nil || o.run.MatchString(j.name)) && (o.skip == nil || !o.skip.MatchString(j.name))
}

func run(o options) error {
	// With a handler here, tests get the default action for SIGINT even if this process inherited it as ignored.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	work, err := os.MkdirTemp("", "ci") // Short, since the path of a Unix socket inside it has a limit.
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(work) }()
	if err := os.Chmod(work, 0o755); err != nil { // Some tests run a program as another user.
		return err
	}
	jobs, all, err := plan(o, work)
	if err != nil {
		return err
	}
	if o.list {
		for _, j := range jobs {
			if j.step != prepare {
				fmt.Println(j.name)
			}
		}
		return nil
	}
	costs, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	for _, j := range jobs {
		j.expected = costs.of(j)
	}
	logs, err := os.MkdirTemp("", "tern-ci-logs-")
	if err != nil {
		return err
	}
	r := newReport(os.Stdout, jobs, logs)
	r.printf("%d jobs on %d cores and %d GiB. Their output is in %s", len(jobs), len(o.cores), o.memory>>10, logs)
	runQueue(ctx, jobs, newMachine(o.cores, o.memory), newLauncher(work, logs, o.cores).run, r)
	if o.record {
		err = costs.update(jobs, all).write(costsFile)
	}
	return errors.Join(err, r.summarize())
}
