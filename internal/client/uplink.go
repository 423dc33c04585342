package client

// This file bounds the bytes that a client has on their way to all its relays. A share lasts only late.RelayWindow, so on a full
// link all of them would run out in the queue, and be sent again. The windows cannot prevent that: each counts one relay's calls.

import (
	"math"
	"sync"
	"time"

	"github.com/terntables/tern/internal/client/window"
)

const (
	// The bound aims at first answers that take aimedDelay more than the quickest. One that takes lateDelay more cuts it.
	aimedDelay, lateDelay = 150 * time.Millisecond, 250 * time.Millisecond
	// leastUplinkBytes crosses a link of half a megabit in time, and mostUplinkBytes is more than the windows let through.
	leastUplinkBytes, mostUplinkBytes = 16 << 10, 1 << 30
	// callsPerBound keeps the link busy while an answer is on its way.
	callsPerBound = 4
	// Between the two delays the bound grows by one part in so many for each round trip, since answers may be slow for other reasons.
	slowGrowth = 8
	// uplinkPoll is how often a queue that the bound holds back looks again.
	uplinkPoll = 2 * time.Millisecond
)

// uplink counts the calls to relays that have had no answer. The zero value is ready, and bounds nothing until an answer is late.
type uplink struct {
	mu       sync.Mutex
	bytes    int
	answered int64 // Bytes, so far.
	// Calls are numbered as they begin. prompt is the latest that has been answered in time, so the link has held up none before it.
	calls, prompt int64
	bound         int           // Zero if there is none.
	least         time.Duration // Of the answers. Zero until there is one.
}

// sending is one call's part of an uplink.
type sending struct {
	number   int64
	began    time.Time
	bytes    int
	answered int64 // The uplink's, then.
}

// room returns about how many bytes a call may have that begins now. If that is zero, none may.
func (u *uplink) room() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.bound == 0:
		return math.MaxInt
	case u.bytes > u.bound-u.bound/callsPerBound:
		return 0
	}
	return max(u.bound/callsPerBound, leastUplinkBytes/2) // Smaller calls would cost an overloaded relay more for each row.
}

func (u *uplink) begin(now time.Time, bytes int) sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes, u.calls = u.bytes+bytes, u.calls+1
	return sending{u.calls, now, bytes, u.answered}
}

// end is told of a call's first answer, or that it has none. What was answered while the call was under way shows the link's speed.
func (u *uplink) end(now time.Time, s sending, outcome window.Outcome) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes -= s.bytes
	took := max(now.Sub(s.began), 1)
	if outcome == window.Answered {
		u.answered += int64(s.bytes)
		if u.least == 0 || took < u.least {
			u.least = took
		}
	}
	aimed := min(u.least+aimedDelay, promptRead)
	fitting := int(min(float64(u.answered-s.answered)*float64(aimed)/float64(took), mostUplinkBytes))
	if outcome == window.Answered && took < aimed {
		u.prompt = max(u.prompt, s.number)
	}
	switch {
	case took >= min(u.least+lateDelay, relaySilence) && s.number > u.prompt:
		if fitting = max(fitting, leastUplinkBytes); u.bound == 0 || fitting < u.bound {
			u.bound = fitting
		}
	case u.bound > 0 && outcome == window.Answered:
		u.bound = min(max(u.bound+s.bytes/slowGrowth, min(fitting, u.bound+s.bytes)), mostUplinkBytes)
	}
}
