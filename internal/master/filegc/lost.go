package filegc

import (
	"fmt"
	"maps"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// losses are the files that a tablet or a backup needs, and that have no sound copy. Only
// the collector has both lists. A file that is new may be on one and not the other, but only once.
type losses struct {
	mu    sync.Mutex
	twice map[ids.File]bool // For each such file, whether it was so in the round before too. Guarded by mu.
}

// volumes returns those that have such a file.
func (l *losses) volumes() map[ids.Volume]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	volumes := map[ids.Volume]bool{}
	for f := range l.twice {
		volumes[f.Volume] = true
	}
	return volumes
}

func (c *Collector) noteLosses(span replication.Span, sizes, needed map[ids.File]int64) {
	c.lost.mu.Lock()
	before := c.lost.twice // Never modified, and replaced only here.
	c.lost.mu.Unlock()
	now := map[ids.File]bool{}
	unreadable := func(f ids.File) bool { return c.replicationMgr.Unreadable(f, sizes[f] > 0) }
	maps.Copy(now, before)
	for f := range before {
		if _, live := needed[f]; live && unreadable(f) {
			now[f] = true
		} else if span.Contains(f) {
			delete(now, f)
		}
	}
	for f := range needed {
		if len(now) < replication.MaxProblems && !now[f] && unreadable(f) {
			now[f] = false
		}
	}
	c.lost.mu.Lock()
	defer c.lost.mu.Unlock()
	c.lost.twice = now
}

// AddTo asks for a person while a file that is needed has no sound copy, or the bucket keeps what is deleted.
func (c *Collector) AddTo(s *wire.Status) {
	if why := c.kept.Load(); why != nil {
		s.Need((*why).Error())
	}
	c.lost.mu.Lock()
	defer c.lost.mu.Unlock()
	count, example := 0, ""
	for f, sure := range c.lost.twice {
		if sure {
			count, example = count+1, max(example, storefmt.Sorted(f).String())
		}
	}
	if count > 0 {
		s.Need(fmt.Sprintf("%d files that tables or backups need have no sound copy, %s for one, so reads may fail: "+
			"put them back from old disks or the bucket's versions if you can. tern check says which keys they hold", count, example))
	}
}
