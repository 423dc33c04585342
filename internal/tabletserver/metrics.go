package tabletserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/internal/tabletserver/split"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// export lets Prometheus and the console see into the server.
func (s *server) export(calls *rpc.Server) {
	timed := metrics.NewCalls(s.Metrics, "tern_call")
	s.slow.Count, s.slow.Describe = s.countCall, s.describeCall
	calls.LogSlow(&s.slow, string(wire.Write), string(wire.CheckAndMutate), string(wire.Modify), string(wire.Read), string(wire.Reduce),
		string(wire.PutIfAbsent), string(wire.RelayWrite), string(relay.Deliver),
		string(wire.Locate), string(catalog.List), string(catalog.Get), string(catalog.Swap), string(control.Open))
	metrics.AtScrape(s.Metrics, s.measure)
	metrics.AtScrape(s.Metrics, s.measureTables)
	metrics.AtScrape(s.Metrics, s.measureAdmission)
	s.takePulse = func(in *incarnation, mark uint64) *control.Pulse {
		p := &control.Pulse{Writes: timed.Times(string(wire.Write)), Reads: timed.Times(string(wire.Read)), Heat: tabletgroup.Heat(in.groups[:]...)}
		p.Writes.AddChange(metrics.Times{}, timed.Times(string(relay.Deliver)))
		p.Busiest = in.groups[ids.DataGroup].Busiest()
		p.Busiest.Callers = s.callers.Take(top.Reported, time.Now())
		p.Events, p.Mark = s.events.Since(mark, control.MaxEvents)
		for _, tg := range in.groups {
			p.Replays = append(p.Replays, tg.Replay.Progress()...)
		}
		return p
	}
	handle(s, calls, control.Examine, func(_ context.Context, in *incarnation, at *wire.Location) (*wire.Condition, error) {
		return in.groups[at.Table.Group()].Examine(at)
	})
	calls.Observe = timed.ExpectNative(calls.Registered()).ObserveNative
}

func (s *server) measure(report metrics.Report) {
	var l wire.Load
	var outcomes int
	in := s.current.Load()
	if in != nil {
		l, outcomes = in.load(), s.names.Bytes()
	}
	report("tern_server_joined", "1 while the server is a member of the cluster.", metrics.Flag(in != nil))
	report("tern_server_tablets", "Tablets held.", float64(l.Tablets))
	report("tern_server_throttled_tablets", "Tablets whose writers are being slowed.", float64(l.Throttled))
	report("tern_server_writes_per_second", "Cells written.", l.WritesPerS)
	report("tern_server_reads_per_second", "Reads begun.", l.ReadsPerS)
	report("tern_server_stored_bytes", "One copy of the tablets' files.", float64(l.StoredBytes))
	report("tern_server_bucket_bytes", "The part of the stored bytes that is in the bucket.", float64(l.BucketBytes))
	report("tern_server_tiering_bytes", "Stored bytes that are due to move to or from the bucket.", float64(l.TieringBytes))
	report("tern_server_outcomes_bytes", "Memory for the outcomes of recent writes.", float64(outcomes))
	report("tern_server_buffer_bytes", "Memory for writes that are in no file.", float64(l.BufferBytes))
	report("tern_server_buffer_limit_bytes", "The buffered bytes at which writes are refused.", float64(s.MemtableBytes))
	report("tern_server_flushing", "1 while memtables are being written to files.", metrics.Flag(l.Flushing))
	report("tern_server_log_bytes", "Log that a recovery would replay.", float64(l.LogBytes))
	report("tern_server_log_limit_bytes", "The most log that a recovery should have to replay.", float64(s.LogBytes))
	report("tern_server_most_files", "The most files that a read could touch.", float64(l.MostFiles))
	report("tern_server_debt_bytes", "Input of the compactions that are due.", float64(l.DebtBytes))
	report("tern_server_bulk_wait_seconds_total", "Time that bulk work has waited for idle cores, summed over its tasks.", s.Scheduler.Waited().Seconds())
	report("tern_server_slow_requests_total", "Requests, and pauses of tablets, that took half a second or more.", float64(s.slow.Total()))
	report("tern_server_merged_bytes_total", "Output of compactions.", float64(l.MergedBytes))
}

func (s *server) measureAdmission(report metrics.Report) {
	for _, c := range s.Gate.Counts() {
		class := c.Class.String()
		report("tern_admission_admitted_total", "Requests that got a core.", float64(c.Admitted), "class", class)
		report("tern_admission_refused_total", "Requests that were refused because their queue was full.", float64(c.Refused), "class", class)
		report("tern_admission_queued_seconds_total", "Time that the admitted requests waited for a core.", c.Queued.Seconds(), "class", class)
		report("tern_admission_waiting", "Requests that wait for a core.", float64(c.Waiting), "class", class)
	}
}

// maxMeasuredTables bounds a server's series. The tables beyond the busiest so many are summed under otherTables, which is no table's name.
const maxMeasuredTables, otherTables = 100, "(others)"

func (s *server) measureTables(report metrics.Report) {
	in := s.current.Load()
	if in == nil {
		return
	}
	type table struct {
		split.Rates
		name  string
		bytes int64
	}
	var tables []table
	data := in.groups[ids.DataGroup]
	rates := data.TableRates()
	for _, t := range s.tables.All() {
		if r, here := rates[t.ID]; here {
			tables = append(tables, table{r, t.Name, data.TableBytes(t.ID)})
		}
	}
	if len(tables) > maxMeasuredTables {
		slices.SortFunc(tables, func(a, b table) int {
			return cmp.Or(cmp.Compare(b.BytesPerS+b.ReadBytesPerS, a.BytesPerS+a.ReadBytesPerS), cmp.Compare(b.bytes, a.bytes))
		})
		rest := table{name: otherTables}
		for _, t := range tables[maxMeasuredTables:] {
			rest.Rates, rest.bytes = rest.Plus(t.Rates), rest.bytes+t.bytes
		}
		tables = append(tables[:maxMeasuredTables], rest)
	}
	for _, t := range tables {
		report("tern_table_bytes", "One copy of the table's files here, and about what its memtables will add.", float64(t.bytes), "table", t.name)
		report("tern_table_writes_per_second", "Cells written.", t.WritesPerS, "table", t.name)
		report("tern_table_written_bytes_per_second", "Bytes of those, before compression.", t.BytesPerS, "table", t.name)
		report("tern_table_reads_per_second", "Reads begun.", t.ReadsPerS, "table", t.name)
		report("tern_table_read_bytes_per_second", "Bytes that reads went through, before compression and filters.", t.ReadBytesPerS, "table", t.name)
	}
}
