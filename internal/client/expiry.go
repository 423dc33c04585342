package client

import (
	"context"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Cutoffs returns wire.Description.Cutoffs.
func (c *Client) Cutoffs(ctx context.Context, name string) (map[string]int64, error) {
	var d *wire.Description
	err := c.retrying(ctx, func() (err error) {
		d, err = locate.Ask(ctx, c.directory, wire.DescribeFully, &wire.TableName{Name: name, Cutoffs: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	return d.Cutoffs, c.options.Instance.CheckTable(&d.Table)
}
