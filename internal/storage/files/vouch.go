package files

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A master that hung may wake after a copy of its disk has replaced it. Nothing in its own records
// says so. But the copy serves only once storage nodes in most failure domains have left the old
// timeline for the copy's, and they never return. So if nodes in half of the domains are still in a
// timeline after a request has arrived, no later timeline had served before it. That needs no clock.

const (
	// vouchTimeout leaves time for an answer within a client's 2 s.
	vouchTimeout = time.Second
	// RememberTimeout is for a call that syncs a folder, perhaps behind another such sync.
	RememberTimeout = 10 * time.Second
	// vouchLinger lets the calls that were not needed end by themselves, which keeps their connections open.
	vouchLinger = 50 * time.Millisecond
	// maxDomainsAsked and maxAskedInDomain bound the calls of one check in a large cluster.
	maxDomainsAsked  = 9
	maxAskedInDomain = 2
)

// ErrNoVolume says that there is no storage node to ask. The cluster may be new. Its master may also have been
// replaced before there were any, or have been given an empty folder and `tern init` while they were off.
var ErrNoVolume = errs.New(errs.NotServing, "these masters have no storage nodes yet, and so cannot say which tables exist: "+
	"start three, in different failure domains. If the cluster is not new, these masters have the wrong folders, or have been replaced")

// Unvouched reports whether the records name no storage node that could vouch for them.
func (c *Client) Unvouched() bool { return len(c.View().Volumes) == 0 }

// timelineChecks lets all the callers that arrive during one check share the next.
type timelineChecks struct {
	turn   chan struct{}                     // Held, by sending, during a check. It guards the last two fields.
	stamp  atomic.Pointer[timeline.Position] // See noteStamp.
	begun  atomic.Int64                      // Counts the checks.
	latest int64                             // The number of the last check that ran to its end,
	result error                             // and what it found.
}

// CheckTimeline fails with errs.NotServing unless storage nodes say, after the call has begun, that they
// are in this node's timeline. In a cluster that has no volume it fails with ErrNoVolume.
func (c *Client) CheckTimeline(ctx context.Context) error {
	if c.Unvouched() {
		return ErrNoVolume
	}
	checks := &c.timelineChecks
	before := checks.begun.Load()
	select {
	case checks.turn <- struct{}{}:
		defer func() { <-checks.turn }()
	case <-ctx.Done():
		return errs.New(errs.NotServing, "waiting for the storage nodes: %w", ctx.Err())
	}
	if checks.latest > before {
		return checks.result
	}
	number := checks.begun.Add(1)
	err := c.askForTimeline(ctx)
	if ctx.Err() == nil {
		checks.latest, checks.result = number, err
	}
	return err
}

func (c *Client) askForTimeline(ctx context.Context) error {
	return c.askVouchers(ctx, vouchTimeout, c.vouchForTimeline)
}

func (c *Client) vouchForTimeline(ctx context.Context, n *Node) error {
	reply, err := storerpc.ConfirmTimeline.Call(ctx, c.pool, n.Addr, &storerpc.ConfirmTimelineRequest{To: n.To, Timeline: c.pool.Timeline()})
	if err == nil {
		c.noteStamp(reply.Seen)
	}
	return err
}

// noteStamp keeps the latest stamp of this node's timeline that any storage node has reported.
func (c *Client) noteStamp(seen timeline.Position) {
	for stamp := &c.timelineChecks.stamp; uint64(seen.Timeline) == c.pool.Timeline(); {
		known := stamp.Load()
		if known != nil && known.Timeline == seen.Timeline && known.Stamp >= seen.Stamp || stamp.CompareAndSwap(known, &seen) {
			return
		}
	}
}

// CheckRecords is CheckTimeline for a caller that is about to answer from etcd. It also fails if the records lack
// a stamp that those storage nodes have, as when an outside etcd has been restored with no vote.
func (c *Client) CheckRecords(ctx context.Context) error {
	err := c.CheckTimeline(ctx)
	if seen := c.timelineChecks.stamp.Load(); err == nil && seen != nil {
		if err := c.CheckStamp(ctx, *seen); err != nil {
			return errs.New(errs.NotServing, "comparing the masters' records with a storage node: %w", err)
		}
	}
	return err
}

// CheckAuthority is CheckTimeline for a caller that is about to give a folder a say: as a new member of a volume, or as one that
// may have forgotten a later timeline. Nodes that a person has given up are not waited for, and a cluster without volumes passes.
func (c *Client) CheckAuthority(ctx context.Context) error {
	nodes, needed := c.View().vouchersBut((*Node).Forgotten)
	return c.askSome(ctx, nodes, needed, vouchTimeout, c.vouchForTimeline)
}

