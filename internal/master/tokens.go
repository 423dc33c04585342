package master

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/wal"
)

// maxGrants keeps a token's record small, and checking it quick.
const maxGrants = 64

// tellTimeout is how long a node may take to hear of a revocation, before the leader looks whether it still serves.
const tellTimeout = 2 * time.Second

func (l *leader) createToken(ctx context.Context, token *access.Token) (*wire.Secret, error) {
	if schema.CheckTableName(token.Name) != nil {
		return nil, errs.New(errs.Invalid, "bad name %.64q for a token: use what would do for a table", token.Name)
	}
	tables := slices.Concat(token.Read, token.Write, token.Follow, token.Admin)
	if len(tables) == 0 && !token.Monitor || len(tables) > maxGrants {
		return nil, errs.New(errs.Invalid, "a token needs 1 to %d rights, and this one has %d", maxGrants, len(tables))
	}
	for _, table := range tables {
		if err := schema.CheckTableName(table); err != nil && table != access.All {
			return nil, err
		}
	}
	if err := lead.CheckLimits(token.RowsPerSecond, token.BytesPerSecond); err != nil {
		return nil, err
	}
	secret := access.NewSecret()
	token.Created = l.Time.Now().UTC().Truncate(time.Second)
	if err := l.AsLeader.AddToken(ctx, registry.Token{Token: *token, Hash: access.HashOf(secret)}); err != nil {
		return nil, err
	}
	l.Log.Info("made a token", "event", "admin", "why", askedBy(ctx), "token", token.Name, "grants", fmt.Sprintf("%+v", token.Grants))
	return &wire.Secret{Secret: secret}, nil
}

func (l *leader) listTokens(ctx context.Context, _ *rpc.None) (*[]access.Token, error) {
	records, err := l.Registry.Tokens(ctx)
	tokens := make([]access.Token, len(records))
	for i := range records {
		tokens[i] = records[i].Token
	}
	return &tokens, err
}

// revokeToken returns once no server or master that serves takes the token. Other nodes ask etcd before they show it a page.
func (l *leader) revokeToken(ctx context.Context, request *wire.TokenName) (*rpc.None, error) {
	hash, err := l.AsLeader.RevokeToken(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	l.Log.Info("revoked a token", "event", "admin", "why", askedBy(ctx), "token", request.Name)
	if l.master.Keyring == nil {
		return nil, nil
	}
	if caller := access.CallerOf(ctx).Token; caller != nil && caller.Name == request.Name { // To refuse it here would end this very call.
		context.AfterFunc(ctx, func() { l.master.Keyring.Revoke(hash) })
	} else {
		l.master.Keyring.Revoke(hash)
	}
	spread := make(chan error, 1)
	go func() { spread <- l.spreadRevocation(l.Ctx, hash) }() // It goes on if the caller gives up, since a second call finds no token.
	select {
	case err = <-spread:
	case <-ctx.Done():
		err = errs.New(errs.Busy, "the token is revoked, but a node has yet to hear of that, or to be fenced")
	}
	return nil, lead.Halfway(err)
}

// spreadRevocation returns once each server has heard of it or is fenced, and each other master has heard or has lost its lease.
// A server that joins later reads the tokens first.
func (l *leader) spreadRevocation(ctx context.Context, hash access.Hash) error {
	var heard sync.Map // By storage node, incarnation, or by a master's name.
	tell := func(node any, call func(context.Context) (*rpc.None, error)) error {
		if _, ok := heard.Load(node); ok {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, tellTimeout)
		defer cancel()
		if _, err := call(ctx); err != nil {
			return err
		}
		heard.Store(node, nil)
		return nil
	}
	// Storage nodes ask etcd before they show a token anything that matters, so one that does not answer is not asked again.
	var stores sync.WaitGroup
	defer stores.Wait()
	stores.Go(func() {
		parallel.Each(lead.CallsAtOnce, l.Files.View().Nodes, func(_ int, n *files.Node) {
			_ = tell(n, func(ctx context.Context) (*rpc.None, error) {
				return control.Revoke.Call(ctx, l.Pool, n.Addr, &control.For[access.Hash]{Request: hash})
			})
		})
	})
	return backoff.Until(ctx, func() error {
		servers, err := l.Registry.Incarnations(ctx)
		if err != nil {
			return err
		}
		masters, err := l.Registry.Masters(ctx)
		if err != nil {
			return err
		}
		untold := parallel.Map(len(servers), servers, func(in registry.Incarnation) error {
			if in.Fate == registry.Sealed || wal.OnlyInDoubt(l.serverMgr.InDoubt(in.ID)) {
				return nil
			}
			return tell(in.ID, func(ctx context.Context) (*rpc.None, error) {
				return servermgr.Ask(ctx, l.serverMgr, in.ID, control.Revoke, hash)
			})
		})
		for _, m := range masters {
			if m.Name != l.master.Name {
				untold = append(untold, tell(m.Name, func(ctx context.Context) (*rpc.None, error) {
					return control.Revoke.Call(ctx, l.Pool, m.Addr, &control.For[access.Hash]{Request: hash})
				}))
			}
		}
		return errors.Join(untold...)
	})
}

func askedBy(ctx context.Context) string {
	if token := access.CallerOf(ctx).Token; token != nil {
		return "the bearer of the token " + token.Name + " asked for it"
	}
	return "someone with a node's authority asked for it"
}
