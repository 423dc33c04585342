package fleet

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestAStretchOfScatteredRowsMustBeWhole(t *testing.T) {
	f := Fleet{Seed: 3, Devices: 4}
	shape, d := Scattered{Tidy{f}}, f.Device(1)
	check := NewCheck(shape)
	for _, missing := range []int{0, 1} {
		start, end := check.Begin(d, DayRows)
		var rows []*Row
		for n := range int64(DayRows) {
			row := NewRow(shape)
			if shape.Fill(row, d, n); bytes.Compare(row.Key, start) >= 0 && bytes.Compare(row.Key, end) < 0 {
				rows = append(rows, row)
			}
		}
		slices.SortFunc(rows, func(a, b *Row) int { return bytes.Compare(a.Key, b.Key) })
		for _, row := range slices.Delete(rows, 500, 500+missing) {
			if err := check.Cell(row.Key, Family, []byte("v"), row.Micros, row.Values[0]); err != nil {
				t.Fatal(err)
			}
		}
		if err := check.End(DayRows); errors.Is(err, ErrWrong) != (missing > 0) {
			t.Errorf("with %d rows missing: %v", missing, err)
		}
	}
}

func TestReadBackFindsWhatIsLostRepeatedOrChanged(t *testing.T) {
	var want Digest
	for _, key := range []byte("cab") {
		want.Add([]byte{key}, 0, nil)
	}
	for _, answer := range []string{"abc", "ab", "abbc", "abd", "acb"} {
		var got ReadBack
		var err error
		for _, key := range []byte(answer) {
			err = errors.Join(err, got.Cell([]byte{key}, 0, nil))
		}
		if err = errors.Join(err, got.End(want)); errors.Is(err, ErrWrong) != (answer != "abc") {
			t.Errorf("%s: %v", answer, err)
		}
	}
}
