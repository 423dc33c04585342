package wal

import (
	"time"

	"github.com/terntables/tern/internal/storage/files"
)

// The quiet logs of a group of servers lie on one volume, whose nodes sync them all in one journal. A hot log is written only once,
// and each of its segments goes to another volume, so that many disks share its replay. No promise rests on any of this.

const (
	// A log is hot if it would fill a default segment in a minute, and quiet again at half that rate. The rate is taken over heatWindow.
	hotBytesPerSecond = defaultSegmentBytes / 60
	heatWindow        = 5 * time.Second
	// A group moves to another volume every groupStay, which bounds how much of its logs three disks hold.
	groupStay = 10 * time.Minute
	// A log that has had fewer than worthMoving records in a heatWindow gains nothing from a roll to a better place.
	worthMoving = 32
)

// placement is how a log wants its next segment kept.
type placement struct {
	quiet bool   // As in storerpc.WriteRequest.
	seed  uint64 // Unless it is zero, logs with the same seed choose the same volume and witnesses.
}

// heat measures a log's rate. Writer.mu guards it.
type heat struct {
	hot            bool
	since          time.Time
	records, bytes int64
	// measured says that a window with records worthMoving has ended since the log was last placed.
	measured bool
}

// add reports whether a window has ended. One that shows a quiet log to be hot ends early.
func (h *heat) add(now time.Time, bytes int) bool {
	h.records, h.bytes = h.records+1, h.bytes+int64(bytes)
	lasted := now.Sub(h.since)
	limit := int64(hotBytesPerSecond * max(lasted, heatWindow).Seconds())
	if lasted < heatWindow && (h.hot || h.bytes < limit) {
		return false
	}
	*h = heat{hot: h.bytes >= limit || h.hot && h.bytes >= limit/2, since: now, measured: h.records >= worthMoving && lasted < 2*heatWindow || h.bytes >= limit}
	return true
}

func (w *Writer) placement() (p placement) {
	w.mu.Lock()
	hot := w.heat.hot
	w.mu.Unlock()
	if p.quiet = !hot && !w.config.Prompt && w.config.Journals; !p.quiet || w.config.Group == nil {
		return p
	}
	if group, ok := w.config.Group(); ok {
		const stagger = 37 * time.Second // So groups do not all roll at once.
		stay := time.Now().Add(stagger*time.Duration(group)).UnixNano() / int64(groupStay)
		p.seed = uint64(stay)<<20 + uint64(group) + 1
	}
	return p
}

// misplaced reports whether a log that is in use should roll for its placement.
func (w *Writer) misplaced(open *activeSegment, view *files.View) bool {
	w.mu.Lock()
	measured, volume := w.heat.measured, open.record.File.Volume
	w.mu.Unlock()
	if !measured {
		return false
	}
	want := w.placement()
	if want.quiet != open.placement.quiet {
		return true
	}
	if shared, ok := view.Shared(want.seed); ok && shared.ID != volume {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heat.measured = false
	return false
}

// pick chooses the volume of a new segment.
func (w *Writer) pick(p placement) (files.Volume, error) {
	if shared, ok := w.config.Files.View().Shared(p.seed); ok {
		return shared, nil
	}
	return w.config.Files.Pick(w.ctx)
}
