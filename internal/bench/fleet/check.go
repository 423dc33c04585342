package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

// ErrWrong is wrapped by every error that says that an answer was wrong.
var ErrWrong = errors.New("wrong answer")

// Check compares the answer to a day scan, cell by cell, with what it must be.
// It can be used for one scan after another.
//
// The only latitude is for a Late reading that was on its way during the scan.
// One acknowledged before the scan began must be there, and one not yet sent when
// it ended must not.
type Check struct {
	shape   Shape
	columns []string

	device Device
	acked  int64 // The day is the readings [acked-DayRows, acked).
	next   int64 // The reading that the next cell should be of,
	column int   // and its column.
	want   *Row  // Reading next, once column > 0.
	latest int64 // The last turn that carried any row of the answer so far.
}

// NewCheck returns a Check for rows of one shape.
func NewCheck(shape Shape) *Check {
	return &Check{shape: shape, columns: shape.Columns(), want: NewRow(shape)}
}

// Begin starts on the last day of a device whose first acked turns, at least
// DayRows, are acknowledged. It returns the keys [start, end) to scan.
func (c *Check) Begin(d Device, acked int64) (start, end []byte) {
	c.device, c.acked, c.next, c.column, c.latest = d, acked, acked-DayRows, 0, -1
	c.shape.Fill(c.want, d, c.next)
	start = bytes.Clone(c.want.Key)
	c.shape.Fill(c.want, d, acked-1)
	return start, append(bytes.Clone(c.want.Key), 0)
}

// Cell takes the next cell of the answer.
func (c *Check) Cell(key []byte, family string, qualifier []byte, micros int64, value []byte) error {
	if c.column == 0 {
		if err := c.beginRow(key); err != nil {
			return err
		}
	} else if !bytes.Equal(key, c.want.Key) {
		return c.EndRow()
	}
	switch {
	case family != Family:
		return c.wrong("the family is %q, not %q", strings.Clone(family), Family)
	case string(qualifier) != c.columns[c.column]:
		return c.wrong("column %q is where %q should be", string(qualifier), c.columns[c.column])
	case micros != c.want.Micros:
		return c.wrong("the timestamp is %d, not %d", micros, c.want.Micros)
	case !bytes.Equal(value, c.want.Values[c.column]):
		return c.wrong("the value is %q, not %q", string(value), c.want.Values[c.column])
	}
	if c.column++; c.column == len(c.columns) {
		c.next, c.column = c.next+1, 0
	}
	return nil
}

// beginRow moves on to the reading with the given key, past any that may be absent.
func (c *Check) beginRow(key []byte) error {
	for ; c.next < c.acked; c.next++ {
		c.shape.Fill(c.want, c.device, c.next)
		turn := c.carrier()
		if bytes.Equal(key, c.want.Key) {
			c.latest = max(c.latest, turn)
			return nil
		}
		if turn < c.acked {
			return c.wrong("row %q is where %q should be", string(key), c.want.Key)
		}
	}
	return c.wrong("row %q comes after the last", string(key))
}

// carrier returns the turn in which reading next is first sent.
func (c *Check) carrier() int64 {
	if c.shape.Fate(c.device, c.next) == Late {
		return c.next + c.device.lateness()
	}
	return c.next
}

// EndRow takes word that the last row is complete, from an API that gives it.
func (c *Check) EndRow() error {
	if c.column > 0 {
		return c.wrong("row %q ends after %d cells", c.want.Key, c.column)
	}
	return nil
}

// End takes the end of the answer, by which time begun of the device's turns had
// been sent, in whole or in part.
func (c *Check) End(begun int64) error {
	if err := c.EndRow(); err != nil {
		return err
	}
	for ; c.next < c.acked; c.next++ {
		if c.carrier() < c.acked {
			return c.wrong("the answer ends before it")
		}
	}
	if c.latest >= begun {
		c.next = c.latest - c.device.lateness()
		return c.wrong("it is in the answer, but has not been sent")
	}
	return nil
}

func (c *Check) wrong(format string, args ...any) error {
	return fmt.Errorf("%w at reading %d: %s", ErrWrong, c.next, fmt.Sprintf(format, args...))
}
