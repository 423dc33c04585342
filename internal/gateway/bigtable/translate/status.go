package translate

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/anypb"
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

// notApplied is the detail that tells a refusal from an unknown outcome with the same code. A constant cannot fail to be encoded.
var notApplied, _ = anypb.New(&errdetails.ErrorInfo{Reason: "NOT_APPLIED", Domain: "tern"})

// StatusOf is the one place where errors get their codes. Nil gives nil, or OK.
//
// A refusal for a passing cause is UNAVAILABLE, because that is the only code for it that every stock client retries.
// An unknown outcome has that code too, so only a refusal has details: notApplied, and RetryInfo, on which some clients retry any call.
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
	s := &statuspb.Status{Code: int32(codeOf(e)), Message: shortened(e.Message)}
	if e.Kind.Retryable() {
		advice, _ := anypb.New(&errdetails.RetryInfo{RetryDelay: durationpb.New(max(e.RetryAfter, minRetryDelay))}) // Two numbers cannot fail to be encoded.
		s.Details = []*anypb.Any{advice, notApplied}
	}
	return status.FromProto(s)
}

// unrepeatedCalls are the changes that are not safe to repeat, and that today's stock clients leave it to the program to repeat.
var unrepeatedCalls = []string{
	"CheckAndMutateRow", "ReadModifyWriteRow",
	"CreateTable", "UpdateTable", "DeleteTable", "ModifyColumnFamilies", "DropRowRange",
	"CreateBackup", "UpdateBackup", "DeleteBackup", "CopyBackup", "RestoreTable",
}

// StatusOfCall is StatusOf for the error that ends a call. A refusal of one of unrepeatedCalls is ABORTED,
// so that a program can tell by the code alone that a repeat is safe. Its unknown outcome is UNKNOWN, which no retry policy lists.
func StatusOfCall(method string, err error) *status.Status {
	s := StatusOf(err)
	if s.Code() != codes.Unavailable && s.Code() != codes.DeadlineExceeded || !slices.Contains(unrepeatedCalls, method) {
		return s
	}
	other := s.Proto()
	if other.Code = int32(codes.Unknown); IsRefusal(err) {
		other.Code = int32(codes.Aborted)
	}
	return status.FromProto(other)
}

// IsRefusal reports whether an error says that nothing was applied.
func IsRefusal(err error) bool { return errs.KindOf(err).Refused() }

func codeOf(e *errs.Error) codes.Code {
	switch e.Kind {
	case errs.Unreachable, errs.NotServing, errs.Busy:
		return codes.Unavailable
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
