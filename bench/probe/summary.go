package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// longStall is more than a batch can absorb within its limit of 50 ms.
const longStall = 25 * time.Millisecond

// summary is what all machines saw in one phase.
type summary struct {
	Cores      map[string]float64 `json:"cores"`
	LargestGiB map[string]float64 `json:"largest_process_gib"`
	TCPPerS    map[string]float64 `json:"tcp_per_s"`
	MBPerS     map[string]float64 `json:"mb_per_s"`
	// Waiting is the mean number of machines on which some thread waits, by what for.
	Waiting map[string]float64 `json:"machines_waiting"`
	Trials  map[string]spread  `json:"bare_ms"`
	// StalledPercent is the share of their time that the machines spent in stalls of longStall or more.
	StalledPercent float64 `json:"stalled_percent"`
}

type spread struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	P9995 float64 `json:"p9995"`
	Worst float64 `json:"worst"`
}

// annotate returns a benchmark's result, with a summary of the records in each phase.
func annotate(resultFile string, recordFiles []string) (map[string]any, error) {
	var seconds []second
	for _, file := range recordFiles {
		data, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(data) {
			var s second
			if err := json.Unmarshal(line, &s); err != nil {
				return nil, fmt.Errorf("%s: %w", file, err)
			}
			seconds = append(seconds, s)
		}
	}
	data, err := os.ReadFile(resultFile)
	if err != nil {
		return nil, err
	}
	data = bytes.TrimSpace(data)
	var result map[string]any
	if err := json.Unmarshal(data[bytes.LastIndexByte(data, '\n')+1:], &result); err != nil {
		return nil, fmt.Errorf("%s: %w", resultFile, err)
	}
	phases, _ := result["phases"].([]any)
	for _, p := range phases {
		phase, _ := p.(map[string]any)
		began, err := time.Parse(time.RFC3339, fmt.Sprint(phase["began"]))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", resultFile, err)
		}
		length, _ := phase["phase_s"].(float64)
		phase["machines"] = summarize(seconds, began, length)
	}
	return result, nil
}

// summarize counts a second that is partly within the phase in proportion, and its trials if most of it is.
func summarize(seconds []second, began time.Time, length float64) summary {
	sum := summary{Cores: map[string]float64{}, LargestGiB: map[string]float64{}, TCPPerS: map[string]float64{}, Trials: map[string]spread{}}
	sum.MBPerS, sum.Waiting = map[string]float64{}, map[string]float64{}
	micros, watched := map[string][]int64{}, 0.0
	for _, s := range seconds {
		end := s.End.Sub(began).Seconds()
		within := (min(end, length) - max(end-s.Seconds, 0)) / s.Seconds
		if within <= 0 {
			continue
		}
		for role, cpu := range s.CPU {
			sum.Cores[role] += within * cpu / length
		}
		for name, n := range s.TCP {
			sum.TCPPerS[name] += within * float64(n) / length
		}
		for name, n := range s.Moved {
			sum.MBPerS[name] += within * float64(n) / 1e6 / length
		}
		for resource, us := range s.Waited {
			sum.Waiting[resource] += within * float64(us) / 1e6 / length
		}
		for role, resident := range s.Resident {
			sum.LargestGiB[role] = max(sum.LargestGiB[role], float64(resident)/(1<<30))
		}
		if within >= 0.5 {
			for kind, times := range s.Micros {
				micros[kind] = append(micros[kind], times...)
			}
			watched += s.Seconds
		}
	}
	for kind, times := range micros {
		slices.Sort(times)
		at := func(share float64) float64 {
			return float64(times[int(math.Ceil(share*float64(len(times))))-1]) / 1000
		}
		sum.Trials[kind] = spread{len(times), at(0.5), at(0.99), at(0.999), at(0.9995), at(1)}
	}
	for _, took := range micros[stall] {
		if took >= longStall.Microseconds() {
			sum.StalledPercent += 100 * float64(took) / 1e6 / watched
		}
	}
	for _, figures := range []map[string]float64{sum.Cores, sum.LargestGiB, sum.TCPPerS, sum.MBPerS, sum.Waiting} {
		for name, v := range figures {
			figures[name] = math.Round(100*v) / 100
		}
	}
	sum.StalledPercent = math.Round(1e4*sum.StalledPercent) / 1e4
	return sum
}
