package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxDelay is the longest that a Sample may have been on its way and still set a Follower back.
const maxDelay = MaxOffset / 2

// ntpWithin is how long after its boot a machine that has NTP has surely been set by it.
const ntpWithin = time.Minute

// StepNotice is how long a server goes by Sample.Clocks. By then it has had another, or has read some clocks itself.
const StepNotice = 5 * time.Second

// Sample is the cluster time, as the leading master sends it to a server.
type Sample struct {
	Micros int64
	// AtLeast says that the master does not know how much later it is, as after a failover.
	AtLeast bool `cbor:",omitempty"`
	// Suggested may come with AtLeast. It is what the master's own clock says, which is not enough to be believed.
	Suggested int64 `cbor:",omitempty"`
	// Unknown may come with AtLeast. It says that the clocks suggest no plausible time.
	Unknown bool `cbor:",omitempty"`
	// Disputed says that the machines' clocks are behind the GC watermark.
	Disputed bool `cbor:",omitempty"`
	// CoveredFrom, unless it is zero, says that the master has seen a clock far ahead. If that clock
	// turns out to be right, the timestamps from this one on will be part of a Leap.
	CoveredFrom int64 `cbor:",omitempty"`
	// Watermark is the GC watermark that the master would publish now. It is not in etcd yet, so no cell may be hidden by it.
	Watermark int64 `cbor:",omitempty"`
	// Pending, unless it is zero, is the time after an outage on which most machines agree, or else which timestamps have followed. It is not proven.
	Pending int64 `cbor:",omitempty"`
	// Clocks, unless it is zero, is what the machines' clocks say, ahead of Watermark. The master may move that there at any moment.
	Clocks int64 `cbor:",omitempty"`
	// Leapt, unless it is zero, is what the master's own clock says, a LargeLeap ahead, while it has not heard most clocks.
	// LeaptOn names its machine, as registry.BootAt does.
	Leapt   int64  `cbor:",omitempty"`
	LeaptOn string `cbor:",omitempty"`
	// Course and Departure are as in registry.Time.
	Course    int64 `cbor:",omitempty"`
	Departure int64 `cbor:",omitempty"`
	// After is a result of the receiver's Follower.Elapsed that the master had before it
	// took the sample, or zero. It bounds the time that the sample has been on its way.
	After time.Duration `cbor:",omitempty"`
}

// Follower is a server's copy of the cluster time. Between samples, and for as long as
// there is no master, it goes on by elapsed time. It is safe for concurrent use.
type Follower struct {
	machine Machine
	began   time.Time

	mu        sync.Mutex             // Guards known and lackedNTP, and is held to replace anchor.
	known     bool                   // Some sample has been more than a lower bound.
	lackedNTP bool                   // A sample has come before NTP had set this machine's clock.
	anchor    atomic.Pointer[anchor] // Nil before the first sample.
	proven    atomic.Bool            // See HasHadProof.
}

// anchor is a sample, and when it arrived. The cluster time was then at least Micros.
type anchor struct {
	Sample
	elapsed   time.Duration
	uptime    Uptime
	raised    int64 // See Raise.
	unchecked bool  // See Unchecked.
}

func (a *anchor) least() int64 { return max(a.Micros, a.raised) }

// NewFollower returns a Follower that goes by the wall clock until its first sample.
// A master sends one before it gives the server any tablet.
func NewFollower(m Machine) *Follower { return &Follower{machine: m, began: time.Now()} }

// Elapsed returns the age of the Follower.
func (f *Follower) Elapsed() time.Duration { return time.Since(f.began) }

