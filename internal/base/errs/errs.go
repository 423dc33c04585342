// Package errs sorts errors by what the caller should do about them.
//
// The kind of an error crosses the network with it. An error that has no kind
// is Unknown, the only safe reading of a failure that nobody has classified.
package errs

import (
	"errors"
	"fmt"
	"time"
)

// Kind says what became of a request. The numbers are part of the protocol.
type Kind uint8

// The kinds, in three groups.
const (
	// Unknown means that the request was applied once or not at all.
	Unknown Kind = iota
	// Corrupt means that bytes failed a check. Another copy may be sound.
	Corrupt
	// Fenced means that the caller's incarnation has been declared dead. It says
	// nothing of what the other copies did with the same request.
	Fenced

	// The request was refused and never applied, but may succeed later.

	Unreachable // It was never sent.
	NotServing  // It went to the wrong node: look the right one up again.
	Busy        // The node is pushing back: see RetryAfter.

	// The request was refused and never applied, and trying again will not help.

	Invalid
	NotFound
	Exists
	Precondition
	Unimplemented
	Unauthenticated // The caller is a stranger.
	Denied          // The caller lacks the right.
)

// Retryable reports whether the same request can be sent again without any
// risk of being applied twice, and with some hope.
func (k Kind) Retryable() bool { return k >= Unreachable && k <= Busy }

// Final reports whether the request was refused for good.
func (k Kind) Final() bool { return k >= Invalid && k <= Denied }

// Refused reports whether the request is known to have had no effect.
func (k Kind) Refused() bool { return k.Retryable() || k.Final() }

// Scope says what is Busy. The numbers are part of the protocol.
type Scope uint8

// The scopes. Requests outside a refusal's scope need not wait.
const (
	OfServer Scope = iota
	OfTable        // The server's queue for this token's reads, or writes, of the table.
	OfToken        // Its quota.
	OfTablet
)

// Error is an error with a kind.
type Error struct {
	Kind       Kind          `cbor:"1,keyasint"`
	Message    string        `cbor:"2,keyasint"`
	RetryAfter time.Duration `cbor:"3,keyasint,omitempty"` // Advice that goes with Busy, or with NotServing for a tablet that will serve here.
	Overdue    bool          `cbor:"4,keyasint,omitempty"` // Goes with Busy too: see package late.
	Place      time.Duration `cbor:"5,keyasint,omitempty"` // And so does this: see late.Queue.
	// Outcome says that this is what became of a named attempt, and not just of one copy. See package once.
	Outcome bool `cbor:"10,keyasint,omitempty"`
	// Forgotten says that this copy did nothing, and that the node cannot tell what the others did.
	Forgotten bool  `cbor:"11,keyasint,omitempty"`
	Scope     Scope `cbor:"6,keyasint,omitempty"` // Which of the caller's requests RetryAfter is for.
	// Tell says that the caller is over a limit which will last, so the client returns the error instead of trying again.
	Tell bool `cbor:"7,keyasint,omitempty"`
	// Future goes with Invalid: all that is wrong is a timestamp beyond the table's limit.
	Future bool `cbor:"20,keyasint,omitempty"`

	cause error // Stays on the node where the error arose.
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.cause }

// New formats like fmt.Errorf. The kind given overrides that of a wrapped error.
// The message is bounded, and so is the work of making it, whatever a client has sent for it to quote.
func New(kind Kind, format string, args ...any) *Error {
	shortenAll(args)
	err := fmt.Errorf(format, args...)
	return &Error{Kind: kind, Message: shorten(err.Error()), cause: errors.Unwrap(err)}
}

// From returns err in the form that can be sent, or nil if err is nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	out := &Error{Message: shorten(err.Error()), cause: err}
	if e, ok := errors.AsType[*Error](err); ok {
		message := out.Message
		*out = *e
		out.Message, out.cause = message, err
	}
	return out
}

// Detached is From without the cause, which may hold any amount of memory. err must not be nil.
func Detached(err error) *Error {
	out := From(err)
	out.cause = nil
	return out
}

// KindOf returns the outermost kind in the chain of err.
func KindOf(err error) Kind {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Kind
	}
	return Unknown
}

// Is reports whether err is an error of the given kind.
func Is(err error, kind Kind) bool { return err != nil && KindOf(err) == kind }

// Silent reports whether a call's error leaves it open that nobody heard the call.
func Silent(err error) bool { return Is(err, Unreachable) || Is(err, Unknown) }