// CheckStamp is registry.Continuity's.
func (c *Client) CheckStamp(ctx context.Context, seen timeline.Position) error {
	return c.registry.CheckStamp(ctx, seen)
}

// succession is a timeline, and the one that the storage nodes have left it for.
type succession struct{ from, to uint64 }

// Overtaken reports whether CheckSuccessor has succeeded for a timeline, and this node is still in the one before.
func (c *Client) Overtaken(by uint64) bool {
	known := c.successor.Load()
	return known != nil && *known == succession{c.pool.Timeline(), by}
}

// CheckSuccessor fails unless storage nodes in half of the failure domains have gone from this node's timeline straight to
// another. That one is then the cluster's, and no copy's, even if this node has yet to hear of it from etcd.
//
// A storage node vouches only for its current timeline, and answers callers of the one before for only a few seconds.
func (c *Client) CheckSuccessor(ctx context.Context, next uint64) error {
	select {
	case c.successorTurn <- struct{}{}: // Callers of other clusters must not multiply the calls.
		defer func() { <-c.successorTurn }()
	case <-ctx.Done():
		return errs.New(errs.NotServing, "waiting for the storage nodes: %w", ctx.Err())
	}
	own := c.pool.Timeline()
	switch {
	case c.Overtaken(next):
		return nil
	case c.Unvouched() || own == 0 || own == next:
		return errs.New(errs.NotServing, "no storage node can say that this node's timeline has ended")
	}
	err := c.askVouchers(ctx, vouchTimeout, func(ctx context.Context, n *Node) error {
		_, err := storerpc.ConfirmTimeline.Call(ctx, c.pool, n.Addr, &storerpc.ConfirmTimelineRequest{To: n.To, Timeline: next})
		return err
	})
	if err == nil {
		c.successor.Store(&succession{own, next})
	}
	return err
}

// Anchor returns once storage nodes in half of the failure domains would object to
// records that lack a change made before the call. No such records can then be confirmed.
// It also waits for the saved copies, from which a recovery would take the change.
func (c *Client) Anchor(ctx context.Context) error {
	stamp, err := c.registry.Stamp(ctx)
	if err != nil || stamp.Timeline == 0 {
		return err
	}
	err = c.askVouchers(ctx, RememberTimeout, func(ctx context.Context, n *Node) error { return n.Remember(rpc.Rare(ctx), stamp) })
	if err != nil {
		c.anchorFailed.Store(true)
		return err
	}
	return c.AwaitSaved(ctx, stamp)
}

// maxAnchoredTables bounds what a node remembers. To forget a table costs one more Anchor.
const maxAnchoredTables = 4096

// anchoredTables has the latest version of each table for which AnchorTable has succeeded.
type anchoredTables struct {
	mu       sync.Mutex
	versions map[ids.Table]uint64
}

func (a *anchoredTables) has(table schema.Table) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	version, found := a.versions[table.ID]
	return found && version >= table.Version
}

func (a *anchoredTables) add(table schema.Table) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.versions == nil || len(a.versions) >= maxAnchoredTables {
		a.versions = map[ids.Table]uint64{}
	}
	a.versions[table.ID] = max(a.versions[table.ID], table.Version)
}

// AnchorTable is Anchor for a definition that was read from the records, and fails unless they still have it, or a later one.
// Call it before a tablet first gets that definition: clients may write by it before its author has anchored it.
func (c *Client) AnchorTable(ctx context.Context, table schema.Table) error {
	return c.TableAnchor(ctx)(table)
}

// TableAnchor returns an AnchorTable for any number of definitions that have been read already. They share one Anchor.
func (c *Client) TableAnchor(ctx context.Context) func(schema.Table) error {
	anchor := sync.OnceValue(func() error { return c.Anchor(ctx) })
	return func(table schema.Table) error { return c.anchorTable(ctx, table, anchor) }
}

func (c *Client) anchorTable(ctx context.Context, table schema.Table, anchor func() error) error {
	if table.ID == ids.Catalog || c.anchored.has(table) {
		return nil
	}
	if err := anchor(); err != nil {
		return err
	}
	now, err := c.registry.ReadyOrDropping(ctx, table.Name)
	switch {
	case err != nil:
		return err
	case now.ID != table.ID:
		return registry.NoTable(table.Name)
	case now.Version < table.Version || now.Version == table.Version && !bytes.Equal(codec.Marshal(now.Families), codec.Marshal(table.Families)):
		return errs.New(errs.NotServing, "the masters' records have lost a change to table %q", table.Name)
	}
	c.anchored.add(table)
	return nil
}

