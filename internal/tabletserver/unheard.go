package tabletserver

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// pollsStopped is how old the last poll is when no leader is reaching this server.
	pollsStopped = pollStale - watermarkOverdue
	// recordEvery is how often such a server then reads the record of the time, while its clock or the watermark is ahead of that poll.
	recordEvery = 500 * time.Millisecond
	// maxWitnessCalls bounds the nodes that it asks for their uptimes, and witnessTimeout the wait for them.
	maxWitnessCalls = 16
	witnessTimeout  = time.Second
)

// amendment is what a poll would have said, had its master known of a later step forward.
type amendment struct {
	poll    clock.Sample
	amended clock.Sample
}

// amendedPoll is Follower.Latest, with any amendment.
func (s *server) amendedPoll() (clock.Sample, time.Duration) {
	poll, ago := s.time.Latest()
	if a := s.watermark.amended.Load(); a != nil && a.poll == poll {
		return a.amended, ago
	}
	return poll, ago
}

// followUnheardSteps amends the last poll if a leader has published a later time, and has not told this server.
// By the old poll, a watermark that is late would look timely.
func (s *server) followUnheardSteps(ctx context.Context) {
	for ctx.Err() == nil {
		poll := s.lastPoll()
		ahead := max(s.ceiling(), s.watermark.micros()) - poll.due
		if poll.ago >= pollsStopped && poll.Course != 0 && ahead > watermarkSlip.Microseconds() {
			s.amendPoll(ctx)
		}
		_ = backoff.Sleep(ctx, max(pollsStopped-poll.ago, recordEvery))
	}
}

// amendPoll never goes beyond what the record published, plus the time that has surely passed since. A server that heard
// that publication at once may go as far. Like any poll, the result is held against the record again by makeUpLateness.
//
// It does not just add the step to the poll. If the witnesses' uptimes stood still between two leaders, the course lost that
// time. It then looks like a step, and this server has counted it already.
func (s *server) amendPoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watermarkStandBy)
	defer cancel()
	poll, _ := s.time.Latest()
	record, err := s.Registry.Time(ctx)
	if err == nil && record.Gap && record.Agreed && !s.time.HasHadProof() { // A cluster of several machines has yet to prove an outage.
		defer s.waitByClocks(ctx, record)
	}
	step := record.Departure - poll.Departure
	if err != nil || record.Course == 0 || record.Course == poll.Course && step <= watermarkSlip.Microseconds() {
		return
	}
	// amend takes a time that was due when the poll was so old.
	amend := func(due int64, ago time.Duration) {
		amended := clock.Sample{Watermark: due - ago.Microseconds(), Course: record.Course, Departure: record.Departure}
		if record.Course == poll.Course {
			amended.Watermark = min(amended.Watermark, poll.Watermark+step)
		}
		s.time.Raise(poll, amended.Watermark) // Cells that were stamped by the old poll would expire early.
		last := s.lastPoll()
		if amended.Watermark+last.ago.Microseconds() > last.due {
			s.watermark.amended.Store(&amendment{poll, amended})
		}
	}
	lead := record.CourseLead + record.Departure // Of the watermark that is due, over proven time.
	_, ago := s.time.Latest()
	amend(record.Proven+lead, ago)
	if record.Gap { // Witnesses may then prove a time that the leader has not taken.
		return
	}
	proven, ago, ok := s.askWitnesses(ctx, record.Witnesses)
	switch {
	case ok && record.Course == poll.Course:
		amend(proven+lead, ago)
	case ok: // No step bounds it.
		amend(min(proven+lead, s.Clock.Wall()), ago)
	default:
		s.waitByClocks(ctx, record)
	}
}

// clocksTime is what the clocks have said of a time that is not proven.
type clocksTime struct {
	storesTime
	covered int64 // As clock.Sample.CoveredFrom.
}

// waitByClocks makes reads wait for cells that have expired by the clocks, when some time has passed that nothing measures.
func (s *server) waitByClocks(ctx context.Context, record registry.Time) {
	clocks := s.readStoresTime(ctx)
	if clocks == nil {
		clocks = &storesTime{s.Clock.Wall(), time.Now()}
	}
	s.watermark.clocks.Store(&clocksTime{*clocks, record.Suspicion.From})
}

// askWitnesses returns a time that had come when the last poll was so old. At least half of the witnesses
// that answer prove it by their uptimes, and have clocks that say no less.
func (s *server) askWitnesses(ctx context.Context, witnesses map[string]int64) (proven int64, ago time.Duration, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	origin, ok := lowerMedian(parallel.Map(maxWitnessCalls, s.nodesOn(ctx, witnesses), func(addr string) int64 {
		reply, err := wire.ReadClock.Call(ctx, s.Pool, addr, &wire.ReadClockRequest{Boot: true})
		if err != nil {
			return 0
		}
		booted, known := witnesses[registry.BootAt(addr, reply.Boot)]
		if !known || reply.Uptime == 0 {
			return 0
		}
		return min(booted+reply.Uptime.Microseconds(), reply.Wall) - s.time.Elapsed().Microseconds()
	}))
	proven = origin + s.time.Elapsed().Microseconds()
	_, ago = s.time.Latest()
	return proven, ago, ok
}

// nodesOn returns the addresses of some storage nodes and servers on the witnesses' hosts.
func (s *server) nodesOn(ctx context.Context, witnesses map[string]int64) []string {
	addrs := s.runningStores()
	servers, _ := s.Registry.Servers(ctx) // The storage nodes may do without them.
	for _, server := range servers {
		addrs = append(addrs, server.Addr)
	}
	boots := slices.Collect(maps.Keys(witnesses))
	addrs = slices.DeleteFunc(addrs, func(addr string) bool {
		return !slices.ContainsFunc(boots, func(boot string) bool { return strings.HasPrefix(boot, registry.BootAt(addr, "")) })
	})
	return addrs[:min(len(addrs), maxWitnessCalls)]
}

// stepTarget returns the time to which a leader may have moved the watermark since the last poll, or zero if that is
// no further than a cell may be overdue. A leader moves it only to what the clocks say.
func (s *server) stepTarget() (micros int64, pollAge time.Duration) {
	poll, ago := s.time.Latest()
	micros = s.ceiling()
	if poll.Clocks != 0 && ago <= clock.StepNotice {
		micros = max(micros, poll.Clocks+ago.Microseconds())
	}
	if poll.Course == 0 || micros-poll.Watermark <= (ago+watermarkOverdue).Microseconds() {
		return 0, ago
	}
	return micros, ago
}

// fetchWatermark keeps asking etcd for the watermark while there may have been a step. A watch does not show how old its news is.
func (s *server) fetchWatermark(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		if target, _ := s.stepTarget(); target != 0 {
			call, cancel := context.WithTimeout(ctx, watermarkOverdue)
			if published, err := s.Registry.Watermark(call); err == nil {
				s.watermark.fetched.Store(&arrival{published, began})
			}
			cancel()
		}
		_ = backoff.Sleep(ctx, recordEvery-time.Since(began))
	}
}

// unheardStep returns the time by which reads must wait in case of such a step, or zero.
// The word of a poll or of etcd that there was none holds for as long as a cell may be overdue.
func (s *server) unheardStep() int64 {
	target, pollAge := s.stepTarget()
	if target == 0 || pollAge <= watermarkOverdue {
		return 0
	}
	if fetched := s.watermark.fetched.Load(); fetched != nil && time.Since(fetched.at) <= watermarkOverdue {
		return fetched.Micros
	}
	return target
}
