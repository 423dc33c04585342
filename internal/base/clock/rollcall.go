package clock

import "time"

// RollCall is what every server has told one of them, so that cells go on expiring while no leader raises Record.Heard.
//
// The servers may all have been paused together, and only a leader can find that out. So a roll call says nothing of later run counts.
// It lets a cell expire only once its own server has counted its whole age limit.
type RollCall struct {
	// Heard is a run count before which no server will choose another timestamp.
	Heard int64
	// Run is the least Standing.Aged.
	Run int64
}

// Latest returns other if that is nowhere behind c, and otherwise c. The parts of two roll calls do not hold together.
func (c RollCall) Latest(other RollCall) RollCall {
	if other.Heard >= c.Heard && other.Run >= c.Run {
		return other
	}
	return c
}

// TakeRollCall gives the record that is to replace old a roll call, unless old's is as good.
func (r *Record) TakeRollCall(c RollCall, old Record) {
	if r.RollCall = old.RollCall; c.Heard > old.Heard {
		r.RollCall = old.RollCall.Latest(RollCall{Heard: min(c.Heard, r.Run), Run: min(c.Run, r.Run)})
	}
}

// heldBy is heldAt, or as far beyond that as a roll call allows.
func (r *Record) heldBy(heard int64, c RollCall, age time.Duration) int64 {
	if c.Heard <= heard {
		return r.heldAt(heard, age)
	}
	return max(r.heldAt(heard, age), min(r.heldAt(c.Heard, age), r.lessMargin(c.Run)-age.Microseconds()))
}
