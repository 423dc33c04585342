// Package files is the client of the storage nodes, and of the cluster's bucket if it
// has one. It reads and writes immutable files, and knows which nodes are worth asking.
package files

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
)

const (
	// lookupTimeout is how long a mirror may take to show a volume that is in use.
	lookupTimeout = 3 * time.Second
	// Views are viewRest apart for each storesPerRest nodes. In a cold start, each server would otherwise build one for each storage node.
	storesPerRest   = 32
	viewRest        = 10 * time.Millisecond
	longestViewRest = lookupTimeout / 6
)

// Client is safe for concurrent use.
type Client struct {
	ctx      context.Context // Of the work that outlasts a call.
	registry *registry.Registry
	pool     *rpc.Pool
	log      *slog.Logger
	view     atomic.Pointer[View]
	picks    atomic.Int64 // The clock that Pick moves.
	mending  atomic.Bool  // A repair that a read asked for is under way.
	hedge    backoff.Hedge

	timelineChecks timelineChecks
	successorTurn  chan struct{}              // Held, by sending, during CheckSuccessor.
	successor      atomic.Pointer[succession] // Nil, or what that last found.
	anchorFailed   atomic.Bool                // And too few nodes have answered since.
	anchored       anchoredTables

	bucketURL    *registry.Mirror[string]
	openBucket   func() (*Bucket, error) // Once bucketURL has one.
	waitingCalls atomic.Int32            // See WithBucketLimit.
	offsite      offsiteStores

	damagedReads atomic.Int64
}

// NewClient returns a client that works until ctx ends.
func NewClient(ctx context.Context, reg *registry.Registry, pool *rpc.Pool, log *slog.Logger) (*Client, error) {
	stores, err := reg.MirrorStores(ctx)
	if err != nil {
		return nil, err
	}
	running, err := reg.MirrorRunningStores(ctx)
	if err != nil {
		return nil, err
	}
	volumes, err := reg.MirrorVolumes(ctx)
	if err != nil {
		return nil, err
	}
	c := &Client{ctx: ctx, registry: reg, pool: pool, log: log}
	c.timelineChecks.turn, c.successorTurn = make(chan struct{}, 1), make(chan struct{}, 1)
	if err := c.followBucket(ctx); err != nil {
		return nil, err
	}
	c.view.Store(&View{Stale: make(chan struct{})})
	c.publish(stores.All(), running.All(), volumes.All())
	go func() {
		for ctx.Err() == nil {
			s, storesChanged := stores.Get()
			r, runningChanged := running.Get()
			v, volumesChanged := volumes.Get()
			c.publish(s, r, v)
			if rest := min(time.Duration(len(s)/storesPerRest)*viewRest, longestViewRest); rest > 0 {
				_ = backoff.Sleep(ctx, rest)
			}
			select {
			case <-storesChanged:
			case <-runningChanged:
			case <-volumesChanged:
			case <-ctx.Done():
			}
		}
	}()
	return c, nil
}

func (c *Client) publish(stores, running []registry.Store, volumes []registry.Volume) {
	old, next := c.View(), &View{Stale: make(chan struct{})}
	runs := map[registry.Run]*registry.Condition{}
	for _, s := range running {
		runs[s.Run] = &s.Condition
	}
	byName := make(map[string]*Node, len(stores))
	for _, s := range stores {
		n := old.Node(s.Name)
		if n != nil && n.Run != s.Run {
			n.retire()
		}
		if n == nil || n.Run != s.Run {
			n = newNode(c, s)
		}
		n.update(runs[s.Run], s)
		next.NotesDamaged = next.NotesDamaged || n.Condition().NotesDamaged
		next.Nodes, byName[s.Name] = append(next.Nodes, n), n
	}
	next.Volumes = slices.Grow(next.Volumes, len(volumes))
	for _, record := range volumes {
		v := Volume{ID: record.ID, Disks: record.Disks, Unstamped: record.Unstamped}
		for i, name := range record.Stores {
			v.Nodes[i] = byName[name]
		}
		for _, name := range record.Former {
			if n := byName[name]; n != nil {
				v.Former = append(v.Former, n)
			}
		}
		if !slices.Contains(v.Nodes[:], nil) { // Or else one mirror is ahead of the other.
			next.Volumes = append(next.Volumes, v)
		}
	}
	next.findStandIns()
	next.weighRoom()
	c.view.Store(next)
	close(old.Stale)
}

// View returns the latest view.
func (c *Client) View() *View { return c.view.Load() }

// Pool returns the pool through which the client calls.
func (c *Client) Pool() *rpc.Pool { return c.pool }

// await returns once a view satisfies enough.
func (c *Client) await(ctx context.Context, enough func(*View) bool) (*View, error) {
	for {
		view := c.View()
		if enough(view) {
			return view, nil
		}
		select {
		case <-view.Stale:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Volume returns a volume that is known to exist.
func (c *Client) Volume(ctx context.Context, id ids.Volume) (Volume, error) {
	volume, ok := c.View().Volume(id)
	if ok {
		return volume, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if _, err := c.await(ctx, func(v *View) bool { volume, ok = v.Volume(id); return ok }); err != nil {
		return volume, errs.New(errs.Unreachable, "the masters have not told of volume %d: %w", id, err)
	}
	return volume, nil
}