// Observe takes a sample from a master. A delay makes a sample too early and never too
// late, so one that may have been delayed can only move the time forward.
//
// A lower bound can be from before an outage, and cells stamped by it would expire as soon as the
// master knows better. So until then a suggested time is believed, if this machine's clock agrees.
func (f *Follower) Observe(s Sample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := &anchor{Sample: s, elapsed: f.Elapsed(), uptime: f.machine.Uptime()}
	f.known = f.known || !s.AtLeast
	if !s.AtLeast && s.Micros-s.Watermark <= MaxOffset.Microseconds() {
		f.proven.Store(true)
	}
	if !f.known && s.Suggested != 0 && f.agreesWith(s.Suggested) {
		next.Micros = max(s.Micros, s.Suggested)
	}
	prompt := s.After > 0 && next.elapsed-s.After <= maxDelay
	if last := f.anchor.Load(); last != nil && (s.AtLeast || !prompt) {
		next.Micros = max(next.Micros, last.at(next.uptime, next.elapsed))
	}
	// If a far later suggestion is right, no record covers the timestamps that have ignored it.
	ignored := s.Suggested != 0 && s.Suggested-next.Micros > LargeLeap.Microseconds()
	next.Unknown = s.Unknown && !f.known || ignored
	unproven := s.AtLeast || s.Watermark != 0 && next.Micros-s.Watermark > MaxOffset.Microseconds()
	if unproven && !f.HasHadProof() && next.uptime.Elapsed < ntpWithin {
		lacks := f.machine.AwaitsNTP()
		f.lackedNTP = f.lackedNTP || lacks
		next.unchecked = lacks || f.lackedNTP && !f.agreesWith(next.Micros) // The master may not have seen NTP's step yet.
	}
	f.anchor.Store(next)
}

// Unchecked reports whether Now rests on clocks that have just booted, and that NTP may be about to set back.
// A timestamp that is ahead cannot be taken back, and would hide later cells.
func (f *Follower) Unchecked() bool {
	a := f.anchor.Load()
	return a != nil && a.unchecked && a.uptime.Elapsed+f.Elapsed()-a.elapsed < ntpWithin
}

// Raise says that the time was at least micros when a sample arrived. It does nothing unless that sample is the latest.
func (f *Follower) Raise(s Sample, micros int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := f.anchor.Load(); last != nil && last.Sample == s && micros > last.least() {
		next := *last
		next.raised = micros
		f.anchor.Store(&next)
	}
}

func (f *Follower) agreesWith(micros int64) bool {
	offset := f.machine.Wall() - micros
	return max(offset, -offset) <= MaxOffset.Microseconds()
}

// at adds no uptime to what was raised, which may include a suspension already.
func (a *anchor) at(u Uptime, elapsed time.Duration) int64 {
	since, _ := u.Since(a.uptime)
	micros := a.Micros + since.Microseconds()
	if a.raised != 0 {
		micros = max(micros, a.raised+(elapsed-a.elapsed).Microseconds())
	}
	return micros
}

// Instant is a reading of a Follower.
type Instant struct {
	Micros  int64
	Elapsed time.Duration
}

// Now returns the cluster time, which can go back. While the wall clock is right, Now
// returns that, since a sample is late by its time on the network.
func (f *Follower) Now() Instant {
	now := Instant{Micros: f.machine.Wall(), Elapsed: f.Elapsed()}
	a := f.anchor.Load()
	if a == nil {
		return now
	}
	least := a.least() + (now.Elapsed - a.elapsed).Microseconds()
	if now.Micros > least+MaxOffset.Microseconds() {
		least = a.at(f.machine.Uptime(), now.Elapsed) // Unlike Elapsed, it counts the time that a machine was suspended.
	}
	if now.Micros < least || now.Micros > least+MaxOffset.Microseconds() {
		now.Micros = least
	}
	return now
}

// Unknown reports whether a cell that is stamped with Now might expire too soon. That is so if Now may be early by a whole
// outage, as when the Follower has never known the time, or a new leader suggests a far later one. And it is so for the moment
// between a large leap of this machine's clock, which may be right, and the master's record of that.
func (f *Follower) Unknown() bool {
	a := f.anchor.Load()
	if a == nil {
		return false
	}
	wall := f.machine.Wall()
	if a.Unknown || wall-a.Micros <= LargeLeap.Microseconds() {
		return a.Unknown
	}
	now := f.Now().Micros
	covered := a.CoveredFrom != 0 && now-now%step >= a.CoveredFrom
	return wall-now > LargeLeap.Microseconds() && !covered
}

// Latest returns the latest Sample, or zero, and how long ago that came.
func (f *Follower) Latest() (s Sample, ago time.Duration) {
	a := f.anchor.Load()
	if a == nil {
		return Sample{}, 0
	}
	return a.Sample, f.Elapsed() - a.elapsed
}

// HasHadProof reports whether any Sample's time was proven. If so, this process has run through whatever a master now takes for an outage.
func (f *Follower) HasHadProof() bool { return f.proven.Load() }

// Disputed is as in the latest Sample.
func (f *Follower) Disputed() bool {
	a := f.anchor.Load()
	return a != nil && a.Disputed
}
