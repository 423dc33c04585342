package client

import (
	"context"

	"github.com/terntables/tern/internal/rpc/wire"
)

// Anew returns a client of the same addresses that remembers nothing. A client refuses for good a cluster that has been replaced, or has lost what it has seen.
func (c *Client) Anew() (_ *Client, end func()) {
	pool := c.pool.Sibling()
	return New(pool, c.directory.Seeds()), pool.Close
}

// ClaimReplica makes the caller a table's follower, unless the reply names another.
func (c *Client) ClaimReplica(ctx context.Context, request *wire.ClaimReplicaRequest) (*wire.ReplicaState, error) {
	return toLeader(ctx, c, wire.ClaimReplica, request, atMostOnce)
}

// AdvanceReplica stores a follower's progress.
func (c *Client) AdvanceReplica(ctx context.Context, request *wire.AdvanceReplicaRequest) error {
	return onlyError(toLeader(ctx, c, wire.AdvanceReplica, request, idempotent))
}

// Promote makes a replica an ordinary table.
func (c *Client) Promote(ctx context.Context, request *wire.PromoteRequest) (*wire.Promotion, error) {
	return toLeader(ctx, c, wire.Promote, request, idempotent)
}
