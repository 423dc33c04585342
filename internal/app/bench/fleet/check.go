package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/model/keys"
)

// ErrWrong is wrapped by every error that says that an answer was wrong.
var ErrWrong = errors.New("wrong answer")

// Check compares the answer to a day scan with what it must be. It only copies
// cells as they come, and leaves the real work to End, so that a scan can be timed
// without it. It can be used for one scan after another.
//
// The only latitude is for a reading that was on its way, or expiring, during the
// scan. One acknowledged before the scan began must be there, and one not yet sent
// when it ended must not.
type Check struct {
	// Cells stamped before Expired must be gone, and those before Expiring may be.
	Expired, Expiring int64

	shape   Shape
	columns []string
	want    *Row

	device  Device
	acked   int64
	from    int64 // The readings asked for are [from, to), or else
	to      int64
	stretch *stretch // those in this part of a Scattered device's keys.

	kept            // The answer so far.
	lender *Answers // Where its memory comes from, if not nil.
	key    []byte   // Of the last row; part of data.
	column int      // That the next cell must be in.
}

// kept is some rows. Data has, for each, its key and then its values;
// sizes has the length of each of those, and micros one timestamp a row.
type kept struct {
	data   []byte
	sizes  []int32
	micros []int64
}

// Answers lends memory to checks from their first cell on, so that scans that only wait hold none.
type Answers struct{ spare sync.Pool }

// NewCheck returns a Check for one scan, which must be released.
func (a *Answers) NewCheck(shape Shape) *Check {
	c := NewCheck(shape)
	c.lender = a
	return c
}

// Release ends the use of a Check that came from Answers.
func (c *Check) Release() {
	if c.data != nil {
		c.lender.spare.Put(&kept{c.data[:0], c.sizes[:0], c.micros[:0]})
	}
}

// NewCheck returns a Check for rows of one shape.
func NewCheck(shape Shape) *Check {
	return &Check{shape: shape, columns: shape.Columns(), want: NewRow(shape)}
}

// Reserve takes the memory for a day, and touches it. A timed scan then waits neither
// for the allocator nor for the kernel's page faults.
func (c *Check) Reserve(d Device) {
	c.shape.Fill(c.want, d, DayRows)
	rowBytes := len(c.want.Key)
	for _, value := range c.want.Values {
		rowBytes += len(value)
	}
	c.data = slices.Repeat([]byte{1}, DayRows*rowBytes*9/8) // Rows may differ in size.
	c.sizes = slices.Repeat([]int32{1}, DayRows*(1+len(c.columns)))
	c.micros = slices.Repeat([]int64{1}, DayRows)
}

// Begin starts on the last day of a device whose first acked turns are
// acknowledged, or on what there is. It returns the keys [start, end) to scan. Scattered
// rows have no last day, so there it starts on a stretch of keys.
func (c *Check) Begin(d Device, acked int64) (start, end []byte) {
	start, end = c.BeginReadings(d, acked, max(0, acked-DayRows), max(1, acked))
	if _, scattered := c.shape.(Scattered); scattered {
		c.stretch = newStretch(d, acked)
		return c.stretch.keys()
	}
	return start, end
}

// BeginReadings is Begin for the readings [from, to). Their keys must be adjacent.
func (c *Check) BeginReadings(d Device, acked, from, to int64) (start, end []byte) {
	c.device, c.acked, c.from, c.to, c.stretch = d, acked, from, to, nil
	c.data, c.sizes, c.micros, c.key, c.column = c.data[:0], c.sizes[:0], c.micros[:0], nil, 0
	c.shape.Fill(c.want, d, from)
	start = bytes.Clone(c.want.Key)
	c.shape.Fill(c.want, d, to-1)
	return start, append(bytes.Clone(c.want.Key), 0)
}

