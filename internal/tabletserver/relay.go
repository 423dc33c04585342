package tabletserver

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/relay"
)

// handleRelaying lets the server be a relay until ctx ends, and take writes from one.
func (s *server) handleRelaying(ctx context.Context, calls *rpc.Server) {
	unfit := func() bool { return s.leaving.Load() || s.current.Load() == nil || s.stale() }
	sending := relay.NewRelay(ctx, calls, relay.Config{Name: s.Name, Pool: s.Pool, Roster: s.roster.Get, Unfit: unfit, Quotas: &s.quotas})
	receiving := relay.NewReceiver(calls, s.late, s.writeShares)
	metrics.AtScrape(s.Metrics, func(report metrics.Report) {
		sending.Measure(report)
		receiving.Measure(report)
	})
}

func (s *server) writeShares(
	ctx context.Context, delivery *wire.SharedWrite, latest time.Duration, carry func(*wal.Carriage),
) ([]int, wire.LogMark, error) {
	tg, err := s.dataGroup(delivery.Table)
	if err != nil {
		return nil, wire.LogMark{}, err
	}
	return tg.WriteShares(ctx, delivery, latest, carry)
}
