package client

import (
	"context"

	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// CreateToken returns the secret of a new token.
func (c *Client) CreateToken(ctx context.Context, token *access.Token) (string, error) {
	reply, err := toLeader(ctx, c, wire.CreateToken, token, atMostOnce)
	if err != nil {
		return "", err
	}
	return reply.Secret, nil
}

// ListTokens returns every token.
func (c *Client) ListTokens(ctx context.Context) ([]access.Token, error) {
	tokens, err := toLeader(ctx, c, wire.ListTokens, &rpc.None{}, repeatable)
	if err != nil {
		return nil, err
	}
	return *tokens, nil
}

// RevokeToken makes a token void.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return onlyError(toLeader(ctx, c, wire.RevokeToken, &wire.TokenName{Name: name}, atMostOnce))
}
