package replication

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// CanSpare fails unless the other storage nodes could keep three copies of everything.
func (rm *Manager) CanSpare(name string) error {
	domains := map[string]bool{}
	for _, n := range rm.files.View().Nodes {
		if n.Name != name && n.Away() == 0 && !rm.draining(n.Name) {
			domains[n.Domain] = true
		}
	}
	if len(domains) < registry.Copies {
		return errs.New(errs.Precondition,
			"without %s, storage nodes would be running in %d failure domains, and three copies need 3: add a storage node first", name, len(domains))
	}
	return nil
}

// Held asks a node what it has. A copy is deleted from a node that has left its volume
// only once all three members have one, so a node that holds nothing will not be missed.
func (rm *Manager) Held(ctx context.Context, name string) (held wire.Drainage, _ error) {
	view := rm.files.View()
	n := view.Node(name)
	for _, v := range view.Volumes {
		if slices.Contains(v.Keepers(), n) {
			held.Volumes++
		}
	}
	segments, err := rm.term.AllSegments(ctx)
	if err != nil {
		return held, err
	}
	usage, err := rm.usage(ctx, n)
	logs := rm.list(ctx, n, 0)
	if err != nil || logs.err != nil {
		return held, silentWhileDrained(n)
	}
	for _, h := range usage.Holdings {
		held.Files, held.Bytes = held.Files+h.Files, held.Bytes+h.Bytes
	}
	for _, seg := range segments {
		if e, found := logs.entries[storefmt.Segment(seg.File, seg.Group)]; found && (!seg.Closed || seg.Bytes > 0) {
			held.Files, held.Bytes = held.Files+1, held.Bytes+e.Bytes
		}
		if !seg.Closed && slices.Contains(seg.Witnesses[:], name) { // A seal may need its notes. The log is about to name another.
			held.Files++
		}
	}
	return held, nil
}

func silentWhileDrained(n *files.Node) error {
	if n.Running() {
		return errs.New(errs.Busy, "storage node %s does not answer", n.Name)
	}
	return errs.New(errs.Precondition,
		"storage node %s is down, so its copies are being rebuilt from the others: tern check --wait 1h says when that is done", n.Name)
}
