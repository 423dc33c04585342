package client

import (
	"context"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
)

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
