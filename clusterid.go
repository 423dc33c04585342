package tern

import "context"

// ClusterID returns the random name that the cluster got when it was founded. Any token may ask for it.
func (c *Client) ClusterID(ctx context.Context) (string, error) {
	id, err := c.inner.ClusterID(ctx)
	return id, classified(err)
}
