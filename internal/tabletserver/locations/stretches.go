package locations

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// summary is what a wire.Stretch needs of a tablet. Its owner is an index in Cache.addrs.
type summary struct {
	wire.Tenure
	end uint64 // From wire.HashEnd.
}

// summarize needs c.mu.
func (c *Cache) summarize(l *wire.Location) summary {
	owner, known := c.owners[l.Owner.Addr]
	if !known {
		owner = uint64(len(c.addrs))
		c.owners[l.Owner.Addr], c.addrs = owner, append(c.addrs, l.Owner.Addr)
	}
	return summary{wire.Tenure{Epoch: l.Epoch, Owner: owner}, wire.HashEnd(l.Range.End)}
}

// Tenures answers, as in wire.LocateReply, for those stretches that lie within some keys and are in the cache. It reads nothing.
// The catalog's tablet for those keys must be on this server, and arrival is as for Append.
func (c *Cache) Tenures(table ids.Table, within keys.Range, arrival uint64, stretches []wire.Stretch) (_ []wire.Tenures, addrs []string) {
	if len(stretches) == 0 {
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	tenures := make([]wire.Tenures, min(len(stretches), wire.MaxStretches))
	for i := range tenures {
		if s := stretches[i]; within.Contains(s.Start) && s.Tablets > 0 && s.Tablets <= wire.MaxLocations {
			tenures[i] = c.tenuresOf(table, s, within.End, arrival)
		}
	}
	return tenures, slices.Clip(c.addrs)
}

func (c *Cache) tenuresOf(table ids.Table, s wire.Stretch, limit []byte, arrival uint64) wire.Tenures {
	const usualBytes = 3
	packed := make(wire.Tenures, 0, usualBytes*s.Tablets)
	for { // s is what remains.
		r := c.near(table, s.Start)
		if r == nil || r.arrival != arrival {
			return nil
		}
		from := r.index(s.Start)
		if !bytes.Equal(r.heads[from].Range.Start, s.Start) {
			return nil
		}
		to := min(from+s.Tablets, len(r.heads))
		for _, tablet := range r.summaries[from:to] {
			packed, s.Ends = packed.Append(tablet.Tenure), s.Ends-tablet.end
		}
		s.Start, s.Tablets = r.heads[to-1].Range.End, s.Tablets-(to-from)
		if s.Tablets == 0 && s.Ends == 0 && keys.CompareEnds(s.Start, limit) <= 0 {
			return packed
		} else if s.Tablets == 0 || len(s.Start) == 0 {
			return nil
		}
	}
}
