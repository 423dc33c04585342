package store

import "github.com/terntables/tern/internal/observe/metrics"

func (s *store) report(report metrics.Report) {
	room := s.space()
	report("tern_store_size_bytes", "What the node holds and has room for.", float64(room.size))
	report("tern_store_used_bytes", "What the node holds.", float64(room.used))
	report("tern_store_log_bytes", "The part of that which is log.", float64(room.log))
	report("tern_store_full", "1 while the node is out of new writes for lack of room.", metrics.Flag(s.full.Load()))
	report("tern_store_failing", "1 while the node is out of new writes because its disk fails.", metrics.Flag(s.failing() != nil))
	report("tern_store_damaged_copies_total", "Copies found not to match their checksums.", float64(s.damaged.Load()))
}
