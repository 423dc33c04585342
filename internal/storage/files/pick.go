package files

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// pickTime is how far one Pick moves the clock by which nodes rest.
	pickTime = 100
	// minMeanFill, in percent, keeps small differences between nearly empty disks small.
	minMeanFill = 10
)

// Pick chooses a volume for a new file, and waits if none takes any. Among those
// with the most healthy nodes, it takes the one whose nodes have rested longest:
// load is then even over the nodes, however many volumes each of them is in, but
// that emptier nodes need less rest. Chance has a say too, or the same few volumes
// would take turns for ever, and a lost node would be rebuilt by one or two others.
func (c *Client) Pick(ctx context.Context) (Volume, error) {
	view, err := c.await(ctx, func(v *View) bool {
		return slices.ContainsFunc(v.Volumes, func(v Volume) bool { return !v.Suspended() && !v.Unstamped })
	})
	if err != nil && len(c.View().Volumes) > 0 {
		return Volume{}, errs.New(errs.Unreachable, "two nodes of every volume run on other folders than their own (%w): see tern status", err)
	} else if err != nil {
		return Volume{}, errs.New(errs.Unreachable,
			"there is no volume yet (%w): start %d storage nodes in different failure domains", err, registry.Copies)
	}
	var best Volume
	bestHealthy, bestPicked := -1, int64(0)
	for _, i := range rand.Perm(len(view.Volumes)) {
		v := view.Volumes[i]
		if v.Suspended() || v.Unstamped {
			continue
		}
		healthy, picked := v.Healthy(), rand.Int64N(view.usualRest()*2+1)
		for _, n := range v.Nodes {
			picked += n.picked.Load()
		}
		if healthy > bestHealthy || healthy == bestHealthy && picked < bestPicked {
			best, bestHealthy, bestPicked = v, healthy, picked
		}
	}
	now := c.picks.Add(pickTime)
	for _, n := range best.Nodes {
		n.picked.Store(now - view.headStart(n))
	}
	return best, nil
}

// CheckDisks fails if the volume is suspended by its record as it is now. The view that chose it may be old.
func (c *Client) CheckDisks(ctx context.Context, v Volume) error {
	record, err := c.registry.Volume(ctx, v.ID)
	if err != nil {
		return err
	}
	return refuseStandIns(record, v.Nodes[:])
}

func refuseStandIns(record registry.Volume, nodes []*Node) error {
	if len(standIns(record, nodes)) >= registry.Quorum {
		return errs.New(errs.Unreachable, "two nodes of volume %d run on other disks than their own", record.ID)
	}
	return nil
}

func (v *View) usualRest() int64 { return int64(len(v.Nodes)) * pickTime / registry.Copies }

// headStart is how much of its rest a node is spared, or given on top, for being
// emptier or fuller than most. It is at most half of the usual rest, so a new node
// takes up to twice its share of new files, and is not swamped.
func (v *View) headStart(n *Node) int64 {
	emptier := min(max(v.meanFill-n.Condition().Fill, -v.meanFill), v.meanFill)
	return v.usualRest() / 2 * int64(emptier) / int64(max(v.meanFill, minMeanFill))
}

// Shared returns the volume on which all who have the same seed, other than zero, agree. It has as many healthy nodes as any, and they have
// ample room. This is rendezvous hashing, so a change to any other volume moves nobody.
func (v *View) Shared(seed uint64) (best Volume, ok bool) {
	var highest uint64
	most := max(v.MostHealthy(), registry.Quorum)
	roomy := func(n *Node) bool { return n.Healthy() && n.Condition().MaxWrite == 0 }
	for _, volume := range v.Volumes {
		weight := rand.NewPCG(seed, uint64(volume.ID)).Uint64()
		if seed != 0 && weight >= highest && !volume.Unstamped && volume.count(roomy) == most {
			best, highest, ok = volume, weight, true
		}
	}
	return best, ok
}
