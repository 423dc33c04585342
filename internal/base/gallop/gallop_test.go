package gallop

import "testing"

func TestSearchFindsEveryAnswerAndStaysInTheList(t *testing.T) {
	for n := range 50 {
		list := make([]int, n)
		for want := range n + 1 {
			if got := Search(n, func(i int) bool { return i+list[i] >= want }); got != want {
				t.Errorf("in %d items it finds %d, not %d", n, got, want)
			}
		}
	}
}
