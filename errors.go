package tern

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// Every error of a write or an administrative call is one of these two, by
// [errors.Is]. For a batch, see [BatchError].
var (
	// ErrRefused means that the call changed nothing, and never will.
	ErrRefused = errors.New("tern: refused")
	// ErrUnknown means that the call took effect once or not at all.
	ErrUnknown = errors.New("tern: outcome unknown")
)

// An error that is [ErrRefused] is also one of these, which says why.
var (
	// ErrUnavailable means that the call may succeed later.
	ErrUnavailable = errors.New("tern: unavailable")
	// ErrInvalid means that the call is malformed, or over a limit.
	ErrInvalid = errors.New("tern: invalid argument")
	// ErrNotFound means that there is no such table, family, backup or server. A row
	// that is absent is not an error.
	ErrNotFound = errors.New("tern: not found")
	// ErrExists means that the table, family or backup is there already.
	ErrExists = errors.New("tern: already exists")
	// ErrPrecondition means that the table or the row is in no state for the call.
	ErrPrecondition = errors.New("tern: failed precondition")
	// ErrUnauthenticated means that the token is missing, wrong or revoked.
	ErrUnauthenticated = errors.New("tern: unauthenticated")
	// ErrDenied means that the token does not grant what the call needs.
	ErrDenied = errors.New("tern: permission denied")
)

// RetryAfter returns how long to wait before sending a write again that a server
// has refused because it is overloaded. For any other error it returns zero.
// A [BulkWriter] waits by itself.
func RetryAfter(err error) (wait time.Duration) {
	if batch, ok := errors.AsType[*BatchError](err); ok {
		for _, err := range batch.Errors {
			wait = max(wait, RetryAfter(err))
		}
	} else if e, ok := errors.AsType[*errs.Error](err); ok {
		wait = e.RetryAfter
	}
	return wait
}

// ErrRowRestarted is how [Table.ScanCells] takes back part of a row.
var ErrRowRestarted = errors.New("tern: the scan broke off within a row, and resumes at the start of that row")

// failure gives an error of the cluster its place among the errors above.
type failure struct{ err error }

func classified(err error) error {
	if err == nil {
		return nil
	}
	return &failure{err}
}

func invalid(format string, args ...any) error {
	return classified(errs.New(errs.Invalid, format, args...))
}

func (f *failure) Error() string { return f.err.Error() }
func (f *failure) Unwrap() error { return f.err }

func (f *failure) Is(target error) bool {
	switch kind := errs.KindOf(f.err); target {
	case ErrRefused:
		return kind.Refused()
	case ErrUnknown:
		return !kind.Refused()
	case ErrUnavailable:
		return kind.Retryable()
	case ErrInvalid:
		return kind == errs.Invalid || kind == errs.Unimplemented
	case ErrNotFound:
		return kind == errs.NotFound
	case ErrExists:
		return kind == errs.Exists
	case ErrPrecondition:
		return kind == errs.Precondition
	case ErrUnauthenticated:
		return kind == errs.Unauthenticated
	case ErrDenied:
		return kind == errs.Denied
	}
	return false
}

// classifiedWrite also makes the message say if the outcome is unknown.
func classifiedWrite(err error) error {
	if err != nil && !errs.KindOf(err).Refused() {
		err = fmt.Errorf("%w; the change may or may not have been made", err)
	}
	return classified(err)
}

// BatchError says which writes of a batch failed. The others were acknowledged.
//
// By [errors.Is] it is [ErrRefused] only if every write was refused, so that the
// whole batch is then safe to send again. It is any other error if some write is.
type BatchError struct {
	// Errors has a slot for each write, in order: nil if it was acknowledged.
	Errors []error
}

func (e *BatchError) Error() string {
	failed, first := 0, error(nil)
	for _, err := range slices.Backward(e.Errors) {
		if err != nil {
			failed, first = failed+1, err
		}
	}
	return fmt.Sprintf("%d of %d writes failed, the first of them with: %v", failed, len(e.Errors), first)
}

// Is is for [errors.Is].
func (e *BatchError) Is(target error) bool {
	if target == ErrRefused {
		return !slices.ContainsFunc(e.Errors, func(err error) bool { return !errors.Is(err, ErrRefused) })
	}
	return slices.ContainsFunc(e.Errors, func(err error) bool { return errors.Is(err, target) })
}
