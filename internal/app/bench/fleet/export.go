package fleet

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// Export checks a scan of a whole table that is being written, a row at a time.
// What was acknowledged when it began must be there, and what has not been sent
// must not.
type Export struct {
	shape Shape
	begun func(Device) int64
	want  *Row

	left []exported // In key order. The first is the device in hand.
	next int64      // The first of its readings that may yet come.
}

type exported struct {
	Device
	firstKey []byte
	acked    int64
}

// NewExport must be called before the scan begins. The functions say how many of
// a device's turns are acknowledged with no gap, and how many have been sent.
func NewExport(f Fleet, shape Shape, acked, begun func(Device) int64) *Export {
	e := &Export{shape: shape, begun: begun, want: NewRow(shape)}
	for id := range f.Devices {
		d := f.Device(id)
		shape.Fill(e.want, d, 0)
		e.left = append(e.left, exported{d, bytes.Clone(e.want.Key), acked(d)})
	}
	slices.SortFunc(e.left, func(a, b exported) int { return bytes.Compare(a.firstKey, b.firstKey) })
	return e
}

// Row takes the next row of the answer.
func (e *Export) Row(row *Row) error {
	found, err := e.skipTo(row.Key)
	switch {
	case err != nil:
		return err
	case !found:
		return fmt.Errorf("%w: row %s should not be there", ErrWrong, keys.Quote(row.Key))
	case row.Micros != e.want.Micros || !slices.EqualFunc(row.Values, e.want.Values, bytes.Equal):
		return fmt.Errorf("%w: row %s has %q at %d, not %q at %d", ErrWrong, keys.Quote(row.Key), row.Values, row.Micros, e.want.Values, e.want.Micros)
	}
	return nil
}

// End takes word that the answer is complete.
func (e *Export) End() error {
	_, err := e.skipTo(nil)
	return err
}

// skipTo passes the readings up to the one with a key, which it leaves in want.
func (e *Export) skipTo(key []byte) (found bool, err error) {
	for len(e.left) > 0 {
		d, n := &e.left[0], e.next
		if n >= d.acked && n >= e.begun(d.Device) {
			e.left, e.next = e.left[1:], 0
			continue
		}
		e.next++
		e.shape.Fill(e.want, d.Device, n)
		turn := carrier(e.shape, d.Device, n)
		if bytes.Equal(key, e.want.Key) {
			return turn < d.acked || turn < e.begun(d.Device), nil
		}
		if turn < d.acked {
			return false, fmt.Errorf("%w: row %s is where row %s should be", ErrWrong, keys.Quote(key), keys.Quote(e.want.Key))
		}
	}
	return false, nil
}
