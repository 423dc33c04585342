package wal

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A relay may carry a record to the storage nodes, with those of its group's other logs, and bring back their acknowledgements.
// To the log it is part of the network: quorums, witnesses and fences are as for any record. Whatever it has not had acknowledged,
// the writer sends on its own streams, and it does so at once if it has a later record to send there.

// maxCarriedBytes is the most that a node takes into its journal.
const maxCarriedBytes = 128 << 10

// Carriage is a record's trip with a relay. AppendWith fills it in, unless the log sends the record itself. It must then be ended.
type Carriage struct {
	Parcel   storerpc.Parcel
	replicas []*replica // Of Parcel.Holders.
}

// Wanted reports whether there is a parcel to carry.
func (c *Carriage) Wanted() bool { return c != nil && len(c.replicas) > 0 }

// handOver leaves the latest record to a relay, if it can. It needs w.mu.
func (w *Writer) handOver(c *Carriage, record storefmt.Record, now time.Time) bool {
	if c == nil || len(w.open) > 1 || w.released < len(w.pending)-1 || len(record) > maxCarriedBytes {
		return false
	}
	l := w.open[0]
	fit := func(r *replica) bool {
		return r.quiet && r.created && r.live() && (!r.late(now) || r.synced >= l.onTwo()) // If all are slow, more calls would not help.
	}
	if !slices.ContainsFunc(l.replicas, fit) {
		return false
	}
	c.Parcel.Extent = storerpc.Extent{Name: storefmt.Segment(l.record.File, l.record.Group), Offset: l.queuedBytes, Data: record}
	for _, r := range l.replicas {
		if !fit(r) {
			r.enqueue(w.pending[w.released:], now)
			continue
		}
		if len(r.carried) == 0 {
			r.carriedFrom = l.queuedBytes
		}
		if r.carried = append(r.carried, record); r.appendOwed.IsZero() {
			r.appendOwed = now
		}
		c.replicas = append(c.replicas, r)
		c.Parcel.Holders = append(c.Parcel.Holders, storerpc.Holder{To: r.node.To, Run: r.node.Run, Addr: r.node.Addr})
	}
	l.queuedBytes += int64(len(record))
	w.released++
	w.stir()
	return true
}

// End takes the bytes that each of the parcel's holders has acknowledged, or nil if the relay has not said. It may be called again.
func (c *Carriage) End(acknowledged []int64) {
	if !c.Wanted() {
		return
	}
	w := c.replicas[0].writer
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, r := range c.replicas {
		if i < len(acknowledged) && acknowledged[i] >= c.Parcel.Extent.End() && acknowledged[i] <= r.link.queuedBytes {
			r.noteSynced(acknowledged[i])
		} else {
			r.recall()
			r.sendMore.Raise()
		}
	}
	w.acknowledge() // Only now, or a third copy that has answered could be taken for late.
}

// recall queues the records that a relay has, and the node is not known to. It needs Writer.mu.
func (r *replica) recall() {
	for _, record := range r.carried {
		r.queue = append(r.queue, record)
	}
	r.carried = slices.Delete(r.carried, 0, len(r.carried))
}

// skipSynced has the stream skip the carried records that the node has acknowledged. It needs Writer.mu.
func (r *replica) skipSynced() {
	for len(r.carried) > 0 && r.carriedFrom+int64(len(r.carried[0])) <= r.synced {
		r.carriedFrom += int64(len(r.carried[0]))
		r.queue, r.skipTo, r.carried = nil, r.carriedFrom, slices.Delete(r.carried, 0, 1)
	}
}
