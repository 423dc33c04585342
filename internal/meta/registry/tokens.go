package registry

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// MaxTokens is low enough for every node to hold them all.
	MaxTokens = 1024
)

// Token is the record of a token.
type Token struct {
	access.Token
	Hash access.Hash
}

// Tokens returns them in order of name.
func (r *Registry) Tokens(ctx context.Context) ([]Token, error) {
	return list[Token](ctx, r, keyspace.TokensPrefix)
}

// CheckTokensRestored fails with ErrRestoring while a founding has yet to add the tokens of its off-site copy.
func (r *Registry) CheckTokensRestored(ctx context.Context) error {
	founding, err := r.Source(ctx, ids.FirstOffsite)
	if errs.Is(err, errs.NotFound) {
		return nil
	} else if err == nil && founding.Origin != nil && !founding.Origin.Configured {
		return ErrRestoring
	}
	return err
}

// TokensChanged returns when a token was last made or revoked, or zero.
func (r *Registry) TokensChanged(ctx context.Context) (kv.Revision, error) {
	e, err := r.kv.Get(ctx, keyspace.TokensChangedKey)
	return e.Revision, err
}

// AddToken records a token whose name no other has.
func (t *Term) AddToken(ctx context.Context, token Token) error {
	return t.changeTokens(ctx, put(keyspace.TokensPrefix+token.Name, token), token.Name, func(found *Token, count int) error {
		if found != nil {
			return errs.New(errs.Exists, "there is a token %q already: choose another name, or revoke that one", token.Name)
		} else if count >= MaxTokens {
			return errs.New(errs.Precondition, "the cluster has %d tokens, the most that it can: revoke some", count)
		}
		return nil
	})
}

// RevokeToken forgets a token, and returns its hash.
func (t *Term) RevokeToken(ctx context.Context, name string) (hash access.Hash, _ error) {
	err := t.changeTokens(ctx, kv.Op{Key: keyspace.TokensPrefix + name}, name, func(found *Token, _ int) error {
		if found == nil {
			return errs.New(errs.NotFound, "there is no token %.128q: see 'tern token list'", name)
		}
		hash = found.Hash
		return nil
	})
	return hash, err
}

// changeTokens makes a change if check, which is given the token of that
// name or nil, and how many there are in all, has nothing against it.
func (t *Term) changeTokens(ctx context.Context, op kv.Op, name string, check func(found *Token, count int) error) error {
	changed, err := t.TokensChanged(ctx)
	var all []Token
	if err == nil {
		all, err = t.Tokens(ctx)
	}
	if err != nil {
		return errs.New(errs.Busy, "cannot read the tokens: %w", err)
	}
	var found *Token
	if i := slices.IndexFunc(all, func(t Token) bool { return t.Name == name }); i >= 0 {
		found = &all[i]
	}
	if err := check(found, len(all)); err != nil {
		return err
	}
	err = t.commit(ctx, []kv.Unchanged{{Key: keyspace.TokensChangedKey, Revision: changed}}, op, put(keyspace.TokensChangedKey, struct{}{}))
	if errs.Is(err, errs.Precondition) {
		return errs.New(errs.Busy, "%w", err)
	}
	return err
}
