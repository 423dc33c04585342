package client

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
)

// ClusterID waits until a node says which cluster it is of.
func (c *Client) ClusterID(ctx context.Context) (id string, _ error) {
	err := c.retrying(ctx, func() error {
		directory, err := c.directory.Refresh(ctx)
		if err != nil {
			return err
		}
		if id = directory.Cluster; id == "" {
			return errs.New(errs.Unreachable, "no node says yet which cluster it is of")
		}
		return nil
	})
	return id, err
}
