package wal

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// A seal takes an unsound last record for torn if it has a sector of zeros. So damage to a record that has such
// zeros of its own would pass, and cost it and all that follow. Neither it nor they are therefore acknowledged until
// the log has a record that was appended once it was durable. That one's header shows a seal that it was not torn.

// zeroed is a record with zeros of its own.
type zeroed struct {
	position ids.Position
	proof    ids.Position // Of that later record. It is zero until this one is durable.
}

// settleRecords follows each rise of durable. It needs w.mu.
func (w *Writer) settleRecords() {
	durable := w.synced()
	w.zeroed = slices.DeleteFunc(w.zeroed, func(z zeroed) bool { return z.proof != 0 && z.proof <= durable })
	var proof ids.Position
	for i := range w.zeroed {
		if z := &w.zeroed[i]; z.proof == 0 && z.position <= durable {
			if proof == 0 {
				proof = w.enqueue(Contents{}, storefmt.NewRecord(w.config.Filler))
			}
			z.proof = proof
		}
	}
	settled := durable
	if len(w.zeroed) > 0 {
		settled = min(settled, w.zeroed[0].position-1)
	}
	w.settled.Store(uint64(settled))
}
