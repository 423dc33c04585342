package client

import (
	"github.com/terntables/tern/internal/client/window"
	"github.com/terntables/tern/internal/model/cell"
)

// maxPartBytes bounds a part of several entries, which becomes one log record and
// should not hold up the records behind it for long.
const maxPartBytes = 4 << 20

// part is the entries of one write for one server, during one attempt.
type part struct {
	destination
	write        *write
	width        int // See Load.
	via          via
	direct       bool // Some entry may not go through a relay.
	entries      []entry
	cells, bytes int
	batch        uint64 // As in wire.WriteRequest.
	// overflow is the entries that are not sent until the outcome of the others is known: all from
	// the first that did not fit, and those of a row from the first that needs a later timestamp.
	overflow  []entry
	full      bool            // Some entry did not fit.
	postponed map[string]bool // The rows of which some entry needs a later timestamp.
	stamped   stampedColumns  // Of entries.

	queue *queue // Set while it is in use.
	call  *call  // Set when it stops waiting. Guarded by queue.mu.
	// Its place in queue.waiting. Guarded by queue.mu.
	place  window.Waiter[*part]
	offset int // Where its entries begin among the call's.

	// Set when it is returned.
	err      error   // Of all the entries.
	failures []error // Otherwise of each entry, or nil.
}

func (p *part) add(e entry) {
	cells, size := p.cells+e.to-e.from, p.bytes+e.bytes
	p.full = p.full || len(p.entries) > 0 && (cells > cell.MaxMutations || size > maxPartBytes)
	if p.full || !p.addStamps(e) {
		p.overflow = append(p.overflow, e)
		return
	}
	p.entries = append(p.entries, e)
	p.cells, p.bytes, p.direct = cells, size, p.direct || e.direct
}

// finish returns the part to its write, and wakes that if it has something to do now.
// The caller must not touch the part again.
func (p *part) finish(failures []error, err error) {
	p.failures, p.err = failures, err
	w, signal := p.write, p.write.wake
	if job := w.table.client.options.Job; job != nil && err == nil {
		job.acknowledged.Add(int64(len(p.entries) - countErrors(failures)))
	}
	if w.acknowledged != nil && err == nil {
		w.acknowledged(len(p.entries) - countErrors(failures))
	}
	w.mu.Lock()
	w.returned = append(w.returned, p)
	w.queued--
	hasWork := w.queued == 0 || err != nil || failures != nil || len(p.overflow) > 0 || p.wasChosen()
	w.mu.Unlock()
	if hasWork {
		signal.Raise()
	}
}

// wasChosen reports whether a part that has been returned went from a line with a backlog.
func (p *part) wasChosen() bool { return p.call != nil && p.place.Chosen }

func countErrors(failures []error) (n int) {
	for _, err := range failures {
		if err != nil {
			n++
		}
	}
	return n
}

// errorOf returns the outcome of entry i, once the part has been returned.
func (p *part) errorOf(i int) error {
	if p.err != nil || p.failures == nil {
		return p.err
	}
	return p.failures[i]
}
