package lane

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/balance"
	"github.com/terntables/tern/internal/compaction"
	"github.com/terntables/tern/internal/split"
	"github.com/terntables/tern/internal/wire"
)

const (
	// A tablet is split for its load so that the master can even the servers out.
	// The pieces are a quarter of a server's fair share, and no smaller than this.
	piecesPerServer = 4
	minPieceLoad    = 10_000
	// A piece at the edge that has this share of its parent's load shows that the
	// split was in vain. After each such split the wait is four times as long.
	vainShare   = 0.8
	maxVainWait = 15 * time.Minute
	// sizeRetry is the wait after a tablet that is too big could not be split.
	sizeRetry = 10 * time.Second
	// bufferShrinks is about how much smaller cells are in a file.
	bufferShrinks = 4
	// coldShare is the share of a full tablet under which two cold ones merge.
	coldShare = 8
	// offers is how many busy tablets, and how many others, the master is told of.
	offers = 24
)

// splitting is the state of a tablet's next split.
type splitting struct {
	proposed atomic.Bool              // A Proposal is out.
	byLoad   atomic.Pointer[[][]byte] // Cuts that have yet to be proposed.
	notUntil atomic.Int64             // For size, in Unix nanoseconds.
	vain     atomic.Int32             // Splits in a row that led here, and did not help.

	// These are set before the tablet is in the layout.
	edgeOf     int64 // The parent's load, if this is its first or last piece.
	parentVain int32
}

// inherit starts a child's meter from its parent's.
func (m *meter) inherit(parent *meter, pieces int, edge bool) {
	m.load.Store(parent.load.Load() / int64(pieces))
	m.flushBytes.Store(parent.flushBytes.Load() / int64(pieces))
	if edge {
		m.splitting.edgeOf, m.splitting.parentVain = parent.load.Load(), parent.splitting.vain.Load()
	}
}

// watchLoad samples a tablet's keys while it is too busy, and finds cuts. If there
// are none, it returns a note that says why.
func (h *held) watchLoad(periodLoad int64, elapsed time.Duration, advice *Advice) (note string) {
	m, piece := &h.meter, max(advice.MeanLoad/piecesPerServer, minPieceLoad)
	load := float64(m.load.Load())
	if max(load, float64(periodLoad)/elapsed.Seconds()) <= 2*piece || !advice.Automatic {
		m.sampler.Store(nil)
		return ""
	}
	sampler := m.sampler.Load()
	if sampler == nil {
		m.sampler.Store(split.NewSampler(periodLoad))
		return ""
	}
	earlier, later := sampler.EndPeriod(periodLoad)
	if load <= 2*piece {
		return ""
	}
	cuts, obstacle, near := split.ByLoad(earlier, later, int(load/piece+1))
	// A reverse scan is sampled at its end, which may be the tablet's.
	cuts = slices.DeleteFunc(cuts, func(cut []byte) bool { return !h.keys.Contains(cut) || slices.Equal(cut, h.keys.Start) })
	if len(cuts) > 0 && h.splitWouldBeInVain(load) {
		cuts, obstacle, near = nil, split.MovingEdge, cuts[len(cuts)/2]
	}
	if len(cuts) > 0 {
		m.splitting.byLoad.Store(&cuts)
	}
	switch obstacle {
	case split.HotRow:
		return fmt.Sprintf("row %.64q gets most of a tablet's load of %.0f a second, and a row cannot be split: "+
			"other tablets are moved out of its way; spread its traffic over several rows", near, load)
	case split.MovingEdge:
		return fmt.Sprintf("a load of %.0f a second falls on keys that keep moving on, now near %.64q, so splitting would not help: "+
			"other tablets are moved out of its way; begin the keys with something other than a time or a counter", load, near)
	}
	return ""
}

// splitWouldBeInVain catches keys that move on too slowly for two samples to show it.
func (h *held) splitWouldBeInVain(load float64) bool {
	s := &h.meter.splitting
	if s.edgeOf == 0 || load < vainShare*float64(s.edgeOf) {
		s.vain.Store(0)
		return false
	}
	s.vain.Store(min(s.parentVain+1, 8))
	return time.Duration(h.meter.periods)*measureEvery < min(time.Second<<(2*s.vain.Load()), maxVainWait)
}

