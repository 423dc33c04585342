package gets

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/keys"
)

// One key in absentEvery is of a reading that has not been written.
const absentEvery = 32

// question is one caller's next keys, and the check of their answer. It is an api.Checker.
type question struct {
	keys [][]byte // In order, and distinct.

	shape   fleet.Shape
	columns []string
	devices *fleet.Zipf
	random  *rand.Rand
	rows    []*fleet.Row
	want    []*fleet.Row // Those of rows that have yet to come, in order.
	column  int          // The next of want[0].
}

func newQuestion(f fleet.Fleet, shape fleet.Shape, rows, caller int) *question {
	q := &question{shape: shape, columns: shape.Columns(), random: rand.New(rand.NewPCG(f.Seed, uint64(caller)))}
	q.devices = fleet.NewZipf(f).DrawingFrom(q.random)
	for range rows {
		q.rows = append(q.rows, fleet.NewRow(shape))
	}
	return q
}

func (q *question) next() {
	q.keys, q.want, q.column = q.keys[:0], q.want[:0], 0
	for _, row := range q.rows {
		d, n := q.devices.Next(), q.random.Int64N(fleet.DayRows)
		// A late reading may or may not have come within the day.
		absent := q.random.IntN(absentEvery) == 0 || q.shape.Fate(d, n) == fleet.Late
		if absent {
			n += 2 * fleet.DayRows
		}
		if q.shape.Fill(row, d, n); !absent {
			q.want = append(q.want, row)
		}
		q.keys = append(q.keys, row.Key)
	}
	slices.SortFunc(q.keys, bytes.Compare)
	slices.SortFunc(q.want, func(a, b *fleet.Row) int { return bytes.Compare(a.Key, b.Key) })
	q.keys = slices.CompactFunc(q.keys, bytes.Equal)
	q.want = slices.CompactFunc(q.want, func(a, b *fleet.Row) bool { return bytes.Equal(a.Key, b.Key) })
}

// Cell implements api.Checker.
func (q *question) Cell(key []byte, family string, qualifier []byte, micros int64, value []byte) error {
	if len(q.want) == 0 || q.column == len(q.columns) {
		return fmt.Errorf("%w: row %s has a cell that was never written", fleet.ErrWrong, keys.Quote(key))
	}
	row := q.want[0]
	if !bytes.Equal(key, row.Key) || family != fleet.Family || string(qualifier) != q.columns[q.column] ||
		micros != row.Micros || !bytes.Equal(value, row.Values[q.column]) {
		return fmt.Errorf("%w: a cell of row %s came in place of cell %d of row %s", fleet.ErrWrong, keys.Quote(key), q.column, keys.Quote(row.Key))
	}
	q.column++
	return nil
}

// EndRow implements api.Checker.
func (q *question) EndRow() error {
	if q.column < len(q.columns) {
		return fmt.Errorf("%w: a row has %d cells of %d", fleet.ErrWrong, q.column, len(q.columns))
	}
	q.want, q.column = q.want[1:], 0
	return nil
}

func (q *question) end() error {
	if len(q.want) > 0 {
		return fmt.Errorf("%w: row %s is missing", fleet.ErrWrong, keys.Quote(q.want[0].Key))
	}
	return nil
}
