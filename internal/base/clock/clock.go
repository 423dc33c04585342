// Package clock is how a node tells the time of day without trusting its machine.
//
// A machine has two clocks. Its wall clock can be set to anything at any moment. Its
// uptime only counts. The leading master compares the machines' wall clocks with one
// another and with its uptime, and publishes the result as a Record (see package
// master/clustertime). A table server follows that with a Follower, and each of its
// tablets chooses timestamps from it with a Sequence.
//
// All times of day are in microseconds since 1970.
package clock

import (
	"crypto/rand"
	"time"
)

// MaxOffset is how far a wall clock may be from the cluster time and still count as right.
// It is twice the longest that a reading may take to travel.
const MaxOffset = 2 * time.Second

// Machine is the clocks of the machine on which a node runs.
type Machine interface {
	// Wall returns the time of day, which may be wrong.
	Wall() int64
	// Uptime may cost a system call.
	Uptime() Uptime
	// AwaitsNTP reports whether the kernel shows that NTP has not set the wall clock. It is false where that cannot be told.
	AwaitsNTP() bool
}

// Uptime is a reading of a clock that nobody can set.
type Uptime struct {
	Boot    string // Two readings can be compared only if they have the same.
	Elapsed time.Duration
}

// Since returns the time from an earlier reading to u, if that can be known.
func (u Uptime) Since(earlier Uptime) (_ time.Duration, known bool) {
	if u.Boot != earlier.Boot || u.Elapsed < earlier.Elapsed {
		return 0, false
	}
	return u.Elapsed - earlier.Elapsed, true
}

// OrProcess returns m. If m is nil, it returns a Machine whose uptime starts now, and so
// cannot measure the time across a restart.
func OrProcess(m Machine) Machine {
	if m != nil {
		return m
	}
	return process{boot: rand.Text(), began: time.Now()}
}

type process struct {
	boot  string
	began time.Time
}

func (process) Wall() int64 { return time.Now().UnixMicro() }

func (p process) Uptime() Uptime { return Uptime{Boot: p.boot, Elapsed: time.Since(p.began)} }

func (process) AwaitsNTP() bool { return false }
