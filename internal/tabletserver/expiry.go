package tabletserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// watermarkStale is how long the watermark may stand still before a server advances it. A leading master does so twice a second.
	watermarkStale = 750 * time.Millisecond
	// One server is first to do that. The others wait up to so much longer, each for its own time, so that few ask etcd at once.
	watermarkStandBy = 3 * time.Second
	// watermarkOverdue is how long after its expiry a cell may still be returned.
	watermarkOverdue = time.Second
	// watermarkSlip is how much time the publications may lose on their way before a server makes it up.
	watermarkSlip = 100 * time.Millisecond
	// pollStale is how long the last poll counts whatever etcd says. Its master may have died before it published a leap, which no server can make up.
	pollStale = 2 * control.LongestHold
)

// keepWatermarkMoving advances the GC watermark by elapsed time while no master does, so that cells go on expiring.
// It does that in etcd, so whoever serves a tablet next brings no cell back.
func (s *server) keepWatermarkMoving(ctx context.Context, in *incarnation) {
	var micros int64     // A time that had surely come
	var at time.Time     // by this moment.
	var mine kv.Revision // Of this server's last publication, which proves nothing new.
	var latest kv.Revision
	for ctx.Err() == nil {
		published, changed := s.watermark.published.Get()
		if len(published) > 0 && published[0].Revision != mine {
			micros, at = published[0].Micros, time.Now()
		}
		if len(published) > 0 {
			latest = max(latest, published[0].Revision)
		}
		late := s.latenessWithoutLeader(published)
		for stale := true; stale; late = 0 {
			select {
			case <-ctx.Done():
				return
			case <-changed:
				stale = false
			case <-time.After(s.watermarkPatience(in, len(published) > 0 && published[0].Revision == mine) - late):
				// Its revision tells the storage nodes whether the records have gone back. So it is left alone if they have,
				// or if no master has vouched for them by giving this server a tablet.
				if len(published) == 0 || published[0].Revision < latest || in.load().Tablets == 0 {
					continue
				}
				call, cancel := context.WithTimeout(ctx, watermarkStandBy)
				micros, at = s.makeUpLateness(call, micros, at)
				// As under a master, it stands still while the clock is behind it.
				if now := min(micros+time.Since(at).Microseconds(), s.ceiling()); now > published[0].Micros {
					if made, _ := s.Registry.AdvanceWatermark(call, published[0], now); made != 0 { // Otherwise it is tried again.
						mine = made
					}
				}
				cancel()
			}
		}
	}
}

// polledTime is what the last poll said of the time.
type polledTime struct {
	clock.Sample
	ago time.Duration
	// due is what a master would publish by now, but not beyond the clock. It is zero if the poll does not show that.
	due int64
}

// correction is what the record of the time has said of one poll.
type correction struct {
	poll      clock.Sample
	course    int64
	departure int64
}

func (s *server) lastPoll() (poll polledTime) {
	poll.Sample, poll.ago = s.amendedPoll()
	due, known := poll.Watermark+poll.ago.Microseconds(), poll.Course != 0
	if c := s.watermark.corrected.Load(); c != nil && c.poll == poll.Sample {
		due, known = due+min(c.departure-poll.Departure, 0), known && c.course == poll.Course
	}
	if known {
		poll.due = min(due, s.ceiling())
	}
	return poll
}

// latenessWithoutLeader returns how late a publication is, once the polls have stopped. It shortens this server's patience,
// since its reads would otherwise wait for as long as another server keeps publishing late.
func (s *server) latenessWithoutLeader(published []registry.Watermark) time.Duration {
	poll := s.lastPoll()
	if len(published) == 0 || poll.ago < pollsStopped {
		return 0
	}
	return time.Duration(min(max(poll.due-published[0].Micros, 0), pollStale.Microseconds())) * time.Microsecond
}

// makeUpLateness takes a time that had surely come by some moment, and returns a later one if the last poll proves it.
// It asks etcd first, since the poll may tell of a leap that was never published, or a master may since have set the time back.
// A master that publishes after this look makes the advance fail.
func (s *server) makeUpLateness(ctx context.Context, micros int64, at time.Time) (int64, time.Time) {
	later := func(poll polledTime) bool { return poll.due > micros+(time.Since(at)+watermarkSlip).Microseconds() }
	asked := s.lastPoll()
	if !later(asked) {
		return micros, at
	}
	record, err := s.Registry.Time(ctx)
	if err != nil {
		return micros, at
	}
	s.watermark.corrected.Store(&correction{asked.Sample, record.Course, record.Departure})
	if poll := s.lastPoll(); poll.Sample == asked.Sample && later(poll) {
		return poll.due, time.Now()
	}
	return micros, at
}

