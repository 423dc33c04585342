package scale

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/report"
)

// never is the time of what did not happen.
var never = report.Figure(math.Inf(1))

// spread is the seconds until half of some things were done, until 90% were, and all.
type spread struct {
	Half report.Figure `json:"half"`
	Most report.Figure `json:"ninety"`
	All  report.Figure `json:"all"`
}

// spreadBy takes the time until a number of the n things were done.
func spreadBy(n int, timeOf func(done int) report.Figure) spread {
	if n == 0 {
		return spread{never, never, never}
	}
	return spread{timeOf((n + 1) / 2), timeOf((9*n + 9) / 10), timeOf(n)}
}

func spreadOf(times []report.Figure) spread {
	sorted := slices.Sorted(slices.Values(times))
	return spreadBy(len(sorted), func(done int) report.Figure { return sorted[done-1] })
}

func (s spread) String() string {
	return fmt.Sprintf("half after %v s, 90%% after %v, all after %v", s.Half, s.Most, s.All)
}

// coldStart is one of them. Its seconds count from Started.
type coldStart struct {
	Began         time.Time     `json:"began"`
	Started       time.Time     `json:"started"`
	Ended         time.Time     `json:"ended"`
	Tablets       spread        `json:"tablets_served_s"`
	Servers       spread        `json:"servers_done_s"`
	ServedS       report.Figure `json:"served_s"`
	WrittenS      report.Figure `json:"written_s"`
	ReadS         report.Figure `json:"read_s"`
	MasterPeakGiB report.Figure `json:"master_peak_gib"`
}

// rise follows the tablets that the servers report after a start.
type rise struct {
	start   time.Time
	times   []report.Figure
	served  []int // At each of the times.
	tablets map[string]int
	grew    map[string]report.Figure // When each server last reported more than before.
}

func newRise(start time.Time) *rise {
	return &rise{start: start, tablets: map[string]int{}, grew: map[string]report.Figure{}}
}

func (r *rise) note(status *tern.Status) {
	now := report.Seconds(time.Since(r.start))
	r.times, r.served = append(r.times, now), append(r.served, status.Tablets-status.Unserved)
	for _, server := range status.Servers {
		if server.Tablets > r.tablets[server.Name] {
			r.tablets[server.Name], r.grew[server.Name] = server.Tablets, now
		}
	}
}

func (r *rise) ofTablets() spread {
	return spreadBy(slices.Max(append(r.served, 0)), func(done int) report.Figure {
		return r.times[slices.IndexFunc(r.served, func(n int) bool { return n >= done })]
	})
}

func (r *rise) ofServers() spread { return spreadOf(slices.Collect(maps.Values(r.grew))) }
