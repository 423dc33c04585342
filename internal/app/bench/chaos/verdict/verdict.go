// Package verdict checks the record of a chaos run against the promises. It is
// a function of the record alone. ../README.md says which check guards which promise.
package verdict

import (
	"fmt"
	"strings"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

// Kind is a way in which a promise can be broken.
type Kind string

// The kinds that Check finds.
const (
	NotLinearizable Kind = "not-linearizable"
	Undecided       Kind = "undecided" // The search for an order ran out of time. That is not a pass.
	RefusedSeen     Kind = "refused-write-seen"
	TornRow         Kind = "torn-row"
	Garbled         Kind = "garbled-answer"
	WrongError      Kind = "wrong-error"
	MissingRow      Kind = "missing-row"
	InventedRow     Kind = "invented-row"
	RepeatedRow     Kind = "repeated-row"
	MisorderedRow   Kind = "misordered-row"
	OutOfBounds     Kind = "out-of-bounds"
)

// The kinds that are found by watching the cluster.
const (
	NotBack      Kind = "not-back-in-time"
	Unreadable   Kind = "unreadable"
	CheckFailed  Kind = "check-failed"
	CopiesDiffer Kind = "copies-differ"
	NodeFailed   Kind = "node-failed"
)

// Violation is one broken promise, with the calls that show it.
type Violation struct {
	Kind     Kind     `json:"kind"`
	What     string   `json:"what"`
	Evidence []string `json:"evidence,omitempty"`
}

func (v Violation) String() string {
	return strings.Join(append([]string{string(v.Kind) + ": " + v.What}, v.Evidence...), "\n    ")
}

func violation(kind Kind, what string, evidence ...fmt.Stringer) Violation {
	v := Violation{Kind: kind, What: what}
	for _, e := range evidence {
		v.Evidence = append(v.Evidence, e.String())
	}
	return v
}

// Check returns what the record shows to be wrong.
func Check(h *history.History) []Violation {
	var found []Violation
	for _, o := range h.Ops {
		found = append(found, checkAnswer(o.Call, o)...)
	}
	for _, b := range h.Batches {
		found = append(found, checkAnswer(b.Call, b)...)
	}
	for _, s := range h.Scans {
		found = append(found, checkAnswer(s.Call, s)...)
	}
	found = append(found, checkRows(h.Ops)...)
	return append(found, checkLedger(h.Batches, h.Scans)...)
}

func checkAnswer(c history.Call, whole fmt.Stringer) []Violation {
	switch {
	case c.Garbled != "":
		return []Violation{violation(Garbled, c.Garbled, whole)}
	case c.Outcome == history.Rejected:
		return []Violation{violation(WrongError, "a valid call got an error that is neither retryable nor unknown", whole)}
	}
	return nil
}