// asked yields, in key order, the readings that may be in the answer.
func (c *Check) asked(begun int64) iter.Seq[int64] {
	if c.stretch != nil {
		return slices.Values(c.stretch.readings(begun))
	}
	return func(yield func(int64) bool) {
		for n := c.from; n < c.to && yield(n); {
			n++
		}
	}
}

// Cell takes the next cell of the answer, and keeps none of its slices.
func (c *Check) Cell(key []byte, family string, qualifier []byte, micros int64, value []byte) error {
	switch {
	case c.column == 0 && len(c.micros) == DayRows:
		return c.wrong("row %s is one more than a day has", keys.Quote(key))
	case c.column == 0:
		c.keep(key)
		c.key, c.micros = c.data[len(c.data)-len(key):], append(c.micros, micros)
	case !bytes.Equal(key, c.key):
		return c.EndRow()
	case micros != c.micros[len(c.micros)-1]:
		return c.wrong("the cells of row %s differ in their timestamps", keys.Quote(c.key))
	}
	if family != Family || string(qualifier) != c.columns[c.column] {
		return c.wrong("row %s has %q where %s:%s should be", keys.Quote(c.key), family+":"+string(qualifier), Family, c.columns[c.column])
	}
	c.keep(value)
	if c.column++; c.column == len(c.columns) {
		c.column = 0
	}
	return nil
}

func (c *Check) keep(b []byte) {
	if c.data == nil && c.lender != nil {
		if spare, ok := c.lender.spare.Get().(*kept); ok {
			c.kept = *spare
		}
	}
	c.data = append(c.data, b...)
	c.sizes = append(c.sizes, int32(len(b)))
}

// EndRow takes word, from an API that gives it, that the last row is complete.
func (c *Check) EndRow() error {
	if c.column > 0 {
		return c.wrong("row %s ends after %d cells", keys.Quote(c.key), c.column)
	}
	return nil
}

// Rows returns how many rows the answer has so far.
func (c *Check) Rows() int { return len(c.micros) }

// End judges the whole answer. When that was complete, begun of the device's turns
// had been sent, in whole or in part.
func (c *Check) End(begun int64) error {
	if err := c.EndRow(); err != nil {
		return err
	}
	data, sizes, micros := c.data, c.sizes, c.micros
	for n := range c.asked(begun) {
		c.shape.Fill(c.want, c.device, n)
		present := len(micros) > 0 && bytes.Equal(data[:sizes[0]], c.want.Key)
		switch turn := carrier(c.shape, c.device, n); {
		case !present && (turn >= c.acked || c.want.Micros < c.Expiring):
			continue
		case !present && len(micros) == 0:
			return c.wrong("the answer ends before reading %d, row %s", n, keys.Quote(c.want.Key))
		case !present:
			return c.wrong("row %s is where reading %d, row %s, should be", keys.Quote(data[:sizes[0]]), n, keys.Quote(c.want.Key))
		case turn >= begun:
			return c.wrong("reading %d is in the answer, but has not been sent", n)
		case c.want.Micros < c.Expired:
			return c.wrong("reading %d is in the answer, but has expired", n)
		case micros[0] != c.want.Micros:
			return c.wrong("reading %d has timestamp %d, not %d", n, micros[0], c.want.Micros)
		}
		data, sizes, micros = data[sizes[0]:], sizes[1:], micros[1:]
		for i, want := range c.want.Values {
			if got := data[:sizes[0]]; !bytes.Equal(got, want) {
				return c.wrong("reading %d has %q in column %s, not %q", n, got, c.columns[i], want)
			}
			data, sizes = data[sizes[0]:], sizes[1:]
		}
	}
	if len(micros) > 0 {
		return c.wrong("row %s should not be there", keys.Quote(data[:sizes[0]]))
	}
	return nil
}

// carrier returns the turn in which reading n is first sent.
func carrier(shape Shape, d Device, n int64) int64 {
	if shape.Fate(d, n) == Late {
		return n + d.lateness()
	}
	return n
}

func (c *Check) wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}
