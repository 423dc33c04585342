package relay

import (
	"context"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxQuestions bounds those that are under way to one owner. Thousands of writers may ask at once, and each call needs a connection.
const maxQuestions = 8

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
		return r.question(ctx, owner, &wire.OutcomeRequest{Table: lost.Table, BootID: share.BootID, Share: share.Name})
	}))), nil
}

// question asks an owner in its turn. The call outlasts ctx, since breaking it off would cost a new connection just when the link is full.
func (r *Relay) question(ctx context.Context, owner *member, request *wire.OutcomeRequest) (outcome wire.ShareOutcome) {
	select {
	case owner.questions <- struct{}{}:
	case <-ctx.Done():
		return outcome
	}
	answered := make(chan wire.ShareOutcome, 1)
	go func() {
		defer func() { <-owner.questions }()
		defer close(answered)
		call, cancel := context.WithTimeout(r.ctx, callTimeout)
		defer cancel()
		if told, err := wire.AskOutcome.Call(call, r.Pool, owner.addr, request); err == nil {
			answered <- *told
		}
	}()
	select {
	case outcome = <-answered:
	case <-ctx.Done():
	}
	return outcome
}
