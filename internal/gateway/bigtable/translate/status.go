package translate

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/terntables/tern/internal/base/errs"
)

// minRetryDelay is advised when the refusal itself gave no longer advice.
const minRetryDelay = 50 * time.Millisecond

// maxStatusBytes bounds a message. It can take over four times that in a call's trailers, and gRPC's C library takes only 8 KiB of those.
const maxStatusBytes = 1 << 10

// shortened cuts the middle out of a long message, since its reason may come before or after what it quotes.
func shortened(message string) string {
	if len(message) > maxStatusBytes {
		message = message[:maxStatusBytes/2] + " [...] " + message[len(message)-maxStatusBytes/2:]
	}
	return strings.ToValidUTF8(message, "?")
}

// StatusOf is the one place where errors get their codes. Nil gives nil, or OK.
//
// Stock clients retry both ABORTED and UNAVAILABLE, when they hold a request to
// be idempotent. We keep the two apart: ABORTED is never applied, UNAVAILABLE
// may have been. RetryInfo makes them retry whatever the code, so it goes with
// refusals alone.
func StatusOf(err error) *status.Status {
	if err == nil {
		return nil
	}
	// Not errors.As: a status wrapped in one of our errors is about another call.
	if own, ok := err.(interface{ GRPCStatus() *status.Status }); ok {
		s := own.GRPCStatus()
		if len(s.Message()) <= maxStatusBytes {
			return s
		}
		cut := s.Proto()
		cut.Message = shortened(cut.Message)
		return status.FromProto(cut)
	}
	e := errs.From(err)
	s := status.New(codeOf(e), shortened(e.Message))
	if e.Kind.Retryable() {
		advice := &errdetails.RetryInfo{RetryDelay: durationpb.New(max(e.RetryAfter, minRetryDelay))}
		if advised, err := s.WithDetails(advice); err == nil {
			return advised
		}
	}
	return s
}

// AsUnavailable gives a refusal that would be ABORTED the code which every stock client retries. Other errors stay as they are.
func AsUnavailable(err error) error {
	s := StatusOf(err)
	if s.Code() != codes.Aborted {
		return err
	}
	changed := s.Proto()
	changed.Code = int32(codes.Unavailable)
	return status.ErrorProto(changed)
}

// IsRefusal reports whether an error says that nothing was applied, also after AsUnavailable.
func IsRefusal(err error) bool {
	if own, ok := err.(interface{ GRPCStatus() *status.Status }); ok {
		return len(own.GRPCStatus().Details()) > 0 // Its RetryInfo.
	}
	return errs.KindOf(err).Retryable() || errs.KindOf(err).Final()
}

func codeOf(e *errs.Error) codes.Code {
	switch e.Kind {
	case errs.Unreachable, errs.NotServing, errs.Busy:
		return codes.Aborted
	case errs.Invalid:
		return codes.InvalidArgument
	case errs.NotFound:
		return codes.NotFound
	case errs.Exists:
		return codes.AlreadyExists
	case errs.Precondition:
		return codes.FailedPrecondition
	case errs.Unimplemented:
		return codes.Unimplemented
	case errs.Unauthenticated:
		return codes.Unauthenticated
	case errs.Denied:
		return codes.PermissionDenied
	}
	if errors.Is(e, context.DeadlineExceeded) {
		return codes.DeadlineExceeded
	}
	return codes.Unavailable
}
