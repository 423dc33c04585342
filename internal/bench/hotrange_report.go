package bench

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern"
)

const (
	// Load counts as spread once no server has had more than evenEnough times the
	// mean for evenFor. A moment proves nothing: a moving tablet is in no report.
	evenEnough = 4.0 / 3
	evenFor    = time.Second
)

// hotRangeReport is the result of `tern bench hot-range`. docs/workload.md defines each key.
type hotRangeReport struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Arrival  string `json:"arrival"`
	Servers  int    `json:"servers"`

	AskedPerS    figure `json:"asked_per_s"`
	ReadingsPerS figure `json:"readings_per_s"`
	KeptUp       bool   `json:"kept_up"`
	RowsReadBack int64  `json:"rows_read_back"`

	FirstSplitS     figure   `json:"first_split_s"`
	SpreadS         figure   `json:"spread_s"`
	UnevenS         figure   `json:"uneven_s"`
	BusiestOverMean figure   `json:"busiest_over_mean"`
	HotTablets      int      `json:"hot_tablets"`
	Neighbours      int      `json:"neighbours"`
	Moves           int      `json:"moves"`
	Notes           []string `json:"notes"`

	WorstWriteMs     figure `json:"worst_write_ms"`
	BatchP99         figure `json:"batch_p99_ms"`
	CalmWorstWriteMs figure `json:"calm_worst_write_ms"`
	ScanP99          figure `json:"scan_p99_ms"`
	ScanWorst        figure `json:"scan_worst_ms"`
	CalmScanP99      figure `json:"calm_scan_p99_ms"`
	LatenessWorst    figure `json:"client_lateness_worst_ms"`
}

func (r *hotRangeRun) report() *hotRangeReport {
	first, last, hot := r.looks[0], r.looks[len(r.looks)-1], r.surge.Start()
	old, surged, scans := r.during.writes.Waits.Summary(), r.surged.Waits.Summary(), r.during.scans.Waits.Summary()
	out := &hotRangeReport{
		OK: true, Scenario: "hot-range", Seed: r.traffic.seed, Arrival: r.arrival, Servers: len(last.status.Servers),
		AskedPerS:    figure(r.rate),
		ReadingsPerS: figure(r.surged.Readings) / figure(r.surged.Elapsed.Seconds()),
		KeptUp:       !r.surged.Behind && !r.during.writes.Behind && !r.during.scans.Behind,
		RowsReadBack: r.surged.Readings,

		FirstSplitS: unmeasured, BusiestOverMean: last.unevenness(), HotTablets: last.tabletsFrom(hot),
		Neighbours: last.neighboursOfLast(), Notes: append([]string{}, last.status.Notes...),

		WorstWriteMs:     ms(max(old.Worst, surged.Worst)),
		BatchP99:         ms(max(old.P99, surged.P99)),
		CalmWorstWriteMs: ms(r.before.writes.Waits.Summary().Worst),
		ScanP99:          ms(scans.P99),
		ScanWorst:        ms(scans.Worst),
		CalmScanP99:      ms(r.before.scans.Waits.Summary().P99),
		LatenessWorst:    ms(r.surged.Lateness.Summary().Worst),
	}
	if i := slices.IndexFunc(r.looks, func(l look) bool { return l.tabletsFrom(hot) > first.tabletsFrom(hot) }); i >= 0 {
		out.FirstSplitS = figure(r.looks[i].at.Seconds())
	}
	out.SpreadS, out.UnevenS = spreading(r.looks)
	out.Moves = countMoves(r.looks)
	return out
}

// unevenness is the writes of the busiest server over the mean.
func (l look) unevenness() figure {
	var most, total float64
	for _, s := range l.status.Servers {
		most, total = max(most, s.WritesPerS), total+s.WritesPerS
	}
	return figure(most / total * float64(len(l.status.Servers)))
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
func spreading(looks []look) (spread, uneven figure) {
	spread = unmeasured
	var previous, evenSince time.Duration
	for _, l := range looks {
		switch {
		case l.unevenness() > evenEnough:
			uneven, evenSince = uneven+figure((l.at-previous).Seconds()), 0
		case evenSince == 0:
			evenSince = l.at
		case l.at-evenSince >= evenFor && uneven > 0 && !spread.known():
			spread = figure(evenSince.Seconds())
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
func (r *hotRangeReport) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-26s "+format+"\n", append([]any{label}, args...)...)
	}
	fmt.Fprintf(&b, "\nhot-range: arrival %s, %d servers, seed %d\n\n", r.Arrival, r.Servers, r.Seed)
	line("new devices", "%v readings/s (asked for %v)", r.ReadingsPerS, r.AskedPerS)
	line("first split", "after %v s", r.FirstSplitS)
	line("load spread", "after %v s; uneven for %v s in all", r.SpreadS, r.UnevenS)
	line("in the end", "%d tablets, after %d moves; the busiest server has %v times the mean", r.HotTablets, r.Moves, r.BusiestOverMean)
	line("worst wait of a write", "%v ms (calm: %v); p99 %v", r.WorstWriteMs, r.CalmWorstWriteMs, r.BatchP99)
	line("scan p99", "%v ms (calm: %v); worst %v", r.ScanP99, r.CalmScanP99, r.ScanWorst)
	line("rows read back", "%v, all right", figure(r.RowsReadBack))
	line("kept up with the schedule", "%s", yesNo(&r.KeptUp))
	for _, note := range r.Notes {
		line("the cluster says", "%s", note)
	}
	return b.String()
}
