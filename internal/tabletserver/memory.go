package tabletserver

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/ids"
)

// governMemory shrinks the cache and the data tablet group's memtables while the process is short of memory.
func (s *server) governMemory(ctx context.Context) {
	budgets := memorySizes{Memtables: s.MemtableBytes, Cache: s.CacheBytes}
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	memoryGovernor{
		Budgets: budgets,
		Limit:   s.MemoryLimit,
		Used: func() memorySizes {
			used := memorySizes{Cache: s.cache.Bytes()}
			if in := s.current.Load(); in != nil {
				used.Memtables = in.groups[ids.DataGroup].Env.Memtables.Size().Memory
			}
			return used
		},
		Apply: func(allowed memorySizes) {
			s.cache.SetLimit(allowed.Cache)
			if in := s.current.Load(); in != nil {
				in.groups[ids.DataGroup].LimitMemtables(allowed.Memtables)
			}
			if allowed != budgets {
				warnings.Do(func() {
					s.Log.Warn("memory is short, so the cache and the memtables get less than their budgets",
						"cache_mib", allowed.Cache>>20, "buffer_mib", allowed.Memtables>>20, "limit_mib", s.MemoryLimit>>20)
				})
			}
		},
	}.Run(ctx)
}
