package translate

import (
	"bytes"
	"cmp"
	"unsafe"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// granularity is that of every table, in microseconds, as this API shows it.
// The native API can write any timestamp: see wire.WriteRequest.Milliseconds.
const granularity = cell.Millisecond

// errNoMutations begins with Bigtable's words, which programs look for.
var errNoMutations = invalid("No mutations provided: a write needs at least one")

// Entry is a write to one row: a MutateRowRequest, or an entry of a MutateRowsRequest.
type Entry interface {
	proto.Message
	GetRowKey() []byte
	GetMutations() []*bigtablepb.Mutation
	GetIdempotency() *bigtablepb.Idempotency
}

// ToCells appends a cell to dst for each mutation. They point into e, and must only be
// read. It looks for unknown fields itself.
func ToCells(dst []cell.Cell, e Entry) ([]cell.Cell, error) {
	err := checkKnown(e.ProtoReflect())
	if i := e.GetIdempotency(); err == nil && i != nil {
		err = cmp.Or(CheckKnownDeeply(i.ProtoReflect()), checkIdempotency(i, e.GetMutations()))
	}
	if err == nil && len(e.GetMutations()) == 0 {
		err = errNoMutations
	}
	if err != nil {
		return nil, err
	}
	return appendCells(dst, e.GetRowKey(), e.GetMutations())
}

// CheckMutateRows returns the table of a request whose entries have been taken out
// and counted, or says what is wrong with it as a whole.
func CheckMutateRows(req *bigtablepb.MutateRowsRequest, entries, mutations int) (table TablePath, err error) {
	table, err = TableOf(req)
	if err = cmp.Or(checkKnown(req.ProtoReflect()), err); err == nil && mutations == 0 {
		err = errNoMutations
	}
	return table, cmp.Or(err, checkMutationCount(max(mutations, entries)))
}

func checkMutationCount(n int) error {
	if n > cell.MaxMutations {
		return invalid("the request has %d mutations: split it into requests of %d or fewer", n, cell.MaxMutations)
	}
	return nil
}

// appendCells appends to dst one cell for each mutation of a row. What depends on
// the table's families is for the server to check.
func appendCells(dst []cell.Cell, row []byte, mutations []*bigtablepb.Mutation) ([]cell.Cell, error) {
	if err := cmp.Or(schema.CheckRowKey(row), checkMutationCount(len(mutations))); err != nil {
		return nil, err
	}
	size := 0
	for _, m := range mutations {
		c, err := toCell(m)
		if err != nil {
			return nil, err
		}
		c.Row = row
		dst, size = append(dst, c), size+c.Size()
	}
	if size > cell.MaxRowBytes {
		return nil, invalid("the write to row %s has %d bytes: split it into writes of %d or fewer", keys.Quote(row), size, cell.MaxRowBytes)
	}
	return dst, nil
}

// toCell looks for unknown fields itself: on this path reflection costs too much.
func toCell(m *bigtablepb.Mutation) (cell.Cell, error) {
	if err := checkKnown(m.ProtoReflect()); err != nil {
		return cell.Cell{}, err
	}
	if m.TimestampOrigin < 0 || m.TimestampOrigin > bigtablepb.Mutation_CLIENT_AUTO_GENERATED {
		return cell.Cell{}, Unsupported("the timestamp origin " + m.TimestampOrigin.String())
	}
	switch kind := m.Mutation.(type) {
	case *bigtablepb.Mutation_SetCell_:
		set := kind.SetCell
		c := cell.Cell{Kind: cell.Put, Family: readOnly(set.FamilyName), Qualifier: set.ColumnQualifier, Value: set.Value}
		var err error
		c.Timestamp, err = ToTimestamp(set.TimestampMicros, m.TimestampOrigin)
		return c, cmp.Or(checkKnown(set.ProtoReflect()), err)
	case *bigtablepb.Mutation_DeleteFromColumn_:
		del := kind.DeleteFromColumn
		from, until, err := toDeletedTimes(del.TimeRange)
		c := cell.Deletion(nil, readOnly(del.FamilyName), del.ColumnQualifier, from, until)
		return c, cmp.Or(CheckKnownDeeply(del.ProtoReflect()), err)
	case *bigtablepb.Mutation_DeleteFromFamily_:
		del := kind.DeleteFromFamily
		return cell.Cell{Kind: cell.DeleteFamily, Family: readOnly(del.FamilyName)}, checkKnown(del.ProtoReflect())
	case *bigtablepb.Mutation_DeleteFromRow_:
		return cell.Cell{Kind: cell.DeleteRow}, checkKnown(kind.DeleteFromRow.ProtoReflect())
	case *bigtablepb.Mutation_AddToCell_:
		return toAddition(kind.AddToCell, m.TimestampOrigin, false)
	case *bigtablepb.Mutation_MergeToCell_:
		return toAddition(kind.MergeToCell, m.TimestampOrigin, true)
	}
	return cell.Cell{}, invalid("a mutation is empty: make it set a cell or delete something")
}

// readOnly spares each mutation an allocation for its family's name.
func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// ToTimestamp rounds a time that the client library chose, and refuses any other that is too fine.
func ToTimestamp(micros int64, origin bigtablepb.Mutation_TimestampOrigin) (int64, error) {
	if micros == cell.ServerTime {
		return micros, nil
	}
	if micros > 0 && origin == bigtablepb.Mutation_CLIENT_AUTO_GENERATED {
		micros -= micros % granularity
	}
	return micros, checkTimestamp(micros)
}

func checkTimestamp(micros int64) error {
	if micros < 0 || micros%granularity != 0 {
		return invalid("bad timestamp %d: the table's granularity is milliseconds, so give a multiple of %d from 0 on",
			micros, granularity)
	}
	return nil
}

func toDeletedTimes(r *bigtablepb.TimestampRange) (from, until int64, err error) {
	from, until = r.GetStartTimestampMicros(), r.GetEndTimestampMicros()
	err = cmp.Or(checkTimestamp(from), checkTimestamp(until))
	if until = cmp.Or(until, cell.Forever); err == nil && until <= from {
		err = invalid("bad time range [%d, %d): it must end after it starts", from, until)
	}
	return from, until, err
}

// ToBranches returns the two lists of mutations of a conditional write.
func ToBranches(req *bigtablepb.CheckAndMutateRowRequest) (then, otherwise []cell.Cell, err error) {
	if len(req.TrueMutations)+len(req.FalseMutations) == 0 {
		return nil, nil, errNoMutations
	}
	if then, err = appendCells(nil, req.RowKey, req.TrueMutations); err != nil {
		return nil, nil, err
	}
	otherwise, err = appendCells(nil, req.RowKey, req.FalseMutations)
	for _, branch := range [][]cell.Cell{then, otherwise} {
		for i := range branch {
			branch[i].Row = nil // The request names the row once, and the server fills it in.
		}
	}
	return then, otherwise, err
}

// ToSteps returns the rules of a read-modify-write.
func ToSteps(req *bigtablepb.ReadModifyWriteRowRequest) ([]wire.Step, error) {
	if len(req.Rules) == 0 {
		return nil, invalid("no rules provided: a read-modify-write needs at least one")
	}
	if err := cmp.Or(schema.CheckRowKey(req.RowKey), checkMutationCount(len(req.Rules))); err != nil {
		return nil, err
	}
	steps := make([]wire.Step, len(req.Rules))
	for i, r := range req.Rules {
		steps[i] = wire.Step{Family: []byte(r.FamilyName), Qualifier: r.ColumnQualifier}
		switch rule := r.Rule.(type) {
		case *bigtablepb.ReadModifyWriteRule_AppendValue:
			steps[i].Append = rule.AppendValue
		case *bigtablepb.ReadModifyWriteRule_IncrementAmount:
			steps[i].Increment = &rule.IncrementAmount
		default:
			return nil, invalid("rule %d is empty: make it append or increment", i)
		}
	}
	return steps, nil
}

// FromCells returns a row that has one cell in each column. They are in order.
func FromCells(key []byte, cells []cell.Cell) *bigtablepb.Row {
	row := &bigtablepb.Row{Key: key}
	for i, c := range cells {
		if i == 0 || !bytes.Equal(c.Family, cells[i-1].Family) {
			row.Families = append(row.Families, &bigtablepb.Family{Name: string(c.Family)})
		}
		family := row.Families[len(row.Families)-1]
		family.Columns = append(family.Columns, &bigtablepb.Column{
			Qualifier: c.Qualifier,
			Cells:     []*bigtablepb.Cell{{TimestampMicros: c.Timestamp, Value: c.Value}},
		})
	}
	return row
}