// Proposal is a split that is worth making. Call Done after trying it.
type Proposal struct {
	At   wire.Location
	Cuts [][]byte
	Why  string
	Done func()
}

// ProposeSplits returns the tablets that are too busy or too big.
func (l *Lane) ProposeSplits(ctx context.Context) (proposals []Proposal) {
	advice := l.advice.Load()
	for h := range l.all() {
		s := &h.meter.splitting
		if !advice.Automatic || h.gate.Load() == nil || s.proposed.Load() {
			continue
		}
		p := Proposal{At: h.row.Load().Location, Done: func() { s.proposed.Store(false) }}
		if cuts := s.byLoad.Swap(nil); cuts != nil {
			p.Cuts, p.Why = *cuts, fmt.Sprintf("its load was %d a second", h.meter.load.Load())
		} else if size := h.size(); size > advice.TabletBytes && time.Now().UnixNano() > s.notUntil.Load() {
			s.notUntil.Store(time.Now().Add(sizeRetry).UnixNano())
			p.Cuts, p.Why = l.cutsBySize(ctx, h, int(size/advice.TabletBytes)), fmt.Sprintf("it held %d bytes", size)
		}
		if len(p.Cuts) > 0 {
			s.proposed.Store(true)
			proposals = append(proposals, p)
		}
	}
	return proposals
}

// size is about what the tablet will take when it has been flushed.
func (h *held) size() int64 {
	bytes, _ := h.data.Buffered()
	return h.row.Load().Bytes + bytes/bufferShrinks
}

func (l *Lane) cutsBySize(ctx context.Context, h *held, n int) (cuts [][]byte) {
	view := h.data.View(l.Log.Durable())
	if view == nil {
		return nil
	}
	defer view.Close()
	samples, _, err := view.Samples(ctx, min(n, split.MaxPieces-1))
	l.note("choosing where to split a tablet", err)
	for _, sample := range samples {
		cuts = append(cuts, sample.Row)
	}
	return cuts
}

// Busyness returns the sum of the tablets' loads.
func (l *Lane) Busyness() (load float64) {
	for h := range l.all() {
		load += float64(h.meter.load.Load())
	}
	return load
}

// Offers yields the busiest tablets and a random few of the others. It leaves out
// those about to split, and those that cannot afford the flushes of a move.
func (l *Lane) Offers() iter.Seq2[wire.Location, balance.Weight] {
	type offer struct {
		*held
		load int64
	}
	var all []offer
	for h := range l.all() {
		s := &h.meter.splitting
		if h.gate.Load() != nil && !s.proposed.Load() && h.currentNeed().depth <= compaction.MaxDepth+2 {
			all = append(all, offer{h, h.meter.load.Load()})
		}
	}
	if len(all) > 2*offers {
		slices.SortFunc(all, func(a, b offer) int { return cmp.Compare(b.load, a.load) })
		all = append(all[:offers], some(all[offers:], offers)...)
	}
	return func(yield func(wire.Location, balance.Weight) bool) {
		for _, o := range all {
			at := o.row.Load().Location
			if !yield(at, balance.Weight{Load: float64(o.load), Bytes: at.Bytes, Tablets: 1}) {
				return
			}
		}
	}
}

// some returns up to n of the items, at random. It reorders them.
func some[T any](items []T, n int) []T {
	n = min(n, len(items))
	for i := range n {
		j := i + rand.IntN(len(items)-i)
		items[i], items[j] = items[j], items[i]
	}
	return items[:n]
}

func (l *Lane) cold(h *held) bool {
	advice := l.advice.Load()
	return time.Duration(h.meter.unused.Load()) >= advice.MergeAfter && h.gate.Load() != nil &&
		h.size() < advice.TabletBytes/coldShare/2
}

// SomeCold returns a few of the small, unused tablets that have a right neighbour.
func (l *Lane) SomeCold() []wire.Location {
	var found []wire.Location
	for h := range l.all() {
		if len(h.keys.End) > 0 && l.cold(h) {
			found = append(found, h.row.Load().Location)
		}
	}
	return some(found, offers)
}

// Cold returns the indexes of the tablets that are here, small and unused.
func (l *Lane) Cold(tablets []wire.Location) (cold []int) {
	for i := range tablets {
		if h := l.find(&tablets[i]); h != nil && l.cold(h) {
			cold = append(cold, i)
		}
	}
	return cold
}
