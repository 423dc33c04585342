package replication

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// findCutOff asks after the nodes that answer the master, but that other storage nodes may be unable to copy to or from:
// those of a repair that has failed or is slow, and those that were missed last time.
func (rm *Manager) findCutOff(ctx context.Context, s *usageReport) {
	answering := slices.DeleteFunc(slices.Clone(s.view.Nodes), func(n *files.Node) bool { return s.usage[n.Name] == nil })
	rand.Shuffle(len(answering), func(i, j int) { answering[i], answering[j] = answering[j], answering[i] })
	parallel.Each(maxCalls, answering, func(_ int, n *files.Node) {
		_, failed := rm.inFailedRepair.LoadAndDelete(n.Name)
		if _, missed := n.CutOff(); failed || missed {
			peers := slices.DeleteFunc(slices.Clone(answering), func(peer *files.Node) bool { return peer.Domain == n.Domain })
			n.AskPeers(ctx, peers[:min(len(peers), registry.Copies)])
		}
	})
}
