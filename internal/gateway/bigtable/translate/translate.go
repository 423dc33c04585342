// Package translate says what Google's messages mean in Tern's terms, and puts Tern's
// answers and errors into theirs. It has no I/O. Whatever Tern cannot do is refused,
// never ignored: docs/using/bigtable.md has the list.
//
// A function called ToX makes one of our things, and FromX one of Google's.
package translate

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
)

// maxNameBytes bounds the name of an instance or a cluster, which a listing repeats for each table or backup.
const maxNameBytes = schema.MaxInstanceBytes

// CheckInstance accepts projects/P/instances/I, whatever P and I are.
func CheckInstance(name string) error {
	rest, inProject := strings.CutPrefix(name, "projects/")
	_, rest, _ = strings.Cut(rest, "/")
	instance, inInstance := strings.CutPrefix(rest, "instances/")
	if !inProject || !inInstance || strings.Contains(instance, "/") || len(name) > maxNameBytes {
		return invalid("bad instance name %.200q: write projects/PROJECT/instances/INSTANCE, in %d bytes at most", name, maxNameBytes)
	}
	return nil
}

// TablePath is a table's full name. No two tables of a cluster have one ID, whatever their instances.
type TablePath struct {
	Instance schema.Instance
	ID       string
}

func (p TablePath) String() string { return string(p.Instance) + "/tables/" + p.ID }

// ParseTablePath reads what String writes.
func ParseTablePath(name string) (TablePath, error) {
	const separator = "/tables/"
	i := strings.LastIndex(name, separator)
	if i < 0 || CheckInstance(name[:i]) != nil {
		return TablePath{}, invalid("bad table name %.200q: write projects/PROJECT/instances/INSTANCE/tables/TABLE", name)
	}
	p := TablePath{Instance: schema.Instance(name[:i]), ID: name[i+len(separator):]}
	return p, schema.CheckTableName(p.ID)
}

// dataRequest is a request of the data API that is about one table.
type dataRequest interface {
	GetTableName() string
	GetAuthorizedViewName() string
}

// TableOf returns the name of the table that req is about.
func TableOf(req dataRequest) (TablePath, error) {
	if req.GetAuthorizedViewName() != "" {
		return TablePath{}, Unsupported("authorized views")
	}
	if read, ok := req.(interface{ GetMaterializedViewName() string }); ok && read.GetMaterializedViewName() != "" {
		return TablePath{}, Unsupported("materialized views")
	}
	return ParseTablePath(req.GetTableName())
}

// checkKnown refuses a message with a field that is newer than our protos. To
// skip the field could be to read or write something other than was asked.
func checkKnown(m protoreflect.Message) error {
	if len(m.GetUnknown()) > 0 {
		return errs.New(errs.Unimplemented, "the request's %s has a field that Tern does not know, and so does not implement",
			m.Descriptor().Name())
	}
	return nil
}

// CheckKnownDeeply is checkKnown for m and all within it, values of enums too.
func CheckKnownDeeply(m protoreflect.Message) error {
	err := checkKnown(m)
	check := func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if err == nil {
			err = checkKnownValue(field, v)
		}
		return err == nil
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil && field.Enum() == nil: // Such as the keys of a multi-get.
		case field.IsMap():
			v.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool { return check(field.MapValue(), v) })
		case field.IsList():
			for i := range v.List().Len() {
				check(field, v.List().Get(i))
			}
		default:
			check(field, v)
		}
		return err == nil
	})
	return err
}

func checkKnownValue(field protoreflect.FieldDescriptor, v protoreflect.Value) error {
	switch {
	case field.Message() != nil:
		return CheckKnownDeeply(v.Message())
	case field.Enum() != nil && field.Enum().Values().ByNumber(v.Enum()) == nil:
		return errs.New(errs.Unimplemented, "Tern does not implement the value %d of %s", v.Enum(), field.Name())
	}
	return nil
}

func invalid(format string, args ...any) error { return errs.New(errs.Invalid, format, args...) }

// Unsupported refuses a feature of Bigtable's that Tern lacks.
func Unsupported(feature string) error {
	return errs.New(errs.Unimplemented, "Tern does not implement %s", feature)
}