// watermarkPatience is short for the catalog's first server, and for one that made the last publication in its place.
// Those two must not take turns, since each change of hands loses the time that the news took.
func (s *server) watermarkPatience(in *incarnation, madeLast bool) time.Duration {
	if roots := s.catalog.Roots(); len(roots) > 0 && roots[0].Owner == in.owner {
		return watermarkStale
	}
	if madeLast {
		return watermarkStale + watermarkStale/10
	}
	return watermarkStale + watermarkStale/3 + rand.N(watermarkStandBy)
}

// arrival is a publication, and when this server first saw it.
type arrival struct {
	registry.Watermark
	at time.Time
}

func (w *watermark) noteArrivals(ctx context.Context) {
	for ctx.Err() == nil {
		published, changed := w.published.Get()
		if last := w.heard.Load(); len(published) > 0 && (last == nil || last.Revision != published[0].Revision) {
			w.heard.Store(&arrival{published[0], time.Now()})
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// unproven returns a time that has probably come, or zero. Reads wait by it, and nothing expires by it.
func (s *server) unproven(heard int64, ages []time.Duration) int64 {
	poll, ago := s.time.Latest()
	micros, covered := int64(0), poll.CoveredFrom
	if poll.Pending != 0 && (ago <= pollStale || !s.time.HasHadProof()) {
		micros = poll.Pending + ago.Microseconds()
	}
	if c := s.watermark.clocks.Load(); c != nil && ago >= pollsStopped && time.Since(c.at) < storesTimeStale {
		micros, covered = max(micros, c.micros+time.Since(c.at).Microseconds()), c.covered
	}
	if micros != 0 && (poll.Pending == 0 || ago > pollStale) {
		micros = min(micros, s.ceiling())
	}
	micros = max(micros, s.unheardStep(), s.secondedLeap(poll, ago))
	// If that time is proven, the cells whose timestamps ignored it are kept, as in clock.Leaps.
	if covered != 0 && len(ages) > 0 && micros-heard > clock.LargeLeap.Microseconds()/2 {
		micros = min(micros, covered+(slices.Min(ages)+watermarkOverdue).Microseconds())
	}
	return micros
}

// secondedLeap returns the time to which the leader's clock has leapt if this server's is another, and says the same. Otherwise it returns zero.
// All machines may then have been paused, with their uptimes.
func (s *server) secondedLeap(poll clock.Sample, ago time.Duration) int64 {
	if poll.Leapt == 0 {
		return 0
	}
	micros := poll.Leapt + ago.Microseconds()
	if offset := s.Clock.Wall() - micros; max(offset, -offset) > clock.MaxOffset.Microseconds() {
		return 0
	}
	if host, boot, _ := strings.Cut(poll.LeaptOn, " "); host == registry.HostOf(s.Addr) || boot == s.Clock.Uptime().Boot {
		return 0
	}
	return micros
}

// overdueFor is tablet.Env.OverdueFor. Like keepWatermarkMoving, it goes by elapsed time, and not beyond the clock.
func (s *server) overdueFor(ages []time.Duration) int64 {
	heard := s.watermark.heard.Load()
	if heard == nil {
		return 0
	}
	due := heard.Watermark
	due.Micros = min(due.Micros+time.Since(heard.at).Microseconds(), s.ceiling()) - watermarkOverdue.Microseconds()
	// Publications may keep coming, and all be late. The master's polls show that, and the last does so after the master has gone.
	poll := s.lastPoll()
	if poll.ago <= pollStale {
		due.Micros = max(due.Micros, poll.Watermark+(poll.ago-watermarkOverdue).Microseconds())
	}
	due.Micros = max(due.Micros, max(poll.due, s.unproven(heard.Micros, ages))-watermarkOverdue.Microseconds())
	if due.Micros <= heard.Micros {
		return 0
	}
	return due.ForAges(ages)
}
