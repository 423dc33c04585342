package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	costsFile   = ".ci/costs.tsv"
	costsHeader = "# Written by .ci/run -record. Seconds, CPU seconds, peak MiB, job.\n"
)

// A cost is what a job takes, with all its processes.
type cost struct {
	seconds, cpu float64
	memory       int // In MiB.
}

// cores returns how many the job keeps busy on average.
func (c cost) cores() float64 { return c.cpu / max(c.seconds, 1) }

// costs are by the job's name.
type costs map[string]cost

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	all := costs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeader)) {
		var c cost
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if _, err := fmt.Sscan(line, &c.seconds, &c.cpu, &c.memory); err != nil || len(fields) != 4 {
			return nil, fmt.Errorf("%s: %q is not three numbers and a name, with tabs between them", path, line)
		}
		all[fields[3]] = c
	}
	return all, err
}

// of returns what a job took last time, or else a generous guess.
func (all costs) of(j *job) (c cost, recorded bool) {
	if c, ok := all[j.name]; ok {
		return c, true
	}
	switch {
	case j.step == "bugs":
		return cost{120, 180, 4 << 10}, false
	case j.step == "accidents" || j.dir == e2e || j.dir == bench:
		return cost{60, 45, 1 << 10}, false
	}
	return cost{30, 30, 512}, false
}

// update takes in the costs of the jobs that ran to their end, and drops those of jobs that no longer exist.
func (all costs) update(jobs []*job, existing []string) costs {
	for _, j := range jobs {
		if j.outcome == passed || j.outcome == skipped {
			all[j.name] = j.took
		}
	}
	kept := costs{}
	for _, name := range existing {
		if c, ok := all[name]; ok {
			kept[name] = c
		}
	}
	return kept
}

func (all costs) write(path string) error {
	text := []byte(costsHeader)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		c := all[name]
		text = fmt.Appendf(text, "%.1f\t%.1f\t%d\t%s\n", c.seconds, c.cpu, c.memory, name)
	}
	return os.WriteFile(path, text, 0o644)
}
