// Package faults does things to a cluster, on a seeded schedule.
//
// Each kind of fault has a lane of its own, which strikes, undoes and rests in
// turn, whatever the others are doing. That is how faults come to overlap. The seed
// decides each lane's victims and pauses; how the lanes interleave also depends on
// how fast the cluster is.
package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// Kind is a kind of fault. docs/developing/chaos.md describes each.
type Kind string

// The kinds.
const (
	Kill     Kind = "kill"
	KillAll  Kind = "kill-all"
	Pause    Kind = "pause"
	Term     Kind = "term"
	Reshape  Kind = "reshape"
	Wipe     Kind = "wipe"
	Rollback Kind = "rollback"
	Rot      Kind = "rot"
)

// Kinds lists them all.
func Kinds() []Kind { return []Kind{Kill, KillAll, Pause, Term, Reshape, Wipe, Rollback, Rot} }

const (
	// Lease is what the cluster's leases must be set to, so that a pause outlasts them.
	Lease = 3 * time.Second

	pollEvery   = 50 * time.Millisecond
	termGrace   = 10 * time.Second // Then a node is killed, as an init system would.
	reshapeWait = 3 * time.Second  // Then the next change is asked for, though this one may yet happen.
)

// Schedule is the faults of one run.
type Schedule struct {
	Seed  uint64
	Kinds []Kind
	Nodes *Nodes // It may be nil if the only kind is Reshape.
	Admin *tern.Client
	// Place picks where to reshape.
	Place func(*rand.Rand) (table string, key []byte)
	// Tell hears of each step, from many goroutines.
	Tell func(what string)

	// masters is held for reading by a fault that stops a master, and for writing by
	// one that damages a master's disk: catching up is promised only while the others run.
	masters sync.RWMutex

	replaced sync.Map // Its keys are the names of the storage nodes whose folders have been destroyed.
	// unconfirmed names the first storage node that was rolled back.
	unconfirmed atomic.Pointer[string]

	mu   sync.Mutex
	done map[string]int
}

// Run strikes until ctx ends, and returns when every fault has been undone. It counts
// them by kind. An error is a failure to do the damage, not a failure of the cluster.
func (s *Schedule) Run(ctx context.Context) (map[string]int, error) {
	s.done = map[string]int{}
	lanes, ctx := errgroup.WithContext(ctx)
	lane := func(stream uint64, least, most time.Duration, strike func(context.Context, *rand.Rand) error) {
		r := rand.New(rand.NewPCG(s.Seed, ^stream))
		lanes.Go(func() (err error) {
			for err == nil && sleep(ctx, between(r, least, most)) {
				err = strike(ctx, r)
			}
			return err
		})
	}
	var onDisk []Kind
	for i, kind := range Kinds() {
		if !slices.Contains(s.Kinds, kind) {
			continue
		}
		switch stream := uint64(2 * i); kind {
		case Kill:
			lane(stream, time.Second/2, 4*time.Second, s.kill)
		case KillAll:
			lane(stream, 6*time.Second, 14*time.Second, s.killAll)
		case Pause:
			lane(stream, time.Second, 5*time.Second, s.pause)
		case Term:
			lane(stream, 2*time.Second, 6*time.Second, s.term)
		case Reshape:
			lane(stream, 0, time.Second/3, s.reshape)
			lane(stream+1, 0, time.Second/3, s.reshape)
		default:
			onDisk = append(onDisk, kind)
		}
	}
	if onDisk != nil { // These share a lane, so that one disk is damaged at a time.
		lane(1, time.Second, 4*time.Second, func(ctx context.Context, r *rand.Rand) error { return s.damage(ctx, r, onDisk[r.IntN(len(onDisk))]) })
	}
	<-ctx.Done()
	err := lanes.Wait()
	if s.Nodes != nil {
		s.Nodes.revive()
	}
	return s.done, err
}

func (s *Schedule) count(kind Kind, what string) {
	s.Tell(string(kind) + " " + what)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.done[string(kind)]++
}

