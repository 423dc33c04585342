package client

import (
	"context"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
)

type locatingKey struct{}

// OnlyLocating returns a context under which a read looks up where its ranges begin, and returns no row.
// It is for a benchmark whose thousands of clients must first learn a million tablets each.
func OnlyLocating(ctx context.Context) context.Context {
	return context.WithValue(ctx, locatingKey{}, true)
}

func (t *Table) locate(ctx context.Context, ranges []keys.Range) error {
	return t.client.retrying(ctx, func() error {
		for _, r := range ranges {
			if _, _, err := t.find(ctx, locate.Place{Key: r.Start}); err != nil {
				return err
			}
		}
		return nil
	})
}
