package filegc

import (
	"context"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// DefaultSiftFrom is how many files a volume must have for it to pay that not all are listed.
	DefaultSiftFrom = 1024
	// wholeEvery is after how many rounds a large volume is listed whole. Only that shows a file which is on no node, or a time
	// window that a split has cut, and of which little is still in use.
	wholeEvery = 64
)

// sift returns the sieve for a round's listings. It keeps back the files that were needed in the last round and have only one
// section. That leaves the new ones, the shared ones and the garbage.
func (c *Collector) sift(ctx context.Context) (replication.Sieve, error) {
	// The last survey, if there was one, may have begun before the storage nodes did.
	if fresh := c.replicationMgr.NewSieve(ctx, c.SiftFrom); len(fresh) > len(c.sieve)+len(c.sieve)/8 {
		membership, err := c.serverMgr.ReadMembership(ctx)
		if err != nil {
			return nil, err
		}
		if _, err := c.survey(ctx, membership, none, addTo(fresh)); err != nil {
			return nil, err
		}
		c.sieve = fresh
	}
	c.rounds++
	view, lossy := c.Files.View(), c.lost.volumes()
	return c.sieve.Without(func(id ids.Volume) bool {
		v, onNodes := view.Volume(id)
		return (uint32(id)+c.rounds)%wholeEvery == 0 || lossy[id] || onNodes && len(v.Former)+len(v.StandIns()) > 0
	}), nil
}

func none(ids.File) bool { return false }

// addTo gives a file the length that it has if a section is its only one. A cut slice may leave dead rows
// in its file, so that is to be listed, unless it will expire by itself or is kept by a backup.
func addTo(sieve replication.Sieve) visitor {
	return func(table *schema.Table, c *tablet.Contents) {
		evenCut := table.IsBackup() || len(sieve) > 0 && compaction.Windowed(*c)
		for i := range c.Slices {
			if s := &c.Slices[i]; s.Section.Offset == 0 && (evenCut || !s.CutStart && !s.CutEnd) {
				sieve.Add(s.Section.File, s.Section.Length+storefmt.TrailerBytes)
			}
		}
	}
}
