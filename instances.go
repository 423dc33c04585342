package tern

import (
	"context"

	"github.com/terntables/tern/internal/rpc/wire"
)

type (
	// Instances in a [Status] says under which instance names the cluster takes Bigtable calls besides its own:
	// those in Names, or Any. A name is an instance's ID, in whichever project, or projects/P/instances/I.
	Instances = wire.Instances
	// InstancesChange has names to Add and to Remove, and sets Any unless that is nil.
	InstancesChange = wire.InstancesChange
)

// ChangeInstances makes all of a change or none. A name works as soon as it has been added.
// Gateways refuse one that was removed as soon as they hear of it, as a rule within a second.
func (c *Client) ChangeInstances(ctx context.Context, change InstancesChange) error {
	return classifiedWrite(c.inner.ChangeInstances(ctx, &change))
}
