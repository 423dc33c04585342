package bridge

// A message that seems to have been written before may be a new one with the same bytes. To write it could undo a
// correction, and to pass over it could lose it. So it becomes a dead letter, unless the table is seen to have it.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/gateway/mapping"
)

var errOld = errors.New(writtenBefore + "the broker seems to have sent it again, or had retained it. A replay deletes this letter if the table " +
	"has its values. Otherwise delete it, or replay with --overwrite")

// oldMessage is one that recall has marked, with those of its cells that no later message of its round replaces.
type oldMessage struct {
	slot
	cells mapping.Row
	kept  bool   // It has a letter, or gets one.
	key   []byte // Of the letter that it gets.
}

// settleOld makes the letters for the messages that recall has marked. The round's other rows must have been written. The session may be nil.
func (s *Session) settleOld(ctx context.Context, r round) error {
	if s == nil || !slices.ContainsFunc(r, func(f *flight) bool { return slices.Contains(f.done, true) }) {
		return nil
	}
	b, old := s.bridge, r.oldMessages()
	err := parallel.Try(ctx, rowCalls, old, func(ctx context.Context, m *oldMessage) error {
		return b.persist(ctx, func() error { return b.judge(ctx, m) })
	})
	if err != nil {
		return fmt.Errorf("comparing messages that may be old: %w", err)
	}
	letters := b.newLetters()
	for _, m := range old {
		if m.kept && m.why[m.index] == nil {
			m.why[m.index] = errOld
		}
		if m.key == nil {
			continue
		}
		why := asWrittenBefore(m.why[m.index])
		b.badLog.Do(func() {
			b.Log.Warn("setting a message aside", "from", m.message().where(), "table", b.DeadLetters, "why", why)
		})
		if err := letters.add(ctx, m.key, m.message(), why); err != nil {
			return err
		}
	}
	return letters.flush(ctx)
}

// oldMessages returns them in the order of their arrival.
func (r round) oldMessages() (old []*oldMessage) {
	type cell struct {
		reading
		column string
	}
	later := map[cell]bool{}
	for _, s := range slices.Backward(slices.Collect(r.slots)) {
		why := s.why[s.index]
		if errors.Is(why, errLeft) {
			continue
		}
		m := &oldMessage{slot: s, cells: mapping.Row{Key: s.row().Key, Timestamp: s.row().Timestamp}}
		for _, c := range s.row().Columns {
			at := cell{readingOf(s.row()), string(c.Name)}
			if !later[at] {
				m.cells.Columns = append(m.cells.Columns, c)
			}
			later[at] = later[at] || why == nil && !s.message().Delivery.Retained // A retained one may be the older.
		}
		if s.done[s.index] {
			old = append(old, m)
		}
	}
	slices.Reverse(old)
	return old
}

// judge sets the key of a message's letter, if it needs one. A letter that it has from before must keep its place in the order,
// and may have been mended. So it gets none if there is one, and a second key if the token may not look.
func (b *Bridge) judge(ctx context.Context, m *oldMessage) error {
	if m.why[m.index] == nil {
		if len(m.cells.Columns) == 0 {
			return nil
		}
		whole, err := b.compare(ctx, &m.cells)
		if err == nil && whole || err != nil && !errors.Is(err, tern.ErrInvalid) && !errors.Is(err, tern.ErrDenied) {
			return err
		}
	}
	m.kept = true
	key := letterKey(m.message())
	earlier, err := b.Client.Table(b.DeadLetters).Get(ctx, key, tern.Where(tern.Column(letterFamily, topicColumn)))
	if errors.Is(err, tern.ErrDenied) {
		m.key, err = append(key, "#again"...), nil
	} else if err == nil && len(earlier.Cells) == 0 {
		m.key = key
	}
	return err
}
