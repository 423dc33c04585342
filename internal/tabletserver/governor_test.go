package tabletserver

import "testing"

func TestTheCacheShrinksBeforeTheMemtablesAndNeitherToNothing(t *testing.T) {
	const mib = 1 << 20
	budgets := memorySizes{Memtables: 1000 * mib, Cache: 2000 * mib}
	for _, c := range []struct{ uncounted, memtables, cache int64 }{
		{0, 1000, 2000},
		{1000, 1000, 2000},
		{1500, 1000, 1500},
		{2968, 1000, 32},
		{3468, 500, 32},
		{9000, 32, 32},
	} {
		got := allowMemory(budgets, 5000*mib, c.uncounted*mib)
		if got != (memorySizes{Memtables: c.memtables * mib, Cache: c.cache * mib}) {
			t.Errorf("with %d MiB uncounted, the memtables get %d MiB and the cache %d", c.uncounted, got.Memtables/mib, got.Cache/mib)
		}
	}
}
