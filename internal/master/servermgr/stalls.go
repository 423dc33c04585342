package servermgr

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// A server that swaps, or is starved of cores, can renew its lease and still make every request wait. It is
// too slow to hand its tablets over, so it is fenced, and gets no others until it runs steadily. It times its
// stalls itself, so neither a slow link nor a slow master can accuse it.
const (
	// A server is stalling once it has stood still for half of stallWindow, in at least leastStalls spells.
	// So a single freeze is left to its lease.
	stallWindow = 16 * time.Second
	leastStalls = 4
	// It is steady again once it has stood still for under a tenth of steadyWindow.
	steadyWindow = time.Minute
	// Of so many servers, one may be fenced for stalling. If more stall, the cause is shared, and a recovery would add to the load.
	serversPerStalling = 10
)

// stall is what one report added to a server's total.
type stall struct {
	at     time.Time
	length time.Duration
}

// stallHistory is one server's, of the last steadyWindow.
type stallHistory struct {
	stalls   []stall
	stalling bool
}

func (h *stallHistory) within(now time.Time, window time.Duration) (count int, total time.Duration) {
	for _, s := range h.stalls {
		if age := now.Sub(s.at); age < window {
			count, total = count+1, total+min(s.length, window-age)
		}
	}
	return count, total
}

// stallDetector goes by names, since a fenced server soon joins again. It is safe for concurrent use.
type stallDetector struct {
	mu      sync.Mutex
	servers map[string]*stallHistory
}

func (d *stallDetector) add(name string, s stall) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.servers == nil {
		d.servers = map[string]*stallHistory{}
	}
	if d.servers[name] == nil {
		d.servers[name] = new(stallHistory)
	}
	d.servers[name].stalls = append(d.servers[name].stalls, s)
}

// stalling reports whether a server is to have no tablets.
func (d *stallDetector) stalling(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.servers[name]
	return h != nil && h.stalling
}

// judge decides which of so many servers are stalling.
func (d *stallDetector) judge(now time.Time, servers int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	unsteady := 0
	for name, h := range d.servers {
		h.stalls = slices.DeleteFunc(h.stalls, func(s stall) bool { return now.Sub(s.at) >= steadyWindow })
		if _, total := h.within(now, steadyWindow); total < steadyWindow/10 {
			h.stalling = false
		}
		if _, total := h.within(now, stallWindow); total >= stallWindow/4 || h.stalling {
			unsteady++
		}
		if len(h.stalls) == 0 {
			delete(d.servers, name)
		}
	}
	if unsteady >= servers || unsteady > max(1, servers/serversPerStalling) {
		return
	}
	for _, h := range d.servers {
		count, total := h.within(now, stallWindow)
		h.stalling = h.stalling || count >= leastStalls && total >= stallWindow/2
	}
}

func (sm *Manager) stalling(m *Member) bool { return sm.stalls.stalling(m.Name) }

// fenceStalling ends the leases of stalling servers whose tablets others can take.
func (sm *Manager) fenceStalling(context.Context) error {
	sm.stalls.judge(time.Now(), len(sm.All()))
	for _, m := range sm.All() {
		if report := m.Report(); report == nil || report.Load.Tablets == 0 || !sm.stalling(m) {
			continue
		}
		if slices.ContainsFunc(sm.Willing(), func(other *Member) bool { return !sm.stalling(other) }) {
			sm.Evict(m, fmt.Sprintf("it kept stalling: its process stood still for over half of %v", stallWindow))
		}
	}
	return nil
}
