package client

import (
	"context"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// StartOffsite begins an off-site copy, or resumes or changes the one at that URL.
func (c *Client) StartOffsite(ctx context.Context, r *wire.StartOffsiteRequest) (*wire.OffsiteStatus, error) {
	return toLeader(ctx, c, wire.StartOffsite, r, atMostOnce)
}

// StopOffsite leaves the copy as it is.
func (c *Client) StopOffsite(ctx context.Context) error {
	return onlyError(toLeader(ctx, c, wire.StopOffsite, &rpc.None{}, atMostOnce))
}

// Offsite describes the copy.
func (c *Client) Offsite(ctx context.Context) (*wire.OffsiteStatus, error) {
	return toLeader(ctx, c, wire.GetOffsite, &rpc.None{}, repeatable)
}

// TakePoint returns a point that began after the call.
func (c *Client) TakePoint(ctx context.Context) (*wire.OffsitePoint, error) {
	return toLeader(ctx, c, wire.TakePoint, &rpc.None{}, repeatable)
}

// RestoreFromPoint returns the point that it has made a table of.
func (c *Client) RestoreFromPoint(ctx context.Context, r *wire.RestoreFromPointRequest) (*wire.OffsitePoint, error) {
	return toLeader(ctx, c, wire.RestoreFromPoint, r, atMostOnce)
}

// ReleaseSources gives up the copy that the cluster was founded from.
func (c *Client) ReleaseSources(ctx context.Context, force bool) error {
	return onlyError(toLeader(ctx, c, wire.ReleaseSources, &wire.ReleaseRequest{Force: force}, repeatable))
}

// DeletePin deletes another cluster's pin in this one's copy.
func (c *Client) DeletePin(ctx context.Context, name string, force bool) error {
	return onlyError(toLeader(ctx, c, wire.DeletePin, &wire.PinName{Name: name, Force: force}, atMostOnce))
}
