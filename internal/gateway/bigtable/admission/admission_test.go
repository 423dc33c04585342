package admission

import (
	"strconv"
	"testing"
)

func TestAStuckTableLeavesOthersSomeSparedReads(t *testing.T) {
	var s slowReads
	spared := func(table func(int) string) (n int) {
		for n < maxReads && s.spare(table(n)) {
			n++
		}
		return n
	}
	stuck := spared(func(int) string { return "stuck" })
	other := spared(func(int) string { return "other" })
	many := spared(strconv.Itoa)
	if stuck != maxSlowReads || other != fewSlowReads || other+many != fairSlowReads {
		t.Errorf("spared %d, %d and %d", stuck, other, many)
	}
	if s.release("other"); !s.spare("other") {
		t.Error("a place that was given back is lost")
	}
}
