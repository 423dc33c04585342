package tern

import (
	"context"

	"github.com/terntables/tern/internal/rpc/access"
)

// AllTables stands in [Grants] for every table, and for the cluster itself.
const AllTables = access.All

// Grants is what a token allows:
//
//	Read    []string // These tables can be read,
//	Write   []string // these written,
//	Follow  []string // these read, and followed by a second site,
//	Admin   []string // and these read, written, followed, made, altered and dropped.
//	Monitor bool     // Metrics and the cluster's status can be seen.
//
//	Background bool // Its bearers' reads and writes yield to all others.
//
//	RowsPerSecond, BytesPerSecond int64 // Unless zero, its bearers together are slowed to these: see docs/operating/quotas.md.
//
// Conditional writes and increments need the rights both to read and to write.
type Grants = access.Grants

// Token has a token's Name, its [Grants], and when it was Created.
type Token = access.Token

// CreateToken returns the secret of a new token. The cluster keeps only its hash.
// Like the other calls about tokens, it needs admin rights on [AllTables].
func (c *Client) CreateToken(ctx context.Context, name string, grants Grants) (secret string, _ error) {
	secret, err := c.inner.CreateToken(ctx, &Token{Name: name, Grants: grants})
	return secret, classifiedWrite(err)
}

// ListTokens returns the tokens in order of name.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	tokens, err := c.inner.ListTokens(ctx)
	return tokens, classified(err)
}

// RevokeToken makes a token stop working within two seconds, on open connections too.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return classifiedWrite(c.inner.RevokeToken(ctx, name))
}
