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

// CheckStored fails unless the table has what some messages leave, if they are written in order. That proves that they were written
// only if they leave some cell, and newer versions have pushed out none. Otherwise each bad or expired one must have its letter.
func (b *Bridge) CheckStored(ctx context.Context, messages []Message) (proven bool, _ error) {
	r := round(slices.Collect(b.flights(arrival{Batch: Batch{Messages: messages}})))
	newest := r.newestCells()
	proven = len(newest) > 0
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
		proven = proven && stored
	}
	if proven {
		return true, nil
	}
	return false, b.checkSetAside(ctx, r)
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

// checkSetAside fails unless each bad or expired message has its letter. That proves nothing of the others: a letter's key has no topic ID.
func (b *Bridge) checkSetAside(ctx context.Context, r round) error {
	var aside []slot
	var keys [][]byte
	for s := range r.slots {
		if !s.isDue() || s.why[s.index] != nil {
			aside, keys = append(aside, s), append(keys, letterKey(s.message()))
		}
	}
	if aside == nil {
		return nil
	}
	var letters []tern.Row
	err := b.persist(ctx, func() (err error) {
		letters, err = b.Client.Table(b.DeadLetters).GetMany(ctx, keys, tern.Where(tern.Column(letterFamily, topicColumn)))
		return err
	})
	i := slices.IndexFunc(letters, func(letter tern.Row) bool { return len(letter.Cells) == 0 })
	if err != nil || i < 0 {
		return err
	}
	what := "is bad"
	if s := aside[i]; errors.Is(s.why[s.index], errExpired) {
		what = "has expired"
	}
	return fmt.Errorf("the message at %s %s, and has no dead letter", aside[i].message().where(), what)
}
