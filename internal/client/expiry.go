package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Cutoffs returns wire.Description.Cutoffs. If a node of cluster version 3 answers, it goes by this machine's clock.
func (c *Client) Cutoffs(ctx context.Context, name string) (map[string]int64, error) {
	var d *wire.Description
	err := c.retrying(ctx, func() (err error) {
		d, err = locate.Ask(ctx, c.directory, wire.DescribeFully, &wire.TableName{Name: name, Cutoffs: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	if d.Cutoffs == nil {
		d.Cutoffs = d.Families.Cutoffs(func(age time.Duration) int64 { return time.Now().UnixMicro() - age.Microseconds() })
	}
	return d.Cutoffs, c.options.Instance.CheckTable(&d.Table)
}
