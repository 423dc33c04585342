package filegc

import (
	"context"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/schema"
)

// Needed calls file and log with all that the rows of tables and backups name, some more than once. Unless it fails, a file or a
// log that some row named before the call, and that is left out, will never be named again.
func (c *Collector) Needed(ctx context.Context, file func(ids.File), log func(ids.Incarnation)) error {
	membership, err := c.serverMgr.ReadMembership(ctx)
	if err != nil {
		return err
	}
	needed, err := c.survey(ctx, membership, none, func(_ *schema.Table, c *tablet.Contents) {
		for f := range c.Files() {
			file(f)
		}
	})
	if err != nil {
		return err
	}
	if err := c.secureRows(ctx, needed); err != nil {
		return err
	}
	for writer := range needed.named {
		log(writer)
	}
	return c.serverMgr.RowsStand(membership)
}
