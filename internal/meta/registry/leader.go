package registry

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Leader is the master in charge.
type Leader struct {
	Name    string
	Addr    string
	Lease   kv.Lease
	Version Version       `json:",omitzero"`
	TTL     time.Duration `json:",omitzero"` // Of the lease.
	// NotesDamaged is as in Condition. Only the records from Masters have it.
	NotesDamaged bool `json:",omitzero"`
}

// Term is one master's time in charge. Its writes succeed only while it lasts.
type Term struct {
	*Registry
	lasts kv.Unchanged
	lease kv.Lease
	sizes tableSizes

	receipts receiptKeys
}

// Campaign waits until no other master leads, and begins a term that lasts as
// long as the lease. After an error, release the lease: it may hold the post.
func (r *Registry) Campaign(ctx context.Context, lease *Lease, name, addr string) (*Term, error) {
	return r.CampaignLate(ctx, lease, name, addr, 0)
}

// CampaignLate is Campaign for a master that leaves each vacancy to the others for a while.
func (r *Registry) CampaignLate(ctx context.Context, lease *Lease, name, addr string, wait time.Duration) (*Term, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaders, err := r.MirrorLeader(ctx)
	if err != nil {
		return nil, err
	}
	self := Leader{Name: name, Addr: addr, Lease: lease.id, TTL: lease.ttl, Version: Latest}
	if _, err := r.kv.Txn(ctx, nil, lease.put(keyspace.MastersPrefix+name, self)); err != nil {
		return nil, err
	}
	claim := lease.put(keyspace.LeaderKey, self)
	for {
		current, changed := leaders.Get()
		if len(current) == 0 {
			if wait > 0 && backoff.Sleep(ctx, wait) != nil {
				return nil, ctx.Err()
			}
			revision, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: keyspace.LeaderKey}}, claim)
			if err != nil {
				return nil, err
			}
			if revision != 0 {
				return &Term{Registry: r, lasts: kv.Unchanged{Key: keyspace.LeaderKey, Revision: revision}, lease: lease.id}, nil
			}
		} else if current[0].Addr == addr {
			// That was this master before it restarted.
			if err := r.kv.Revoke(ctx, current[0].Lease); err != nil {
				return nil, err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Depose ends a leader's lease early.
func (r *Registry) Depose(ctx context.Context, l Leader) error { return r.kv.Revoke(ctx, l.Lease) }

// Masters returns, in order of name, those that lead or are waiting to.
func (r *Registry) Masters(ctx context.Context) ([]Leader, error) {
	return list[Leader](ctx, r, keyspace.MastersPrefix)
}

// SetNotesDamaged brings a running master's record up to date.
func (r *Registry) SetNotesDamaged(ctx context.Context, master string, damaged bool) error {
	key := keyspace.MastersPrefix + master
	self, revision, err := get[Leader](ctx, r, key)
	if err != nil || revision == 0 || self.NotesDamaged == damaged {
		return err
	}
	self.NotesDamaged = damaged
	op := put(key, self)
	op.Lease = self.Lease
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, op)
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "the record of master %q has changed meanwhile", master)
	}
	return err
}

// MirrorMasters follows Masters.
func (r *Registry) MirrorMasters(ctx context.Context) (*Mirror[Leader], error) {
	return mirror[Leader](ctx, r, keyspace.MastersPrefix)
}

// MirrorLeader follows the leader: there is one or none.
func (r *Registry) MirrorLeader(ctx context.Context) (*Mirror[Leader], error) {
	return mirrorKey[Leader](ctx, r, keyspace.LeaderKey)
}

// Confirm fails with errs.Precondition if the term had ended when it was called.
func (t *Term) Confirm(ctx context.Context) error {
	e, err := t.kv.Get(ctx, t.lasts.Key)
	if err == nil && e.Revision != t.lasts.Revision {
		err = errs.New(errs.Precondition, "this master no longer leads")
	}
	return err
}

// commit fails with errs.Precondition if the term or a condition no longer holds.
func (t *Term) commit(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) error {
	_, err := t.commitAt(ctx, conditions, ops...)
	return err
}

// commitAt is commit, and returns the revision that it made.
func (t *Term) commitAt(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	revision, err := t.txnWithReceipt(ctx, append([]kv.Unchanged{t.lasts}, conditions...), ops)
	if err == nil && revision == 0 {
		err = errs.New(errs.Precondition, "this master no longer leads, or the record was changed meanwhile")
	}
	return revision, err
}

// Settings returns the cluster's settings.
func (r *Registry) Settings(ctx context.Context) (wire.Settings, error) {
	settings, _, err := r.settings(ctx)
	return settings, err
}

func (r *Registry) settings(ctx context.Context) (wire.Settings, kv.Revision, error) {
	settings, revision, err := get[wire.Settings](ctx, r, keyspace.SettingsKey)
	if revision == 0 {
		settings = wire.DefaultSettings()
	}
	return settings, revision, err
}

// PutSettings replaces them.
func (t *Term) PutSettings(ctx context.Context, settings wire.Settings) error {
	_, err := t.UpdateSettings(ctx, func(wire.Settings) wire.Settings { return settings })
	return err
}

// UpdateSettings returns them as they are afterwards. If it lands late, it does not undo a change made since.
func (t *Term) UpdateSettings(ctx context.Context, change func(wire.Settings) wire.Settings) (wire.Settings, error) {
	settings, revision, err := t.settings(ctx)
	if err != nil {
		return settings, err
	}
	settings = change(settings)
	return settings, t.commit(ctx, []kv.Unchanged{{Key: keyspace.SettingsKey, Revision: revision}}, put(keyspace.SettingsKey, settings))
}

// MirrorDraining follows the names, in order, of the nodes that are to be emptied.
func (r *Registry) MirrorDraining(ctx context.Context) (*Mirror[string], error) {
	return mirror[string](ctx, r, keyspace.DrainingPrefix)
}

// SetDraining adds a name to those, or takes it away.
func (t *Term) SetDraining(ctx context.Context, name string, draining bool) error {
	if !draining {
		return t.commit(ctx, nil, kv.Op{Key: keyspace.DrainingPrefix + name})
	}
	return t.commit(ctx, nil, put(keyspace.DrainingPrefix+name, name))
}
