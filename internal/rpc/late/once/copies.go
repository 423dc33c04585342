package once

import (
	"errors"

	"github.com/terntables/tern/internal/base/errs"
)

// Answer is what a sender has heard of one copy or question. The numbers are part of the protocol.
type Answer uint8

// The first three are about the copy, and the others about the name.
const (
	Lost      Answer = iota // No answer will come, or none that says anything. The copy may have been applied, or may yet be.
	Declined                // The copy did nothing. Anybody on its way may say so, if it has not passed the copy on.
	Forgotten               // The copy did nothing, and no later one will learn the outcome.
	Applied                 // Its reply says which entries were.
	Refused                 // No copy was or will be applied.
	Undecided               // The owner itself cannot tell.
)

// AnswerOf sorts the result of a call.
func AnswerOf(err error) Answer {
	if err == nil {
		return Applied
	}
	e, found := errors.AsType[*errs.Error](err)
	switch {
	case !found:
		return Lost
	case e.Outcome && e.Kind.Refused():
		return Refused
	case e.Outcome:
		return Undecided
	case e.Forgotten:
		return Forgotten
	case e.Kind.Refused():
		return Declined
	}
	return Lost
}

// Step is what a sender does next.
type Step uint8

// The last three are final.
const (
	Wait    Step = iota // A copy has yet to be answered. The sender may send more, or ask.
	Repeat              // The outcome is open, and no copy is under way. Send another, or ask.
	Rename              // Nothing was or will be applied, provided that no more copies are sent. The entries may go under a new name.
	Finish              // It was applied. The entries that its reply refuses may go under a new name.
	Unknown             // Nobody can tell. Say so once the terms have ended or been cancelled.
)

// Copies is a sender's account of one name. The zero value has sent nothing.
//
// A sender that gives up while the step is Wait or Repeat does as for Unknown.
type Copies struct {
	open      int // Copies that have yet to be answered.
	lost      bool
	forgotten bool
	outcome   Answer // Lost until one is heard.
}

// Sent comes before each copy is sent.
func (c *Copies) Sent() { c.open++ }

// Heard is called once for each copy.
func (c *Copies) Heard(a Answer) {
	c.open--
	c.lost = c.lost || a == Lost
	c.Told(a)
}

// Told is called with the answer to a question, which is no copy.
func (c *Copies) Told(a Answer) {
	c.forgotten = c.forgotten || a == Forgotten
	if a >= Applied && c.outcome == Lost {
		c.outcome = a
	}
}

// Next says what follows from all that has been heard.
func (c *Copies) Next() Step {
	switch {
	case c.outcome == Applied:
		return Finish
	case c.outcome == Refused:
		return Rename
	case c.outcome != Lost:
		return Unknown
	case c.open > 0:
		return Wait
	case !c.lost:
		return Rename
	case c.forgotten:
		return Unknown
	}
	return Repeat
}
