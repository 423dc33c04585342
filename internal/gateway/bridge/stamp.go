package bridge

import (
	"context"
	"fmt"
	"net/url"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Stamp is a random Subscription Identifier, which a bridge changes every few minutes. The broker stores it with each message that
// it queues. It is spent once a message with a later one has been settled. If it then comes on another connection, the broker has gone back.
type Stamp uint32

// stampsPrefix begins the keys of the stamps' rows.
const stampsPrefix = "stamp/"

// A stamp's row has the key of the trail's row for its first message, and a further column once it is spent.
var firstColumn, spentColumn = []byte("first"), []byte("spent")

// stampState is what the table had of a stamp when a connection first brought it.
type stampState int

const (
	unspent          stampState = iota
	unseen                      // No message with it has been settled.
	spentOnTrail                // The trail has all its messages that have been settled.
	spentBeforeTrail            // Nothing tells its old messages from new ones.
)

func (s *Session) keyOf(stamp Stamp) []byte {
	return fmt.Appendf(nil, "%s%s/%07x", stampsPrefix, url.PathEscape(s.Name), stamp)
}

// stateOf reads the table only for a stamp's first message on a connection.
func (s *Session) stateOf(ctx context.Context, d Delivery) (stampState, error) {
	state, known := s.trail.stamps[d.Stamp]
	if known || d.Stamp == 0 {
		return state, nil
	}
	if d.Revives {
		s.trail.stamps[d.Stamp] = unspent
		return unspent, nil
	}
	var err error
	if state = unseen; !d.Current { // A current one has a row only if the same number was drawn before.
		err = s.bridge.persist(ctx, func() (err error) {
			state, err = s.readStamp(ctx, d.Stamp)
			return err
		})
	}
	if state == spentBeforeTrail {
		s.bridge.Log.Error("the broker has returned with a queue that is older than the session's trail. " +
			"What it queued before this connection is set aside, unless the table has it")
	}
	s.trail.stamps[d.Stamp] = state
	return state, err
}

func (s *Session) readStamp(ctx context.Context, stamp Stamp) (stampState, error) {
	table := s.pinned().Table(s.table)
	row, err := table.Get(ctx, s.keyOf(stamp), tern.Where(tern.Newest(1)))
	first, seen := row.Value(wire.SessionFamily, firstColumn)
	_, spent := row.Value(wire.SessionFamily, spentColumn)
	switch {
	case !spent && !seen:
		return unseen, err
	case !spent:
		s.trail.firsts[stamp] = string(first)
		return unspent, nil
	case !seen:
		return spentBeforeTrail, nil
	}
	if row, err = table.Get(ctx, first, keysOnly); err != nil || len(row.Cells) > 0 {
		s.trail.firsts[stamp] = string(first)
		return spentOnTrail, err
	}
	return spentBeforeTrail, nil
}

// noteStamps adds what a message changes, whose footprint goes to a row of the trail.
func (s *Session) noteStamps(d Delivery, trailRow string, changes *tern.Batch) {
	if s.trail.stamps[d.Stamp] == unseen {
		s.trail.stamps[d.Stamp], s.trail.firsts[d.Stamp] = unspent, trailRow
		changes.Add(s.keyOf(d.Stamp), tern.DeleteRow(), tern.Put(wire.SessionFamily, firstColumn, 0, []byte(trailRow)))
	}
	if d.Revives && s.trail.stamps[d.Stamp] == unspent {
		changes.Add(s.keyOf(d.Stamp), tern.DeleteColumn(wire.SessionFamily, spentColumn))
	}
	for _, stamp := range d.Spends {
		if s.trail.stamps[stamp] <= unseen { // One that was spent before this connection stays so, even if it is revived.
			delete(s.trail.stamps, stamp)
		}
		changes.Put(s.keyOf(stamp), wire.SessionFamily, spentColumn, 0, nil)
	}
}
