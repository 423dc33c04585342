package tern

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/rpc/wire"
)

type (
	// OffsiteSettings govern an off-site copy. Begin with [DefaultOffsiteSettings].
	OffsiteSettings = wire.OffsiteSettings
	// OffsiteChange has a new value for each of those that is to change, and nil for the others.
	OffsiteChange = wire.OffsiteChange
	// OffsiteStatus describes a cluster's off-site copy, and the one that it was founded from.
	OffsiteStatus = wire.OffsiteStatus
	// OffsitePoint is a state of all tables that an off-site copy can restore.
	OffsitePoint = wire.OffsitePoint
	// RestoreStatus describes the founding of a cluster from an off-site copy.
	RestoreStatus = wire.RestoreStatus
)

// DefaultOffsiteSettings take a point every 30 seconds, and keep each for seven days.
func DefaultOffsiteSettings() OffsiteSettings { return wire.DefaultOffsiteSettings() }

// StartOffsite has the cluster keep a copy of itself in a new folder under a bucket's URL. Given the URL of the present
// copy, it resumes that with new settings. The copy protects nothing until its first point: see [Client.SyncOffsite].
func (c *Client) StartOffsite(ctx context.Context, url string, settings OffsiteSettings) (*OffsiteStatus, error) {
	status, err := c.inner.StartOffsite(ctx, &wire.StartOffsiteRequest{URL: url, Settings: settings})
	return status, classifiedWrite(err)
}

// ChangeOffsite is StartOffsite that leaves the settings which are not given as they are, or for a first copy at their defaults.
func (c *Client) ChangeOffsite(ctx context.Context, url string, change OffsiteChange) (*OffsiteStatus, error) {
	status, err := c.inner.StartOffsite(ctx, &wire.StartOffsiteRequest{URL: url, Settings: DefaultOffsiteSettings().Changed(change), Change: &change})
	return status, classifiedWrite(err)
}

// StopOffsite ends the shipping and the collection. It deletes nothing.
func (c *Client) StopOffsite(ctx context.Context) error {
	return classifiedWrite(c.inner.StopOffsite(ctx))
}

// OffsiteStatus asks nothing of the bucket.
func (c *Client) OffsiteStatus(ctx context.Context) (*OffsiteStatus, error) {
	status, err := c.inner.Offsite(ctx)
	return status, classified(err)
}

// SyncOffsite returns once the copy has every write that was acknowledged before the call.
func (c *Client) SyncOffsite(ctx context.Context) (*OffsitePoint, error) {
	point, err := c.inner.TakePoint(ctx)
	return point, classified(err)
}

// RestoreOffsite makes a new table of what source was in the last point that ended before a time, and returns that point.
func (c *Client) RestoreOffsite(ctx context.Context, table, source string, before time.Time, o RestoreOptions) (*OffsitePoint, error) {
	point, err := c.inner.RestoreFromPoint(ctx, &wire.RestoreFromPointRequest{Table: source, Name: table, Before: before.UnixMicro(), KeepRules: o.KeepRules})
	return point, classifiedWrite(err)
}

// ReleaseOffsite succeeds once the cluster needs nothing of the copy that it was founded from, and has no pin there.
func (c *Client) ReleaseOffsite(ctx context.Context) error {
	return classified(c.inner.ReleaseSources(ctx, false))
}

// ForceReleaseOffsite is ReleaseOffsite for a cluster that Tern 0.1.0 founded. Copies that it left under that version may no longer restore.
func (c *Client) ForceReleaseOffsite(ctx context.Context) error {
	return classified(c.inner.ReleaseSources(ctx, true))
}

// UnpinOffsite deletes one of the pins in an [OffsiteStatus]. If the cluster that made it still runs, that may lose data.
// It is refused while a point in the copy of that cluster needs the pin.
func (c *Client) UnpinOffsite(ctx context.Context, pin string) error {
	return classifiedWrite(c.inner.DeletePin(ctx, pin, false))
}

// ForceUnpinOffsite is UnpinOffsite for a pin that Tern 0.1.0 made. Copies that its cluster wrote under that version may no longer restore.
func (c *Client) ForceUnpinOffsite(ctx context.Context, pin string) error {
	return classifiedWrite(c.inner.DeletePin(ctx, pin, true))
}
