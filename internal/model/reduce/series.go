package reduce

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
)

// Series asks for a column's numbers by bucket of cell timestamps. Every version counts. Times are in microseconds.
type Series struct {
	Family    string `cbor:"1,keyasint"`
	Qualifier []byte `cbor:"2,keyasint,omitempty"`
	Encoding  string `cbor:"3,keyasint,omitempty"` // See NumberAt.
	Offset    int    `cbor:"4,keyasint,omitempty"`
	Bucket    int64  `cbor:"5,keyasint"` // The width. Buckets count from 1970.
	From      int64  `cbor:"6,keyasint,omitempty"`
	Until     int64  `cbor:"7,keyasint,omitempty"` // Zero means no end.
}

// Check returns an errs.Invalid if the series is malformed.
func (s *Series) Check() error {
	switch {
	case s.Family == "":
		return errs.New(errs.Invalid, "a series needs a column: give its family and qualifier")
	case len(s.Qualifier) > cell.MaxQualifierBytes:
		return errs.New(errs.Invalid, "the qualifier has %d bytes, and the limit is %d", len(s.Qualifier), cell.MaxQualifierBytes)
	case s.Bucket <= 0:
		return errs.New(errs.Invalid, "a series needs the width of its buckets, such as an hour")
	case s.From < 0 || s.Until < 0:
		return errs.New(errs.Invalid, "a series cannot start or end before 1970")
	case s.Until != 0 && s.From > s.Until:
		return errs.New(errs.Invalid, "the series starts after its end: give the earlier time first")
	}
	_, err := NumberAt(s.Encoding, s.Offset)
	return err
}

// Bounds returns the cells that can matter to the series, if it is taken of what a filter lets through. That may be nil.
func (s *Series) Bounds(first *filter.Tree) *cell.Bounds {
	return (&filter.Tree{Op: filter.Chain, Parts: []filter.Tree{
		*cmp.Or(first, &filter.Tree{}),
		{Op: filter.ColumnRange, Text: []byte(s.Family), Range: keys.Single(s.Qualifier)},
		{Op: filter.TimeRange, From: s.From, Until: s.Until},
	}}).Bounds()
}

// Bucketer is the Reducer of a Series.
type Bucketer struct {
	Buckets
	family, qualifier  []byte
	number             Number
	width, from, until int64

	times   [batchCells]int64
	numbers [batchCells]float64
	cells   []int          // The column's,
	cellsIn block.Identity // in this block.
}

const batchCells = 512

// NewBucketer checks the series. The buckets are charged to the account, which may be nil.
func NewBucketer(s *Series, account *charge.Account) (*Bucketer, error) {
	if err := s.Check(); err != nil {
		return nil, err
	}
	number, err := NumberAt(s.Encoding, s.Offset)
	return &Bucketer{
		Buckets: NewBuckets(account), family: []byte(s.Family), qualifier: s.Qualifier,
		number: number, width: s.Bucket, from: s.From, until: cmp.Or(s.Until, cell.Forever),
	}, err
}

// Begin implements Reducer.
func (*Bucketer) Begin() {}

// Add implements Reducer.
func (r *Bucketer) Add(s block.Span) error {
	b := s.Block
	if err := b.LoadKeys(); err != nil {
		return err
	}
	var cells []int // Nil if all the block's are of the column.
	if !b.OneColumn() {
		if cells = r.cellsOf(s); len(cells) == 0 {
			return nil
		}
		b.NarrowValues(r.cells, r.number.offset, r.number.end())
	} else if b.InColumn(s.From, r.family, r.qualifier) {
		b.NarrowValues(nil, r.number.offset, r.number.end())
	} else {
		return nil
	}
	err := b.Load()
	for end := s.To; cells == nil && s.From < end && err == nil; s.From = s.To {
		s.To = min(s.From+batchCells, end)
		times, numbers := r.gather(s)
		err = r.addBatch(times, numbers, func(i int) []byte { return b.PutValue(s.From + i) })
	}
	for ; len(cells) > 0 && err == nil; cells = cells[min(len(cells), batchCells):] {
		times, numbers := r.times[:0], r.numbers[:0]
		for _, i := range cells[:min(len(cells), batchCells)] {
			times, numbers = append(times, b.Timestamp(i)), append(numbers, r.number.read(b.PutValue(i)))
		}
		err = r.addBatch(times, numbers, func(i int) []byte { return b.PutValue(cells[i]) })
	}
	return err
}

// cellsOf returns the column's cells in a span. It finds those of the whole block, which is decoded only once for all its spans.
func (r *Bucketer) cellsOf(s block.Span) []int {
	if b := s.Block; b.Encoded() == nil {
		r.cells, r.cellsIn = s.AppendColumn(r.cells[:0], r.family, r.qualifier), block.Identity{}
	} else if r.cellsIn != b.Identity() {
		r.cells, r.cellsIn = block.Span{Block: b, To: b.Len()}.AppendColumn(r.cells[:0], r.family, r.qualifier), b.Identity()
	}
	from, _ := slices.BinarySearch(r.cells, s.From)
	to, _ := slices.BinarySearch(r.cells, s.To)
	return r.cells[from:to]
}

// gather returns the timestamps and numbers of all the cells of a span.
func (r *Bucketer) gather(s block.Span) (times []int64, numbers []float64) {
	times, numbers = s.AppendTimestamps(r.times[:0]), r.numbers[:0]
	if values, width := s.FixedValues(); r.number.fits(width) {
		return times, r.number.appendEach(numbers, values, width)
	}
	for i := s.From; i < s.To; i++ {
		numbers = append(numbers, r.number.read(s.Block.PutValue(i)))
	}
	return times, numbers
}

// addBatch takes together each run of neighbours that are of one bucket.
func (r *Bucketer) addBatch(times []int64, numbers []float64, valueAt func(int) []byte) error {
	for first, end := 0, 1; first < len(times); first, end = end, end+1 {
		t := times[first]
		if t < r.from || t >= r.until {
			continue
		}
		start := t - t%r.width
		from, until := max(start, r.from), start+min(r.width, r.until-start)
		for end < len(times) && times[end] >= from && times[end] < until {
			end++
		}
		bucket, err := r.at(start)
		if err != nil {
			return err
		}
		bucket.add(numbers[first:end], func(i int) int64 { return r.number.rest(valueAt(first+i), numbers[first+i]) })
	}
	return nil
}
