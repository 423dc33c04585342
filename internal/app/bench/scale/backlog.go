package scale

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
)

// backlogLimit is the usual seconds after which writers that have not caught up are given up.
const backlogLimit = 120

// backlog is how the fleet came back after a pause. Its seconds count from the end of that.
type backlog struct {
	PauseS report.Figure `json:"pause_s"`
	// Each generator's part of each of the 16 writers counts as one. It has caught up with its last batch that waited for over a second.
	Writers  int    `json:"writers"`
	CaughtUp spread `json:"caught_up_s"`
	Clients  int    `json:"clients"`
	First    spread `json:"first_batch_s"` // Until each client's first was acknowledged.
}

func (b *backlog) String() string {
	return fmt.Sprintf("after a pause of %v s, %d new clients had a batch acknowledged: %v; %d writers had caught up: %v",
		b.PauseS, b.Clients, b.First, b.Writers, b.CaughtUp)
}

// comeback follows one generator's writers and clients from the end of the pause.
type comeback struct {
	mu       sync.Mutex
	since    time.Time
	lastLate map[int]float64 // By writer.
	behind   map[int]bool    // Whether its latest batch was late.
	first    map[int]float64 // By client.
}

func (c *comeback) batch(writer int, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, had := c.lastLate[writer]; wait > stall || !had {
		c.lastLate[writer] = time.Since(c.since).Seconds()
	}
	c.behind[writer] = wait > stall
}

func (c *comeback) caughtUp(writers int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.behind) >= writers && !slices.Contains(slices.Collect(maps.Values(c.behind)), true)
}

// newcomer is a client whose first acknowledged batch a comeback notes.
type newcomer struct {
	load.Store
	comeback *comeback
	number   int
}

func (n newcomer) NewBatch() load.Batch { return newcomersBatch{n.Store.NewBatch(), n} }

type newcomersBatch struct {
	load.Batch
	of newcomer
}

func (b newcomersBatch) Send(ctx context.Context) error {
	err, c := b.Batch.Send(ctx), b.of.comeback
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, had := c.first[b.of.number]; err == nil && !had {
		c.first[b.of.number] = time.Since(c.since).Seconds()
	}
	return err
}

// backlog stops the writers while their readings pile up, and brings them back with clients that know nothing.
// The schedule runs on, so they go flat out until they have caught up with it.
func (r *run) backlog(pause, limit float64) scenario.Job {
	return func(ctx context.Context) error {
		back := &comeback{lastLate: map[int]float64{}, behind: map[int]bool{}, first: map[int]float64{}}
		s, writers := r.usual("backlog", pause+cmp.Or(limit, backlogLimit)), r.crews[0].Writers.Active()
		r.closeWriters()
		runtime.GC() // Or the new clients' maps would come on top of the old ones'.
		if _, err := meet(ctx, &r.team, true); err != nil {
			return err
		}
		s.onBatch = back.batch
		s.writeAfter = func(ctx context.Context) error {
			if err := backoff.Sleep(ctx, scenario.Duration(pause)); err != nil {
				return err
			}
			back.since = time.Now()
			ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			_, err := r.openWriters(ctx, r.writerClients, func(ctx context.Context, c int) (load.Store, error) {
				client := newcomer{comeback: back, number: c}
				err := r.insist(ctx, func() (err error) { client.Store, err = r.openNative(ctx, c); return err })
				return client, err
			})
			return err
		}
		s.each = func(ctx context.Context) (err error) {
			for began := time.Now(); err == nil && !back.caughtUp(writers) && time.Since(began) < s.length; {
				err = backoff.Sleep(ctx, meetEvery)
			}
			return err
		}
		s.lead = s.each // So that the nodes are watched for as long.
		if _, err := r.play(ctx, s); err != nil {
			return err
		}
		return r.reportBacklog(ctx, pause, back, writers)
	}
}

func (r *run) reportBacklog(ctx context.Context, pause float64, back *comeback, writers int) error {
	type times struct {
		Writers, Clients int
		CaughtUp, First  []report.Figure
	}
	mine := times{Writers: writers, Clients: len(r.writing)}
	for writer := range fleet.Writers {
		if late, sent := back.lastLate[writer]; sent && !back.behind[writer] {
			mine.CaughtUp = append(mine.CaughtUp, report.Figure(late))
		}
	}
	for _, first := range back.first {
		mine.First = append(mine.First, report.Figure(first))
	}
	parts, err := meet(ctx, &r.team, mine)
	var all times
	for _, p := range parts {
		all = times{all.Writers + p.Writers, all.Clients + p.Clients, append(all.CaughtUp, p.CaughtUp...), append(all.First, p.First...)}
	}
	among := func(n int, done []report.Figure) spread {
		return spreadOf(append(done, slices.Repeat([]report.Figure{never}, n-len(done))...))
	}
	out := &backlog{report.Figure(pause), all.Writers, among(all.Writers, all.CaughtUp), all.Clients, among(all.Clients, all.First)}
	r.result.Backlogs = append(r.result.Backlogs, out)
	r.rig.Say("%v", out)
	r.tell("backlog", out)
	return err
}
