package compaction

import "github.com/terntables/tern/internal/tablet"

// policy names a rival to try first. It is set for a trial, with
// -ldflags '-X github.com/terntables/tern/internal/compaction.policy=levelled'.
// Whatever a rival leaves too deep is merged by the usual policy.
var policy string

const (
	rivalRun    = 4  // LevelDB's trigger for level 0, and Cassandra's for a tier.
	levelFanOut = 10 // LevelDB's.
)

func pickRival(c tablet.Contents) (Plan, bool) {
	switch {
	case len(c.Retired) > 0 || len(c.Slices) < rivalRun:
	case policy == "levelled":
		return levelled(c.Slices)
	case policy == "tiered":
		return tiered(c.Slices)
	}
	return Plan{}, false
}

// levelled merges the newest flushes into the level below, and goes on down until
// a level is levelFanOut times all that is above it. A tablet is the unit that
// LevelDB's files are, so a level is one slice.
func levelled(list []tablet.Slice) (Plan, bool) {
	from, total := len(list), int64(0)
	for ; from > 0 && list[from-1].Bytes < 3*list[len(list)-1].Bytes; from-- {
		total += list[from-1].Bytes
	}
	if len(list)-from < rivalRun {
		return Plan{}, false
	}
	for ; from > 0 && list[from-1].Bytes < levelFanOut*total; from-- {
		total += list[from-1].Bytes
	}
	return Plan{From: from, To: len(list), Score: 1}, true
}

// tiered merges the newest rivalRun or more neighbours that are within a factor
// of two of their mean size.
func tiered(list []tablet.Slice) (Plan, bool) {
	for to := len(list); to >= rivalRun; to-- {
		from, total := to-1, list[to-1].Bytes
		for ; from > 0; from-- {
			size, mean := list[from-1].Bytes, total/int64(to-from)
			if size > 2*mean || 2*size < mean {
				break
			}
			total += size
		}
		if to-from >= rivalRun {
			return Plan{From: from, To: to, Score: 1}, true
		}
	}
	return Plan{}, false
}
