package main

import (
	"bytes"
	"cmp"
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
			Name    string
			Fitted  bool
			Servers float64
			Batch   float64 `json:"batch_rows"`
			Beats   float64 `json:"beats_per_s"` // Of the program that was measured, if not of today's.
			Rows    float64 `json:"readings_per_s"`
			Scans   float64 `json:"scans_per_s"`
			Cores   float64 `json:"server_cores"`
		}
		if err := json.Unmarshal(line, &run); err != nil {
			t.Fatal(err)
		}
		modelled := traffic{servers: run.Servers, rows: run.Rows, scans: run.Scans}.batched(run.Batch, cmp.Or(run.Beats, beatsPerSecond)).cores()
		if run.Fitted {
			modelled += run.Servers * cpuSettling
		}
		t.Logf("%s: %.2f cores modelled, %.2f measured", run.Name, modelled, run.Cores)
		if math.Abs(modelled/run.Cores-1) > 0.25 {
			t.Error("that is over a quarter off")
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
