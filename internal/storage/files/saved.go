package files

// A recovery with an accepted loss goes by the copies of the masters' records that three storage nodes
// save. So those must have a change before it is acknowledged, and before a file goes that they still name.

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// The copies guard against the loss of all masters' disks. Their own nodes' troubles must not stop the cluster, so the waits end.
// A change is then acknowledged all the same, but nothing is deleted.
const (
	// saveTimeout is how long a change waits for a second copy. That is many times what a save takes, unless the cluster has hundreds of nodes.
	saveTimeout = 500 * time.Millisecond
	// saveLimit ends every wait. It is more than a node ever rests between two saves.
	saveLimit = 12 * time.Second
)

// AwaitSaved has the copies saved at once. It waits for one of them to have a stamp, and a little for a second.
func (c *Client) AwaitSaved(ctx context.Context, stamp timeline.Position) {
	_ = c.awaitSaved(ctx, stamp, true)
}

// BeforeDelete comes between the change to the records that frees files, and their deletion.
// It fails unless two copies, or all that are not lost, have that change: a recovery from the older ones would need those files.
func (c *Client) BeforeDelete(ctx context.Context) error {
	stamp, err := c.registry.Stamp(ctx)
	if err == nil && stamp.Timeline != 0 {
		err = c.awaitSaved(ctx, stamp, false)
	}
	return err
}

func (c *Client) awaitSaved(ctx context.Context, stamp timeline.Position, now bool) error {
	volume, ok := c.View().Volume(snapshot.SavingVolume)
	if !ok {
		return nil
	}
	calling, cancel := context.WithTimeout(rpc.Rare(c.ctx), saveLimit)
	defer func() { time.AfterFunc(vouchLinger, cancel) }()
	answers, asked, left := make(chan error, len(volume.Nodes)), 0, 0
	for _, n := range volume.Nodes {
		if !n.Lost() {
			left++
		}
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
		impatient = time.After(saveTimeout)
	}
	saved, failure := 0, errSaverAway
	for wanted := registry.Quorum; asked > 0 && saved < wanted; {
		select {
		case err := <-answers:
			asked--
			if err == nil {
				saved++
			} else {
				failure = err
			}
		case <-impatient:
			wanted = 1
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// No recovery waits for a node that is lost. And none may be able to take its place, for want of the very room that deletes would make.
	if saved >= min(registry.Quorum, left) {
		return nil
	}
	return errs.New(errs.Busy, "no file is deleted until two of the storage nodes %s, %s and %s have saved a copy of the masters' records: %s",
		volume.Nodes[0].Name, volume.Nodes[1].Name, volume.Nodes[2].Name, failure.Error())
}

var errSaverAway = errors.New("not all of them answer")
