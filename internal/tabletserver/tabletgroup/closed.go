package tabletgroup

import (
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// closed reports whether a family of one table is being dropped, and takes no writes. It is nearly always nil.
// It is read after a request has come, and needs no lock: a drop may take the writes that were made before its table was closed.
type closed func(*schema.Family) bool

var errClosed = errs.New(errs.Busy, "the table or the family is about to be dropped: try again")

func (tg *Group) closedIn(table ids.Table) closed {
	if tg.Closed == nil {
		return nil
	}
	return tg.Closed(table)
}

// check refuses a valid mutation that the drop would take. Deletes lose nothing by it.
func (takes closed) check(families schema.Families, c *cell.Cell) error {
	if takes != nil && (c.Kind == cell.Put || c.Kind == cell.Add) && takes(families.Find(c.Family)) {
		return errClosed
	}
	return nil
}
