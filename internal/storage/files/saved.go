package files

// A recovery with an accepted loss goes by the copies of the masters' records that storage nodes
// save. So two of those must have a change before it is acknowledged, and before a file goes that they still name.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// saveHedge is how long a change waits before it asks one more node. That is many times what a save takes, unless the cluster has hundreds of nodes.
	saveHedge = 500 * time.Millisecond
	// saveLimit ends every wait, with an error. It is more than a node ever rests between two saves.
	saveLimit = 12 * time.Second
	// maxSaving bounds the calls in flight. Each node that stands in reads all the records.
	maxSaving = registry.Copies + registry.Quorum
)

// AwaitSaved has the copies saved at once. It fails with errs.NotServing unless those in two failure domains have a stamp.
// Other nodes stand in for the usual three if those are down, failing or slow.
func (c *Client) AwaitSaved(ctx context.Context, stamp timeline.Position) error {
	usual, others := c.View().savers()
	if len(usual) == 0 {
		return nil
	}
	if err := c.awaitCopies(ctx, stamp, true, registry.Quorum, slices.Concat(usual, others)); err != nil {
		return errs.New(errs.NotServing, "storage nodes in two failure domains must save a copy of the masters' records: %s", err.Error())
	}
	return nil
}

// BeforeDelete comes between the change to the records that frees files, and their deletion.
// It fails unless two copies have that change: a recovery from the older ones would need those files.
// No node remembers this stamp, so a recovery would not know to look beyond the usual three. Others stand in only for those that are lost.
func (c *Client) BeforeDelete(ctx context.Context) error {
	stamp, err := c.registry.Stamp(ctx)
	usual, others := c.View().savers()
	if err != nil || stamp.Timeline == 0 || len(usual) == 0 {
		return err
	}
	var nodes []*Node
	for _, n := range slices.Concat(usual, slices.DeleteFunc(others, silent)) {
		sameDomain := func(other *Node) bool { return other.Domain == n.Domain }
		if len(nodes) < registry.Copies && !n.Lost() && !slices.ContainsFunc(nodes, sameDomain) {
			nodes = append(nodes, n)
		}
	}
	// One is enough if no other domain is left, which may be for want of the very room that deletes would make.
	if err := c.awaitCopies(ctx, stamp, false, min(registry.Quorum, len(nodes)), nodes); err != nil {
		return errs.New(errs.Busy, "no file is deleted until two of the storage nodes %s, %s and %s have saved a copy of the masters' records: %s",
			usual[0].Name, usual[1].Name, usual[2].Name, err.Error())
	}
	return nil
}

func silent(n *Node) bool { return !n.Answering() }

// savers returns the nodes that always save a copy, and the members of other volumes. Every caller has those in the same order, so few ever stand in.
func (v *View) savers() (usual, others []*Node) {
	saving, ok := v.Volume(snapshot.SavingVolume)
	if !ok {
		return nil, nil
	}
	listed := map[*Node]bool{}
	for _, volume := range v.Volumes {
		for _, n := range volume.Nodes {
			if !listed[n] && !slices.Contains(saving.Nodes[:], n) {
				listed[n], others = true, append(others, n)
			}
		}
	}
	return saving.Nodes[:], others
}

// awaitCopies returns once nodes in so many failure domains have saved a stamp. It asks the first three that answer,
// and one more after each failure and each saveHedge.
func (c *Client) awaitCopies(ctx context.Context, stamp timeline.Position, now bool, wanted int, nodes []*Node) error {
	calling, cancel := context.WithTimeout(rpc.Rare(c.ctx), saveLimit)
	defer func() { time.AfterFunc(vouchLinger, cancel) }()
	type answer struct {
		node *Node
		err  error
	}
	nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return !n.Running() })
	slices.SortStableFunc(nodes, func(a, b *Node) int { return a.reluctance() - b.reluctance() })
	answers, asked := make(chan answer, len(nodes)), 0
	saved, failure := map[string]bool{}, errSaverAway
	askNext := func() {
		i := slices.IndexFunc(nodes, func(n *Node) bool { return !saved[n.Domain] })
		if i < 0 || asked == maxSaving {
			return
		}
		n := nodes[i]
		nodes, asked = nodes[i+1:], asked+1
		go func() {
			_, err := storerpc.AwaitSaved.Call(calling, c.pool, n.Addr, &storerpc.AwaitSavedRequest{To: n.To, Stamp: stamp, Now: now})
			answers <- answer{n, err}
		}()
	}
	for range registry.Copies {
		askNext()
	}
	hedge := time.NewTicker(saveHedge)
	defer hedge.Stop()
	for len(saved) < wanted {
		if asked == 0 {
			if askNext(); asked == 0 {
				return failure
			}
		}
		select {
		case a := <-answers:
			if asked--; a.err == nil {
				saved[a.node.Domain] = true
				continue
			}
			failure = a.err
		case <-hedge.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		askNext()
	}
	return nil
}

var errSaverAway = errors.New("not all of them answer")
