package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// CheckStored fails unless the table has what some messages leave, if they are written in order. Expired ones leave nothing.
// Nor do those that newer versions have pushed out, so if there are such and no other, nothing is proven: they may never have been written.
func (b *Bridge) CheckStored(ctx context.Context, messages []Message) (proven bool, _ error) {
	r := round(slices.Collect(b.flights(arrival{Batch: Batch{Messages: messages}})))
	var bad []*Message
	for s := range r.slots {
		if !s.isDue() {
			bad = append(bad, s.message())
		}
	}
	newest := r.newestCells()
	proven = len(bad) < len(messages) && len(newest) == 0
	for s, row := range newest {
		var stored, pushedOut bool
		err := b.persist(ctx, func() (err error) {
			if stored, err = b.compare(ctx, &row); err == nil && !stored {
				pushedOut, err = b.isPushedOut(ctx, &row)
			}
			return err
		})
		if errors.Is(err, errTaken) || err == nil && !stored && !pushedOut {
			return false, fmt.Errorf("it lacks the message at %s", s.message().where())
		} else if err != nil {
			return false, err
		}
		proven = proven || stored
	}
	if proven || bad == nil {
		return proven, nil
	}
	err := b.checkSetAside(ctx, bad)
	return err == nil, err
}

// newestCells returns the newest of each column, by the message that has it. A family may keep only that version, so only it counts.
func (r round) newestCells() map[slot]mapping.Row {
	type column struct{ key, name string }
	type version struct {
		slot
		mapping.Field
	}
	newest := map[column]version{}
	for s := range r.slots {
		for _, c := range s.row().Columns {
			at := column{string(s.row().Key), string(c.Name)}
			if other, found := newest[at]; s.why[s.index] == nil && (!found || other.row().Timestamp <= s.row().Timestamp) {
				newest[at] = version{s, c}
			}
		}
	}
	rows := map[slot]mapping.Row{}
	for _, v := range newest {
		rows[v.slot] = mapping.Row{Key: v.row().Key, Timestamp: v.row().Timestamp, Columns: append(rows[v.slot].Columns, v.Field)}
	}
	return rows
}

// isPushedOut reports whether each of a row's cells is in the table, or has so many newer versions that the family would not keep it.
func (b *Bridge) isPushedOut(ctx context.Context, row *mapping.Row) (bool, error) {
	if !b.rule.CountsVersions() {
		return false, nil
	}
	newer, has := map[string]int{}, map[string][]byte{}
	since := tern.Where(tern.Chain(tern.InFamily(b.family), tern.Between(row.Timestamp, math.MaxInt64)))
	stored, err := b.Client.Table(b.Table).Get(ctx, row.Key, since)
	for _, c := range stored.Cells {
		if c.Timestamp > row.Timestamp {
			newer[string(c.Qualifier)]++
		} else {
			has[string(c.Qualifier)] = c.Value
		}
	}
	return !slices.ContainsFunc(row.Columns, func(c mapping.Field) bool {
		value, found := has[string(c.Name)]
		return (!found || !bytes.Equal(value, c.Value)) && !b.rule.Expired(newer[string(c.Name)], 0, 0) // No age counts at time zero.
	}), err
}

// checkSetAside fails unless one of some bad messages has its letter, whose key names the message's place and content.
func (b *Bridge) checkSetAside(ctx context.Context, bad []*Message) error {
	keys := make([][]byte, len(bad))
	for i, m := range bad {
		keys[i] = letterKey(m)
	}
	var letters []tern.Row
	err := b.persist(ctx, func() (err error) {
		letters, err = b.Client.Table(b.DeadLetters).GetMany(ctx, keys, tern.Where(tern.Column(letterFamily, topicColumn)))
		return err
	})
	if err == nil && !slices.ContainsFunc(letters, func(letter tern.Row) bool { return len(letter.Cells) > 0 }) {
		return fmt.Errorf("the message at %s is bad, and has no dead letter", bad[0].where())
	}
	return err
}
