package files

// A recovery with an accepted loss goes by the copies of the masters' records that three storage nodes
// save. So those must have a change before it is acknowledged, and before a file goes that they still name.

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storerpc"
)

// The copies guard against the loss of all masters' disks. Their own nodes' troubles must not stop the cluster, so the waits end.
const (
	// savePatience is how long a change waits for a second copy. That is many times what a save takes, unless the cluster has hundreds of nodes.
	savePatience = 500 * time.Millisecond
	// saveLimit ends every wait. It is more than a node ever rests between two saves.
	saveLimit = 12 * time.Second
)

// AwaitSaved has the copies saved at once. It waits for one of them to have a stamp, and a little for a second.
func (c *Client) AwaitSaved(ctx context.Context, stamp timeline.Position) {
	c.awaitSaved(ctx, stamp, true)
}

// BeforeDelete comes between the change to the records that frees files, and their deletion.
func (c *Client) BeforeDelete(ctx context.Context) error {
	stamp, err := c.registry.Stamp(ctx)
	if err == nil && stamp.Timeline != 0 {
		c.awaitSaved(ctx, stamp, false)
	}
	return err
}

func (c *Client) awaitSaved(ctx context.Context, stamp timeline.Position, now bool) {
	volume, ok := c.View().Volume(registry.SavingVolume)
	if !ok {
		return
	}
	calling, cancel := context.WithTimeout(rpc.Rare(c.ctx), saveLimit)
	defer func() { time.AfterFunc(vouchLinger, cancel) }()
	answers, asked := make(chan error, len(volume.Nodes)), 0
	for _, n := range volume.Nodes {
		if n.Answering() {
			asked++
			go func() {
				_, err := storerpc.AwaitSaved.Call(calling, c.pool, n.Addr, &storerpc.AwaitSavedRequest{To: n.To, Stamp: stamp, Now: now})
				answers <- err
			}()
		}
	}
	var impatient <-chan time.Time
	if now {
		impatient = time.After(savePatience)
	}
	for saved, wanted := 0, registry.Quorum; asked > 0 && saved < wanted; {
		select {
		case err := <-answers:
			if asked--; err == nil {
				saved++
			}
		case <-impatient:
			wanted = 1
		case <-ctx.Done():
			return
		}
	}
}
