package etcd

import "context"

const SlowAfter = slowAfter

func (c *Client) RollCall(ctx context.Context, given, voters []string) []string {
	return c.rollCall(ctx, given, voters)
}
