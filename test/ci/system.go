package main

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
)

// What this file reads of /proc is missing on systems other than Linux. Those get guesses, and record no memory.

func allowedCores() []int {
	cores, err := parseCores(procField("/proc/self/status", "Cpus_allowed_list"))
	if err != nil {
		cores, _ = parseCores(fmt.Sprint("0-", runtime.NumCPU()-1))
	}
	return cores[:min(len(cores), runtime.GOMAXPROCS(0))] // Go knows of a container's quota.
}

// availableMemory is in MiB.
func availableMemory() int {
	available := 8 << 10
	if kib, err := strconv.Atoi(procField("/proc/meminfo", "MemAvailable")); err == nil {
		available = kib >> 10
	}
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		available = min(available, limit>>20)
	}
	return available
}

func procField(path, name string) string {
	text, _ := os.ReadFile(path)
	if match := regexp.MustCompile(`(?m)^` + name + `:\s*(\S+)`).FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}

// parseCores reads a list such as 0-7,12.
func parseCores(list string) (cores []int, err error) {
	const mostCores = 1 << 16
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || last < first || last > mostCores {
			return nil, fmt.Errorf("%q is not a list of cores, such as 0-7,12", list)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

const (
	sampleEvery    = 500 * time.Millisecond
	ticksPerSecond = 100
)

// A meter samples the CPU time and memory of trees of processes.
type meter struct {
	start sync.Once
	mu    sync.Mutex
	trees map[int]*tree // By the root's process ID. Guarded by mu.
}

type tree struct {
	ticks  map[int]int // By process ID.
	memory int         // The peak of the sum, in MiB.
}

type sample struct{ parent, group, ticks, pages int }

func (m *meter) watch(root int) (stop func() cost) {
	m.start.Do(func() {
		m.trees = map[int]*tree{}
		go func() {
			for range time.Tick(sampleEvery) {
				m.add(sampleAll())
			}
		}()
	})
	t := &tree{ticks: map[int]int{}}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trees[root] = t
	return func() (c cost) {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.trees, root)
		for _, ticks := range t.ticks {
			c.cpu += float64(ticks) / ticksPerSecond
		}
		c.memory = t.memory
		return c
	}
}

func (m *meter) add(samples map[int]sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	pages := map[*tree]int{}
	for pid, s := range samples {
		for at, depth := s, 0; at.parent != 0 && depth < len(samples); at, depth = samples[at.parent], depth+1 {
			if t := m.trees[at.group]; t != nil {
				t.ticks[pid] = s.ticks
				pages[t] += s.pages
				break
			}
		}
	}
	for t, n := range pages {
		t.memory = max(t.memory, n*os.Getpagesize()>>20)
	}
}

func sampleAll() map[int]sample {
	samples := map[int]sample{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat")
		fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
		field := func(number int) int { // As proc(5) numbers them.
			n, _ := strconv.Atoi(fields[number-3])
			return n
		}
		if len(fields) > 24 {
			samples[pid] = sample{parent: field(4), group: field(5), ticks: field(14) + field(15), pages: field(24)}
		}
	}
	return samples
}
