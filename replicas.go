package tern

import (
	"context"
	"log/slog"

	"github.com/terntables/tern/internal/client/replica"
	"github.com/terntables/tern/internal/rpc/wire"
)

type (
	// Promotion says what a table had when it was promoted: all that its source had, if it is Lossless, and otherwise all until CompleteUntil.
	Promotion = wire.Promotion
	// ReplicaStatus is the Table, Source and lag of one that follows another, and whether it is still Seeding.
	ReplicaStatus = wire.ReplicaStatus
)

// Follow keeps a table of this cluster up to date from the table of that name in another, which must have a change stream.
// It makes the table if need be, and copies the source's rows. From then on the table serves reads, and refuses all other writers.
//
// It waits out every fault, and logs them. It returns nil once the table has been promoted, and an error if ctx ends or a person must act.
// Called again, anywhere, it goes on. While one follower is at work, any other stands by.
func (c *Client) Follow(ctx context.Context, table string, source *Client, log *slog.Logger) error {
	if log == nil {
		log = slog.Default()
	}
	return classified(replica.Follow(ctx, replica.Config{Table: table, Source: source.inner, Target: c.inner, Log: log}))
}

// Promote fences a table's follower, and lets writers in. It needs nothing of the source, and the writes that have not arrived are lost.
// A repeat changes nothing, and returns the same.
func (c *Client) Promote(ctx context.Context, table string) (*Promotion, error) {
	promotion, err := replica.Promote(ctx, c.inner, table)
	return promotion, classifiedWrite(err)
}

// FailOver is [Client.Promote] that loses nothing. It first makes the source's table read-only, and waits until the follower has caught up.
// If it fails with [ErrUnknown] the source may be read-only, and it can be repeated.
func (c *Client) FailOver(ctx context.Context, table string, source *Client) (*Promotion, error) {
	promotion, err := replica.FailOver(ctx, source.inner, c.inner, table)
	return promotion, classified(err)
}

// SetReadOnly changes [Schema.ReadOnly].
func SetReadOnly(on bool) Change { return func(a *alteration) { a.request.ReadOnly = &on } }
