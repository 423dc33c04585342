package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/parallel"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/storerpc"
)

// A node that has restarted has only its disk to say how much of a segment it had. So the registry
// is told too: by the writer while it lives, and by a seal that has found something amiss.

const (
	// The writer tells of its progress every progressEvery, or in a large cluster every
	// progressPerStore for each storage node: 600 servers beside 400 nodes do so 100 times a second.
	progressEvery    = time.Second
	progressPerStore = 15 * time.Millisecond
	// progressTimeout keeps one call that is lost from holding up the next.
	progressTimeout = 5 * time.Second
	// probeBytes of zeros at the end of what a node has synced are taken for a loss.
	probeBytes = 512
)

// tellProgress does not depend on the nodes' own way to the registry, and no write waits for it.
func (w *Writer) tellProgress() {
	pause := func() time.Duration {
		return max(progressEvery, progressPerStore*time.Duration(len(w.config.Files.View().Nodes)))
	}
	for told := (registry.Progress{}); backoff.Sleep(w.ctx, pause()) == nil; {
		seg, now := w.progress()
		if now == told || now.Synced == [registry.Copies]int64{} {
			continue
		}
		ctx, cancel := context.WithTimeout(w.ctx, progressTimeout)
		if _, err := w.config.Registry.AddProgress(ctx, seg, now); err == nil {
			told = now
		}
		cancel()
	}
}

func (w *Writer) progress() (Segment, registry.Progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := w.open[0]
	now := registry.Progress{Seq: open.record.File.Seq}
	for _, r := range open.replicas {
		now.Synced[slices.IndexFunc(open.record.Holders[:], func(h registry.Holder) bool { return h.Name == r.node.Name })] = r.synced
	}
	return open.record, now
}

// findCuts returns the segment's progress, having added which of the disks that are to be believed lack bytes
// that they had synced. It must come before any mend, which may put back just those bytes and not the later ones.
func (s *sealer) findCuts(ctx context.Context, holders []testimony) (registry.Progress, error) {
	known, err := s.registry.AddProgress(ctx, s.segment, registry.Progress{})
	if err != nil {
		return known, err
	}
	var found registry.Progress
	failures := make([]error, len(holders))
	parallel.Each(len(holders), holders, func(i int, t testimony) {
		n := min(known.Synced[i], probeBytes)
		if n == 0 || t.err != nil || t.witness || t.wentBack {
			return
		}
		failures[i] = storerpc.Fetch(ctx, s.files.Pool(), t.node.Node, s.name, known.Synced[i]-n, int(n), func(data []byte) {
			found.CutShort[i] = int64(len(data)) < n || !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
		})
		if errs.Is(failures[i], errs.NotFound) {
			found.CutShort[i], failures[i] = true, nil
		}
	})
	known, err = s.registry.AddProgress(ctx, s.segment, found) // This also learns what a rival found before it mended.
	if failure := errors.Join(failures...); failure != nil {
		err = errs.New(errs.Unreachable, "cannot tell whether a copy has been cut short: %w", failure)
	}
	return known, err
}

// keepTestimony records what the witnesses have acknowledged, so that their restarts end no doubt.
func (s *sealer) keepTestimony(ctx context.Context, holders []testimony) error {
	var said registry.Progress
	for i, t := range holders {
		said.Synced[i] = t.acknowledged
	}
	_, err := s.registry.AddProgress(ctx, s.segment, said)
	return err
}
