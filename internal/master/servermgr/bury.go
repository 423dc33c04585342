package servermgr

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
)

// Census sorts the incarnations of one moment. One that joined later is in neither list.
type Census struct {
	Unsealed []ids.Incarnation // Sorted.
	Sealed   map[ids.Incarnation]bool

	registry *registry.Registry
	restored int64 // Roster.restored, before the rest was read.
}

// TakeCensus asks etcd, not the roster, which may lag.
func (r *Roster) TakeCensus(ctx context.Context) (Census, error) {
	restored := r.restored.Load()
	incarnations, err := r.Registry.Incarnations(ctx)
	c := Census{Sealed: map[ids.Incarnation]bool{}, registry: r.Registry, restored: restored}
	for _, in := range incarnations {
		if in.Fate == registry.Sealed {
			c.Sealed[in.ID] = true
		} else {
			c.Unsealed = append(c.Unsealed, in.ID)
		}
	}
	return c, err
}

// Orphan reports whether a tablet may be given to a server: rule 3 of docs/design/architecture.md.
func (c Census) Orphan(row *catalog.Row) bool {
	return c.gone(row.Owner.Incarnation) && c.gone(row.Replay.Writer)
}

// gone reports whether an incarnation is nobody, or can write no more. After a loss has been accepted, the catalog may name
// one that the masters' records never heard of. The storage nodes refuse such a one, and its log is part of that loss.
func (c Census) gone(id ids.Incarnation) bool {
	_, unsealed := slices.BinarySearch(c.Unsealed, id)
	return id == 0 || c.Sealed[id] || !unsealed && c.registry.FromEarlierGeneration(uint64(id))
}

// Evict ends a member's lease, so that it is buried.
func (r *Roster) Evict(m *Member, why string) {
	r.deaths.ordered.Store(m.Incarnation, why)
	_ = backoff.Until(m.ctx, func() error { return r.Registry.Evict(m.ctx, m.Server) }) // Success ends that context.
}

// buryTheDead seals every incarnation that has lost its lease.
func (r *Roster) buryTheDead(servers *registry.Mirror[registry.Server]) {
	var begun sync.Map
	for {
		_, changed := servers.Get()
		_ = backoff.Until(r.Ctx, func() error {
			dead, err := r.unburied()
			for _, in := range dead {
				if _, already := begun.LoadOrStore(in.ID, nil); !already {
					r.Go(func() { r.bury(in); begun.Delete(in.ID) })
				}
			}
			return err
		})
		select {
		case <-changed:
		case <-r.Ctx.Done():
			return
		}
	}
}

func (r *Roster) unburied() ([]registry.Incarnation, error) {
	// In this order, since one that joins between the two reads is not dead.
	incarnations, err := r.Registry.Incarnations(r.Ctx)
	if err != nil {
		return nil, err
	}
	servers, err := r.Registry.Servers(r.Ctx)
	if err != nil {
		return nil, err
	}
	leased := map[ids.Incarnation]bool{}
	for _, s := range servers {
		leased[s.Incarnation] = true
	}
	return slices.DeleteFunc(incarnations, func(in registry.Incarnation) bool {
		return in.Fate == registry.Sealed || leased[in.ID]
	}), nil
}

// bury marks an incarnation dead, so that it can start no new segment; fences
// its open ones and records where they end; and only then frees its tablets.
func (r *Roster) bury(in registry.Incarnation) {
	defer r.unsealed.Delete(in.ID)
	began := time.Now()
	ctx, cancel := context.WithCancel(r.Ctx)
	defer cancel()
	r.Go(func() { r.closeUnusedLogs(ctx, in) })
	noted := func(step func() error) func() error {
		return func() error {
			err := step()
			r.Note("fencing a server that has lost its lease", err)
			r.unsealed.Store(in.ID, err)
			return err
		}
	}
	err := backoff.Steps(r.Ctx,
		noted(func() error { return r.Registry.Advance(r.Ctx, in.ID, registry.Alive, registry.Dead) }),
		noted(func() error { return r.updateSegments(in) }),
		noted(func() error { return r.seal(in.ID) }),
		noted(func() error { return r.Time.PublishSilences(r.Ctx) }), // Nobody would ask after a sealed server that they lack.
		noted(func() error { return r.Registry.Advance(r.Ctx, in.ID, registry.Dead, registry.Sealed) }),
	)
	if err == nil {
		r.Log.Info("fenced a server that has lost its lease", "event", "fence", "server", in.Name, "incarnation", in.ID,
			"took", time.Since(began).Round(time.Millisecond), "why", r.deaths.fenced(in))
		r.News.Raise()
	}
}

