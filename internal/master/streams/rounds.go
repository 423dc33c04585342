package streams

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
)

const (
	// roundEvery is most of the time that a change takes to reach a reader. Each round costs a piece for each server and partition.
	roundEvery = time.Second
	// leastStep is how far a round goes beyond the stamps so far, if those are ahead of the time. It covers the batches that have
	// begun since the last, and lets the time catch up even with rounds that are hurried.
	leastStep = stream.Stamp(roundEvery / 20 / time.Microsecond)
	// headroom is how far the ceiling is put above a round, whenever half of that is used up. Stamps skip that much in a new timeline.
	headroom = 20 * stream.BatchSpan
)

// rounds proves the watermark. Each round stores its stamp, THEN lists the logs, THEN reads the streams, and has each log published up to the stamp.
//
//   - An incarnation that the list lacks will read the stamp before it takes a write, and so stamps above it.
//   - A generation that the streams lack begins above the stamp: see registry.Term.AddGeneration.
//   - If a log is listed as sealed after tern accept-loss, the streams are read as broken.
type rounds struct {
	*lead.Term
	servers *servermgr.Manager
	streams atomic.Pointer[registry.Mirror[registry.Stream]] // Nil at first. It may lag, so nothing is decided by it but whether to run rounds.
	storing *semaphore.Weighted                              // Held to store a round, so that a new generation need not race with them.
	hurry   notify.Signal
	news    notify.Broadcast // Raised when a round has been dealt, or the watermark has risen.
	load    load

	// These have been anchored, so no records that lack them can be confirmed.
	safeCeiling atomic.Int64
	safeLayouts []stream.Layout // Only run uses it.
	anchoring   atomic.Bool     // A ceiling is being anchored ahead of its need.

	mu       sync.Mutex // Guards the fields below.
	begun    int        // Counts the rounds, those that failed too.
	dealt    int        // Which of them is the latest that the logs are being asked for.
	round    control.Round
	progress progress
}

func newRounds(term *lead.Term, servers *servermgr.Manager) *rounds {
	r := &rounds{Term: term, servers: servers, storing: semaphore.NewWeighted(1), hurry: notify.NewSignal()}
	r.progress.watermark.at = time.Now()
	return r
}

func (r *rounds) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// run makes rounds while any stream needs them, or any server holds its log for one that has ended.
func (r *rounds) run() {
	for hurried := false; r.Ctx.Err() == nil; {
		next := time.After(roundEvery)
		if hurried || r.needed() {
			err := r.deal(r.Ctx)
			r.Note("beginning a round of the change streams", err)
			hurried = hurried && err != nil
		} else {
			r.Note("beginning a round of the change streams", nil)
		}
		select {
		case <-next:
		case <-r.hurry:
			hurried = true
			_ = backoff.Sleep(r.Ctx, roundEvery/10) // Any reader can ask for a round.
		case <-r.Ctx.Done():
		}
	}
}

func (r *rounds) needed() bool {
	return slices.ContainsFunc(r.streams.Load().All(), func(s registry.Stream) bool { return s.Broken == "" }) ||
		slices.ContainsFunc(r.servers.All(), func(m *servermgr.Member) bool { return m.Report() != nil && m.Report().Unpublished })
}

// deal begins a round, and does not wait for its answers.
func (r *rounds) deal(ctx context.Context) error {
	var number int
	r.locked(func() { r.begun++; number = r.begun })
	began := time.Now()
	stored, err := r.store(ctx)
	if err != nil {
		return err
	}
	logs, err := r.listLogs(ctx)
	if err != nil {
		return err
	}
	layouts, err := r.layouts(ctx)
	if err != nil {
		return err
	}
	if err := r.anchor(ctx, stored, layouts); err != nil {
		return err
	}
	r.load.follow(layouts)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dealt, r.round = number, control.Round{Through: stored.Through, Layouts: since(layouts, stored.Watermark)}
	r.progress.list(mark{stored.Through, began}, stored.Watermark, logs)
	for id, log := range r.progress.logs {
		if !log.asking {
			log.asking = true
			r.Go(func() { r.keepAsking(id, log) })
		}
	}
	r.news.Raise()
	return nil
}

