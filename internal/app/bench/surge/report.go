package surge

import (
	"time"

	"github.com/terntables/tern/internal/app/bench/report"
)

// result is the result of `tern bench surge`. docs/developing/workload.md defines each key.
type result struct {
	OK         bool          `json:"ok"`
	Scenario   string        `json:"scenario"`
	Seed       uint64        `json:"seed"`
	Load       string        `json:"load"`
	API        string        `json:"api"`
	Times      report.Figure `json:"times"`
	ServerCPUs string        `json:"server_cpus"`

	CapacityPerS report.Figure   `json:"capacity_per_s"`
	GoodputRatio report.Figure   `json:"goodput_ratio"`
	BackS        report.Figure   `json:"back_s"`
	CalmP99      report.Figure   `json:"calm_p99_ms"`
	LimitMs      report.Figure   `json:"limit_ms"`
	Answered     []report.Figure `json:"answered_per_s"`
	LatenessP99  report.Figure   `json:"client_lateness_p99_ms"`
	Failure      string          `json:"first_failure,omitempty"`

	Opened int64 `json:"opened_connections"`
	Closed int64 `json:"closed_connections"`

	BystanderBatches *bystanders `json:"bystander_batches,omitempty"`
	BystanderScans   *bystanders `json:"bystander_scans,omitempty"`

	Rows           int64 `json:"rows_read_back"`
	Unacknowledged int64 `json:"rows_stored_unacknowledged"`

	unit string
}

// bystanders sets their waits during the surge beside those before it.
type bystanders struct {
	CalmP99  report.Figure `json:"calm_p99_ms"`
	SurgeP99 report.Figure `json:"surge_p99_ms"`
	Ratio    report.Figure `json:"p99_ratio"`
}

func (r *run) result(plan []step, flood record, beside []record) result {
	from, units := plan[0].length, report.Figure(r.flood.units())
	to := from + plan[1].length
	end := to + plan[2].length
	out := result{
		OK: true, Scenario: "surge", Seed: r.Seed, Load: r.load, API: r.api, Times: report.Figure(r.times), ServerCPUs: r.rig.ServerCPUs, unit: r.unit(),
		CapacityPerS: report.Figure(r.capacity), CalmP99: flood.between(0, from).p99(),
		LatenessP99: flood.between(from, to).p99Of(func(o outcome) time.Duration { return o.late }),
	}
	out.GoodputRatio = report.Figure(flood.answered(from, to)) * units / report.Seconds(to-from) / out.CapacityPerS
	out.LimitMs = max(report.Millis(kinds[r.load].limit), min(2*out.CalmP99, report.Millis(deadline/2)))
	out.BackS = flood.backAfter(to, end, out.LimitMs)
	for at := time.Duration(0); at < end; at += time.Second {
		out.Answered = append(out.Answered, report.Figure(flood.answered(at, at+time.Second))*units)
	}
	for _, o := range flood {
		if o.err != nil {
			out.Failure = o.err.Error()
			break
		}
	}
	compare := func(all record) *bystanders {
		calm, surge := all.between(0, from).p99(), all.between(from, to).p99()
		return &bystanders{calm, surge, surge / calm}
	}
	if len(beside) > 0 {
		out.BystanderBatches, out.BystanderScans = compare(beside[0]), compare(beside[1])
	}
	return out
}

func (r *result) String() string {
	var page report.Page
	page.Title("A surge of %v times the capacity: %s, %s API", r.Times, r.Load, r.API)
	page.Line("capacity", "%v %s a second", r.CapacityPerS, r.unit)
	page.Line("answered in time", "%v%% of that", 100*r.GoodputRatio)
	page.Line("  in each second", "%v", r.Answered)
	page.Line("back after", "%v s, to a p99 of %v ms; it was %v before", r.BackS, r.LimitMs, r.CalmP99)
	page.Line("connections", "%d opened, %d closed by servers", r.Opened, r.Closed)
	if b, s := r.BystanderBatches, r.BystanderScans; b != nil {
		page.Line("bystanders' p99", "batch %v and then %v ms; scan %v and then %v ms", b.CalmP99, b.SurgeP99, s.CalmP99, s.SurgeP99)
	}
	page.Line("read back", "%d rows, of which %d were not acknowledged", r.Rows, r.Unacknowledged)
	page.Line("generator's lateness, p99", "%v ms", r.LatenessP99)
	if r.Failure != "" {
		page.Line("first failure", "%s", r.Failure)
	}
	return page.String()
}
