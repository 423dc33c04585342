package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable"
	"github.com/terntables/tern"
	"golang.org/x/oauth2"
	"google.golang.org/api/option"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/credentials/oauth"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

// patience is the deadline of the calls that are timed. It is longer than any recovery may take.
const patience = 90 * time.Second

type clients struct {
	native []*tern.Client     // Each has its own idea of where tablets are. The first carries the fleet.
	google []*bigtable.Client // One for each gateway.
}

func (c *check) connect(ctx context.Context) error {
	var login tern.Credentials
	dial := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithUnaryInterceptor(stopRetries),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second, Multiplier: 1, MaxDelay: time.Second}}),
		// Without this, gRPC keeps a connection to an address that nobody has any more until TCP gives up, in 15 minutes.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour, Timeout: 20 * time.Second}),
	}
	if c.ca != "" {
		ca, caErr := os.ReadFile(c.ca)
		token, tokenErr := os.ReadFile(c.tokenAt)
		if err := errors.Join(caErr, tokenErr); err != nil {
			return err
		}
		login = tern.Credentials{TLS: &tls.Config{RootCAs: x509.NewCertPool()}, Token: strings.TrimSpace(string(token))}
		login.TLS.RootCAs.AppendCertsFromPEM(ca)
		dial = append(dial, grpc.WithTransportCredentials(credentials.NewTLS(login.TLS)),
			grpc.WithPerRPCCredentials(oauth.TokenSource{TokenSource: oauth2.StaticTokenSource(&oauth2.Token{AccessToken: login.Token})}))
	}
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for range 3 {
		client, err := login.Connect(soon, list(c.masters)...)
		if err != nil {
			return err
		}
		c.native = append(c.native, client)
	}
	for _, addr := range list(c.gateways) {
		conn, err := grpc.NewClient("passthrough:///"+addr, dial...)
		if err != nil {
			return err
		}
		client, err := bigtable.NewClientWithConfig(ctx, "p", "i", bigtable.ClientConfig{MetricsProvider: bigtable.NoopMetricsProvider{}},
			option.WithGRPCConn(conn))
		if err != nil {
			return err
		}
		c.google = append(c.google, client)
	}
	return nil
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

// firstError is the context key of an *error, where stopRetries leaves what it hides.
type firstError struct{}

// stopRetries keeps Google's client from repeating a call, since a code speaks of one attempt only.
func stopRetries(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	err := invoke(ctx, method, req, reply, cc, opts...)
	if first, ok := ctx.Value(firstError{}).(*error); ok && err != nil {
		*first = err
		return errors.New("not to be retried")
	}
	return err
}

// fromGoogle translates the error of one attempt, by the table in docs/using/bigtable.md.
func fromGoogle(err error) error {
	s := status.Convert(err)
	if s.Code() == codes.Aborted || saysNotApplied(s) {
		return fmt.Errorf("%w: %w", tern.ErrRefused, err)
	}
	switch s.Code() {
	case codes.OK:
		return nil
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented, codes.Unauthenticated, codes.PermissionDenied:
		return fmt.Errorf("%w: %w: %w", tern.ErrRefused, tern.ErrInvalid, err)
	}
	return fmt.Errorf("%w: %w", tern.ErrUnknown, err)
}

// saysNotApplied reports whether a status has the detail that marks a refusal.
func saysNotApplied(s *status.Status) bool {
	return slices.ContainsFunc(s.Details(), func(detail any) bool {
		info, ok := detail.(*errdetails.ErrorInfo)
		return ok && info.Domain == "tern" && info.Reason == "NOT_APPLIED"
	})
}

// A fate is what the sender of a write was told.
type fate uint8

const (
	acked fate = iota
	refused
	unknown
)

func (f fate) String() string { return [...]string{"acknowledged", "refused", "unknown"}[f] }

// fateOf also judges the error, which is of a valid write.
func (v *verdict) fateOf(err error) fate {
	if err == nil {
		return acked
	}
	v.judgeError(err)
	isRefused := errors.Is(err, tern.ErrRefused)
	if isRefused == errors.Is(err, tern.ErrUnknown) {
		v.add(broken("wrong-error", "not exactly one of refused and unknown: %v", err))
	} else if isRefused {
		return refused
	}
	return unknown
}

// judgeError objects to an error that blames the caller, whose call was valid.
func (v *verdict) judgeError(err error) {
	blames := []error{tern.ErrInvalid, tern.ErrNotFound, tern.ErrExists, tern.ErrPrecondition, tern.ErrUnauthenticated, tern.ErrDenied}
	if slices.ContainsFunc(blames, func(kind error) bool { return errors.Is(err, kind) }) {
		v.add(broken("wrong-error", "a valid call was told: %v", err))
	}
}

// insist repeats a call until it succeeds, or fails in a way that shows that an earlier try did.
func (c *check) insist(ctx context.Context, what string, alreadyDone error, call func(context.Context) error) bool {
	var err error
	for giveUp := now() + 3*patience; now() < giveUp; rest(ctx, time.Second) {
		try, cancel := context.WithTimeout(ctx, patience)
		err = call(try)
		cancel()
		if err == nil || errors.Is(err, alreadyDone) || ctx.Err() != nil {
			return ctx.Err() == nil
		}
	}
	c.verdict.add(broken("never-done", "%s: %v", what, err))
	return false
}
