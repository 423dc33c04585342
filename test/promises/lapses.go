package main

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// This file knows when the cluster could not have known the time. Only then may a cell expire late, or a server's timestamp be wrong.
// Nothing in it excuses a cell that is missing early, or one that returns.
const (
	lagMemory     = 10 * time.Second // A lapse delays expiry for an age limit of running, counted from when every server has heard of it.
	publication   = 2 * time.Second  // An outage counts from the last time that was published.
	followBack    = 5 * time.Second  // A running cluster follows clocks that are set back "at once",
	followForward = 35 * time.Second // and those that are set forward after 30 s.
)

// A lapse is an outage in which every machine lost power, or a spell in which most clocks were wrong. One that lasts ends at never.
type lapse struct {
	from, to time.Duration
	wrongBy  time.Duration // Zero for an outage.
	allOff   time.Duration // When the last machine of an outage lost power.
	counted  time.Duration // When servers chose timestamps again, if it came with a reboot. The cluster's time had moved by then.
	expired  time.Duration // When a person ended its lag, or zero.
}

type lapses []lapse

// lag returns how late a read at some time may find that cells expire: the outages and the clocks' errors within the age limit.
func (all lapses) lag(at time.Duration) (lag time.Duration) {
	since := at - longAge - lagMemory
	for _, l := range slices.Backward(all) {
		if l.from > at || max(l.to, l.counted) < since || l.expired != 0 && l.expired < at {
			continue
		}
		if length := min(l.to, at) - l.from; l.wrongBy == 0 {
			since, lag = since-length, lag+length+publication
		} else {
			lag += l.wrongBy
		}
	}
	return lag
}

// clockError returns how far most clocks were wrong, at worst, between two times.
func (all lapses) clockError(from, to time.Duration) (worst time.Duration) {
	for _, l := range all {
		if l.from <= to && from <= l.to {
			worst = max(worst, l.wrongBy)
		}
	}
	return worst
}

// spellsOver counts the spells of wrong clocks that have ended.
func (all lapses) spellsOver(at time.Duration) (n int) {
	for _, l := range all {
		if l.wrongBy != 0 && l.to < at {
			n++
		}
	}
	return n
}

var lapsed struct {
	sync.Mutex
	all lapses // In the order in which they were noted.
}

func lapsesSoFar() lapses {
	lapsed.Lock()
	defer lapsed.Unlock()
	return slices.Clone(lapsed.all)
}

// noteCut notes an outage once every member has lost power in the course of one fault.
func noteCut(victims []*node, at time.Duration) {
	for _, n := range victims {
		n.lostPower = at
		n.lastCut.Store(int64(at))
	}
	first := now()
	for _, n := range members("") {
		first = min(first, n.lostPower)
	}
	lapsed.Lock()
	defer lapsed.Unlock()
	if began := lastBlowBegan(); began == 0 || first < began {
		return
	}
	for i, l := range lapsed.all {
		if l.wrongBy == 0 && l.to == never {
			lapsed.all[i].allOff = now()
			return
		} else if l.wrongBy == 0 && l.allOff >= first { // Some machine has stayed up since that outage.
			return
		}
	}
	lapsed.all = append(lapsed.all, lapse{from: first, to: never, allOff: now()})
	record("outage", clock(first))
}

// noteServed ends an outage, if a write that was sent in it has been acknowledged.
func noteServed(sent time.Duration) {
	lapsed.Lock()
	defer lapsed.Unlock()
	for i, l := range lapsed.all {
		if l.wrongBy == 0 && l.to == never && sent > l.allOff {
			lapsed.all[i].to = now()
			record("outage over", clock(l.from))
		}
	}
}

// noteCounted is for the lapses that began since some time.
func noteCounted(since time.Duration) {
	lapsed.Lock()
	defer lapsed.Unlock()
	for i, l := range lapsed.all {
		if l.from >= since {
			lapsed.all[i].counted = now()
		}
	}
}

// noteExpired ends the lag of every lapse so far.
func noteExpired() {
	lapsed.Lock()
	defer lapsed.Unlock()
	for i := range lapsed.all {
		lapsed.all[i].expired = cmp.Or(lapsed.all[i].expired, now())
	}
}

// wrongClocks sets the clock of every machine: that of the i-th is ahead by ahead(i). The function that it returns sets them right.
func wrongClocks(ahead func(i int) time.Duration) (setRight func()) {
	spell, follow := lapse{from: now(), to: never}, followBack
	for i := range nodes {
		if ahead(i) < 0 {
			follow = followForward
		}
		spell.wrongBy = max(spell.wrongBy, ahead(i).Abs())
	}
	lapsed.Lock()
	index := len(lapsed.all)
	lapsed.all = append(lapsed.all, spell)
	lapsed.Unlock()
	record("clocks wrong", spell.wrongBy.String())
	for i, n := range nodes {
		n.setClock(ahead(i))
	}
	return sync.OnceFunc(func() {
		for _, n := range nodes {
			n.setClock(0)
		}
		record("clocks right", spell.wrongBy.String())
		lapsed.Lock()
		defer lapsed.Unlock()
		lapsed.all[index].to = now() + follow
	})
}
