package client

import "time"

// alarm has a queue looked at again. The queue's lock guards it, and the zero value is ready.
type alarm struct {
	timer *time.Timer // Nil until it is first needed.
	due   time.Time   // Zero if it is not set.
}

// ringer must call rung, and then set the alarm again.
type ringer interface{ ring() }

// set replaces the alarm. A wait that is not positive stops it.
func (a *alarm) set(now time.Time, wait time.Duration, r ringer) {
	var due time.Time
	if wait > 0 {
		due = now.Add(wait)
	}
	switch {
	case due.Equal(a.due):
	case due.IsZero():
		a.timer.Stop()
	case a.timer != nil:
		a.timer.Reset(wait)
	default:
		a.timer = time.AfterFunc(wait, r.ring)
	}
	a.due = due
}

func (a *alarm) rung() { a.due = time.Time{} }
