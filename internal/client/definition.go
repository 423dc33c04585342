package client

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// CheckDefinition returns what check has against a table's definition. It tries a node's copy first, so that a sound
// request needs no master. An objection rests on the definition that is in force.
func (c *Client) CheckDefinition(ctx context.Context, name string, check func(*schema.Table) error) error {
	table, err := c.describe(ctx, &wire.TableName{Name: name, Lately: true})
	if err != nil || check(table) == nil {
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
