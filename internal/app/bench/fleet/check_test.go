package fleet

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

type testCell struct {
	key, family, qualifier, value []byte
	micros                        int64
}

// answer is a list of rows.
type answer [][]testCell

const testAcked = 5000

func makeRow(shape Shape, d Device, n int64) (cells []testCell) {
	row := NewRow(shape)
	shape.Fill(row, d, n)
	for i, column := range shape.Columns() {
		cells = append(cells, testCell{bytes.Clone(row.Key), []byte(Family), []byte(column), row.Values[i], row.Micros})
	}
	return cells
}

// lastDay returns what a store holds of the day once it has applied some turns.
func lastDay(shape Shape, d Device, applied int64) (a answer) {
	for n := int64(testAcked - DayRows); n < testAcked; n++ {
		if shape.Fate(d, n) != Late || n+d.lateness() < applied {
			a = append(a, makeRow(shape, d, n))
		}
	}
	return a
}

func (a answer) check(c *Check, d Device, begun int64) error {
	if err := a.feed(c, d); err != nil {
		return err
	}
	return c.End(begun)
}

func (a answer) feed(c *Check, d Device) error {
	c.Begin(d, testAcked)
	for _, row := range a {
		for _, cell := range row {
			if err := c.Cell(cell.key, string(cell.family), cell.qualifier, cell.micros, cell.value); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestCheckRejectsEveryKindOfWrongAnswer(t *testing.T) {
	f := Fleet{Seed: 11, Devices: 1000}
	d := f.Device(3)
	for name, shape := range shapes(f) {
		last := len(shape.Columns()) - 1
		faults := map[string]func(a answer) answer{
			"wrong value":      func(a answer) answer { a[9][last].value[0] ^= 1; return a },
			"short value":      func(a answer) answer { a[9][0].value = a[9][0].value[:8]; return a },
			"wrong timestamp":  func(a answer) answer { a[9][last].micros += 1000; return a },
			"wrong key":        func(a answer) answer { a[9][last].key[0] ^= 1; return a },
			"wrong family":     func(a answer) answer { a[9][0].family = []byte("s"); return a },
			"wrong qualifier":  func(a answer) answer { a[9][last].qualifier = nil; return a },
			"missing first":    func(a answer) answer { return a[1:] },
			"missing middle":   func(a answer) answer { return slices.Delete(a, 2000, 2001) },
			"missing last":     func(a answer) answer { return a[:len(a)-1] },
			"missing all":      func(answer) answer { return nil },
			"missing cell":     func(a answer) answer { a[9] = a[9][:last]; return a },
			"last cut short":   func(a answer) answer { a[len(a)-1] = a[len(a)-1][:last]; return a },
			"extra cell":       func(a answer) answer { a[9] = append(a[9], a[9][last]); return a },
			"repeated row":     func(a answer) answer { return slices.Insert(a, 9, a[9]) },
			"extra before":     func(a answer) answer { return slices.Insert(a, 0, makeRow(shape, d, testAcked-DayRows-1)) },
			"extra after":      func(a answer) answer { return append(a, makeRow(shape, d, testAcked)) },
			"another's row":    func(a answer) answer { return slices.Insert(a, 9, makeRow(shape, f.Device(4), 700)) },
			"rows out of turn": func(a answer) answer { a[9], a[10] = a[10], a[9]; return a },
		}
		c := NewCheck(shape)
		for fault, spoil := range faults {
			if err := lastDay(shape, d, testAcked).check(c, d, testAcked); err != nil {
				t.Fatalf("%s: the right answer: %v", name, err)
			}
			if err := spoil(lastDay(shape, d, testAcked)).check(c, d, testAcked); !errors.Is(err, ErrWrong) {
				t.Errorf("%s, %s: got %v", name, fault, err)
			}
		}
	}
}

func TestOnlyALateReadingOnItsWayIsInDoubt(t *testing.T) {
	f := Fleet{Seed: 11, Devices: 1000}
	shape, d := Messy{f}, f.Device(3)
	// The turns on either side of the acknowledgement that carry a late reading.
	before, after := int64(testAcked-1), int64(testAcked)
	for shape.Fate(d, before-d.lateness()) != Late {
		before--
	}
	for shape.Fate(d, after-d.lateness()) != Late {
		after++
	}
	for _, c := range []struct {
		name           string
		applied, begun int64
		right          bool
	}{
		{"acknowledged but absent", before, after + 1, false},
		{"on its way and absent", after, after + 1, true},
		{"on its way and present", after + 1, after + 1, true},
		{"present before it was sent", after + 1, after, false},
	} {
		if err := lastDay(shape, d, c.applied).check(NewCheck(shape), d, c.begun); (err == nil) != c.right {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

func BenchmarkCheckDay(b *testing.B) {
	f := Fleet{Seed: 11, Devices: 1000}
	for name, shape := range shapes(f) {
		d, c := f.Device(3), NewCheck(shape)
		a := lastDay(shape, d, testAcked)
		b.Run(name+"/timed", func(b *testing.B) {
			for b.Loop() {
				_ = a.feed(c, d)
			}
		})
		b.Run(name+"/whole", func(b *testing.B) {
			for b.Loop() {
				_ = a.check(c, d, testAcked)
			}
		})
	}
}
