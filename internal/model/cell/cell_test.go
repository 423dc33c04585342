package cell

import (
	"cmp"
	"reflect"
	"testing"
)

func TestADeleteSortsBeforeAllThatItCovers(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	ordered := []Cell{
		{Row: a, Kind: DeleteRow},
		{Row: a, Family: a, Kind: DeleteFamily},
		Deletion(a, a, nil, 0, Forever),
		{Row: a, Family: a, Timestamp: 9, Kind: Put},
		{Row: a, Family: a, Timestamp: 1, Kind: Put},
		{Row: a, Family: a, Qualifier: a, Timestamp: 9, Kind: Put},
		{Row: a, Family: b, Kind: DeleteFamily},
		{Row: b, Kind: DeleteRow},
	}
	for i := range ordered {
		for j := range ordered {
			if got := Compare(&ordered[i], &ordered[j]); got != cmp.Compare(i, j) {
				t.Errorf("cells %d and %d compare as %d", i, j, got)
			}
		}
	}
}

func TestDeletionsAndLabelsReadBack(t *testing.T) {
	for _, end := range []int64{0, 7, Forever} {
		c := Deletion(nil, nil, nil, 3, end)
		if from, until := c.Deleted(); from != 3 || until != end {
			t.Errorf("[3, %d) became [%d, %d)", end, from, until)
		}
	}
	put := Cell{Value: []byte("value"), Kind: Put}
	labelled := put.WithLabel("label")
	if label, value := labelled.Label(); string(label) != "label" || string(value) != "value" {
		t.Errorf("got %q and %q", label, value)
	}
	lying := Cell{Value: []byte{200, 'x'}, Kind: Labelled}
	if label, value := lying.Label(); string(label) != "x" || len(value) != 0 {
		t.Errorf("got %q and %q", label, value)
	}
}

func TestACloneSharesNothing(t *testing.T) {
	fresh := func() Cell { return Cell{[]byte("r"), []byte("f"), []byte("q"), []byte("v"), 1, Put} }
	c := fresh()
	clone := c.Clone()
	c.Row[0], c.Value[0] = 0, 0
	_ = append(clone.Row, 'x')
	if !reflect.DeepEqual(clone, fresh()) {
		t.Errorf("the clone is %v", clone)
	}
}
