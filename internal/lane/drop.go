package lane

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/late"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/tablet"
	"github.com/terntables/tern/internal/wire"
)

// A drop of rows pauses its tablet's writes for a moment, flushes it, and may cut its slices short, which spoils
// any merge of them that is running. One does no harm. Of a burst, the drops must do
// the waiting, and not the tablet's reads and writes.
const (
	// After a drop, a tablet serves this many times as long as it stood still.
	servedPerStop  = 9
	longestRespite = time.Second
	// maxDropBytes bounds the dropped ranges in a tablet's row. From compaction.MaxDropBytes
	// on, the oldest slices are rewritten to be rid of some.
	maxDropBytes = 2 * compaction.MaxDropBytes
	// maxCutSlices is how many slices drops may cut a tablet into, while the cluster has
	// servers of an earlier version. Each can add one for every layer.
	maxCutSlices = 128
)

// dropping is what a tablet remembers of its last drop. The change lock guards it.
type dropping struct {
	respiteEnds time.Time
	unmerged    bool // No merge has been committed since.
}

// A write that was given up before a drop must not bring a row back, and its sender calls it off only with its next write.
// So a drop counts as an arrival. But drops can come faster than a distant writer can take a reading and use it, so
// at first it counts only for its own rows.
const (
	maxRecentDrops = 64
	recentFor      = 2 * time.Second // Then one refusal is cheaper than looking at every row.
)

type recentDrop struct {
	rows    keys.Range
	arrived uint64
	at      time.Time
}

// noteDrop needs Lane.mu.
func (h *held) noteDrop(rows keys.Range, arrived uint64) {
	for len(h.recentDrops) >= maxRecentDrops || len(h.recentDrops) > 0 && time.Since(h.recentDrops[0].at) > recentFor {
		h.arrived = max(h.arrived, h.recentDrops[0].arrived)
		h.recentDrops = slices.Delete(h.recentDrops, 0, 1)
	}
	h.recentDrops = append(h.recentDrops, recentDrop{keys.Range{Start: bytes.Clone(rows.Start), End: bytes.Clone(rows.End)}, arrived, time.Now()})
}

// lastArrival needs Lane.mu.
func (h *held) lastArrival() uint64 {
	if n := len(h.recentDrops); n > 0 {
		return h.recentDrops[n-1].arrived
	}
	return h.arrived
}

// arrivalFor returns the arrival against which an attempt to write the part's cells is to be checked. It needs Lane.mu.
func (p *part) arrivalFor(cells *block.Block, terms *late.Terms) uint64 {
	for _, d := range slices.Backward(p.recentDrops) {
		if d.arrived <= terms.Arrivals {
			break
		} else if time.Since(d.at) > recentFor || slices.ContainsFunc(p.cells, func(i int32) bool { return d.rows.Contains(cells.Row(int(i))) }) {
			return d.arrived
		}
	}
	return p.arrived
}

// mustWaitToDrop takes a locked tablet.
func (l *Lane) mustWaitToDrop(h *held, drop func(tablet.Contents) tablet.Contents) bool {
	now := h.data.Contents()
	then := drop(now)
	// A merge may need the drop first: to get room on full disks, or to be rid of a file that cannot be read.
	canMerge := !l.Log.OutOfRoom() && !h.merging.failed.Load()
	starvesMerging := canMerge && h.dropping.unmerged && compaction.Depth(then) > compaction.MaxDepth
	tooMany := compaction.DropBytes(then) > max(compaction.DropBytes(now), maxDropBytes) || len(then.Slices) > max(len(now.Slices), maxCutSlices)
	return starvesMerging || tooMany || time.Now().Before(h.dropping.respiteEnds)
}

// DropRows deletes a range from the tablets without rewriting their slices. It records
// the ticket in the same commit. The master has compared it with the rows of these epochs.
func (l *Lane) DropRows(
	ctx context.Context, tablets []wire.Location, rows keys.Range, ticket ids.Ticket, terms *late.Terms, allReadDrops bool,
) ([]int, error) {
	drop := func(c tablet.Contents) tablet.Contents {
		if allReadDrops {
			return c.Without(rows)
		}
		return c.CutOut(rows)
	}
	return l.each(ctx, tablets, func(batch []*held) error {
		if err := l.Late.Check(terms, 0); err != nil {
			return err
		}
		if slices.ContainsFunc(batch, func(h *held) bool { return l.mustWaitToDrop(h, drop) }) {
			return errs.New(errs.Busy, "a tablet has had many ranges dropped, and must catch up")
		}
		if err := l.quieten(batch, false); err != nil {
			return err
		}
		// The sizes tell the master which files to vacate. Finding them may mean waiting for
		// storage, so it comes before the stop. Those that are not found are guessed.
		measured := map[*held]tablet.Contents{}
		for _, h := range batch {
			contents := h.data.Contents()
			measured[h], _ = l.Env.MeasurePart(ctx, contents, drop(contents))
		}
		edit := func(r *revision) {
			r.next.Epoch++
			r.next.Ticket = max(r.next.Ticket, ticket)
			r.next.Contents = drop(r.next.Contents.WithDropTime(rows, r.data.Horizon()))
			for i, s := range measured[r.held].Slices { // Flushes have only added others after these.
				r.next.Contents.Slices[i].Bytes = s.Bytes
			}
		}
		l.mu.Lock()
		for _, h := range batch {
			h.noteDrop(rows, l.Late.Arrive())
		}
		l.mu.Unlock()
		began := time.Now()
		// Reads go on throughout. Nobody is told of the drop before they see it.
		err := l.whilePaused(batch, pausing{commit: func(revisions []revision, _ *attempt) error {
			// Writes have stopped, so any that is made after the terms run out follows the drop.
			if overdue := l.Late.Check(terms, 0); overdue != nil {
				return cmp.Or(l.publishFlush(revisions), overdue)
			}
			return l.publishEdited(revisions, edit)
		}})
		if err != nil {
			return err
		}
		respite := min(servedPerStop*time.Since(began), longestRespite)
		for _, h := range batch {
			h.dropping = dropping{respiteEnds: time.Now().Add(respite), unmerged: true}
		}
		// The commit may have landed before the row was taken, and its answer been lost.
		// No other order does harm if the master then gives it to the new owner.
		if slices.ContainsFunc(batch, func(h *held) bool { return h.gone }) {
			return errs.New(errs.Unknown, "%s lost a tablet while it was dropping rows", l.Owner.Name)
		}
		return nil
	})
}

// CallOffDrops voids the orders that are on their way, by a new epoch. The ticket keeps a master from giving earlier drops new ones.
func (l *Lane) CallOffDrops(ctx context.Context, tablets []wire.Location, ticket ids.Ticket) ([]int, error) {
	return l.each(ctx, tablets, func(batch []*held) error {
		if err := l.quieten(batch, false); err != nil {
			return err
		}
		edit := func(r *revision) {
			r.next.Epoch++
			r.next.Ticket = max(r.next.Ticket, ticket)
		}
		err := l.whilePaused(batch, pausing{commit: func(revisions []revision, _ *attempt) error { return l.publishEdited(revisions, edit) }})
		if err == nil && slices.ContainsFunc(batch, func(h *held) bool { return h.gone }) {
			return errs.New(errs.Unknown, "%s lost a tablet while it was calling off drops", l.Owner.Name)
		}
		return err
	})
}
