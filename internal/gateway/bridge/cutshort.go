package bridge

// MQTT's part in the record of a partial round. Nothing proves that a message is one of those, and not a new one with the same bytes.
// So the successor takes it for an old one, which is kept as a dead letter unless the table has it.

import (
	"context"
	"encoding/binary"
	"maps"
	"net/url"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

// cutShort is the messages that were written in a round which was not acknowledged. Only rounds use it.
type cutShort struct {
	// Both count by footprint, with no packet ID, since a message may have been published twice.
	toCome, unsettled map[uint64]int
	// rewritten has the keys for which a message that is not among them has come. Their later messages are written too, so that the last stays last.
	rewritten map[string]bool
	// The broker sends them first. So the record is deleted once so many more messages have been settled, if not before.
	within   int
	isStored bool
}

func (s *Session) cutShortKey() []byte {
	return []byte("written/" + url.PathEscape(s.Name) + "/" + s.Broker)
}

func (s *Session) recordCutShort(ctx context.Context, written []slot) error {
	var footprints []byte
	for _, slot := range written {
		footprints = binary.BigEndian.AppendUint64(footprints, slot.message().footprint()&^packetIDBits)
	}
	var put tern.Batch
	put.Put(s.cutShortKey(), wire.RecentFamily, []byte(s.id), tern.ServerTime, footprints)
	s.trail.cutShort.isStored = true
	return s.bridge.writeAllBy(ctx, s.pinned(), s.table, &put)
}

// awaitPredecessor takes a connection's first message. The broker gives a session away at once, so if it has
// sent that message to another bridge, that one may be amid a round. It gets the time to finish or record it.
func (s *Session) awaitPredecessor(ctx context.Context, first Delivery) {
	s.mu.Lock()
	until := s.tookOverAt.Add(recordEvery + roundTime)
	s.mu.Unlock()
	if first.Duplicate && time.Now().Before(until) {
		_ = backoff.Sleep(ctx, time.Until(until)) // The next read fails too.
	}
}

// recallCutShort marks the messages that the record has as done. It reads that at the start of a connection.
func (s *Session) recallCutShort(ctx context.Context, r round, resumes bool) error {
	c := &s.trail.cutShort
	if resumes {
		var row tern.Row
		err := s.bridge.persist(ctx, func() (err error) {
			row, err = s.pinned().Table(s.table).Get(ctx, s.cutShortKey(), tern.Where(tern.Newest(1)))
			return err
		})
		if err != nil {
			return err
		}
		*c = cutShort{toCome: map[uint64]int{}, rewritten: map[string]bool{}, within: 2 * largestRound, isStored: len(row.Cells) > 0}
		for _, cell := range row.Cells {
			for value := cell.Value; len(value) >= 8; value = value[8:] {
				c.toCome[binary.BigEndian.Uint64(value)]++
			}
		}
		c.unsettled = maps.Clone(c.toCome)
	}
	for slot := range r.slots {
		if len(c.toCome) == 0 {
			break
		}
		switch key := slot.row().Key; {
		case slot.done[slot.index] || key == nil || slot.message().Tenure.HasEnded():
		case takeOne(c.toCome, slot) && !c.rewritten[string(key)]:
			slot.done[slot.index] = true
		default:
			c.rewritten[string(key)] = true
		}
	}
	return nil
}

// takeOne reports whether there was one of a message to take.
func takeOne(counts map[uint64]int, s slot) bool {
	footprint := s.message().footprint() &^ packetIDBits
	count := counts[footprint]
	if counts[footprint]--; count <= 1 {
		delete(counts, footprint)
	}
	return count > 0
}

// settleCutShort adds the record's deletion, if a round leaves no need for it.
func (s *Session) settleCutShort(r round, changes *tern.Batch) {
	c := &s.trail.cutShort
	if !c.isStored {
		return
	}
	for slot := range r.slots {
		if slot.message().Tenure.HasEnded() { // The record may be of this very round, and for the successor.
			c.isStored = false
			return
		}
		if c.within--; len(c.unsettled) > 0 {
			takeOne(c.unsettled, slot)
		}
	}
	if len(c.unsettled) == 0 || c.within <= 0 {
		*c = cutShort{}
		changes.Add(s.cutShortKey(), tern.DeleteRow())
	}
}
