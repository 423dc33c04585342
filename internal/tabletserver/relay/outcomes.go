package relay

import (
	"context"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc/wire"
)

// outcomes answers wire.RelayOutcomes. It spares each writer of a relay that has failed a connection to each owner.
func (r *Relay) outcomes(ctx context.Context, lost *wire.SharedWrite) (*wire.ShareOutcomes, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.OutcomesTimeout)
	defer cancel()
	return new(wire.ShareOutcomes(parallel.Map(relaygroup.Size, lost.Shares, func(share wire.Share) (unknown wire.ShareOutcome) {
		r.mu.Lock()
		owner := r.group.byLife[share.BootID]
		if r.mu.Unlock(); owner == nil {
			return unknown
		}
		outcome, err := wire.AskOutcome.Call(ctx, r.Pool, owner.addr, &wire.OutcomeRequest{Table: lost.Table, BootID: share.BootID, Share: share.Name})
		if err != nil {
			return unknown
		}
		return *outcome
	}))), nil
}
