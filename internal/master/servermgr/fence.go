package servermgr

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
)

// Membership sorts the incarnations of one moment. One that joined later is in neither list.
type Membership struct {
	Unsealed []ids.Incarnation // Sorted.
	Sealed   map[ids.Incarnation]bool

	registry *registry.Registry
	restored int64 // Manager.restored, before the rest was read.
}

// ReadMembership asks etcd, not the server manager, which may lag.
func (sm *Manager) ReadMembership(ctx context.Context) (Membership, error) {
	restored := sm.restored.Load()
	incarnations, err := sm.Registry.Incarnations(ctx)
	c := Membership{Sealed: map[ids.Incarnation]bool{}, registry: sm.Registry, restored: restored}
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
func (c Membership) Orphan(row *catalog.Row) bool {
	return c.gone(row.Owner.Incarnation) && c.gone(row.Replay.Writer)
}

// gone reports whether an incarnation is nobody, or can write no more. After a loss has been accepted, the catalog may name
// one that the masters' records never heard of. The storage nodes refuse such a one, and its log is part of that loss.
func (c Membership) gone(id ids.Incarnation) bool {
	_, unsealed := slices.BinarySearch(c.Unsealed, id)
	return id == 0 || id.Imported() || c.Sealed[id] || !unsealed && c.registry.FromEarlierGeneration(uint64(id))
}

// Evict ends a member's lease, so that it is fenced and its logs are sealed. It tries until ctx ends.
func (sm *Manager) Evict(ctx context.Context, m *Member, why string) {
	sm.deaths.ordered.Store(m.Incarnation, why)
	ctx, cancel := lead.Within(ctx, m.ctx) // Success ends that context.
	defer cancel()
	_ = backoff.Until(ctx, func() error { return sm.Registry.Evict(ctx, m.Server) })
}

// fenceDeadServers seals every incarnation that has lost its lease.
func (sm *Manager) fenceDeadServers(servers *registry.Mirror[registry.Server]) {
	var begun sync.Map
	again := notify.NewSignal()
	for {
		_, changed := servers.Get()
		_ = backoff.Until(sm.Ctx, func() error {
			dead, err := sm.deadUnsealed()
			for _, in := range dead {
				if _, already := begun.LoadOrStore(in.ID, nil); !already {
					sm.Go(func() {
						err := sm.fenceAndSeal(in)
						if begun.Delete(in.ID); err != nil {
							again.Raise()
						}
					})
				}
			}
			return err
		})
		select {
		case <-changed:
		case <-again:
		case <-sm.Ctx.Done():
			return
		}
	}
}

func (sm *Manager) deadUnsealed() ([]registry.Incarnation, error) {
	// In this order, since one that joins between the two reads is not dead.
	incarnations, err := sm.Registry.Incarnations(sm.Ctx)
	if err != nil {
		return nil, err
	}
	servers, err := sm.Registry.Servers(sm.Ctx)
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

// fenceAndSeal marks an incarnation dead, so that it can start no new segment; fences
// its open ones and records where they end; and only then frees its tablets.
// It gives up if the mark is gone: that went into old data of an outside etcd, and in the newest the server may have its lease.
func (sm *Manager) fenceAndSeal(in registry.Incarnation) error {
	defer sm.unsealed.Delete(in.ID)
	began, times := time.Now(), new(steps.Times)
	ctx, cancel := context.WithCancel(sm.Ctx)
	defer cancel()
	sm.Go(func() { sm.closeUnusedLogs(ctx, in) })
	noted := func(name string, step func() error) func() error {
		return func() error {
			defer times.Begin(name)()
			err := step()
			if errors.Is(err, registry.ErrAlive) {
				cancel()
			}
			sm.Note("fencing a server that has lost its lease", err)
			sm.unsealed.Store(in.ID, err)
			return err
		}
	}
	err := backoff.Steps(ctx,
		noted("etcd", func() error { return sm.Registry.Advance(sm.Ctx, in.ID, registry.Alive, registry.Dead) }),
		noted("seal", func() error { return sm.updateSegments(in) }),
		noted("seal", func() error { return sm.seal(in.ID) }),
		noted("time", func() error { return sm.Time.PublishSilences(sm.Ctx) }), // Before Sealed, since nobody looks for the silence of a sealed server.
		noted("etcd", func() error { return sm.Registry.Advance(sm.Ctx, in.ID, registry.Dead, registry.Sealed) }),
	)
	if err == nil {
		sm.Log.Info("fenced a server that has lost its lease", "event", "fence", "server", in.Name, "incarnation", in.ID,
			"took", steps.Since(began), "in", times, "why", sm.deaths.fenced(in))
		sm.Sealed.Raise()
		sm.News.Raise()
	}
	return err
}

// seal is wal.Seal. If that fails while the leader misses storage nodes, a server tries it.
func (sm *Manager) seal(dead ids.Incarnation) error {
	err := wal.Seal(sm.Ctx, sm.Registry, sm.Files, dead)
	willing := sm.Willing()
	if err == nil || !sm.MissesStorage.Load() || len(willing) == 0 {
		return err
	}
	m := willing[rand.IntN(len(willing))]
	ctx, cancel := sm.WhileAnswering(sm.Ctx, m)
	defer cancel()
	if _, second := Ask(ctx, sm, m.Incarnation, control.Seal, dead); second != nil {
		return fmt.Errorf("%w; nor could %s seal it", err, m.Name)
	}
	return nil
}

// WithoutUnused leaves out the incarnations that had never claimed a tablet when it was called. Nobody need wait for those.
func (sm *Manager) WithoutUnused(ctx context.Context, incarnations []ids.Incarnation) ([]ids.Incarnation, error) {
	servers, err := sm.Registry.Servers(ctx)
	unused := map[ids.Incarnation]bool{}
	for _, s := range servers {
		unused[s.Incarnation] = s.Use == registry.Unused || sm.AsLeader.Shuns(s)
	}
	return slices.DeleteFunc(slices.Clone(incarnations), func(id ids.Incarnation) bool { return unused[id] }), err
}

// updateSegments brings the records of a log in line with the storage nodes' files, after an accepted loss.
func (sm *Manager) updateSegments(in registry.Incarnation) error {
	if !sm.Registry.FromBeforeALoss(uint64(in.ID)) {
		return nil
	}
	forgotten, err := wal.ForgetDeleted(sm.Ctx, sm.Registry, sm.Files, in.ID)
	if forgotten > 0 {
		sm.Log.Warn("passed over log segments that have been deleted", "event", "recovery", "server", in.Name, "incarnation", in.ID,
			"segments", forgotten, "why", "the records that tern recover-master found were out of date")
	}
	if err != nil {
		return err
	}
	adopted, err := wal.AdoptLater(sm.Ctx, sm.Registry, sm.Files, in.ID)
	if adopted > 0 {
		sm.Log.Warn("found later log segments", "event", "recovery", "server", in.Name, "incarnation", in.ID,
			"segments", adopted, "why", "the records that tern recover-master found were out of date")
	}
	return err
}

// InDoubt returns the error that keeps a dead incarnation from being sealed, or nil.
func (sm *Manager) InDoubt(id ids.Incarnation) error {
	stuck, _ := sm.unsealed.Load(id)
	err, _ := stuck.(error)
	return err
}

// noteAwaitedStores names every storage node that a seal waits for. The board of troubles has only the latest seal's.
func (sm *Manager) noteAwaitedStores(s *wire.Status) {
	var stores []string
	var advice string
	for _, stuck := range sm.unsealed.Range {
		err, _ := stuck.(error)
		if stores = append(stores, wal.Awaited(err)...); errs.Is(err, errs.Corrupt) {
			advice = ", and then tern accept-loss on the servers that tern check names"
		}
	}
	if slices.Sort(stores); len(stores) > 0 {
		s.Need(fmt.Sprintf("recovery waits for %s: start each on its own disk. "+
			"If one is gone for good, run tern forget-store on it (forget-disk, if it runs on a new disk)%s",
			strings.Join(slices.Compact(stores), ", "), advice))
	}
}

// AcceptLoss closes the logs of a server whose fenceAndSeal has failed, which then goes on. If there are none, it gives up the holes in its sealed logs.
func (sm *Manager) AcceptLoss(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	dead, err := sm.deadUnsealed()
	if err != nil {
		return nil, err
	}
	dead = slices.DeleteFunc(dead, func(in registry.Incarnation) bool { return in.Name != request.Name || sm.InDoubt(in.ID) == nil })
	if len(dead) == 0 {
		return nil, sm.giveUpHoles(ctx, request.Name)
	}
	if err := sm.doubtOffsets(ctx); err != nil {
		return nil, err
	}
	for _, in := range dead {
		if err := wal.SealAtALoss(ctx, sm.Registry, sm.Files, in.ID, sm.prepareForLoss); err != nil {
			return nil, err
		}
		sm.Log.Warn("gave up the end of a log", "event", "admin", "server", in.Name, "incarnation", in.ID, "why", "tern accept-loss")
	}
	return nil, nil
}

// doubtOffsets also ends the change streams. It takes every table to be affected, since the catalog that says whose rows a log had may be what is lost.
func (sm *Manager) doubtOffsets(ctx context.Context) error {
	if err := sm.AsLeader.BreakStreams(ctx, "tern accept-loss gave up a part of a log"); err != nil {
		return err
	}
	return sm.AsLeader.DoubtOffsets(ctx, func(ids.Table) bool { return true })
}
