package transfer

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"iter"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// arrowType is what a column means beyond its type in Parquet. pyarrow and Polars keep that in an Arrow schema, in the file's metadata.
type arrowType struct {
	unit    string // Of a duration, which Parquet has as a bare number.
	foreign string // The name of a type whose stored form is not its value.
}

// The numbers of fields and types, from Arrow's Message.fbs and Schema.fbs.
const (
	arrowMessageHeader = 2
	arrowSchemaFields  = 1

	arrowFieldKind     = 2
	arrowFieldType     = 3
	arrowFieldChildren = 5
	arrowFieldMetadata = 6

	arrowInt      = 2
	arrowDuration = 18
)

// arrowTypes returns one for each of a file's leaves. It panics at damage, as the library does.
func arrowTypes(file *parquet.File, leaves int) ([]arrowType, error) {
	encoded, found := file.Lookup("ARROW:schema")
	if !found {
		return make([]arrowType, leaves), nil
	}
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, damaged(err)
	}
	message = bytes.TrimPrefix(message, []byte("\xff\xff\xff\xff"))[flatbuffers.SizeUint32:] // A marker, and its length.
	root := arrowTable{flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}}
	var types []arrowType
	for field := range root.table(arrowMessageHeader).tables(arrowSchemaFields) {
		types = field.appendLeaves(types, leaves)
	}
	if len(types) != leaves { // A program has changed the columns, and kept the metadata.
		return make([]arrowType, leaves), nil
	}
	return types, nil
}

type arrowTable struct{ flatbuffers.Table }

func slot(field int) flatbuffers.VOffsetT {
	return flatbuffers.VOffsetT((flatbuffers.VtableMetadataFields + field) * flatbuffers.SizeVOffsetT)
}

func (t arrowTable) at(reference flatbuffers.UOffsetT) arrowTable {
	return arrowTable{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(reference)}}
}

// offset is zero for a field that is absent.
func (t arrowTable) offset(field int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(slot(field)))
}

func (t arrowTable) table(field int) arrowTable { return t.at(t.Pos + t.offset(field)) }

func (t arrowTable) text(field int) string {
	if t.offset(field) == 0 {
		return ""
	}
	return t.String(t.Pos + t.offset(field))
}

func (t arrowTable) tables(field int) iter.Seq[arrowTable] {
	return func(yield func(arrowTable) bool) {
		for i, list := 0, t.offset(field); list != 0 && i < t.VectorLen(list); i++ {
			if !yield(t.at(t.Vector(list) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT))) {
				return
			}
		}
	}
}

// appendLeaves takes a Field. It stops once there are more than expected, since fields may share their children.
func (t arrowTable) appendLeaves(types []arrowType, expected int) []arrowType {
	before := len(types)
	for child := range t.tables(arrowFieldChildren) {
		if types = child.appendLeaves(types, expected); len(types) > expected {
			break
		}
	}
	if len(types) > before {
		return types
	}
	var leaf arrowType
	switch t.GetByteSlot(slot(arrowFieldKind), 0) {
	case arrowDuration:
		duration := t.table(arrowFieldType)
		leaf.unit = []string{"s", "ms", "us", "ns"}[duration.GetInt16Slot(slot(0), 1)]
	case arrowInt:
		integer := t.table(arrowFieldType)
		if bits := integer.GetInt32Slot(slot(0), 0); bits > 64 {
			leaf.foreign = fmt.Sprint("INT", bits)
		}
	}
	for pair := range t.tables(arrowFieldMetadata) {
		if name := pair.text(1); pair.text(0) == "ARROW:extension:name" && (name == "pandas.period" || name == "arrow.opaque") {
			leaf.foreign = cmp.Or(leaf.foreign, name)
		}
	}
	return append(types, leaf)
}
