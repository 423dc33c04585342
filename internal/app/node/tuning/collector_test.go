package tuning

import "testing"

func TestOnlyABusyServerWithASmallHeapCollectsLessOften(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name    string
		current int
		heap    heap
		want    int
	}{
		{"quiet", 100, heap{384 * mib, 700 * mib, 10 * mib}, 100},
		{"busy", 100, heap{384 * mib, 700 * mib, 200 * mib}, 200},
		{"busy, and a little larger", 200, heap{420 * mib, 430 * mib, 200 * mib}, 200},
		{"quiet again, with much garbage", 200, heap{384 * mib, 700 * mib, 0}, 200},
		{"quiet again, after a collection", 110, heap{384 * mib, 400 * mib, 0}, 100},
		{"busy, with a large heap", 200, heap{3000 * mib, 3100 * mib, 900 * mib}, 100},
		{"busy before its first collection", 100, heap{0, mib, 200 * mib}, maxGCPercent},
	} {
		if got := gcPercent(c.current, c.heap); got != c.want {
			t.Errorf("%s: GOGC is %d, want %d", c.name, got, c.want)
		}
	}
}
