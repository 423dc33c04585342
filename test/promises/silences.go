package main

import (
	"bytes"
	"context"
	"log"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file knows the timestamps whose age may count from a later time: see docs/operating/time.md. Unlike a lapse, that delays no other cell.
const (
	lastReading = 3 * time.Second  // A silence counts from a second before the last reading of a clock that was published.
	machineWait = 15 * time.Second // After the fence, for a node to show that the server's machine was not paused.
)

// founding is when the first master was replaced by a copy on another machine. No clock was read on both sides, so that is an outage.
// It came before any table, and excuses only the timestamps from before its end.
var founding = lapse{from: -never, to: -never}

// A silence is one of over 2 s, in which a server may have written unheard, and at whose end it was fenced.
type silence struct{ began, fenced time.Duration }

var silences struct {
	sync.Mutex
	all     []*silence
	blinded time.Duration
}

// agesFrom returns the time from which the age of a timestamp counts at the latest, but for lapses.
func (all lapses) agesFrom(stamp time.Duration) time.Duration {
	silences.Lock()
	defer silences.Unlock()
	from := max(stamp, min(stamp+(founding.to-founding.from)+publication, founding.to))
	for _, s := range silences.all {
		if stamp >= s.began-lastReading {
			from = max(from, s.end(stamp, all))
		}
	}
	return from
}

// end returns when a silence ends for a timestamp. For one from before a power cut of all, the outage is in the lag
// already, and no machine can show that it stayed up. So only a fence that outlasts the outage adds to that.
func (s *silence) end(stamp time.Duration, all lapses) time.Duration {
	for _, l := range all {
		if l.wrongBy == 0 && s.began <= l.from && l.allOff < s.fenced && stamp <= l.allOff {
			return l.allOff + max(s.fenced-l.to, 0)
		}
	}
	return s.fenced + machineWait
}

// noteBlinded is for a fault of the network, a master or a storage node. Without one, a server that stops has written nothing unheard.
func noteBlinded() {
	silences.Lock()
	defer silences.Unlock()
	silences.blinded = now()
}

// noteFence excuses a silence until heard reports that the server has joined again in time. Its machine then shows that it was
// not paused, unless it has rebooted.
func noteFence(n *node, blowBegan, at time.Duration, heard func() bool) {
	s := &silence{blowBegan, at}
	silences.Lock()
	excused := blowBegan != 0 && silences.blinded >= blowBegan && at > blowBegan+clockError
	if excused {
		silences.all = append(silences.all, s)
	}
	if silences.Unlock(); !excused {
		return
	}
	if !heard() || time.Duration(n.lastCut.Load()) >= blowBegan {
		record("silence", []string{n.name, clock(blowBegan), clock(at)})
		return
	}
	silences.Lock()
	defer silences.Unlock()
	silences.all = slices.DeleteFunc(silences.all, func(other *silence) bool { return other == s })
}

var fenceLine = regexp.MustCompile(`msg="fenced a server.* server=(server-[0-9]+) .*why=(.*)`)

// fences counts those that watchFences has seen.
var fences atomic.Int64

// watchFences goes by its own clock, since the masters' may be wrong.
func watchFences(running context.Context) {
	for read := map[*node]int{}; rest(running, 500*time.Millisecond); {
		for _, master := range nodes[:5] {
			said, _ := os.ReadFile(master.logFile())
			news := said[read[master] : bytes.LastIndexByte(said, '\n')+1]
			read[master] += len(news)
			for _, m := range fenceLine.FindAllSubmatch(news, -1) {
				n := named(string(m[1]))
				fences.Add(1)
				log.Printf("    %s was fenced: %s", n, m[2])
				go noteFence(n, lastBlowBegan(), now(), func() bool { return within(machineWait-clockError, n.hasJoined) })
			}
		}
	}
}

// hasJoined is healthy for a server, from any goroutine.
func (n *node) hasJoined() bool {
	ctx, cancel := limited(time.Second)
	defer cancel()
	status, _, _ := n.ask(ctx, http.MethodGet, "/healthz", nil, nil)
	return status == http.StatusOK
}
