package files

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// probeEvery is also the least time that a node stays suspect, which keeps a
	// flapping one from making logs roll all the time.
	probeEvery = time.Second
	// shunFor is how long a node is read last after another has overtaken it.
	shunFor = time.Second
)

// Node is one run of a storage node, and how it has been behaving. That decides
// where work goes, and never what is true.
type Node struct {
	storerpc.Node
	Domain string
	Run    registry.Run

	client    *Client
	running   atomic.Bool
	suspect   atomic.Bool // While it is set, a goroutine is probing the node.
	overtaken atomic.Pointer[time.Time]
	picked    atomic.Int64 // Client.picks when it was last picked.
	backlog   atomic.Int64 // Bytes of sorted files that wait to be sent to it.
}

func newNode(c *Client, s registry.Store) *Node {
	return &Node{Node: storerpc.NodeOf(s), Domain: s.Domain, Run: s.Run, client: c}
}

// Running reports whether the node's lease holds.
func (n *Node) Running() bool { return n.running.Load() }

// Healthy reports whether the node is running and not suspect.
func (n *Node) Healthy() bool { return n.Running() && !n.suspect.Load() }

// Suspect notes that the node has failed or stalled. It is not healthy again until
// it has passed a probe of its disk, or has restarted.
func (n *Node) Suspect(reason error) {
	c := n.client
	if !n.suspect.CompareAndSwap(false, true) || c.ctx.Err() != nil {
		return
	}
	go func() {
		c.log.Warn("avoiding a storage node", "store", n.Name, "reason", reason)
		for backoff.Sleep(c.ctx, probeEvery) == nil && c.View().Node(n.Name) == n {
			ctx, cancel := context.WithTimeout(c.ctx, probeEvery)
			_, err := storerpc.Probe.Call(ctx, c.pool, n.Addr, &n.To)
			cancel()
			if err == nil {
				n.suspect.Store(false)
				c.log.Info("a storage node is healthy again", "store", n.Name)
				return
			}
		}
	}()
}

// reluctance orders the nodes for reading, least first.
func (n *Node) reluctance() int {
	if !n.Healthy() {
		return 2
	}
	if at := n.overtaken.Load(); at != nil && time.Since(*at) < shunFor {
		return 1
	}
	return 0
}
