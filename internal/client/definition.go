package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// ownNodeTimeout is as long as any node gets for a question.
const ownNodeTimeout = 2 * time.Second

// CheckDefinition returns what check has against a table's definition. It tries the copy of the node that it was given first,
// so that a sound request needs no master. That is a gateway's own server: any other may have been cut off, and replaced.
// An objection rests on the definition that is in force.
func (c *Client) CheckDefinition(ctx context.Context, name string, check func(*schema.Table) error) error {
	asking, cancel := context.WithTimeout(ctx, ownNodeTimeout)
	table, err := wire.Describe.Call(asking, c.pool, c.directory.Seeds()[0], &wire.TableName{Name: name, Lately: true})
	if cancel(); err == nil && c.options.Instance.CheckTable(table) == nil && check(table) == nil {
		return nil
	} else if errs.KindOf(err).Final() {
		return err
	}
	if table, err = c.Describe(ctx, name); err != nil {
		return err
	}
	return check(table)
}

// CheckFamilies fails if a table lacks one of them. A filter would just leave out the cells that a misspelt one was meant for.
func (c *Client) CheckFamilies(ctx context.Context, name string, families ...string) error {
	if len(families) == 0 {
		return nil
	}
	return c.CheckDefinition(ctx, name, func(table *schema.Table) error {
		for _, family := range families {
			if table.Families.Find([]byte(family)) == nil {
				return errs.New(errs.Invalid, "the table has no family %.64q: write a column as FAMILY:QUALIFIER", family)
			}
		}
		return nil
	})
}
