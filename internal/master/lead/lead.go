// Package lead is what all the parts of a leading master share. Each part is made
// for one Term, runs its periodic tasks in it, and is thrown away with it.
package lead

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/bgerror"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

// CallsAtOnce bounds the calls that go to all servers.
const CallsAtOnce = 32

// Term is one master's time in charge.
type Term struct {
	Ctx      context.Context // Ends with the term.
	Registry *registry.Registry
	AsLeader *registry.Term // For the writes that must fail once the term is over.
	Catalog  *catalog.Client
	Files    *files.Client
	Pool     *rpc.Pool
	Addr     string // At which this master answers calls.
	Log      *slog.Logger

	Time     ClusterTime                   // Set before any part that uses it is started.
	Settings atomic.Pointer[wire.Settings] // Never nil.
	Trouble  bgerror.Board

	sync.WaitGroup // Has every goroutine of the term.
}

// ClusterTime is the time of day. No part of a master goes by its own wall clock.
type ClusterTime interface {
	// AfterOutage reports whether the run count may have missed any length of time just before this term.
	AfterOutage() bool
	Now() time.Time
	Sample() clock.Sample
	Record() *clock.Record
	// Hear takes what a server has just answered to a poll.
	Hear(ids.Incarnation, clock.Standing)
	// PublishSilences returns once the records say which servers were unheard at the call.
	PublishSilences(context.Context) error
}

// Repeat runs a periodic task for the rest of the term, with pauses between.
func (t *Term) Repeat(what string, pause time.Duration, chore func(context.Context) error) {
	t.Go(func() {
		for backoff.Sleep(t.Ctx, pause) == nil {
			t.Note(what, chore(t.Ctx))
		}
	})
}

// Note records how a periodic task went.
func (t *Term) Note(chore string, err error) {
	if t.Ctx.Err() == nil {
		t.Trouble.Report(t.Log, chore, err)
	}
}

// Within returns a context that ends with either.
func Within(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() { stop(); cancel() }
}

// Persist tries until it succeeds, ever less often: it is for what may take an hour, or a person. It tells waits of each outcome.
func Persist(ctx context.Context, waits func(error), try func() error) error {
	const first, longest = 250 * time.Millisecond, time.Minute
	for began := time.Now(); ; {
		err := try()
		if waits(err); err == nil {
			return nil
		}
		if err := backoff.Sleep(ctx, min(max(first, time.Since(began)/4), longest)); err != nil {
			return err
		}
	}
}

// Halfway turns the failure of something that has begun into an unknown outcome.
// What refused one step, such as a file that is not found, has not refused the whole.
func Halfway(err error) error {
	if err == nil || errors.Is(err, registry.ErrNoRoom) { // That refusal comes before any change that a client could see.
		return err
	}
	return errs.New(errs.Unknown, "the change may be incomplete: %w", err)
}

// Claims is a set of names that are each held by at most one goroutine.
type Claims struct{ held sync.Map }

// Try takes a name, unless it is held.
func (c *Claims) Try(name string) bool {
	_, taken := c.held.LoadOrStore(name, nil)
	return !taken
}

// Take waits for a name.
func (c *Claims) Take(ctx context.Context, name string) error {
	return backoff.Until(ctx, func() error {
		if !c.Try(name) {
			return errs.New(errs.Busy, "another change to it is under way")
		}
		return nil
	})
}

// Release gives a name up.
func (c *Claims) Release(name string) { c.held.Delete(name) }
