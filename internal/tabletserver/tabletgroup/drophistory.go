package tabletgroup

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/model/keys"
)

// dropHistory has a tablet's latest drops of rows, and cancellations of drops. The tablet's row has only the highest ticket and the
// epoch, by which any drop would void all that are on their way. With the history it voids them only in its own rows.
//
// It is changed under both the commit lock and the tablet's change lock. To lose it only costs those drops a new ticket.
type dropHistory struct {
	from, to  uint64     // Between these epochs, nothing but its drops has raised the tablet's.
	forgotten ids.Ticket // The highest of any earlier drop.
	drops     []pastDrop // Oldest first.
	bytes     int
}

type pastDrop struct {
	rows    keys.Set
	ticket  ids.Ticket
	series  uint64 // As in control.Order.
	epoch   uint64 // Which it began.
	cancels bool
}

// maxDropHistoryBytes holds some hundreds of drops with usual keys.
const maxDropHistoryBytes = 64 << 10

func (d pastDrop) size() int {
	const fields, perRange = 32, 48
	return fields + perRange*len(d.rows) + d.rows.Bytes()
}

// follow begins afresh if something else has raised the epoch.
func (h *dropHistory) follow(epoch uint64, highest ids.Ticket) {
	if h.to != epoch || len(h.drops) == 0 {
		*h = dropHistory{from: epoch, to: epoch, forgotten: highest}
	}
}

// epochAfter returns what drops alone have made of an epoch.
func (h *dropHistory) epochAfter(epoch uint64) uint64 {
	if epoch < h.from {
		return epoch
	}
	return max(epoch, h.to)
}

// judge finds the rows that are left for a drop to take. Where one with a later ticket has landed, its work is done: that
// took all that was written before this one began. What was written since must stay, for this one may have been given up.
// A higher ticket of another series may be the earlier one, so it proves nothing, and the drop needs a new ticket.
func (h *dropHistory) judge(d *waitingDrop) error {
	if d.cancels {
		return nil
	}
	if d.left = d.rows; !d.byRange { // The master has judged it.
		return nil
	}
	if d.ticket < h.forgotten {
		return control.ErrOvertaken
	}
	for _, past := range h.drops {
		later, itself := past.ticket > d.ticket, past.ticket == d.ticket && past.epoch > d.ordered
		if (past.cancels || past.series != d.series) && later && slices.ContainsFunc(past.rows, d.rows.Overlaps) {
			return control.ErrOvertaken
		}
		if !past.cancels && (later || itself) {
			d.left = d.left.Without(past.rows...)
		}
	}
	return nil
}

// add records a commit, after which the tablet has an epoch.
func (h *dropHistory) add(committed []*waitingDrop, epoch uint64) {
	if epoch != h.to+1 { // The tablet was lost meanwhile.
		return
	}
	h.to = epoch
	for _, d := range committed {
		past := pastDrop{d.rows.Clone(), d.ticket, d.series, epoch, d.cancels}
		h.drops, h.bytes = append(h.drops, past), h.bytes+past.size()
	}
	for h.bytes > maxDropHistoryBytes {
		oldest := h.drops[0]
		h.from, h.forgotten = oldest.epoch, max(h.forgotten, oldest.ticket)
		h.drops, h.bytes = slices.Delete(h.drops, 0, 1), h.bytes-oldest.size()
	}
}