// victim picks a node: half the time a server. The caller must call done when it runs again.
func (s *Schedule) victim(r *rand.Rand) (node local.Node, done func()) {
	roles := []local.Role{local.Server, local.Server, local.Server, local.Store, local.Store, local.Master}
	node = oneOf(r, s.Nodes.withRole(oneOf(r, roles)))
	if node.Role != local.Master {
		return node, func() {}
	}
	s.masters.RLock()
	return node, s.masters.RUnlock
}

func (s *Schedule) restart(node local.Node) {
	s.Tell("release " + node.Name)
	s.Nodes.release(node)
}

func (s *Schedule) kill(ctx context.Context, r *rand.Rand) error {
	node, done := s.victim(r)
	defer done()
	s.count(Kill, node.Name)
	s.Nodes.hold(syscall.SIGKILL, node)
	sleep(ctx, between(r, 0, 2*time.Second))
	s.restart(node)
	return nil
}

func (s *Schedule) killAll(ctx context.Context, r *rand.Rand) error {
	s.masters.RLock()
	defer s.masters.RUnlock()
	s.count(KillAll, "nodes")
	s.Nodes.hold(syscall.SIGKILL, s.Nodes.all...)
	for _, i := range r.Perm(len(s.Nodes.all)) {
		sleep(ctx, between(r, 0, time.Second/5))
		s.restart(s.Nodes.all[i])
	}
	return nil
}

func (s *Schedule) pause(ctx context.Context, r *rand.Rand) error {
	node, done := s.victim(r)
	defer done()
	length := between(r, Lease+time.Second, Lease+4*time.Second)
	if s.Nodes.signal(node, syscall.SIGSTOP) {
		s.count(Pause, node.Name)
		sleep(ctx, length)
		s.Tell("wake " + node.Name)
		s.Nodes.signal(node, syscall.SIGCONT)
	}
	return nil
}

func (s *Schedule) term(ctx context.Context, r *rand.Rand) error {
	node, done := s.victim(r)
	defer done()
	s.count(Term, node.Name)
	s.Nodes.hold(syscall.SIGTERM, node)
	for deadline := time.Now().Add(termGrace); s.Nodes.signal(node, 0) && time.Now().Before(deadline); {
		time.Sleep(pollEvery)
	}
	if s.Nodes.signal(node, syscall.SIGKILL) {
		s.Tell(fmt.Sprintf("kill %s, still there %v after SIGTERM", node.Name, termGrace))
	}
	sleep(ctx, between(r, 0, time.Second))
	s.restart(node)
	return nil
}

// reshape asks for one change to a table. Among other faults it may well fail, and then is not counted.
func (s *Schedule) reshape(ctx context.Context, r *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, reshapeWait)
	defer cancel()
	table, key := s.Place(r)
	verb, choice := oneOf(r, []string{"split", "split", "move", "move", "merge", "merge", "flush", "compact"}), int(r.Int32())
	what := fmt.Sprintf("%s %s at %s", verb, table, key)
	var err error
	switch verb {
	case "split":
		err = s.Admin.Split(ctx, table, key)
	case "merge":
		err = s.Admin.Merge(ctx, table, key)
	case "flush":
		err = s.Admin.Flush(ctx, table)
	case "compact":
		err = s.Admin.Compact(ctx, table)
	case "move":
		var status *tern.Status
		if status, err = s.Admin.Status(ctx); err != nil || len(status.Servers) == 0 {
			return nil
		}
		to := status.Servers[choice%len(status.Servers)].Name
		what, err = what+" to "+to, s.Admin.Move(ctx, table, key, to)
	}
	if err != nil {
		s.Tell(fmt.Sprintf("could not %s: %v", what, err))
	} else {
		s.count(Reshape, what)
	}
	return nil
}

func oneOf[T any](r *rand.Rand, list []T) T { return list[r.IntN(len(list))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)))
}

// sleep reports whether ctx is still live afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
