package tern

import "context"

// ExpiredBefore returns, for each family of a table, the timestamp before which even the newest cell of a column has expired.
// No clock can tell that, since expiry lags after an outage. A family in which no such cell expires has math.MinInt64.
func (c *Client) ExpiredBefore(ctx context.Context, table string) (map[string]Timestamp, error) {
	cutoffs, err := c.inner.Cutoffs(ctx, table)
	if err != nil {
		return nil, classified(err)
	}
	before := make(map[string]Timestamp, len(cutoffs))
	for family, cutoff := range cutoffs {
		before[family] = Timestamp(cutoff)
	}
	return before, nil
}
