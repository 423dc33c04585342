// Package audit reads back a table whose every row is known, to see that a fault lost none.
package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/keys"
)

// Table is a table of tidy keys that holds all that a fleet has sent up to some time.
type Table struct {
	Rows  *tern.Table
	Fleet fleet.Fleet
	Shape fleet.Shape
	Until int64 // The simulated time before which all readings are acknowledged.
	// First, if not nil, returns the first of a device's readings that was written.
	First func(fleet.Device) int64
	// Options are for Count.
	Options []tern.ReadOption
}

// readings returns those [from, to) of a device that must be there.
func (t *Table) readings(d fleet.Device) (from, to int64) {
	if t.First != nil {
		from = t.First(d)
	}
	return from, d.ReadingsBefore(t.Until)
}

// Expected returns how many rows the devices [from, to) must have.
func (t *Table) Expected(from, to int) (rows int64) {
	for id := from; id < to; id++ {
		first, end := t.readings(t.Fleet.Device(id))
		rows += end - first
	}
	return rows
}

// keys returns the rows of the devices [from, to), whether they were written or not.
func (t *Table) keys(from, to int) tern.RowSet {
	const timeBytes = 8
	prefix := func(device int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(device)) }
	// A cut is a device and a time of zero, so this starts in the device's own tablet.
	return tern.Range(append(prefix(from), make([]byte, timeBytes)...), prefix(to))
}

// Newest checks the newest row of a device, by a scan that has to look in all the
// files with that device. It returns how many those are.
func (t *Table) Newest(ctx context.Context, device int) (files int, _ error) {
	d, want, right := t.Fleet.Device(device), fleet.NewRow(t.Shape), false
	t.Shape.Fill(want, d, d.ReadingsBefore(t.Until)-1)
	var stats tern.ReadStats
	for row, err := range t.Rows.Scan(ctx, t.keys(device, device+1), tern.Reverse(), tern.Limit(1), tern.WithStats(&stats)) {
		if err != nil {
			return 0, err
		}
		right = Same(row, want)
	}
	if !right {
		return 0, fmt.Errorf("%w: device %d's newest row is not there", fleet.ErrWrong, device)
	}
	return stats.Files, nil
}

// Count reads every row of the devices [from, to), and returns how many there are.
// Rows may be missing. Any other difference is an error.
func (t *Table) Count(ctx context.Context, from, to int) (found int64, _ error) {
	d, want := t.Fleet.Device(from), fleet.NewRow(t.Shape)
	n, end := t.readings(d)
	next := func() bool {
		if n == end {
			d = t.Fleet.Device(d.ID + 1)
			n, end = t.readings(d)
		}
		t.Shape.Fill(want, d, n)
		n++
		return d.ID < to
	}
	for row, err := range t.Rows.Scan(ctx, t.keys(from, to), t.Options...) {
		if err != nil {
			return found, fmt.Errorf("reading devices %d to %d: %w", from, to-1, err)
		}
		more := next()
		for more && bytes.Compare(want.Key, row.Key) < 0 {
			more = next()
		}
		if !more || !Same(row, want) {
			return found, fmt.Errorf("%w: row %s is not as it was written, or not in its place", fleet.ErrWrong, keys.Quote(row.Key))
		}
		found++
	}
	return found, nil
}

// Same reports whether a row is the given tidy reading.
func Same(row tern.Row, want *fleet.Row) bool {
	if len(row.Cells) != 1 {
		return false
	}
	c := &row.Cells[0]
	return bytes.Equal(row.Key, want.Key) && c.Family == fleet.Family && string(c.Qualifier) == "v" &&
		int64(c.Timestamp) == want.Micros && bytes.Equal(c.Value, want.Values[0])
}
