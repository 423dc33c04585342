package registry

// When etcd's leader wakes from a freeze it may end every lease, though no server has come to harm. To fence them all would
// have every log replayed at once. So a server whose lease has run out takes a new one for the same incarnation, unless that
// has been declared dead. Each of the two changes is conditional on the other not having been made.

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/kv"
)

type regainer struct {
	server   Server
	regained func()
}

// MayRegain lets the lease of a server that will never be Unused be replaced if it runs out. regained is called before it is Held again.
func (l *Lease) MayRegain(s Server, regained func()) { l.regainer.Store(&regainer{s, regained}) }

var errLeaseLost = errs.New(errs.NotFound, "the lease has run out")

// regain gives the server's key to a new lease, which it first takes if the present one has ended. It fails with errs.NotFound if it never will.
func (l *Lease) regain(ended bool) error {
	r, holder := l.registry, l.regainer.Load()
	if holder == nil {
		return errLeaseLost
	}
	l.vacant.Store(true)
	alive, err := r.whileAlive(l.ctx, holder.server.Incarnation)
	if err == nil {
		_, err = r.ClusterID(l.ctx) // Its version may have risen while the server was not counted.
	}
	if err == nil {
		err = r.refuseAmidLoss(l.ctx)
	}
	if err == nil {
		err = r.refuseAmidUpgrade(l.ctx)
	}
	// The records of another timeline may have missed the incarnation's death.
	if errs.Is(err, errs.Fenced) || errs.Is(err, errs.Precondition) || r.followed() != l.timeline {
		return errLeaseLost
	} else if err != nil {
		return err
	}
	if ended {
		id, err := r.kv.Grant(l.ctx, l.ttl)
		if err != nil {
			return err
		}
		l.id.Store(int64(id))
	}
	s := holder.server
	s.Lease, s.Regained = l.current(), true
	revision, err := r.kv.Txn(l.ctx, []kv.Unchanged{alive}, putServer(s, Used))
	if err != nil {
		return err
	} else if revision == 0 || r.followed() != l.timeline {
		return errLeaseLost
	}
	if err := r.refuseAmidLoss(l.ctx); err != nil {
		return err
	}
	holder.regained()
	l.regained = time.Now()
	l.vacant.Store(false)
	return nil
}

// refuseAmidLoss fails with errs.NotFound while the end of the catalog's log is being given up. That needs
// every server fenced, and a leader of an earlier version may take one that has no lease for fenced.
func (r *Registry) refuseAmidLoss(ctx context.Context) error {
	held, err := r.AllHeld(ctx)
	if err == nil && len(held) > 0 {
		return errLeaseLost
	}
	return err
}

// refuseAmidUpgrade fails with errs.NotFound while a node of an earlier version is known, which would apply what a gateway sent when it had no lease.
func (r *Registry) refuseAmidUpgrade(ctx context.Context) error {
	incarnations, err := r.Incarnations(ctx)
	if err != nil {
		return err
	}
	masters, err := r.Masters(ctx)
	if slices.ContainsFunc(incarnations, func(in Incarnation) bool { return in.Fate == Alive && !in.KnowsRegains }) ||
		slices.ContainsFunc(masters, func(m Leader) bool { return !m.KnowsRegains }) {
		return errLeaseLost
	}
	return err
}

// buriedAfterAll looks for some time after a lease has been regained. A leader of an earlier version declares
// an incarnation dead without seeing that it still has no lease, and an idle server would not notice the fence.
func (l *Lease) buriedAfterAll() bool {
	if l.regained.IsZero() || time.Since(l.regained) > 2*l.ttl {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.ttl/renewalsPerTTL)
	defer cancel()
	_, err := l.registry.whileAlive(ctx, l.regainer.Load().server.Incarnation)
	return errs.Is(err, errs.Fenced)
}

// DeclareDead makes an incarnation Dead, unless it holds a lease. It reports whether it is no longer Alive.
func (r *Registry) DeclareDead(ctx context.Context, id ids.Incarnation) (bool, error) {
	key := numbered(incarnationsPrefix, id)
	record, revision, err := get[Incarnation](ctx, r, key)
	if err != nil || record.Fate != Alive {
		return err == nil, err
	}
	record.Fate = Dead
	revision, err = r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}, {Key: numbered(serversPrefix, id)}}, put(key, record))
	return revision != 0, err
}

// Readers returns the servers whose leases hold. It fails with errs.Busy while another may yet regain its lease.
func (r *Registry) Readers(ctx context.Context) ([]Server, error) {
	incarnations, err := r.Incarnations(ctx) // First, since one that joins between the two reads has a lease.
	if err != nil {
		return nil, err
	}
	servers, err := r.Servers(ctx)
	if err != nil {
		return nil, err
	}
	leased := map[ids.Incarnation]bool{}
	for _, s := range servers {
		leased[s.Incarnation] = true
	}
	for _, in := range incarnations {
		if in.Fate == Alive && !leased[in.ID] {
			return nil, errs.New(errs.Busy, "%s has lost its lease, and has not been fenced yet", in.Name)
		}
	}
	return servers, nil
}
