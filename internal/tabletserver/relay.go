package tabletserver

import (
	"context"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// handleRelaying lets the server be a relay until ctx ends, and take writes from one.
func (s *server) handleRelaying(ctx context.Context, calls *rpc.Server) {
	unfit := func() bool { return s.leaving.Load() || s.current.Load() == nil || s.stale() }
	receiving := &relay.Receiver{Guard: s.late, Names: s.names, Arrivals: &s.arrivals, Apply: s.writeShares}
	receiving.Handle(calls)
	sending := relay.NewRelay(ctx, calls, relay.Config{Name: s.Name, Pool: s.Pool, Roster: s.roster.Get, Unfit: unfit, Quotas: &s.quotas, Own: receiving})
	calls.Admit(s.Gate, admit.Forward, string(wire.RelayWrite))
	calls.Admit(s.Gate, admit.Write, string(relay.Deliver))
	metrics.AtScrape(s.Metrics, func(report metrics.Report) {
		sending.Measure(report)
		receiving.Measure(report)
	})
}

func (s *server) writeShares(ctx context.Context, delivery *wire.SharedWrite, chosen []bool, by tabletgroup.Relay) ([]wire.ShareFailure, wire.LogMark, error) {
	tg, err := s.dataGroup(delivery.Table)
	if err != nil {
		return nil, wire.LogMark{}, err
	}
	return tg.WriteShares(ctx, delivery, chosen, by)
}