// store records the next round's stamp, and the watermark so far.
func (r *rounds) store(ctx context.Context) (registry.Round, error) {
	if err := r.storing.Acquire(ctx, 1); err != nil {
		return registry.Round{}, err
	}
	defer r.storing.Release(1)
	round, err := r.Registry.Round(ctx)
	if err != nil {
		return round, err
	}
	now := stream.Stamp(r.Time.Now().UnixMicro())
	r.locked(func() {
		round.Through = max(now, max(round.Through, r.round.Through, r.progress.counter)+leastStep)
		round.Watermark = max(round.Watermark, r.progress.watermark.stamp)
	})
	if round.Ceiling < round.Through+headroom/2 {
		round.Ceiling = round.Through + headroom
	}
	return round, r.AsLeader.PutRound(ctx, round)
}

// listLogs returns, for each incarnation whose log may have an unpublished batch now or later, whether it is sealed.
func (r *rounds) listLogs(ctx context.Context) (map[ids.Incarnation]bool, error) {
	incarnations, err := r.Registry.Incarnations(ctx)
	if err != nil {
		return nil, err
	}
	logs := map[ids.Incarnation]bool{}
	var unsealed []ids.Incarnation
	for _, in := range incarnations {
		if in.Fate != registry.Sealed {
			unsealed = append(unsealed, in.ID)
		} else if !in.Drained {
			logs[in.ID] = true
		}
	}
	unsealed, err = r.servers.WithoutUnused(ctx, unsealed)
	for _, id := range unsealed {
		logs[id] = false
	}
	return logs, err
}

func (r *rounds) layouts(ctx context.Context) (layouts []stream.Layout, _ error) {
	streams, err := r.Registry.Streams(ctx)
	for _, s := range streams {
		if s.Broken == "" {
			layouts = append(layouts, s.Layout())
		}
	}
	return layouts, err
}

// since leaves out the generations that have no batch above a watermark.
func since(layouts []stream.Layout, watermark stream.Stamp) []stream.Layout {
	layouts = slices.Clone(layouts)
	for i := range layouts {
		for l := &layouts[i]; len(l.Generations) > 1 && l.Generations[1].From <= watermark; {
			l.Generations = l.Generations[1:]
		}
	}
	return layouts
}

// anchor returns once the records can lose neither a ceiling above the round, nor the layouts, nor the end of a stream.
// Servers act on those for good. As a rule a ceiling has been anchored long before it is needed.
func (r *rounds) anchor(ctx context.Context, round registry.Round, layouts []stream.Layout) error {
	safe := stream.Stamp(r.safeCeiling.Load())
	if round.Through <= safe && reflect.DeepEqual(layouts, r.safeLayouts) {
		if round.Ceiling > safe && r.anchoring.CompareAndSwap(false, true) {
			r.Go(func() {
				defer r.anchoring.Store(false)
				_ = r.anchorCeiling(r.Ctx, round.Ceiling) // If it keeps failing, a round will wait for it, and tell.
			})
		}
		return nil
	}
	if err := r.anchorCeiling(ctx, round.Ceiling); err != nil {
		return err
	}
	now, err := r.layouts(ctx)
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(now, layouts) { // Perhaps an outside etcd went back before the anchor.
		r.hurry.Raise()
		return errs.New(errs.Busy, "the streams have changed meanwhile")
	}
	r.safeLayouts = layouts
	return nil
}

func (r *rounds) anchorCeiling(ctx context.Context, ceiling stream.Stamp) error {
	if err := r.Files.Anchor(ctx); err != nil {
		return err
	}
	now, err := r.Registry.Round(ctx)
	if err != nil {
		return err
	}
	if now.Ceiling < ceiling {
		return errs.New(errs.NotServing, "the masters' records have gone back")
	}
	r.safeCeiling.Store(int64(ceiling))
	return nil
}

