package clock

import (
	"testing"
	"time"
)

// sleeper is a machine whose clocks go on while it is suspended, unlike the process's elapsed time.
type sleeper struct{ slept time.Duration }

func (s *sleeper) Wall() int64    { return time.Now().Add(s.slept).UnixMicro() }
func (*sleeper) Unset() bool      { return false }
func (*sleeper) AwaitsNTP() bool  { return false }
func (s *sleeper) Uptime() Uptime { return Uptime{Boot: "one", Elapsed: s.slept} }

// B38. A server that wakes raises its last sample by what it has missed, which its uptime has counted already.
func TestBugARaiseCountsASuspensionTwice(t *testing.T) {
	m := &sleeper{}
	f, poll := NewFollower(m), Sample{Micros: m.Wall()}
	f.Observe(poll)
	m.slept = time.Hour
	_, ago := f.Latest()
	f.Raise(poll, m.Wall()-ago.Microseconds())
	f.Observe(Sample{Micros: m.Wall()}) // It may have been delayed, so it sets nothing back.
	if ahead := time.Duration(f.Now().Micros-m.Wall()) * time.Microsecond; ahead > time.Minute {
		t.Errorf("the time is %v ahead", ahead)
	}
}
