package tabletgroup

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/cluster/balance"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// offers is how many busy tablets, and how many others, the master is told of.
	offers = 24
	// coldShare is the share of a full tablet under which two cold ones merge.
	coldShare = 8
)

// Busyness returns the sum of the tablets' loads.
func (tg *Group) Busyness() float64 { return tg.summarize().busyness }

// Offers yields the busiest tablets and a random few of the others, or more. It leaves
// out those about to split, and those that cannot afford the flushes of a move. It
// yields none for the second that it takes to tell if a newly hot tablet can split:
// its neighbours need to leave only if it cannot.
func (tg *Group) Offers(more int) iter.Seq2[wire.Location, balance.Weight] {
	all := tg.summarize().movable
	if tg.totals.Load().judging {
		all = nil
	}
	if len(all)-2*offers > more {
		all = slices.Concat(all[:offers], some(all[offers:], offers+more))
	}
	return func(yield func(wire.Location, balance.Weight) bool) {
		for _, tab := range all {
			if tab.gate.Load() == nil || tab.splitting.running.Load() {
				continue
			}
			at := tab.Row().Location
			if !yield(at, balance.Weight{Load: tab.Meter.Expected(), Bytes: at.Bytes, Tablets: 1}) {
				return
			}
		}
	}
}

// some returns up to n of the items, at random.
func some[T any](items []T, n int) []T {
	items, n = slices.Clone(items), min(n, len(items))
	for i := range n {
		j := i + rand.IntN(len(items)-i)
		items[i], items[j] = items[j], items[i]
	}
	return items[:n]
}

func (tg *Group) cold(tab *tabletState) bool {
	advice := tg.advice.Load()
	return tab.Meter.Unused() >= advice.MergeAfter && tab.gate.Load() != nil &&
		tab.Size() < advice.TabletBytes/coldShare/2
}

// SomeCold returns a few of the small, unused tablets that have a right neighbour.
func (tg *Group) SomeCold() []wire.Location {
	var found []wire.Location
	for _, tab := range some(tg.summarize().cold, offers) {
		if tg.cold(tab) {
			found = append(found, tab.Row().Location)
		}
	}
	return found
}

// Cold returns the indexes of the tablets that are here, small and unused.
func (tg *Group) Cold(tablets []wire.Location) (cold []int) {
	for i := range tablets {
		if tab := tg.find(&tablets[i]); tab != nil && tg.cold(tab) {
			cold = append(cold, i)
		}
	}
	return cold
}
