package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// stragglerWait is how long parcels wait for the next owner's, before they go without the rest.
	stragglerWait = 2 * time.Millisecond
	// carryTimeout is how long a relay waits for storage nodes. An owner waits twice that for its relay. It then sends the record itself.
	carryTimeout = 50 * time.Millisecond
	// callTimeout bounds a call that nobody waits for any more. Breaking it off costs its connection.
	callTimeout = time.Second
)

// carrier takes the log records of one beat to the storage nodes, in as few calls as it can.
type carrier struct {
	relay *Relay

	mu       sync.Mutex // Guards the fields below.
	expected int        // Deliveries that may yet bring a parcel.
	next     *shipment  // Nil unless some parcel waits.
	timer    *time.Timer
}

// shipment is the parcels that go together.
type shipment struct {
	parcels []*parcel
	done    chan struct{}
}

type parcel struct {
	storerpc.Parcel
	acknowledged []int64 // By each holder. Set when the shipment is done.
}

// add must be called once for each delivery, with nil if it has no parcel. Otherwise it returns once the parcel's trip is over.
func (c *carrier) add(p *parcel) {
	c.mu.Lock()
	c.expected--
	if p != nil {
		if c.next == nil {
			c.next = &shipment{done: make(chan struct{})}
		}
		c.next.parcels = append(c.next.parcels, p)
	}
	s, last := c.next, c.expected == 0
	switch {
	case last || p == nil:
	case c.timer == nil:
		c.timer = time.AfterFunc(stragglerWait, c.ship)
	default:
		c.timer.Reset(stragglerWait)
	}
	if c.mu.Unlock(); last && p == nil && s != nil {
		go c.ship()
	} else if last {
		c.ship()
	}
	if p != nil {
		<-s.done
	}
}

// consignment is what a shipment has for one storage node.
type consignment struct {
	parcels      []*parcel
	holder       storerpc.Holder
	acknowledged []int64 // Nil if the call has failed.
}

// ship sends the parcels that wait, if there are any.
func (c *carrier) ship() {
	c.mu.Lock()
	s := c.next
	if c.next = nil; c.timer != nil {
		c.timer.Stop()
	}
	if c.mu.Unlock(); s == nil {
		return
	}
	defer close(s.done)
	c.relay.counts.carried.Add(int64(len(s.parcels)))
	slices.SortFunc(s.parcels, func(a, b *parcel) int { return cmp.Compare(a.Extent.Offset, b.Extent.Offset) })
	byHolder := map[storerpc.Holder][]*parcel{}
	for _, p := range s.parcels {
		p.acknowledged = make([]int64, len(p.Holders))
		for _, h := range p.Holders {
			byHolder[h] = append(byHolder[h], p)
		}
	}
	answered, began := make(chan consignment, len(byHolder)), time.Now()
	for h, parcels := range byHolder {
		go func() { answered <- consignment{parcels, h, c.relay.consign(h, parcels)} }()
	}
	limit, hurried := time.NewTimer(carryTimeout), false
	defer limit.Stop()
	for range byHolder {
		select {
		case got := <-answered:
			for i, bytes := range got.acknowledged {
				p := got.parcels[i]
				p.acknowledged[slices.Index(p.Holders, got.holder)] = bytes
			}
		case <-limit.C:
			return
		}
		if !hurried && !slices.ContainsFunc(s.parcels, func(p *parcel) bool { return lacksQuorum(&p.Parcel, p.acknowledged, p.Extent.End()) }) {
			hurried = true
			c.relay.copyTimes.Add(time.Since(began))
			limit.Reset(c.relay.copyTimes.ThirdCopyWait()) // Owners then turn to their witnesses.
		}
	}
}

// lacksQuorum reports whether too few of a parcel's holders have acknowledged so many bytes.
func lacksQuorum(p *storerpc.Parcel, acknowledged []int64, goal int64) bool {
	n := 0
	for _, bytes := range acknowledged {
		if bytes >= goal {
			n++
		}
	}
	return n < min(registry.Quorum, len(p.Holders))
}

// consign returns what a node has acknowledged of each parcel's segment, or nil.
func (r *Relay) consign(to storerpc.Holder, parcels []*parcel) []int64 {
	request := storerpc.CarryRequest{To: to.To, Run: to.Run, Extents: make([]storerpc.Extent, len(parcels))}
	for i, p := range parcels {
		request.Extents[i] = p.Extent
	}
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	acknowledged, err := storerpc.Carry.Call(ctx, r.Pool, to.Addr, &request)
	if err != nil || len(*acknowledged) != len(parcels) {
		return nil
	}
	return *acknowledged
}
