package tabletgroup

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// closed says why a family of one table takes no writes: it is being dropped, or the table is full. It is nearly always nil.
// It is read after a request has come, and needs no lock: a drop may take the writes that were made before its table was closed.
type closed func(*schema.Family) error

func (tg *Group) closedIn(table ids.Table) closed {
	if tg.Closed == nil {
		return nil
	}
	return tg.Closed(table)
}

// check refuses a valid mutation that adds to a closed family. Deletes lose nothing by a drop, and make room.
func (why closed) check(families schema.Families, c *cell.Cell) error {
	if why != nil && (c.Kind == cell.Put || c.Kind == cell.Add) {
		return why(families.Find(c.Family))
	}
	return nil
}
