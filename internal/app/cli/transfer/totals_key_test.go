package transfer

import (
	"bytes"
	"testing"
)

func TestBugAValueThatBeginsAKeysWordIsNoLabelOfTotals(t *testing.T) {
	for key, want := range map[string]bool{"summary": false, "sum_speed": false, "sum": true, "sum#north": true} {
		if got := isLabelledTotals(bytes.Split([]byte("north,sum,7"), []byte(",")), []byte(key)); got != want {
			t.Errorf("with the key %q, totals is %v", key, got)
		}
	}
}
