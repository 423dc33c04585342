package main

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"strings"
	"testing"
)

func TestTheModelAgreesWithMeasuredRuns(t *testing.T) {
	data, err := os.ReadFile("../results/unit-costs.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	unfitted := 0
	for line := range bytes.Lines(data) {
		var run struct {
			Name             string
			Fitted           bool
			Servers, Tablets float64
			Batch            float64 `json:"batch_rows"` // Only if the batches were wide and unhurried.
			Rows             float64 `json:"readings_per_s"`
			Calls            float64 `json:"calls_per_s"`
			Syncs            float64 `json:"syncs_per_s"`
			Scans            float64 `json:"scans_per_s"`
			ServerCores      float64 `json:"server_cores"`
			StoreCores       float64 `json:"store_cores"`
		}
		if err := json.Unmarshal(line, &run); err != nil {
			t.Fatal(err)
		}
		near := func(what string, modelled, measured float64) {
			if t.Logf("%s: %.2f %s modelled, %.2f measured", run.Name, modelled, what, measured); math.Abs(modelled/measured-1) > 0.25 {
				t.Error("that is over a quarter off")
			}
		}
		seen := traffic{run.Servers, run.Tablets, run.Rows, run.Calls, run.Syncs, run.Scans}
		if near("cores", seen.cores(), run.ServerCores+run.StoreCores); run.Batch > 0 {
			near("calls", seen.batched(run.Batch).calls, run.Calls)
			near("syncs", seen.batched(run.Batch).syncs, run.Syncs)
		}
		if !run.Fitted {
			unfitted++
		}
	}
	if unfitted == 0 {
		t.Error("every run was fitted to, so none checks the model")
	}
}

func TestThePageShowsWhatTheModelSays(t *testing.T) {
	page, err := os.ReadFile("../../docs/operating/sizing.md")
	if err != nil || !strings.Contains(string(page), table(900e12, 2e6, 5000)) || !strings.Contains(string(page), priceTable(900e12, 2e6, 5000)) {
		t.Errorf("docs/operating/sizing.md is out of date (%v): paste in what `go run ./bench/sizing` prints", err)
	}
}
