package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/wire"
)

// export publishes the server's load. No label names a tablet or a table.
func (s *server) export(metrics prometheus.Registerer) {
	if metrics == nil {
		return
	}
	gauge := func(name, help string, value func(wire.Load) float64) {
		opts := prometheus.GaugeOpts{Namespace: "tern", Subsystem: "server", Name: name, Help: help}
		metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 {
			if in := s.current.Load(); in != nil {
				return value(in.load())
			}
			return 0
		}))
	}
	gauge("tablets", "Tablets held.", func(l wire.Load) float64 { return float64(l.Tablets) })
	gauge("writes_per_second", "Cells written.", func(l wire.Load) float64 { return l.WritesPerS })
	gauge("reads_per_second", "Reads begun.", func(l wire.Load) float64 { return l.ReadsPerS })
	gauge("stored_bytes", "One copy of the tablets' files.", func(l wire.Load) float64 { return float64(l.StoredBytes) })
	gauge("buffer_bytes", "Memory for writes that are in no file.", func(l wire.Load) float64 { return float64(l.BufferBytes) })
	gauge("log_bytes", "Log that a recovery would replay.", func(l wire.Load) float64 { return float64(l.LogBytes) })
	gauge("most_files", "The most files that a read could touch.", func(l wire.Load) float64 { return float64(l.MostFiles) })
	gauge("debt_bytes", "Input of the compactions that are due.", func(l wire.Load) float64 { return float64(l.DebtBytes) })
}
