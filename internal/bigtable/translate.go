package bigtable

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/schema"
)

// checkInstance accepts projects/P/instances/I, whatever P and I are.
func checkInstance(name string) error {
	rest, inProject := strings.CutPrefix(name, "projects/")
	_, rest, _ = strings.Cut(rest, "/")
	instance, inInstance := strings.CutPrefix(rest, "instances/")
	if !inProject || !inInstance || strings.Contains(instance, "/") {
		return invalid("bad instance name %.200q: write projects/PROJECT/instances/INSTANCE", name)
	}
	return nil
}

// tablePath is a table's full name. Tern has one set of tables, and goes by id.
type tablePath struct{ instance, id string }

func (p tablePath) String() string { return p.instance + "/tables/" + p.id }

func parseTablePath(name string) (tablePath, error) {
	const separator = "/tables/"
	i := strings.LastIndex(name, separator)
	if i < 0 || checkInstance(name[:i]) != nil {
		return tablePath{}, invalid("bad table name %.200q: write projects/PROJECT/instances/INSTANCE/tables/TABLE", name)
	}
	p := tablePath{instance: name[:i], id: name[i+len(separator):]}
	return p, schema.CheckTableName(p.id)
}

// dataRequest is a request of the data API that is about one table.
type dataRequest interface {
	GetTableName() string
	GetAuthorizedViewName() string
}

// tableOf returns the ID of the table that req is about.
func tableOf(req dataRequest) (string, error) {
	if req.GetAuthorizedViewName() != "" {
		return "", unsupported("authorized views")
	}
	if read, ok := req.(interface{ GetMaterializedViewName() string }); ok && read.GetMaterializedViewName() != "" {
		return "", unsupported("materialized views")
	}
	p, err := parseTablePath(req.GetTableName())
	return p.id, err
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

// checkKnownDeeply is checkKnown for m and all within it, values of enums too.
func checkKnownDeeply(m protoreflect.Message) error {
	err := checkKnown(m)
	check := func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if err == nil {
			err = checkKnownValue(field, v)
		}
		return err == nil
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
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
		return checkKnownDeeply(v.Message())
	case field.Enum() != nil && field.Enum().Values().ByNumber(v.Enum()) == nil:
		return errs.New(errs.Unimplemented, "Tern does not implement the value %d of %s", v.Enum(), field.Name())
	}
	return nil
}
