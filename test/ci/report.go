package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

var errFailed = errors.New("some jobs failed")

const (
	// worthALine is how many seconds a job must take for its success to be printed.
	worthALine = 60
	// The summary quotes this much of a failed job's output.
	quotedLines, quotedColumns, quotedMessages = 40, 300, 3
)

type report struct {
	out   io.Writer
	jobs  []*job
	logs  string
	began time.Time
}

func newReport(out io.Writer, jobs []*job, logs string) *report {
	return &report{out, jobs, logs, time.Now()}
}

func (r *report) printf(format string, args ...any) {
	_, _ = fmt.Fprintf(r.out, format+"\n", args...)
}

func (r *report) clock() string {
	seconds := int(time.Since(r.began).Seconds())
	return fmt.Sprintf("%2d:%02d", seconds/60, seconds%60)
}

func (r *report) ended(j *job) {
	switch {
	case j.outcome == failed:
		r.printf("%s FAIL %s (%.0f s on cores %d to %d): %s", r.clock(), j.name, j.took.seconds, slices.Min(j.cores), slices.Max(j.cores), j.log)
	case j.outcome == passed && j.took.seconds >= worthALine:
		r.printf("%s ok   %s (%.0f s)", r.clock(), j.name, j.took.seconds)
	}
}

func (r *report) progress() {
	count := map[outcome]int{}
	var oldest *job
	for _, j := range r.jobs {
		if count[j.outcome]++; j.outcome == running && (oldest == nil || j.began.Before(oldest.began)) {
			oldest = j
		}
	}
	r.printf("%s      %d of %d done, %d failed, %d running; the oldest is %s", r.clock(),
		len(r.jobs)-count[pending]-count[running], len(r.jobs), count[failed]+count[notRun], count[running], oldest.name)
}

// summarize lists what was skipped and what failed. A job that could not run counts as failed.
func (r *report) summarize() error {
	var passes, failures, skips int
	var cpu float64
	hindered := map[string]int{}
	timeline := []byte("# Began, seconds, CPU seconds, peak MiB, job.\n")
	r.printf("")
	for _, j := range slices.SortedStableFunc(slices.Values(r.jobs), func(a, b *job) int { return cmp.Compare(a.outcome, b.outcome) }) {
		if cpu += j.took.cpu; j.outcome != notRun {
			timeline = fmt.Appendf(timeline, "%.0f\t%.1f\t%.1f\t%d\t%s\n", j.began.Sub(r.began).Seconds(), j.took.seconds, j.took.cpu, j.took.memory, j.name)
		}
		switch {
		case j.outcome == passed && j.step != prepare:
			passes++
			if j.why != "" {
				r.printf("SKIP part of %s: %s", j.name, j.why)
			}
		case j.outcome == skipped:
			skips++
			r.printf("SKIP %s: %s", j.name, j.why)
		case j.outcome == failed:
			failures++
			r.printf("\n==== %s: %s\n%s", j.name, j.why, excerpt(j.log))
		case j.outcome == notRun:
			failures++
			hindered[j.why]++
		}
	}
	r.printf("")
	for _, j := range r.jobs {
		if j.outcome == failed {
			r.failure(j)
		}
	}
	for _, why := range slices.Sorted(maps.Keys(hindered)) {
		r.printf("FAIL %d jobs were not run, because %s", hindered[why], why)
	}
	_ = os.WriteFile(filepath.Join(r.logs, "timeline.tsv"), timeline, 0o644) // It is only for whoever tunes the queue.
	r.printf("It took %s and %.0f CPU seconds. The output is in %s", strings.TrimSpace(r.clock()), cpu, r.logs)
	r.printf("%d passed, %d failed, %d skipped", passes, failures, skips)
	if failures > 0 {
		return errFailed
	}
	return nil
}

func (r *report) failure(j *job) {
	r.printf("FAIL %s\n%s     output: %s\n     repeat: %s", j.name, lastWords(j.log), j.log, repetition(j))
}

func repetition(j *job) string {
	if j.step == prepare {
		return strings.Join(j.argv, " ")
	}
	seed := ""
	for _, setting := range j.env {
		if strings.HasPrefix(setting, "TERN_SEED=") && !j.listed {
			seed = setting + " "
		}
	}
	return fmt.Sprintf("%s.ci/run %s -run '^%s$'", seed, j.step, strings.ReplaceAll(regexp.QuoteMeta(j.name), "'", "."))
}

// routine lines of go test -v say nothing of a failure.
var routine = regexp.MustCompile(`^\s*(=== (RUN|PAUSE|CONT|NAME)|--- PASS)`)

// excerpt returns the beginning and the end of a job's output.
func excerpt(log string) string {
	text, err := os.ReadFile(log)
	if err != nil {
		return err.Error()
	}
	var lines []string
	for line := range strings.Lines(string(text)) {
		if !routine.MatchString(line) {
			lines = append(lines, fmt.Sprintf("  | %.*s", quotedColumns, strings.TrimRight(line, "\n")))
		}
	}
	if len(lines) > quotedLines {
		lines = slices.Concat(lines[:quotedLines/2], []string{"  ..."}, lines[len(lines)-quotedLines/2:])
	}
	return strings.Join(lines, "\n")
}

// message begins what a test logs, or what ends its process.
var message = regexp.MustCompile(`(?m)^(\s+\w+\.go:\d+: .*[^:\n]|panic: .*|fatal error: .*|WARNING: DATA RACE)$`)

// lastWords returns a test's last messages, which as a rule have the complaint and the seed.
// Whoever sees only the end of the report can then repeat the failure.
func lastWords(log string) string {
	text, _ := os.ReadFile(log) // The excerpt has shown the error.
	all := message.FindAllString(string(text), -1)
	var words strings.Builder
	for _, line := range all[max(0, len(all)-quotedMessages):] {
		fmt.Fprintf(&words, "     %.*s\n", quotedColumns, strings.TrimSpace(line))
	}
	return words.String()
}
