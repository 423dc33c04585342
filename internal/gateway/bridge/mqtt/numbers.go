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
	// countingRun packet IDs in a row show a broker that counts them up.
	countingRun = 16
)

// numbering follows the packet IDs of a connection's messages.
type numbering struct {
	last   uint16
	reused bool
	run    int // How many in a row have followed the one before.
}

// skips reports whether a broker that counts its packet IDs up has left some out before this one. It must come before distinct.
// mosquitto numbers a message before it finds the queue full, so that is the only trace of those that it drops.
func (n *numbering) skips(id uint16) bool {
	if id == 0 {
		return false
	}
	if id == max(n.last+1, 1) {
		n.run++
		return false
	}
	wasCounting, mayBeLowestFree := n.run >= countingRun, id <= n.last && n.last <= window
	n.run = 0
	return wasCounting && !n.reused && !mayBeLowestFree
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

	// Only the connection's reader uses these.
	seen      []bridge.Stamp // Those that are not yet spent.
	spentBy   map[bridge.Stamp]bridge.Stamp
	overtaker bridge.Stamp // It has come before the end of an earlier one, so it spends no more.
}

func (s *stamps) draw() uint32 {
	s.current.Store(1 + rand.Uint32N(maxStamp))
	return s.current.Load()
}

// describe takes the stamp of each message in turn. MQTT orders only the messages of one topic and publisher, so a spent stamp may come again.
func (s *stamps) describe(stamp bridge.Stamp, d *bridge.Delivery) {
	if !slices.Contains(s.seen, stamp) {
		s.seen = append(s.seen, stamp)
		if _, d.Revives = s.spentBy[stamp]; d.Revives {
			s.overtaker = s.spentBy[stamp]
		}
	}
	if d.Stamp, d.Current = stamp, uint32(stamp) == s.current.Load(); !d.Current || len(s.seen) == 1 || stamp == s.overtaker {
		return
	}
	d.Spends = slices.DeleteFunc(s.seen, func(other bridge.Stamp) bool { return other == stamp })
	if s.seen = []bridge.Stamp{stamp}; s.spentBy == nil {
		s.spentBy = map[bridge.Stamp]bridge.Stamp{}
	}
	for _, spent := range d.Spends {
		s.spentBy[spent] = stamp
	}
}

func (s *Source) keepStamping(ctx context.Context, c *conn) {
	for c.stamps != nil && backoff.Sleep(ctx, stampEvery) == nil {
		s.subscribe(c)
	}
}
