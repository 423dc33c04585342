package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// hangLimit is how much longer than last time a timed job may take.
	hangLimit = 20 * time.Minute
	// wholeRun is longer than all the jobs take on wholeRunCores, even if other programs take half of those.
	wholeRun, wholeRunCores = time.Hour, 32
	// quitLimit is how long a job has to print its goroutines or clean up, once it is told to end.
	quitLimit = 10 * time.Second
	// skipCode is that of Automake's tests. The job's last line is its reason.
	skipCode = 77
)

// A launcher runs jobs as processes.
type launcher struct {
	work, logs string
	cores      int
	started    atomic.Int64
	meter      meter
	// These begin a command line. Each is empty where the system has no such command.
	taskset, nice, idle []string
}

func newLauncher(work, logs string, cores []int) *launcher {
	ifItWorks := func(argv ...string) []string {
		if exec.Command(argv[0], append(argv[1:], "true")...).Run() != nil {
			return nil
		}
		return argv
	}
	l := &launcher{work: work, logs: logs, cores: len(cores), nice: ifItWorks("nice", "-n", "19"), idle: ifItWorks("chrt", "--idle", "0")}
	if ifItWorks("taskset", "-c", formatCores(cores)) != nil {
		l.taskset = []string{"taskset", "-c"}
	}
	return l
}

var unsafeInName = regexp.MustCompile(`\W+`)

func (l *launcher) run(ctx context.Context, j *job, p place) result {
	number := fmt.Sprint(l.started.Add(1))
	r := result{log: filepath.Join(l.logs, fmt.Sprintf("%.200s.%s.log", unsafeInName.ReplaceAllString(j.name, "-"), number))}
	temp := filepath.Join(l.work, number)
	defer func() { _ = os.RemoveAll(temp) }()
	err := errors.Join(os.Mkdir(temp, 0o777), os.Chmod(temp, 0o777|os.ModeSticky))
	if err == nil {
		r.took, err = l.execute(ctx, j, p, temp, r.log)
	}
	exit, exited := errors.AsType[*exec.ExitError](err)
	switch {
	case ctx.Err() != nil:
		r.outcome, r.why = notRun, "the run was interrupted"
	case j.maySkip && exited && exit.ExitCode() == skipCode:
		text, _ := os.ReadFile(r.log)
		r.outcome, r.why = skipped, lastLine(text)
	case err != nil:
		r.outcome, r.why = failed, err.Error()
	case j.test == "":
		r.outcome = passed
	default:
		text, _ := os.ReadFile(r.log)
		r.outcome, r.why = verdict(text, j.test)
	}
	return r
}

// execute runs a job, and then ends any process that it has left behind.
func (l *launcher) execute(ctx context.Context, j *job, p place, temp, logPath string) (cost, error) {
	log, err := os.Create(logPath) // With a pipe, Wait would wait for the job's children too.
	if err != nil {
		return cost{}, err
	}
	defer func() { _ = log.Close() }()
	limit := l.limit(j)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	argv := l.commandLine(j, p)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), j.env, []string{"TMPDIR=" + temp})
	if p.threads > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", p.threads))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel, cmd.WaitDelay = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGQUIT) }, quitLimit
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return cost{}, err
	}
	stopMeter := l.meter.watch(cmd.Process.Pid)
	err = cmd.Wait()
	seen := stopMeter()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("it had not ended after %v", limit)
	}
	took := cost{seconds: time.Since(began).Seconds(), cpu: seen.cpu, memory: seen.memory}
	if state := cmd.ProcessState; state != nil { // The meter misses short processes, and this misses orphans.
		took.cpu = max(took.cpu, (state.UserTime() + state.SystemTime()).Seconds())
	}
	return took, err
}

func (l *launcher) limit(j *job) time.Duration {
	if j.class == timed {
		return hangLimit + time.Duration(j.expected.seconds)*time.Second
	}
	// It may have to give way for most of the run, which is longer on a small machine.
	return max(wholeRun, wholeRun*wholeRunCores/time.Duration(l.cores))
}

func (l *launcher) commandLine(j *job, p place) (argv []string) {
	if l.taskset != nil {
		argv = append(slices.Clone(l.taskset), formatCores(p.pool.cores))
	}
	switch {
	case j.class == build && j.step != prepare: // Preparations come in long chains, which would hold up the timed jobs.
		argv = append(argv, l.nice...)
	case j.class == simulated:
		argv = slices.Concat(argv, l.nice, l.idle)
	}
	return append(argv, j.argv...)
}

var skippedSubtest = regexp.MustCompile(`--- SKIP: \S+/\S+`)

// verdict reads the output of a test that has exited with 0. Exiting so is not enough, since the test may not have run.
func verdict(text []byte, test string) (outcome, string) {
	if bytes.Contains(text, []byte("--- PASS: "+test+" (")) {
		return passed, string(bytes.Join(skippedSubtest.FindAll(text, -1), []byte(", ")))
	}
	before, _, found := bytes.Cut(text, []byte("--- SKIP: "+test+" ("))
	if !found {
		return failed, "it gave no verdict"
	}
	return skipped, lastLine(before)
}

func lastLine(text []byte) string {
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.TrimSpace(lines[len(lines)-1])
}
