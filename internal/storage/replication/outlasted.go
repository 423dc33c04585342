package replication

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// outlastedAfter is longer than the leases of nodes that stop together are apart.
const outlastedAfter = 5 * time.Second

// keepNotingOutlasted keeps registry.Store.Outlasted up to date. It sees at once to a node that is back, since the next machine may be about to restart.
func (rm *Manager) keepNotingOutlasted(ctx context.Context) {
	for ctx.Err() == nil {
		view := rm.files.View()
		rm.noteOutlasted(ctx, view)
		select {
		case <-view.Stale:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// noteOutlasted marks the nodes that are down while others could take writes, and unmarks those that are back. What fails, the next call does.
func (rm *Manager) noteOutlasted(ctx context.Context, view *files.View) {
	running := map[string]bool{}
	var back, away []*files.Node
	for _, n := range view.Nodes {
		if n.Running() {
			running[n.Domain] = true
		}
		if n.Running() && n.Outlasted() {
			back = append(back, n)
		} else if !n.Running() && !n.Outlasted() && n.Away() > outlastedAfter {
			away = append(away, n)
		}
	}
	parallel.Each(maxCalls, back, func(_ int, n *files.Node) { _ = rm.term.SetOutlasted(ctx, n.Name, n.Run, false) })
	if len(running) < registry.Quorum {
		return
	}
	parallel.Each(maxCalls, away, func(_ int, n *files.Node) {
		asking, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if _, silent := storerpc.Usage.Call(asking, rm.files.Pool(), n.Addr, &n.To); silent != nil { // One that answers only lacks a lease.
			_ = rm.term.SetOutlasted(ctx, n.Name, n.Run, true)
		}
	})
}