// seal is wal.Seal. If that fails while the leader misses storage nodes, a server tries it.
func (r *Roster) seal(dead ids.Incarnation) error {
	err := wal.Seal(r.Ctx, r.Registry, r.Files, dead)
	willing := r.Willing()
	if err == nil || !r.MissesStorage.Load() || len(willing) == 0 {
		return err
	}
	m := willing[rand.IntN(len(willing))]
	ctx, cancel := r.WhileAnswering(r.Ctx, m)
	defer cancel()
	if _, second := Ask(ctx, r, m.Incarnation, control.Seal, dead); second != nil {
		return fmt.Errorf("%w; nor could %s seal it", err, m.Name)
	}
	return nil
}

// WithoutUnused leaves out the incarnations that had never claimed a tablet when it was called. Nobody need wait for those.
func (r *Roster) WithoutUnused(ctx context.Context, incarnations []ids.Incarnation) ([]ids.Incarnation, error) {
	servers, err := r.Registry.Servers(ctx)
	unused := map[ids.Incarnation]bool{}
	for _, s := range servers {
		unused[s.Incarnation] = s.Use == registry.Unused || r.AsLeader.Shuns(s)
	}
	return slices.DeleteFunc(slices.Clone(incarnations), func(id ids.Incarnation) bool { return unused[id] }), err
}

// updateSegments brings the records of a log in line with the storage nodes' files, after an accepted loss.
func (r *Roster) updateSegments(in registry.Incarnation) error {
	if !r.Registry.FromBeforeALoss(uint64(in.ID)) {
		return nil
	}
	forgotten, err := wal.ForgetDeleted(r.Ctx, r.Registry, r.Files, in.ID)
	if forgotten > 0 {
		r.Log.Warn("passed over log segments that have been deleted", "event", "recovery", "server", in.Name, "incarnation", in.ID,
			"segments", forgotten, "why", "the records that tern recover-master found were out of date")
	}
	if err != nil {
		return err
	}
	adopted, err := wal.AdoptLater(r.Ctx, r.Registry, r.Files, in.ID)
	if adopted > 0 {
		r.Log.Warn("found later log segments", "event", "recovery", "server", in.Name, "incarnation", in.ID,
			"segments", adopted, "why", "the records that tern recover-master found were out of date")
	}
	return err
}

// InDoubt returns the error that keeps a dead incarnation from being sealed, or nil.
func (r *Roster) InDoubt(id ids.Incarnation) error {
	stuck, _ := r.unsealed.Load(id)
	err, _ := stuck.(error)
	return err
}

// noteAwaitedStores names every storage node that a seal waits for. The board of troubles has only the latest seal's.
func (r *Roster) noteAwaitedStores(s *wire.Status) {
	var stores []string
	var advice string
	for _, stuck := range r.unsealed.Range {
		err, _ := stuck.(error)
		if stores = append(stores, wal.Awaited(err)...); errs.Is(err, errs.Corrupt) {
			advice = ", and then tern accept-loss on the servers that tern check names"
		}
	}
	if slices.Sort(stores); len(stores) > 0 {
		s.Need(fmt.Sprintf("recovery waits for %s: start each on its own disk. If one is gone for good, run tern forget-store on it%s",
			strings.Join(slices.Compact(stores), ", "), advice))
	}
}

// AcceptLoss closes the logs of a server that bury has failed to, which then goes on. If there are none, it gives up the holes in its sealed logs.
func (r *Roster) AcceptLoss(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	dead, err := r.unburied()
	if err != nil {
		return nil, err
	}
	dead = slices.DeleteFunc(dead, func(in registry.Incarnation) bool { return in.Name != request.Name || r.InDoubt(in.ID) == nil })
	if len(dead) == 0 {
		return nil, r.giveUpHoles(ctx, request.Name)
	}
	for _, in := range dead {
		if err := wal.SealAtALoss(ctx, r.Registry, r.Files, in.ID, r.prepareForLoss); err != nil {
			return nil, err
		}
		r.Log.Warn("gave up the end of a log", "event", "admin", "server", in.Name, "incarnation", in.ID, "why", "tern accept-loss")
	}
	return nil, nil
}
