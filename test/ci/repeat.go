package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

const (
	defaultRepeats, defaultRepeatTime = 100, 10 * time.Minute
	// seedStride is more than any test has trials, which take the seeds that follow the first.
	seedStride = 10_000
	// leastRound is in seconds. The cores idle at the end of each round.
	leastRound = 20
	// spin is the hidden command that keeps its cores busy until its input ends.
	spin = "spin"
)

// repeatSteps have the Go tests, without the race detector.
var repeatSteps = []string{"test", "accidents", "bugs", "python", "alerts"}

// A series is the runs of one test, on quiet cores or on crowded ones.
type series struct {
	job     *job
	crowded bool
	runs    []*job // Those that have ended.
}

func (s *series) count(o outcome) (n int) {
	for _, j := range s.runs {
		if j.outcome == o {
			n++
		}
	}
	return n
}

// hasSeeds reports whether each run gets a seed of its own. Any change to the code changes what a seed does in such a test.
func (s *series) hasSeeds() bool { return s.job.class == simulated || s.job.fakeClock }

// next returns the run that is so many after the next one. The first has the seed of a whole run, unless TERN_SEED is set.
func (s *series) next(ahead int) *job {
	j := *s.job
	if s.hasSeeds() {
		j.env = append(slices.Clone(j.env), fmt.Sprint("TERN_SEED=", testkit.FirstSeed()+uint64(len(s.runs)+ahead)*seedStride))
	}
	return &j
}

// A repeater runs tests again and again, in rounds that are quiet and crowded in turn.
type repeater struct {
	options

	run    func(context.Context, *job, place) result
	crowd  func() (stop func(), err error)
	report *report
}

// repeat runs each test until it has had its count or the time is up. A run that has begun by then may end, so that a hang shows.
func (r repeater) repeat(ctx context.Context, jobs []*job) error {
	var preparations []*job
	var all []*series
	for _, j := range jobs {
		if j.step == prepare {
			preparations = append(preparations, j)
			continue
		}
		all = append(all, &series{job: j})
		if j.class == timed && !j.ownCores && !j.seededRuntime {
			all = append(all, &series{job: j, crowded: true})
		}
	}
	r.queue(ctx, ctx, preparations, false)
	if slices.ContainsFunc(preparations, func(j *job) bool { return j.outcome != passed }) {
		return r.report.summarize()
	}
	starting, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	unfinished := func(s *series) bool { return len(s.runs) < r.count && s.count(skipped) == 0 }
	for crowded := false; starting.Err() == nil && slices.ContainsFunc(all, unfinished); crowded = !crowded {
		due := slices.DeleteFunc(slices.Clone(all), func(s *series) bool { return s.crowded != crowded || !unfinished(s) })
		if err := r.round(ctx, starting, due); err != nil {
			return err
		}
	}
	return r.summarize(all)
}

// queue starts no job after starting has ended.
func (r repeater) queue(ctx, starting context.Context, jobs []*job, crowded bool) {
	r.report.jobs = jobs
	m := newMachine(r.cores, r.memory)
	if crowded {
		for _, set := range m.sets {
			set.capacity *= burstiness // The tests get no slack from each other either.
		}
	}
	run := func(_ context.Context, j *job, p place) result { return r.run(ctx, j, p) }
	runQueue(starting, jobs, m, run, r.report)
}

// round gives each series the same share of the cores' time, and at least one run. So cheap tests need not wait for dear ones.
func (r repeater) round(ctx, starting context.Context, due []*series) error {
	if len(due) == 0 {
		return nil
	}
	if due[0].crowded {
		stop, err := r.crowd()
		if err != nil {
			return err
		}
		defer stop()
	}
	var total, longest float64
	for _, s := range due {
		total, longest = total+s.job.coreSeconds(), max(longest, s.job.length())
	}
	share := max(total, max(longest, leastRound)*float64(len(r.cores))) / float64(len(due))
	var jobs []*job
	var owners []*series
	for _, s := range due {
		for i := range min(max(int(share/s.job.coreSeconds()), 1), r.count-len(s.runs)) {
			jobs, owners = append(jobs, s.next(i)), append(owners, s)
		}
	}
	r.queue(ctx, starting, jobs, due[0].crowded)
	for i, j := range jobs {
		if j.outcome == notRun {
			continue
		}
		if j.outcome == passed && !j.recorded && !owners[i].crowded {
			owners[i].job.expected, owners[i].job.recorded = j.took, true
		}
		owners[i].runs = append(owners[i].runs, j)
	}
	return nil
}

// coreSeconds is how much of the machine a job takes.
func (j *job) coreSeconds() float64 {
	const toStart = 0.05
	if j.class == timed {
		return toStart + j.expected.seconds*j.charge()
	}
	return toStart + j.expected.cpu
}

// summarize prints each test's failures out of its runs. Of the logs it keeps those of failures and close calls.
func (r repeater) summarize(all []*series) error {
	r.report.printf("\nFailures of runs:")
	var firstFailures []*job
	var runs, failures, unrun int
	for _, s := range all {
		word, note, closeCalls := "ok", "", 0
		for _, j := range s.runs {
			if text, _ := os.ReadFile(j.log); bytes.Contains(text, []byte("a close call")) {
				closeCalls++
				note = fmt.Sprintf(" (%d with a close call, as in %s)", closeCalls, j.log)
			} else if j.outcome != failed {
				_ = os.Remove(j.log)
			}
		}
		switch {
		case s.count(failed) > 0:
			word = "FAIL"
			firstFailures = append(firstFailures, s.runs[slices.IndexFunc(s.runs, func(j *job) bool { return j.outcome == failed })])
		case s.count(skipped) > 0:
			word = "SKIP"
		case len(s.runs) == 0:
			word = "NONE"
			unrun++
		}
		runs, failures = runs+len(s.runs), failures+s.count(failed)
		r.report.printf("%-4s %3d of %3d %-7s %s%s", word, s.count(failed), len(s.runs), s.condition(), s.job.name, note)
	}
	r.report.printf("")
	for _, j := range firstFailures {
		r.report.failure(j)
	}
	r.report.printf("%d of %d runs failed. The output is in %s", failures, runs, r.report.logs)
	if unrun > 0 {
		return fmt.Errorf("the time was up before %d lines had a run: raise -for, or choose fewer tests", unrun)
	} else if failures > 0 {
		return errFailed
	}
	return nil
}

func (s *series) condition() string {
	switch {
	case s.crowded:
		return "crowded"
	case s.hasSeeds():
		return "seeds"
	}
	return "quiet"
}

// crowd starts a busy loop for each core, with the priority of the tests. They end with this process at the latest.
func (l *launcher) crowd(cores []int) (stop func(), err error) {
	self, err := os.Executable()
	argv := l.commandLine(&job{argv: []string{self, spin}}, place{pool: &pool{cores: cores}})
	cmd := exec.Command(argv[0], argv[1:]...)
	input, piping := cmd.StdinPipe()
	if err := errors.Join(err, piping); err != nil {
		return nil, err
	}
	return func() { _, _ = input.Close(), cmd.Wait() }, cmd.Start()
}

func spinUntilInputEnds() {
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for { //nolint:staticcheck // It is here to keep a core busy.
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}