// keepAsking has one log published up to the latest round, whichever that is by then. So a slow log delays no other's calls.
func (r *rounds) keepAsking(id ids.Incarnation, log *logProgress) {
	var retry backoff.Backoff
	for r.Ctx.Err() == nil {
		r.mu.Lock()
		request, latest, sealed := control.SealedRound{Round: r.round, Writer: id, After: log.published.stamp}, r.progress.latest, log.sealed
		log.asking = r.progress.logs[id] == log && log.published.stamp < latest.stamp && !log.drained
		done := !log.asking
		r.mu.Unlock()
		if done {
			return
		}
		reply, err := r.ask(request, sealed)
		if err != nil {
			r.locked(func() { log.failure = err })
			_ = retry.Wait(r.Ctx)
			continue
		}
		retry = backoff.Backoff{}
		r.load.add(reply.Bytes)
		var risen bool
		r.locked(func() { risen = r.progress.hear(log, latest, reply.Counter, sealed && reply.Backlog == 0) })
		if risen {
			r.news.Raise()
		}
	}
}

// ask calls a log's writer, or any server if it is sealed.
func (r *rounds) ask(request control.SealedRound, sealed bool) (reply *control.Published, err error) {
	if !sealed {
		writer := r.servers.Find(request.Writer)
		if writer == nil {
			return nil, errs.New(errs.NotServing, "its server has gone, and it is not yet sealed")
		}
		return call(r, writer, control.Publish, request.Round)
	}
	if reply = new(control.Published); len(request.Layouts) > 0 { // Otherwise all its records are of streams that have ended.
		willing := r.servers.Willing()
		if len(willing) == 0 {
			return nil, errs.New(errs.NotServing, "no server can read it")
		}
		if reply, err = call(r, willing[rand.IntN(len(willing))], control.PublishSealed, request); err != nil {
			return nil, err
		}
	}
	if reply.Backlog == 0 {
		err = r.AsLeader.MarkDrained(r.Ctx, request.Writer)
	}
	return reply, err
}

func call[Request any](r *rounds, server *servermgr.Member, method rpc.Method[control.For[Request], control.Published], request Request,
) (*control.Published, error) {
	ctx, cancel := r.servers.WhileAnswering(r.Ctx, server)
	defer cancel()
	reply, err := servermgr.Ask(ctx, r.servers, server.Incarnation, method, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	return reply, nil
}

// watermark returns it, and how long ago its round began.
func (r *rounds) watermark() (stream.Stamp, time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress.watermark.stamp, time.Since(r.progress.watermark.at)
}

// await returns once a condition holds, which is tested under the lock.
func (r *rounds) await(ctx context.Context, holds func() bool) error {
	for {
		news, held := r.news.Next(), false
		if r.locked(func() { held = holds() }); held {
			return nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return errs.New(errs.Busy, "the change streams stand still, since %s: %w", r.obstacle(), ctx.Err())
		}
	}
}

// complete returns once every log has answered a round that began after the call.
// Its result is no lower than the stamp of any change that was acknowledged before the call.
func (r *rounds) complete(ctx context.Context) (highest stream.Stamp, err error) {
	var before int
	var through stream.Stamp
	r.locked(func() { before = r.begun })
	r.hurry.Raise()
	err = r.await(ctx, func() bool {
		if through == 0 && r.dealt > before {
			through = r.round.Through
		}
		highest = max(through, r.progress.counter)
		return through != 0 && r.progress.watermark.stamp >= through
	})
	return highest, err
}

// obstacle says what the watermark waits for.
func (r *rounds) obstacle() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, log := r.progress.slowest()
	switch {
	case log == nil:
		return "no round could be begun"
	case log.failure != nil:
		return fmt.Sprintf("the log of incarnation %d cannot be published (%.300v)", id, log.failure)
	}
	return fmt.Sprintf("the log of incarnation %d is still being published", id)
}
