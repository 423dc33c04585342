package store

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
)

// A node may start on another folder than last time: an empty mount point, an old
// snapshot, or its own disk again after one of those. A seal may believe a disk only if it
// has lost nothing since the segment began. So that is tracked by disk, not by node:
//
//   - An empty folder gets a new identity, and so does an old copy. One identity therefore
//     never names two folders that are known to differ.
//   - The node's record keeps each disk that was replaced, with the count that it had reached.
//   - A disk that has a known identity and at least that count is intact. No append was
//     meant for it while it was away, since a segment names one run of each node.

// knownDisks returns the disks in a node's record, the latest first. The registry's count
// for the node is that of the latest.
func knownDisks(record registry.Store, counted count) []registry.KnownDisk {
	if record.Run == 0 {
		return nil
	}
	latest := registry.KnownDisk{Disk: record.Disk, IntactSince: record.IntactSince, Count: uint64(counted)}
	return append([]registry.KnownDisk{latest}, record.Replaced...)
}

const (
	// askAdmissionEvery is how soon a node that waits for a person goes on.
	askAdmissionEvery = time.Second
	// noteStopTimeout is what a stop takes longer if the masters have gone first.
	noteStopTimeout = time.Second
)

// awaitAdmission keeps a rollout that gives each node a wrong folder from getting past the first: see registry.Swap.
func (s *store) awaitAdmission(ctx context.Context, before registry.Store) error {
	if before.Run == 0 {
		return nil
	}
	isNew := !slices.ContainsFunc(knownDisks(before, 0), func(d registry.KnownDisk) bool { return d.Disk == s.self.Disk })
	if s.self.Disk == before.Undone {
		isNew = true // The same mistake again.
	} else {
		s.self.Undone = before.Undone
	}
	if s.self.Disk != before.Disk {
		var swap registry.Swap
		if err := s.insist(ctx, func() (err error) { swap, err = s.Registry.Swap(ctx); return err }); err != nil {
			return err
		}
		if swap.Node == s.Name && swap.Left == s.self.Disk {
			s.self.Undone, s.backOn = before.Disk, swap.Left
			return nil // See endSwap.
		}
	}
	for told := ""; ; {
		var other string
		err := s.insist(ctx, func() (err error) { other, err = s.Registry.AdmitDisk(ctx, before, s.self, isNew); return err })
		if err != nil || other == "" {
			return err
		}
		if other != told {
			told = other
			s.Log.Error(registry.Swap{Node: other, Waiting: s.Name}.Advice(), "folder", s.Place, "before", before.Place)
		}
		if err := backoff.Sleep(ctx, askAdmissionEvery); err != nil {
			return err
		}
	}
}

// endSwap lets another node try a new folder, if this one has gone back from its own. That waits until its record says so,
// or a crash in between would forget the wrong folder. After a crash before this, the next start ends the swap.
func (s *store) endSwap(ctx context.Context) {
	if s.backOn != "" {
		_ = s.insist(ctx, func() error {
			_, err := s.Registry.AdmitDisk(ctx, s.self, registry.Store{Disk: s.backOn, Run: s.self.Run}, false)
			return err
		})
	}
}

// noteStop tells the registry that the node leaves a disk that works, if it does. A disk that hangs does not hold it up.
func (s *store) noteStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteStopTimeout)
	defer cancel()
	go func() {
		defer cancel()
		entries, _ := s.FS.List()
		ours := func(e disk.Entry) bool {
			return strings.HasPrefix(e.Name, identityPrefix) && strings.Contains(e.Name, "."+s.self.Disk+".")
		}
		if s.failing() == nil && slices.ContainsFunc(entries, ours) {
			_ = backoff.Insist(ctx, func() error { return s.Registry.NoteStop(ctx, s.Name, s.self.Run) })
		}
	}()
	<-ctx.Done()
}

// recognizeDisk fills in what the node's record says of its disks. It is called once
// the folder has been claimed, and before the node registers.
func (s *store) recognizeDisk(ctx context.Context, before registry.Store, counted count, onDisk []count) error {
	if len(onDisk) > 0 {
		s.count = onDisk[0]
	}
	known := knownDisks(before, counted)
	i := slices.IndexFunc(known, func(d registry.KnownDisk) bool { return d.Disk == s.self.Disk })
	s.self.IntactSince = s.self.Run
	switch {
	case len(known) == 0:
	case i < 0:
		s.Log.Warn("this storage node has lost its folder; its files will be copied back from the others. " +
			"If its disk is only not mounted, stop the node, mount the disk and start it again")
	case s.count < count(known[i].Count) || len(onDisk) > 1:
		s.Log.Warn("this storage node's folder is an old copy; what it lacks will be copied from the others", "count", s.count, "expected", known[i].Count)
		renewed, err := renewIdentity(s.FS, s.self.Disk)
		if err != nil {
			return err
		}
		s.self.Disk = renewed
	default:
		if i > 0 {
			s.Log.Info("this storage node has an earlier disk back, and nothing is missing that was written to it")
		}
		s.self.IntactSince = known[i].IntactSince
		known = slices.Delete(known, i, i+1)
	}
	// An old copy has lost its identity by now, so the count is no longer needed as evidence.
	for _, other := range onDisk[min(1, len(onDisk)):] {
		_ = s.diskFailed("its count", s.FS.Remove(other.name()))
	}
	_ = s.diskFailed("its count", s.count.set(s.FS, max(s.count, counted)+1))

	return s.insist(ctx, func() (err error) {
		s.self.Replaced, err = s.worthRemembering(ctx, known, before.Disk)
		return err
	})
}

// worthRemembering bounds the list of replaced disks. Only the seal of an open segment, and a volume
// that names the disk, ask whether it is intact. The disk of the last run is kept in any case, because a segment
// that names it may still be on its way to the registry.
func (s *store) worthRemembering(ctx context.Context, replaced []registry.KnownDisk, last string) ([]registry.KnownDisk, error) {
	if len(replaced) == 0 {
		return nil, nil
	}
	segments, err := s.Registry.AllSegments(ctx)
	if err != nil {
		return nil, err
	}
	volumes, err := s.Registry.Volumes(ctx)
	if err != nil {
		return nil, err
	}
	wanted := map[string]bool{last: true}
	for _, v := range volumes {
		for _, disk := range v.Disks {
			wanted[disk] = true
		}
	}
	for _, seg := range segments {
		for _, holder := range seg.Holders {
			if !seg.Closed {
				wanted[holder.Disk] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(replaced), func(d registry.KnownDisk) bool { return !wanted[d.Disk] }), nil
}
