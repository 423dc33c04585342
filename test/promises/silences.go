package main

import (
	"bytes"
	"context"
	"os"
	"sync"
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
	all     []silence
	blinded time.Duration
}

// agesFrom returns the time from which the age of a timestamp counts at the latest, but for lapses.
func agesFrom(stamp time.Duration) time.Duration {
	silences.Lock()
	defer silences.Unlock()
	from := max(stamp, min(stamp+(founding.to-founding.from)+publication, founding.to))
	for _, s := range silences.all {
		if stamp >= s.began-lastReading {
			from = max(from, s.fenced+machineWait)
		}
	}
	return from
}

// noteBlinded is for a fault of the network, a master or a storage node. Without one, a server that stops has written nothing unheard.
func noteBlinded() {
	silences.Lock()
	defer silences.Unlock()
	silences.blinded = now()
}

func noteFence(blowBegan, at time.Duration) {
	silences.Lock()
	defer silences.Unlock()
	if blowBegan != 0 && silences.blinded >= blowBegan && at > blowBegan+clockError {
		silences.all = append(silences.all, silence{blowBegan, at})
		record("silence", clock(blowBegan))
	}
}

// watchFences goes by its own clock, since the masters' may be wrong.
func watchFences(running context.Context) {
	for seen := 0; rest(running, 500*time.Millisecond); {
		fences := 0
		for _, n := range nodes[:5] {
			log, _ := os.ReadFile(n.logFile())
			fences += bytes.Count(log, []byte(`msg="fenced a server`))
		}
		if fences > seen {
			noteFence(lastBlowBegan(), now())
		}
		seen = fences
	}
}
