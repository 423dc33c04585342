package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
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
	for told := (registry.Progress{}); w.sleepAfter(w.progressed, w.progressPause()); {
		w.mu.Lock()
		seg, now := w.open[0].progress()
		w.mu.Unlock()
		if now == told || now.Synced == [registry.Copies]int64{} {
			continue
		}
		ctx, cancel := context.WithTimeout(w.ctx, progressTimeout)
		if _, err := w.config.Registry.AddProgress(ctx, seg, now); err == nil {
			told = now
		} else {
			w.progressed.Raise()
		}
		cancel()
	}
}

func (w *Writer) progressPause() time.Duration {
	return max(progressEvery, progressPerStore*time.Duration(len(w.config.Files.View().Nodes)))
}

// progress needs Writer.mu.
func (l *activeSegment) progress() (Segment, registry.Progress) {
	now := registry.Progress{Seq: l.record.File.Seq}
	for _, r := range l.replicas {
		now.Synced[slices.IndexFunc(l.record.Holders[:], func(h registry.Holder) bool { return h.Name == r.node.Name })] = r.synced
	}
	return l.record, now
}

// findCuts returns the segment's progress, having added which of the disks that are to be believed lack bytes
// that they had synced. It must come before any mend, which may put back just those bytes and not the later ones.
func (s *sealer) findCuts(ctx context.Context, holders []replicaReport) (registry.Progress, error) {
	known, err := s.registry.AddProgress(ctx, s.segment, registry.Progress{})
	if err != nil {
		return known, err
	}
	var found registry.Progress
	failures := make([]error, len(holders))
	parallel.Each(len(holders), holders, func(i int, t replicaReport) {
		if t.err != nil || t.witness || t.wentBack {
			return
		}
		found.CutShort[i], failures[i] = s.lacks(ctx, t.node, s.segment, known.Synced[i])
		switch {
		case failures[i] != nil:
		case found.CutShort[i]:
			failures[i] = s.spreadCut(ctx, t)
		case !known.CutShort[i] && count(holders, replicaReport.mayHaveMore) > 0:
			found.CutShort[i], failures[i] = s.cutElsewhere(ctx, t)
		}
	})
	known, err = s.registry.AddProgress(ctx, s.segment, found) // This also learns what a rival found before it mended.
	if failure := errors.Join(failures...); failure != nil {
		err = errs.New(errs.Unreachable, "cannot tell whether a copy has been cut short: %w", failure)
	}
	return known, err
}

// lacks reports whether a node's copy lacks the last of the bytes that it had synced.
func (s *sealer) lacks(ctx context.Context, node *files.Node, seg Segment, synced int64) (cut bool, _ error) {
	n := min(synced, probeBytes)
	if n == 0 {
		return false, nil
	}
	err := storerpc.Fetch(ctx, s.files.Pool(), node.Node, storefmt.Segment(seg.File, seg.Group), synced-n, int(n), func(data []byte) {
		cut = int64(len(data)) < n || !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
	})
	if errs.Is(err, errs.NotFound) {
		return true, nil
	}
	return cut, err
}

// openBeside returns the other open segments that a holder was given in the same run. A disk that has
// lost synced bytes of one of them may have lost those of any, of which the registry had yet to hear.
func (s *sealer) openBeside(ctx context.Context, holder registry.Holder) ([]Segment, error) {
	all, err := s.registry.AllSegments(ctx)
	return slices.DeleteFunc(all, func(seg Segment) bool {
		return seg.Closed || seg.File == s.segment.File || !slices.Contains(seg.Holders[:], holder)
	}), err
}

// spreadCut tells the seals of those segments of a loss, since a mend is about to hide it from them.
func (s *sealer) spreadCut(ctx context.Context, t replicaReport) error {
	others, err := s.openBeside(ctx, t.holder)
	for _, seg := range others {
		var cut registry.Progress
		cut.CutShort[slices.Index(seg.Holders[:], t.holder)] = true
		_, failure := s.registry.AddProgress(ctx, seg, cut)
		err = errors.Join(err, failure)
	}
	return err
}

// cutElsewhere reports whether a holder has lost synced bytes of one of those segments. One that it cannot read shows nothing.
func (s *sealer) cutElsewhere(ctx context.Context, t replicaReport) (bool, error) {
	others, err := s.openBeside(ctx, t.holder)
	if err != nil {
		return false, err
	}
	for _, seg := range others {
		known, err := s.registry.AddProgress(ctx, seg, registry.Progress{})
		if err != nil {
			return false, err
		}
		if cut, _ := s.lacks(ctx, t.node, seg, known.Synced[slices.Index(seg.Holders[:], t.holder)]); cut {
			// It may have been closed and deleted meanwhile.
			if now, err := s.openBeside(ctx, t.holder); err != nil || slices.Contains(now, seg) {
				return err == nil, err
			}
		}
	}
	return false, ctx.Err()
}

// keepReport records what the witnesses have acknowledged, so that their restarts end no doubt.
func (s *sealer) keepReport(ctx context.Context, holders []replicaReport) error {
	var said registry.Progress
	for i, t := range holders {
		said.Synced[i] = t.acknowledged
	}
	_, err := s.registry.AddProgress(ctx, s.segment, said)
	return err
}
