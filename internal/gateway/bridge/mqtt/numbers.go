package mqtt

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
)

const (
	// stampEvery is how often the subscription gets a new stamp. With the 30 minutes between mosquitto's saves, it fits a session's trail.
	stampEvery = 5 * time.Minute
	// maxStamp is the largest Subscription Identifier.
	maxStamp = 1<<28 - 1
)

// numbering follows the packet IDs of a connection's messages.
type numbering struct {
	last   uint16
	reused bool
}

// distinct returns a packet ID, or zero once the broker has been seen to use them again soon. They then tell no two messages apart.
func (n *numbering) distinct(id uint16) uint16 {
	if id != 0 {
		n.reused, n.last = n.reused || n.last != 0 && int16(id-n.last) <= 0, id
	}
	if n.reused {
		return 0
	}
	return id
}

// stamps follows those of one connection. Only these are sure to be one broker's, since a session's name may be in use at several.
type stamps struct {
	current atomic.Uint32
	seen    []bridge.Stamp // Those that are not yet spent. Only the connection's reader uses it.
}

func (s *stamps) draw() uint32 {
	s.current.Store(1 + rand.Uint32N(maxStamp))
	return s.current.Load()
}

// describe takes the stamp of each message in turn.
func (s *stamps) describe(stamp bridge.Stamp, d *bridge.Delivery) {
	if !slices.Contains(s.seen, stamp) {
		s.seen = append(s.seen, stamp)
	}
	if d.Stamp, d.Current = stamp, uint32(stamp) == s.current.Load(); d.Current && len(s.seen) > 1 {
		d.Spends = slices.DeleteFunc(s.seen, func(other bridge.Stamp) bool { return other == stamp })
		s.seen = []bridge.Stamp{stamp}
	}
}

func (s *Source) keepStamping(ctx context.Context, c *conn) {
	for c.stamps != nil && backoff.Sleep(ctx, stampEvery) == nil {
		s.subscribe(c)
	}
}
