// Package authz lets through the calls that their callers have the rights for.
//
// It judges from memory. Every node holds the hashes of all tokens and asks etcd
// once a second whether they have changed, so a good token is never kept waiting,
// even while no master runs, and the leading master also tells them of each revocation.
package authz

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// refreshEvery is how long a revoked token may go on working. A watch would be
	// quicker as a rule, but can fall behind by any amount and not tell.
	refreshEvery = time.Second
	// refreshGap bounds how often bad tokens can make a node ask etcd.
	refreshGap = 20 * time.Millisecond
	// maxDoubts bounds the callers who wait for that.
	maxDoubts = 256
)

// Keyring is a node's copy of the tokens, and of the names of the tables. The zero
// value knows nodes by their certificates, and has clients wait.
type Keyring struct {
	registry    atomic.Pointer[registry.Registry]
	tokens      atomic.Pointer[tokens]
	names       atomic.Pointer[map[ids.Table]string]
	revoked     sync.Map // Has each access.Hash that Revoke was given.
	refreshing  singleflight.Group
	doubts      atomic.Int32
	whyStarting atomic.Pointer[func() string]
}

// tokens is never modified.
type tokens struct {
	changed kv.Revision // They are no older than this.
	byHash  map[access.Hash]*access.Token
}

// ExplainStart has the holders of tokens told why the node cannot check them yet. Strangers hear that too.
func (k *Keyring) ExplainStart(why func() string) { k.whyStarting.Store(&why) }

// FollowTokens keeps the tokens up to date until ctx ends.
func (k *Keyring) FollowTokens(ctx context.Context, reg *registry.Registry) {
	k.registry.Store(reg)
	for ended := false; !ended; ended = backoff.Sleep(ctx, refreshEvery) != nil {
		_ = k.refresh(ctx) // Until etcd answers, the last copy stands.
	}
}

// FollowTables does the same for the names, which data calls give by ID. An ID's
// name never changes, so a copy that lags can only lack some.
func (k *Keyring) FollowTables(ctx context.Context, reg *registry.Registry) {
	var mirror *registry.Mirror[registry.Table]
	if backoff.Until(ctx, func() (err error) { mirror, err = reg.MirrorTables(ctx); return err }) != nil {
		return
	}
	for ctx.Err() == nil {
		tables, stale := mirror.Get()
		names := make(map[ids.Table]string, len(tables))
		for i := range tables {
			names[tables[i].ID] = tables[i].Name
		}
		k.names.Store(&names)
		select {
		case <-stale:
		case <-ctx.Done():
		}
	}
}

func (k *Keyring) refresh(ctx context.Context) error { return k.ask(ctx, "tokens", k.load) }

// ask shares one question to etcd among all who ask it at once.
func (k *Keyring) ask(ctx context.Context, name string, question func(context.Context, *registry.Registry) error) error {
	select {
	case result := <-k.refreshing.DoChan(name, func() (any, error) {
		defer time.Sleep(refreshGap)
		if reg := k.registry.Load(); reg != nil {
			return nil, question(context.WithoutCancel(ctx), reg)
		}
		if why := k.whyStarting.Load(); why != nil {
			return nil, errs.New(errs.Busy, "%s", (*why)())
		}
		return nil, errs.New(errs.Busy, "it is starting")
	}):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckFresh fails unless the copy of the tokens can be brought up to date. The leader may not
// know of a node that has lost etcd, so no copy is recent enough to be trusted without that.
func (k *Keyring) CheckFresh(ctx context.Context) error {
	for range 2 { // The first may have begun before the call.
		if k.refresh(ctx) != nil {
			return errs.New(errs.Busy, "this node cannot tell whether the token has been revoked, since etcd does not answer: use a machine's certificate")
		}
	}
	return nil
}

func (k *Keyring) load(ctx context.Context, reg *registry.Registry) error {
	changed, err := reg.TokensChanged(ctx)
	if old := k.tokens.Load(); err != nil || old != nil && old.changed == changed {
		return err
	}
	records, err := reg.Tokens(ctx)
	if err != nil {
		return err
	}
	fresh := &tokens{changed, make(map[access.Hash]*access.Token, len(records))}
	for i := range records {
		records[i].Token.Hash = records[i].Hash
		fresh.byHash[records[i].Hash] = &records[i].Token
	}
	k.tokens.Store(fresh)
	return nil
}

// Revoke implements control.Keyring.
func (k *Keyring) Revoke(hash access.Hash) { k.revoked.Store(hash, nil) }

// CatchUp implements control.Keyring.
func (k *Keyring) CatchUp(ctx context.Context) error {
	_ = k.refresh(ctx) // It may have begun before the call.
	return k.refresh(ctx)
}

func (k *Keyring) find(hash access.Hash) *access.Token {
	if _, revoked := k.revoked.Load(hash); revoked {
		return nil
	}
	if all := k.tokens.Load(); all != nil {
		return all.byHash[hash]
	}
	return nil
}

// Holds reports whether a token is good, as far as is known without asking.
func (k *Keyring) Holds(hash access.Hash) bool { return k.find(hash) != nil }

var (
	errNoToken  = errs.New(errs.Unauthenticated, "no token was given: ask the cluster's admin for one ('tern token create')")
	errBadToken = errs.New(errs.Unauthenticated, "the token is not one of this cluster's, or has been revoked")
)

// Identify says who is at the other end of a connection. Whoever shows a token is
// judged by that alone. The state may be nil if certificates do not count.
func (k *Keyring) Identify(ctx context.Context, state *tls.ConnectionState, secret string) (access.Caller, error) {
	nobody := access.Caller{Token: new(access.Token)}
	if secret == "" {
		if state == nil || len(state.VerifiedChains) == 0 {
			return nobody, errNoToken
		}
		return access.Caller{}, nil
	}
	token, err := k.search(ctx, access.HashOf(secret))
	if err != nil {
		return nobody, err
	}
	return access.Caller{Token: token}, nil
}

// search is find, but allows for a token that has only just been made, or that a founding has yet to restore.
func (k *Keyring) search(ctx context.Context, hash access.Hash) (*access.Token, error) {
	if token := k.find(hash); token != nil {
		return token, nil
	}
	defer k.doubts.Add(-1)
	if k.doubts.Add(1) > maxDoubts {
		return nil, errs.New(errs.Busy, "this node does not know the token, and has too many others to ask about: try again")
	}
	// This is asked first, since the restore may end at any time.
	incomplete := k.ask(ctx, "founding", func(ctx context.Context, reg *registry.Registry) error { return reg.CheckTokensRestored(ctx) })
	for range 2 { // The first may have begun before the token was made.
		if err := k.refresh(ctx); err != nil {
			return nil, errs.New(errs.Busy, "this node does not know the token, and cannot ask the masters (%w): "+
				"for details, ask a master with --certs, on one of the machines", err)
		} else if token := k.find(hash); token != nil {
			return token, nil
		}
	}
	if incomplete != nil {
		return nil, errs.New(errs.Busy, "this node does not know the token yet: %w", incomplete)
	}
	return nil, errBadToken
}
