package master

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxGrants keeps a token's record small, and checking it quick.
const maxGrants = 64

func (l *leader) createToken(ctx context.Context, token *access.Token) (*wire.Secret, error) {
	if schema.CheckTableName(token.Name) != nil {
		return nil, errs.New(errs.Invalid, "bad name %.64q for a token: use what would do for a table", token.Name)
	}
	tables := slices.Concat(token.Read, token.Write, token.Admin)
	if len(tables) == 0 && !token.Monitor || len(tables) > maxGrants {
		return nil, errs.New(errs.Invalid, "a token needs 1 to %d rights, and this one has %d", maxGrants, len(tables))
	}
	for _, table := range tables {
		if err := schema.CheckTableName(table); err != nil && table != access.All {
			return nil, err
		}
	}
	if err := l.CheckLimits(token.RowsPerSecond, token.BytesPerSecond); err != nil {
		return nil, err
	}
	secret := access.NewSecret()
	token.Created = l.Time.Now().UTC().Truncate(time.Second)
	if err := l.AsLeader.AddToken(ctx, registry.Token{Token: *token, Hash: access.HashOf(secret)}); err != nil {
		return nil, err
	}
	l.Log.Info("made a token", "event", "admin", "why", askedBy(ctx), "token", token.Name, "grants", fmt.Sprintf("%+v", token.Grants))
	return &wire.Secret{Secret: secret, Limited: token.Limited()}, nil
}

func (l *leader) listTokens(ctx context.Context, _ *rpc.None) (*[]access.Token, error) {
	records, err := l.Registry.Tokens(ctx)
	tokens := make([]access.Token, len(records))
	for i := range records {
		tokens[i] = records[i].Token
	}
	return &tokens, err
}

func (l *leader) revokeToken(ctx context.Context, request *wire.TokenName) (*rpc.None, error) {
	err := l.AsLeader.RevokeToken(ctx, request.Name)
	if err == nil {
		l.Log.Info("revoked a token", "event", "admin", "why", askedBy(ctx), "token", request.Name)
	}
	return nil, err
}

func askedBy(ctx context.Context) string {
	if token := access.CallerOf(ctx).Token; token != nil {
		return "the bearer of the token " + token.Name + " asked for it"
	}
	return "someone with a node's authority asked for it"
}
