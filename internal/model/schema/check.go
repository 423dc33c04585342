package schema

import (
	"fmt"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/cell"
)

// CheckRowKey says what is wrong with a row key, if anything.
func CheckRowKey(row []byte) error {
	if len(row) == 0 {
		return errs.New(errs.Invalid, "the row key is empty: a key has 1 to %d bytes", cell.MaxRowKeyBytes)
	}
	if len(row) > cell.MaxRowKeyBytes {
		return errs.New(errs.Invalid, "the row key has %d bytes: shorten it to %d or fewer", len(row), cell.MaxRowKeyBytes)
	}
	return nil
}

// Check says what is wrong with a mutation, if anything, its row key aside.
func (fs Families) Check(c *cell.Cell) error {
	f := fs.Find(c.Family)
	if c.Kind != cell.DeleteRow && f == nil {
		return errs.New(errs.NotFound, "the table has no family %.64q: create it, or use one of %s", c.Family, fs.few())
	}
	if len(c.Qualifier) > cell.MaxQualifierBytes {
		return errs.New(errs.Invalid, "the qualifier has %d bytes: shorten it to %d or fewer",
			len(c.Qualifier), cell.MaxQualifierBytes)
	}
	switch c.Kind {
	case cell.Put:
		if f.Aggregate != Plain {
			return errs.New(errs.Invalid, "family %q keeps a %v: add to its cells, or delete them, but do not set them", f.Name, f.Aggregate)
		}
		if len(c.Value) > cell.MaxValueBytes {
			return errs.New(errs.Invalid, "the value has %d bytes: cut it into cells of %d or fewer",
				len(c.Value), cell.MaxValueBytes)
		}
		if c.Timestamp < cell.ServerTime || c.Timestamp == cell.Forever {
			return errs.New(errs.Invalid, "bad timestamp %d: give microseconds from 0 on, or -1 for the server's time", c.Timestamp)
		}
		return nil
	case cell.Add:
		if f.Aggregate == Plain {
			return errs.New(errs.Invalid, "family %q is not an aggregate: set its cells, or add to a family made with sum, min or max", f.Name)
		}
		if c.Timestamp < 0 || c.Timestamp == cell.Forever {
			return errs.New(errs.Invalid, "bad timestamp %d: it says which cell to add to, so give microseconds from 0 on", c.Timestamp)
		}
		if len(c.Value) == 8 {
			return nil
		}
	case cell.DeleteCells:
		if from, until := c.Deleted(); from < 0 || until < from {
			return errs.New(errs.Invalid, "bad time range [%d, %d): it must start at 0 or later, and not end before it starts",
				from, until)
		}
		if len(c.Value) == 0 || len(c.Value) == 8 {
			return nil
		}
	case cell.DeleteRow, cell.DeleteFamily:
		if len(c.Qualifier)+len(c.Value) == 0 && c.Timestamp == 0 && (c.Kind == cell.DeleteFamily || len(c.Family) == 0) {
			return nil
		}
	}
	return errs.New(errs.Invalid, "malformed mutation of kind %d: check that the client's version matches the server's", c.Kind)
}

// few is String within a bound, since each entry of a large write may get a refusal of its own.
func (fs Families) few() string {
	const mostBytes = 200
	bytes := 0
	for i, f := range fs {
		if bytes += len(f.Name) + 1; bytes > mostBytes {
			return fmt.Sprintf("%v and %d more", fs[:i], len(fs)-i)
		}
	}
	return fs.String()
}

func (fs Families) String() string {
	names := make([]string, len(fs))
	for i, f := range fs {
		names[i] = f.Name
	}
	return "[" + strings.Join(names, " ") + "]"
}
