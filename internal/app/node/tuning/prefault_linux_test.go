package tuning

import "testing"

func TestOnlyAGrowingHeapHasPagesTouchedAheadOfIt(t *testing.T) {
	const mib = 1 << 20
	heap := addresses{100 * mib, 1100 * mib}
	for _, test := range []struct {
		before, now uint64
		from, to    uintptr
	}{{50, 50, 0, 0}, {50, 40, 0, 0}, {50, 51, 152, 159}, {50, 60, 160, 180}, {50, 500, 600, 632}, {980, 990, 1090, 1100}, {1000, 2000, 2100, 1100}} {
		if got := heap.ahead(test.before*mib, test.now*mib); got != (addresses{test.from * mib, test.to * mib}) {
			t.Errorf("%+v gives %d to %d", test, got.from/mib, got.to/mib)
		}
	}
}
