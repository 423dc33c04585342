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
	// savePatience is many times what a save takes, unless the cluster has hundreds of nodes.
	savePatience = 500 * time.Millisecond
	// savePatienceToDelete is more than a node ever rests between two saves.
	savePatienceToDelete = 12 * time.Second
)

// AwaitSaved waits a little for two of the saved copies to have a stamp.
func (c *Client) AwaitSaved(ctx context.Context, stamp timeline.Position) {
	c.awaitSaved(ctx, stamp, savePatience)
}

// BeforeDelete comes between the change to the records that frees files, and their deletion.
func (c *Client) BeforeDelete(ctx context.Context) error {
	stamp, err := c.registry.Stamp(ctx)
	if err == nil && stamp.Timeline != 0 {
		c.awaitSaved(ctx, stamp, savePatienceToDelete)
	}
	return err
}

func (c *Client) awaitSaved(ctx context.Context, stamp timeline.Position, patience time.Duration) {
	volume, ok := c.View().Volume(registry.SavingVolume)
	if !ok {
		return
	}
	calling, cancel := context.WithTimeout(rpc.Rare(c.ctx), patience)
	defer func() { time.AfterFunc(vouchLinger, cancel) }()
	answers, asked := make(chan error, len(volume.Nodes)), 0
	for _, n := range volume.Nodes {
		if n.Answering() {
			asked++
			go func() {
				_, err := storerpc.AwaitSaved.Call(calling, c.pool, n.Addr, &storerpc.RememberRequest{To: n.To, Stamp: stamp})
				answers <- err
			}()
		}
	}
	for saved := 0; asked > 0 && saved < registry.Quorum; asked-- {
		select {
		case err := <-answers:
			if err == nil {
				saved++
			}
		case <-ctx.Done():
			return
		}
	}
}
