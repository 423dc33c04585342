package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/disturb"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	zoneDown  = "zone-down"
	hiccups   = "hiccups"
	killRelay = "kill-relay"
	outages   = "outages"
	stalls    = "stalls"
	moves     = "moves"

	hiccupLength = 100 * time.Millisecond
	hiccupEvery  = 2 * time.Second

	// One stall begins stallSpacing times its length after the last, or after longestSpacing.
	stallSpacing   = 20
	longestSpacing = 20 * time.Second
	longestStall   = longestSpacing / 2

	movesPerSecond = 10
)

var (
	deaths       = []string{zoneDown, disturb.KillServer, killRelay}
	disturbances = slices.Concat(deaths, []string{hiccups, stalls, moves, outages})
)

// measureDisturbed is the steady phase in two halves. The result's own figures are those of the second.
func (r *run) measureDisturbed(ctx context.Context) error {
	out := &disturb.Report{Kind: r.disturb, Silent: r.silent, TabletsBackS: report.Unmeasured}
	r.result.Disturb = out
	harm := r.hiccup
	switch r.disturb {
	case stalls:
		harm = r.stallServers
	case moves:
		tablets, err := r.rig.Client.Tablets(ctx, r.name) // Listing them would disturb the masters.
		if err != nil {
			return err
		}
		harm = func(during context.Context) error { return r.moveTablets(ctx, during, tablets) }
	case zoneDown:
		harm = func(ctx context.Context) error { <-ctx.Done(); return nil } // It is down already.
	case disturb.KillServer, killRelay:
		victim, err := r.setVictimApart(ctx)
		if err != nil {
			return err
		}
		harm = func(context.Context) error { r.killed = append(r.killed, victim.Name); return victim.Kill(ctx, out) }
	}
	if err := r.warm(ctx); err != nil {
		return err
	}
	half := scenario.Duration(r.seconds / 2)
	return out.Halves(&r.crews[0], half, harm, func(disturbed bool, job scenario.Job) error {
		whole := func(ctx context.Context) error { return scenario.Together(ctx, job, scenario.Wait(half)) }
		if !disturbed {
			return r.hold(ctx, "calm", whole)
		}
		// Every batch waits for the recovery. That has a phase of its own, so that the next starts with no backlog.
		if r.disturb == zoneDown {
			if _, err := r.under(ctx, "a zone dies", r.rate, r.killZone); err != nil {
				return err
			}
		}
		return r.hold(ctx, "disturbed", whole)
	})
}

func (r *run) setVictimApart(ctx context.Context) (*disturb.Victim, error) {
	if err := r.catchUp(ctx); err != nil {
		return nil, err
	}
	var name string
	if r.disturb == killRelay {
		name = relays(r.rig.Manifest)[0]
	}
	victim, err := disturb.ChooseVictim(ctx, r.rig, r.name, name)
	if err != nil {
		return nil, err
	}
	r.retired = r.acknowledged()
	r.crews, err = victim.SetApart(r.crews[0], r.Fleet, r.Shape, r.Until, r.picker)
	return victim, err
}

// killZone kills every node in the failure domain of the leading master.
func (r *run) killZone(ctx context.Context) error {
	nodes, zone, err := r.leadersZone(ctx)
	if err != nil {
		return err
	}
	tablets, err := r.rig.Client.Tablets(ctx, r.name)
	if err != nil {
		return err
	}
	count := map[local.Role]int{}
	for _, n := range nodes {
		if n.zone == zone {
			r.killed = append(r.killed, n.Name)
			count[n.Role]++
		}
	}
	tablets = slices.DeleteFunc(tablets, func(t tern.Tablet) bool { return !slices.Contains(r.killed, t.Server) })
	out := r.result.Disturb
	out.What = fmt.Sprintf("%s was down, with the leading master, %d storage nodes, and %d servers of %d tablets",
		zone, count[local.Store], count[local.Server], len(tablets))
	return out.Kill(ctx, r.rig, r.killed, r.name, tablets)
}

// hiccup stops one storage node after another, until ctx ends. Each time it takes
// the one that has synced logs most often of late, since nobody misses an idle one.
func (r *run) hiccup(ctx context.Context) error {
	stores, stops := r.rig.Own.WithRole(local.Store), 0
	for next := time.Now().Add(hiccupLength); ; next = next.Add(hiccupEvery) {
		before := r.sampleAll(ctx, stores)
		_ = backoff.Sleep(ctx, time.Until(next)) // The end of ctx is seen below.
		after := r.sampleAll(ctx, stores)
		if ctx.Err() != nil {
			break
		}
		busiest, most := 0, report.Figure(0)
		for i, now := range after {
			if syncs := now.since(before[i], syncsMetric); syncs > most {
				busiest, most = i, syncs
			}
		}
		if err := disturb.Pause(ctx, r.rig, stores[busiest].Name, hiccupLength); err != nil {
			return err
		}
		stops++
	}
	r.result.Disturb.What = fmt.Sprintf("the storage node with most syncs was stopped for %v every %v, %d times", hiccupLength, hiccupEvery, stops)
	return nil
}

// stallServers stops one server after another, in random order, until ctx ends.
func (r *run) stallServers(ctx context.Context) error {
	servers, every := r.rig.Own.WithRole(local.Server), min(stallSpacing*r.stall, longestSpacing)
	order, stops := rand.New(rand.NewPCG(r.Seed, 0)).Perm(len(servers)), 0
	for start := time.Now(); ctx.Err() == nil; _ = backoff.Sleep(ctx, time.Until(start.Add(time.Duration(stops)*every))) {
		if err := disturb.Pause(ctx, r.rig, servers[order[stops%len(order)]].Name, r.stall); err != nil {
			return err
		}
		stops++
	}
	r.result.Disturb.What = fmt.Sprintf("one server after another was stopped for %v every %v, %d times", r.stall, every, stops)
	return nil
}

// moveTablets orders moves of random tablets to random servers at a steady rate, until during ends. It then waits for those under way.
func (r *run) moveTablets(ctx, during context.Context, tablets []tern.Tablet) error {
	servers, dice := r.rig.Own.WithRole(local.Server), rand.New(rand.NewPCG(r.Seed, 0))
	dice.Shuffle(len(tablets), func(i, j int) { tablets[i], tablets[j] = tablets[j], tablets[i] })
	var moving errgroup.Group
	moved := 0
	for start := time.Now(); during.Err() == nil; _ = backoff.Sleep(during, time.Until(start.Add(time.Duration(moved)*time.Second/movesPerSecond))) {
		t := &tablets[moved%len(tablets)]
		others := slices.DeleteFunc(slices.Clone(servers), func(n local.Node) bool { return n.Name == t.Server })
		to := others[dice.IntN(len(others))].Name
		t.Server, moved = to, moved+1
		moving.Go(func() error { return r.rig.Client.Move(ctx, r.name, t.Start, to) })
	}
	r.result.Disturb.What = fmt.Sprintf("%d tablets were moved, %d a second", moved, movesPerSecond)
	return moving.Wait()
}
