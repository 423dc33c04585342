package chaos

import (
	"fmt"
	"strings"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/app/bench/chaos/verdict"
)

// examplesPerKind is how many violations are shown. One lost file can spoil thousands of scans.
const examplesPerKind = 3

type outcomes map[history.Outcome]int

type report struct {
	OK    bool   `json:"ok"`
	Seed  uint64 `json:"seed"`
	Error string `json:"error,omitempty"`

	Ops         outcomes       `json:"ops"`       // On contested rows.
	BulkRows    outcomes       `json:"bulk_rows"` // Written to the ledger.
	Scans       outcomes       `json:"scans"`
	ScannedRows int            `json:"scanned_rows"`
	OpsByAPI    map[string]int `json:"ok_ops_by_api"`
	Faults      map[string]int `json:"faults"`

	LongestOutage float64 `json:"longest_unavailable_s"`
	BackAfter     float64 `json:"back_after_s"`

	Violations int                  `json:"violations"`
	ByKind     map[verdict.Kind]int `json:"violations_by_kind,omitempty"`
	Examples   []verdict.Violation  `json:"examples,omitempty"`
	Folder     string               `json:"folder,omitempty"` // If it was kept.
}

func (r *report) add(violations ...verdict.Violation) {
	if r.ByKind == nil {
		r.ByKind = map[verdict.Kind]int{}
	}
	for _, v := range violations {
		r.Violations++
		if r.ByKind[v.Kind]++; r.ByKind[v.Kind] <= examplesPerKind {
			r.Examples = append(r.Examples, v)
		}
	}
}

func (r *report) tally(h *history.History) {
	r.Ops, r.BulkRows, r.Scans, r.OpsByAPI = outcomes{}, outcomes{}, outcomes{}, map[string]int{}
	for _, o := range h.Ops {
		r.Ops[o.Outcome]++
		if api, _, _ := strings.Cut(o.Via, "@"); o.Outcome == history.OK {
			r.OpsByAPI[api]++
		}
	}
	for _, b := range h.Batches {
		r.BulkRows[b.Outcome] += len(b.Keys)
	}
	for _, s := range h.Scans {
		r.Scans[s.Outcome]++
		r.ScannedRows += len(s.Keys)
	}
}

// conclude takes the error of the run, and returns that of the command.
func (r *report) conclude(err error) error {
	switch {
	case err != nil:
		r.Error = err.Error()
		return fmt.Errorf("bench chaos, seed %d: %w", r.Seed, err)
	case r.Violations > 0:
		return fmt.Errorf("bench chaos, seed %d: %d violations; the logs and the record are in %s", r.Seed, r.Violations, r.Folder)
	}
	r.OK = true
	return nil
}

func (r *report) String() string {
	var b strings.Builder
	for _, v := range r.Examples {
		fmt.Fprintln(&b, v)
	}
	line := func(name string, value any) {
		fmt.Fprintf(&b, "%-22s %s\n", name, strings.NewReplacer("map[", "", "]", "").Replace(fmt.Sprint(value)))
	}
	line("seed", r.Seed)
	line("faults", r.Faults)
	line("calls on single rows", r.Ops)
	line("rows written in bulk", r.BulkRows)
	line("scans", fmt.Sprint(r.Scans, ", with ", r.ScannedRows, " rows"))
	line("longest unavailable", fmt.Sprintf("%.1f s", r.LongestOutage))
	line("back after the faults", fmt.Sprintf("%.1f s", r.BackAfter))
	line("violations", fmt.Sprint(r.Violations, " ", r.ByKind))
	if r.Folder != "" {
		line("kept in", r.Folder)
	}
	return b.String()
}
