package replication

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// CanSpare fails unless the other storage nodes could keep three copies of everything.
func (rm *Manager) CanSpare(ctx context.Context, name string) error {
	domains, asked := map[string]bool{}, rm.collectUsage(ctx)
	for _, n := range asked.view.Nodes {
		if n.Name != name && n.Away() == 0 && asked.usage[n.Name] != nil && !rm.draining(n.Name) {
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
	tails, err := rm.term.Tails(ctx) // After the segments, since each is recorded before its segment is forgotten.
	if err != nil {
		return held, err
	}
	usage, err := rm.usage(ctx, n)
	logs := rm.list(ctx, n, storerpc.ListRequest{})
	if err != nil || logs.err != nil {
		return held, silentWhileDrained(n)
	}
	for _, h := range usage.Holdings {
		held.Files, held.Bytes = held.Files+h.Files, held.Bytes+h.Bytes
	}
	for _, seg := range segments {
		if e, found := logs.entries[storefmt.Segment(seg.File, seg.Group)]; found && mayHaveRecords(seg) {
			held.Files, held.Bytes = held.Files+1, held.Bytes+e.Bytes
		}
		if !seg.Closed && slices.Contains(seg.Witnesses[:], name) { // A seal may need its notes. The log is about to name another.
			held.Files++
		}
	}
	for _, t := range tails {
		if _, found := logs.entries[nameOf(t)]; t.Node != name || !found && t.Disk != n.Disk {
			continue
		}
		if held.Files++; t.Records > 0 {
			held.WaitsFor = fmt.Sprintf("no other node has the last records in data/%v%s: save that file if you want them, and remove it",
				nameOf(t), storerpc.KeptSuffix)
		}
	}
	return held, nil
}

// Partners returns the nodes that share a volume with one.
func (rm *Manager) Partners(name string) []*files.Node {
	view := rm.files.View()
	n, partners := view.Node(name), map[*files.Node]bool{}
	for _, v := range view.Volumes {
		for _, other := range v.Nodes {
			if other != n && slices.Contains(v.Nodes[:], n) {
				partners[other] = true
			}
		}
	}
	return slices.Collect(maps.Keys(partners))
}

// Unwritable probes the disks of a node's partners, and returns the names of those that do not sync in time.
// Where little is written, nothing else may have found that out.
func (rm *Manager) Unwritable(ctx context.Context, name string) []string {
	return slices.Concat(parallel.Map(maxCalls, rm.Partners(name), func(other *files.Node) []string {
		ctx, cancel := rm.whileRunning(ctx, other, usageTimeout)
		defer cancel()
		if _, err := storerpc.Probe.Call(ctx, rm.files.Pool(), other.Addr, &other.To); err != nil {
			return []string{other.Name}
		}
		return nil
	})...)
}

// ReliantOn lists a node's volumes, and counts the files and log segments that have fewer than two sound copies without its own.
func (rm *Manager) ReliantOn(ctx context.Context, name string) (int, error) {
	if rm.files.View().Node(name) == nil {
		return 0, nil
	}
	segments, err := rm.segments(ctx)
	if err != nil {
		return 0, err
	}
	usage := rm.collectUsage(ctx)
	n := usage.view.Node(name)
	var reliant atomic.Int64
	err = parallel.Try(ctx, maxCalls, usage.view.Volumes, func(ctx context.Context, v files.Volume) error {
		if !slices.Contains(usage.nodesOf(v), n) {
			return nil
		}
		vl := rm.compare(ctx, usage, v, false)
		if vl.alike > 0 && !vl.allMembersAnswered() {
			vl = rm.compileAll(ctx, usage, v)
		}
		if i := slices.Index(vl.nodes, n); vl.listings[i].err != nil && usage.usage[name] != nil {
			return errs.New(errs.Busy, "storage node %s has not listed its files: %w", name, vl.listings[i].err)
		}
		others := slices.DeleteFunc(slices.Clone(v.Keepers()), func(other *files.Node) bool { return other == n })
		safe := func(s *subject) bool {
			// A file that has no finished copy has not been committed.
			return s.soundOn(others) >= registry.Quorum || s.faultOn(n) == Missing || s.unfinished() && s.count(Arriving) >= registry.Quorum
		}
		doubtful := slices.DeleteFunc(vl.subjects(vl.present(), segments[v.ID]), safe)
		rm.lookAgain(ctx, usage, v, doubtful) // The nodes are not listed at one instant.
		for _, s := range rm.awaitWriters(ctx, usage, v, slices.DeleteFunc(doubtful, safe)) {
			if !safe(s) && rm.stillWanted(ctx, s) {
				reliant.Add(1)
			}
		}
		return ctx.Err()
	})
	return int(reliant.Load()), err
}

func silentWhileDrained(n *files.Node) error {
	if n.Running() {
		return errs.New(errs.Busy, "storage node %s does not answer", n.Name)
	}
	return errs.New(errs.Precondition,
		"storage node %s is down, so its copies are being rebuilt from the others: tern check --wait 1h says when that is done", n.Name)
}
