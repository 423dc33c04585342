// Package health is what a process knows of how promptly it runs, and of how promptly its peers answer.
// That decides where work goes and when the master acts, and never what is true.
package health

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// BeatEvery is the time between two heartbeats.
	BeatEvery = 250 * time.Millisecond
	// QuickAnswer is a round trip that no sound link takes, and that even a busy node beats now and then.
	QuickAnswer = 200 * time.Millisecond
	// A Peak halves in halfLife. A longer delay than worstDelay is a fault, and says no more about how busy a machine is.
	halfLife   = 10 * time.Second
	worstDelay = time.Second
)

// Peak is the longest recent delay. It fades, so that one bad moment is not held against a peer for ever. The zero value is ready.
type Peak struct {
	delay time.Duration
	at    time.Time
}

// Add notes a delay that has just ended.
func (p *Peak) Add(now time.Time, delay time.Duration) {
	if delay = min(delay, worstDelay); delay > p.At(now) {
		*p = Peak{delay, now}
	}
}

// At returns what is left of it.
func (p Peak) At(now time.Time) time.Duration {
	if p.delay == 0 {
		return 0
	}
	return time.Duration(float64(p.delay) * math.Exp2(-max(now.Sub(p.at), 0).Seconds()/halfLife.Seconds()))
}

// Beat is what a process says of itself in each heartbeat.
type Beat struct {
	Lateness   time.Duration `cbor:",omitempty"` // The Peak of its own pauses.
	Steadiness Steadiness    `cbor:",omitempty"`
}

// Record is what calls have shown of one peer. It is safe for concurrent use.
type Record struct {
	origin       time.Time
	heard, quick atomic.Int64 // In nanoseconds since origin. Zero is never.

	mu         sync.Mutex // Guards the fields below.
	lateness   Peak
	steadiness Steadiness
}

// NewRecord returns that of a peer which has not been heard yet.
func NewRecord(now time.Time) *Record { return &Record{origin: now.Add(-1)} }

// Hear notes a message that has come so long after its call began. Every call does this, so it takes no lock.
func (r *Record) Hear(now time.Time, took time.Duration) {
	at := int64(now.Sub(r.origin))
	if r.heard.Store(at); took < QuickAnswer {
		r.quick.Store(at)
	}
}

// HearBeat notes a heartbeat that has come so long after it was due.
func (r *Record) HearBeat(now time.Time, late time.Duration, beat Beat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lateness.Add(now, max(late, beat.Lateness))
	r.steadiness = beat.Steadiness
}

// Heard returns when the peer last sent anything, or the zero time.
func (r *Record) Heard() time.Time { return r.moment(&r.heard) }

func (r *Record) moment(m *atomic.Int64) time.Time {
	if at := m.Load(); at != 0 {
		return r.origin.Add(time.Duration(at))
	}
	return time.Time{}
}

// State is a Record as of one moment.
type State struct {
	Heard      time.Time     // When the peer last sent anything.
	Quick      time.Time     // When it last answered within QuickAnswer.
	Lateness   time.Duration // The Peak of its heartbeats' delays and of its own pauses.
	Steadiness Steadiness
}

// State returns what is known now.
func (r *Record) State(now time.Time) State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return State{Heard: r.Heard(), Quick: r.moment(&r.quick), Lateness: r.lateness.At(now), Steadiness: r.steadiness}
}

// Verdict is what a silence means.
type Verdict uint8

// The verdicts, from best to worst.
const (
	Prompt Verdict = iota
	Late           // It should get no new work, and others should be asked about it.
	Silent         // It has failed, as far as this process can tell.
)

// Judge takes the time for which a peer's word has been overdue, and the patience that it is owed.
func Judge(overdue, patience time.Duration) Verdict {
	switch {
	case overdue >= patience:
		return Silent
	case overdue >= patience/2:
		return Late
	}
	return Prompt
}
