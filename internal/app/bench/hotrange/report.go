package hotrange

import (
	"bytes"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/report"
)

const (
	// Load counts as spread once no server has had more than evenEnough times the
	// mean for evenFor. A moment proves nothing: a moving tablet is in no report.
	evenEnough = 4.0 / 3
	evenFor    = time.Second
)

// result is the result of `tern bench hot-range`. docs/developing/workload.md defines each key.
type result struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Arrival  string `json:"arrival"`
	Servers  int    `json:"servers"`

	AskedPerS    report.Figure `json:"asked_per_s"`
	ReadingsPerS report.Figure `json:"readings_per_s"`
	KeptUp       bool          `json:"kept_up"`
	RowsReadBack int64         `json:"rows_read_back"`

	FirstSplitS     report.Figure `json:"first_split_s"`
	SpreadS         report.Figure `json:"spread_s"`
	UnevenS         report.Figure `json:"uneven_s"`
	BusiestOverMean report.Figure `json:"busiest_over_mean"`
	HotTablets      int           `json:"hot_tablets"`
	Neighbours      int           `json:"neighbours"`
	Moves           int           `json:"moves"`
	Notes           []string      `json:"notes"`

	WorstWriteMs     report.Figure `json:"worst_write_ms"`
	BatchP99         report.Figure `json:"batch_p99_ms"`
	CalmWorstWriteMs report.Figure `json:"calm_worst_write_ms"`
	ScanP99          report.Figure `json:"scan_p99_ms"`
	ScanWorst        report.Figure `json:"scan_worst_ms"`
	CalmScanP99      report.Figure `json:"calm_scan_p99_ms"`
	LatenessWorst    report.Figure `json:"client_lateness_worst_ms"`
}

func (r *run) result() *result {
	first, last, hot := r.looks[0], r.looks[len(r.looks)-1], r.surge.Start()
	old, surged, scans := r.during.Writes.Waits.Summary(), r.surged.Waits.Summary(), r.during.Scans.Waits.Summary()
	out := &result{
		OK: true, Scenario: "hot-range", Seed: r.Seed, Arrival: r.arrival, Servers: len(last.status.Servers),
		AskedPerS:    report.Figure(r.rate),
		ReadingsPerS: report.Figure(r.surged.Readings) / report.Seconds(r.surged.Elapsed),
		KeptUp:       !r.surged.Behind && !r.during.Behind(),
		RowsReadBack: r.surged.Readings,

		FirstSplitS: report.Unmeasured, BusiestOverMean: last.unevenness(), HotTablets: last.tabletsFrom(hot),
		Neighbours: last.neighboursOfLast(), Notes: append([]string{}, last.status.Notes...),

		WorstWriteMs:     report.Millis(max(old.Worst, surged.Worst)),
		BatchP99:         report.Millis(max(old.P99, surged.P99)),
		CalmWorstWriteMs: report.Millis(r.before.Writes.Waits.Summary().Worst),
		ScanP99:          report.Millis(scans.P99),
		ScanWorst:        report.Millis(scans.Worst),
		CalmScanP99:      report.Millis(r.before.Scans.Waits.Summary().P99),
		LatenessWorst:    report.Millis(r.surged.Lateness.Summary().Worst),
	}
	if i := slices.IndexFunc(r.looks, func(l look) bool { return l.tabletsFrom(hot) > first.tabletsFrom(hot) }); i >= 0 {
		out.FirstSplitS = report.Seconds(r.looks[i].at)
	}
	out.SpreadS, out.UnevenS = spreading(r.looks)
	out.Moves = countMoves(r.looks)
	return out
}

// unevenness is the writes of the busiest server over the mean.
func (l look) unevenness() report.Figure {
	var most, total float64
	for _, s := range l.status.Servers {
		most, total = max(most, s.WritesPerS), total+s.WritesPerS
	}
	return report.Figure(most / total * float64(len(l.status.Servers)))
}

// tabletsFrom counts the tablets that hold key or any after it.
func (l look) tabletsFrom(key []byte) int { return len(l.tablets) - holder(l.tablets, key) }

func holder(tablets []tern.Tablet, key []byte) int {
	i, starts := slices.BinarySearchFunc(tablets, key, func(t tern.Tablet, key []byte) int { return bytes.Compare(t.Start, key) })
	if starts {
		return i
	}
	return i - 1
}

// neighboursOfLast counts the table's other tablets on the server of its last.
func (l look) neighboursOfLast() (n int) {
	last := len(l.tablets) - 1
	for _, t := range l.tablets[:last] {
		if t.Server == l.tablets[last].Server {
			n++
		}
	}
	return n
}

// spreading returns when load that had become uneven was first spread again, and
// for how long in all it was uneven.
func spreading(looks []look) (spread, uneven report.Figure) {
	spread = report.Unmeasured
	var previous, evenSince time.Duration
	for _, l := range looks {
		switch {
		case l.unevenness() > evenEnough:
			uneven, evenSince = uneven+report.Figure((l.at-previous).Seconds()), 0
		case evenSince == 0:
			evenSince = l.at
		case l.at-evenSince >= evenFor && uneven > 0 && !spread.Known():
			spread = report.Seconds(evenSince)
		}
		previous = l.at
	}
	return spread, uneven
}

// countMoves counts the times that a tablet was seen on another server than its first key last was.
func countMoves(looks []look) (moves int) {
	before := looks[0].tablets
	for _, l := range looks[1:] {
		now := slices.Clone(l.tablets)
		for i, t := range now {
			if was := before[holder(before, t.Start)].Server; t.Server == "" {
				now[i].Server = was
			} else if t.Server != was {
				moves++
			}
		}
		before = now
	}
	return moves
}

// String lays the report out for people.
func (r *result) String() string {
	var page report.Page
	page.Title("hot-range: arrival %s, %d servers, seed %d", r.Arrival, r.Servers, r.Seed)
	page.Line("new devices", "%v readings/s (asked for %v)", r.ReadingsPerS, r.AskedPerS)
	page.Line("first split", "after %v s", r.FirstSplitS)
	page.Line("load spread", "after %v s; uneven for %v s in all", r.SpreadS, r.UnevenS)
	page.Line("in the end", "%d tablets, after %d moves; the busiest server has %v times the mean", r.HotTablets, r.Moves, r.BusiestOverMean)
	page.Line("worst wait of a write", "%v ms (calm: %v); p99 %v", r.WorstWriteMs, r.CalmWorstWriteMs, r.BatchP99)
	page.Line("scan p99", "%v ms (calm: %v); worst %v", r.ScanP99, r.CalmScanP99, r.ScanWorst)
	page.Line("rows read back", "%v, all right", report.Figure(r.RowsReadBack))
	page.Line("kept up with the schedule", "%s", report.YesNo(&r.KeptUp))
	for _, note := range r.Notes {
		page.Line("the cluster says", "%s", note)
	}
	return page.String()
}
