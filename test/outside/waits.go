package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	stallLimit    = time.Second
	recoveryLimit = time.Minute
	slack         = 3 * time.Second // A wait that begins this soon after a fault has ended is still put down to it.
	ownDelay      = "checker"       // The kind of wait that is not the cluster's doing.
)

// A cost says which limit holds during a fault.
type cost string

const (
	stall    cost = "stall"    // Every tablet keeps its server, or is handed over.
	recovery cost = "recovery" // A server is lost. Time counts from the start of the fault.
	blackout cost = "blackout" // Nothing need serve until the fault ends. Time counts from then.
)

type fault struct {
	began, ended time.Duration
	cost         cost
	what         string
}

// line is the fault as the file of faults has it: Unix time, seconds that it lasts, cost, and words.
func (f fault) line() string {
	return fmt.Sprintf("%.3f %.3f %s %s\n", float64(origin.Add(f.began).UnixMilli())/1e3, (f.ended - f.began).Seconds(), f.cost, f.what)
}

func parseFaults(text string) (faults []fault, _ error) {
	for line := range strings.Lines(text) {
		var f fault
		var at, lasts float64
		if _, err := fmt.Sscan(line, &at, &lasts, &f.cost); err != nil || !slices.Contains([]cost{stall, recovery, blackout}, f.cost) {
			return nil, fmt.Errorf("the fault %q is not TIME SECONDS stall|recovery|blackout WORDS", line)
		}
		f.began = time.UnixMilli(int64(at * 1e3)).Sub(origin)
		f.ended, f.what = f.began+time.Duration(lasts*1e9), strings.Join(strings.Fields(line)[3:], " ")
		faults = append(faults, f)
	}
	return faults, nil
}

type wait struct {
	kind         string
	began, ended time.Duration
}

func (w wait) length() time.Duration { return w.ended - w.began }

// waits keeps the longest wait of each kind that ended in each tenth of a second.
type waits struct {
	mu      sync.Mutex
	longest map[wait]wait
}

func (ws *waits) note(kind string, began time.Duration) {
	w := wait{kind, began, now()}
	slot := wait{kind: kind, ended: w.ended.Truncate(100 * time.Millisecond)}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.longest == nil {
		ws.longest = map[wait]wait{}
	}
	if w.length() > ws.longest[slot].length() {
		ws.longest[slot] = w
	}
}

func (ws *waits) all() []wait { return slices.Collect(maps.Values(ws.longest)) }

// A toll is what one fault cost, or the calm after it.
type toll struct {
	fault
	longest map[string]time.Duration // By kind of wait.
	worst   wait                     // Of all that are the cluster's doing.
}

func (t *toll) overLimit() bool {
	if t.cost == stall {
		return t.worst.length() > stallLimit
	}
	return t.worst.length() > recoveryLimit
}

// blame shares the waits out. A fault that may cause an outage gets those that touch it, and it
// lasts for as long as waits of over stallLimit follow on without a break. Any other wait is a stall,
// of the fault that it touches or else of the calm after the last one.
func blame(faults []fault, all []wait) []*toll {
	slices.SortFunc(all, func(a, b wait) int { return cmp.Compare(a.began, b.began) })
	tolls := []*toll{{fault: fault{cost: stall, what: "(before any fault)"}}}
	for _, f := range faults {
		tolls = append(tolls, &toll{fault: f}, &toll{fault: fault{f.ended + slack, f.ended + slack, stall, "(calm after " + f.what + ")"}})
	}
	reach := make([]time.Duration, len(faults))
	for _, w := range all {
		t, outage := tolls[0], false
		for i, f := range faults {
			switch touches := w.began <= max(f.ended+slack, reach[i]); {
			case w.ended < f.began:
			case touches && f.cost != stall:
				t, outage = tolls[1+2*i], true
				if w.length() > stallLimit {
					reach[i] = max(reach[i], w.ended)
				}
			case outage:
			case touches:
				t = tolls[1+2*i]
			default:
				t = tolls[2+2*i]
			}
		}
		t.charge(w)
	}
	return tolls
}

func (t *toll) charge(w wait) {
	if t.cost == blackout {
		w.began = min(max(w.began, t.ended), w.ended)
	}
	if t.longest == nil {
		t.longest = map[string]time.Duration{}
	}
	t.longest[w.kind] = max(t.longest[w.kind], w.length())
	if w.kind != ownDelay && w.length() > t.worst.length() {
		t.worst = w
	}
}
