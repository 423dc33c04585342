// Package top ranks tables, tablets and callers by the work that they cause. It does no I/O.
//
// Each server keeps only its busiest, and the leading master adds those up. So no figure
// is too high, and one is too low only by what fell on servers where it was not among the busiest.
package top

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// ReadLoad is how many written cells it costs to begin a read.
	ReadLoad = 20
	// BytesPerLoad is how many bytes a read goes through, before compression and filters, at the cost of one written cell.
	BytesPerLoad = 1 << 10

	// Reported is how many of each kind a server tells of.
	Reported = 32
	// ledgerSize is the most keys in a Ledger.
	ledgerSize = 1024
)

// Work is an amount of it, or a rate.
type Work struct {
	_         struct{} `cbor:",toarray"`
	Writes    float64  // In cells.
	Reads     float64  // In calls.
	ReadBytes float64
}

// Load is the work in written cells, or what costs as much.
func (w Work) Load() float64 { return w.Writes + ReadLoad*w.Reads + w.ReadBytes/BytesPerLoad }

// Plus returns the sum of two.
func (w Work) Plus(o Work) Work {
	return Work{Writes: w.Writes + o.Writes, Reads: w.Reads + o.Reads, ReadBytes: w.ReadBytes + o.ReadBytes}
}

// Times returns a multiple.
func (w Work) Times(n float64) Work {
	return Work{Writes: n * w.Writes, Reads: n * w.Reads, ReadBytes: n * w.ReadBytes}
}

// Entry is the work of one table, tablet or caller.
type Entry[Key any] struct {
	_    struct{} `cbor:",toarray"`
	Key  Key
	Work Work
}

// Tally adds up work by key.
type Tally[Key comparable] map[Key]Work

// Add adds a multiple of each entry.
func (t Tally[Key]) Add(entries []Entry[Key], times float64) {
	for _, e := range entries {
		t[e.Key] = t[e.Key].Plus(e.Work.Times(times))
	}
}

// Busiest returns up to n, the busiest first. It leaves out those whose load is under least.
func (t Tally[Key]) Busiest(n int, least float64) []Entry[Key] {
	var entries []Entry[Key]
	for key, work := range t {
		entries = Rank(entries, n, least, work, func() Key { return key })
	}
	return entries
}

// Rank puts an entry in its place among the n busiest. It calls key only if there is a place for it.
func Rank[Key any](busiest []Entry[Key], n int, least float64, work Work, key func() Key) []Entry[Key] {
	load := work.Load()
	if load < least || len(busiest) == n && load <= busiest[n-1].Work.Load() {
		return busiest
	}
	at, _ := slices.BinarySearchFunc(busiest, load, func(e Entry[Key], load float64) int { return cmp.Compare(load, e.Work.Load()) })
	return slices.Insert(busiest[:min(len(busiest), n-1)], at, Entry[Key]{Key: key(), Work: work})
}

// Ledger is a Tally of bounded size, for keys that callers choose. It understates no key's load
// by more than 2/ledgerSize of the whole. The zero value is ready, and is safe for concurrent use.
type Ledger[Key comparable] struct {
	mu       sync.Mutex
	accounts map[Key]*account
	// floor is the most load that any key can have lost by being forgotten.
	floor float64
	since time.Time
}

type account struct {
	work Work
	lost float64 // The floor when it was opened.
}

// Add allocates only for a key that the ledger lacks.
func (l *Ledger[Key]) Add(key Key, work Work) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[key]
	if a == nil {
		if len(l.accounts) == ledgerSize {
			l.forgetLighterHalf()
		} else if l.accounts == nil {
			l.accounts = map[Key]*account{}
		}
		a = &account{lost: l.floor}
		l.accounts[key] = a
	}
	a.work = a.work.Plus(work)
}

// forgetLighterHalf gives each key the benefit of what it may have lost. Otherwise one that comes often, and is light each time, would never get in.
func (l *Ledger[Key]) forgetLighterHalf() {
	loads := make([]float64, 0, len(l.accounts))
	for _, a := range l.accounts {
		loads = append(loads, a.lost+a.work.Load())
	}
	slices.Sort(loads)
	l.floor = loads[len(loads)/2]
	maps.DeleteFunc(l.accounts, func(_ Key, a *account) bool { return a.lost+a.work.Load() <= l.floor })
}

// Take empties the ledger, and returns the rates of its n busiest since the last Take. The first has no time to go by, and returns none.
func (l *Ledger[Key]) Take(n int, now time.Time) (busiest []Entry[Key]) {
	l.mu.Lock()
	accounts, since := l.accounts, l.since
	l.accounts, l.floor, l.since = nil, 0, now
	l.mu.Unlock()
	if since.IsZero() || !now.After(since) {
		return nil
	}
	perSecond := 1 / now.Sub(since).Seconds()
	for key, a := range accounts {
		busiest = Rank(busiest, n, 0, a.work.Times(perSecond), func() Key { return key })
	}
	return busiest
}