// SilentVouchers returns the addresses of running nodes that do not answer, if an Anchor has failed
// and those that do answer are still too few for one. It is given the same as SilentVolume.
func (c *Client) SilentVouchers(call func(addrs []string) (silent []bool)) (missed []string) {
	if !c.anchorFailed.Load() {
		return nil
	}
	nodes, needed := c.View().vouchers()
	nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return !n.Running() })
	answering := map[string]bool{}
	for i, silent := range call(addrsOf(nodes)) {
		if silent {
			missed = append(missed, nodes[i].Addr)
		} else {
			answering[nodes[i].Domain] = true
		}
	}
	if len(answering) >= needed {
		c.anchorFailed.Store(false)
		return nil
	}
	return missed
}

// Remember has the node write a stamp to its disk.
func (n *Node) Remember(ctx context.Context, stamp timeline.Position) error {
	return n.RememberVia(ctx, nil, stamp)
}

// RememberVia is Remember by way of another node, unless that is nil.
func (n *Node) RememberVia(ctx context.Context, via *Node, stamp timeline.Position) (err error) {
	const checks = 4 // For a node that misses etcd. After those it must ask the masters itself.
	request := storerpc.RememberRequest{To: n.To, Stamp: stamp}
	for attempt := 0; ; attempt++ {
		request.Checks = attempt <= checks
		var reply *storerpc.RememberReply
		if via == nil {
			reply, err = storerpc.Remember.Call(ctx, n.client.pool, n.Addr, &request)
		} else {
			reply, err = storerpc.PassOn.Call(ctx, n.client.pool, via.Addr, &storerpc.PassOnRequest{To: via.To, Name: n.Name, Addr: n.Addr, Remember: request})
		}
		if err != nil || reply.Ask.Timeline == 0 {
			return err
		}
		if attempt < checks && n.client.registry.CheckFor(ctx, n.Name, reply.Ask, stamp) == nil {
			request.Checked = reply.Ask
		}
	}
}

// askVouchers fails with errs.NotServing unless a call succeeds on nodes in half of the failure domains.
func (c *Client) askVouchers(ctx context.Context, timeout time.Duration, ask func(context.Context, *Node) error) error {
	nodes, needed := c.View().vouchers()
	return c.askSome(ctx, nodes, needed, timeout, ask)
}

func (c *Client) askSome(ctx context.Context, nodes []*Node, needed int, timeout time.Duration, ask func(context.Context, *Node) error) error {
	if needed == 0 {
		return nil
	}
	calling, cancel := context.WithTimeout(c.ctx, timeout)
	defer time.AfterFunc(vouchLinger, cancel)
	type answer struct {
		node *Node
		err  error
	}
	answers := make(chan answer, len(nodes))
	for _, n := range nodes {
		go func() { answers <- answer{n, ask(calling, n)} }()
	}
	vouching := map[string]bool{}
	var failed answer
	for range nodes {
		select {
		case a := <-answers:
			if a.err == nil {
				vouching[a.node.Domain] = true
			} else {
				failed = a
			}
		case <-ctx.Done():
			return errs.New(errs.NotServing, "waiting for the storage nodes: %w", ctx.Err())
		}
		if len(vouching) >= needed {
			return nil
		}
	}
	return errs.New(errs.NotServing, "storage nodes in %d failure domains must vouch that the masters' records are current, and those in %d do (%s: %s). "+
		"Start the storage nodes; or, if other masters have replaced these, stop these", needed, len(vouching), failed.node.Name, failed.err.Error())
}

// vouchers returns the nodes to ask about the timeline, and in how many failure domains they must agree. Nodes
// that have been declared lost count until their volumes have moved: a master that has been replaced loses them all.
func (v *View) vouchers() (nodes []*Node, needed int) {
	return v.vouchersBut(func(*Node) bool { return false })
}

func (v *View) vouchersBut(excused func(*Node) bool) (nodes []*Node, needed int) {
	inVolume := map[*Node]bool{}
	for _, volume := range v.Volumes {
		for _, n := range volume.Nodes {
			if !excused(n) {
				inVolume[n] = true
			}
		}
	}
	rank := map[*Node]int{}
	var candidates []*Node
	for n := range inVolume {
		rank[n] = n.reluctance()
		candidates = append(candidates, n)
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b *Node) int { return cmp.Compare(rank[a], rank[b]) })

	asked := map[string]int{}
	for _, n := range candidates {
		count := asked[n.Domain]
		if count < maxAskedInDomain && (count > 0 || len(asked) < maxDomainsAsked) {
			asked[n.Domain]++
			nodes = append(nodes, n)
		}
	}
	return nodes, (len(asked) + 1) / 2
}
