// Package mapping turns a record of named fields into a row: a key from a template, one timestamp, and a column
// for each other field. Imports and the bridges from brokers all use it. See docs/using/ingest.md.
package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// keyArenaBytes of keys share an allocation.
const keyArenaBytes = 16 << 10

// Field is a named piece of a record. A nil value is no value, and an empty one is an empty text.
type Field struct {
	Name, Value []byte
}

// Row is what a record is stored as.
type Row struct {
	Key       []byte
	Timestamp tern.Timestamp // ServerTime if the mapping has no time.
	Columns   []Field
	Note      string // Unless it is empty, what the user should know of how records like this one are stored.
}

// NoTime in place of the time's field says that no field is the cells' timestamp.
const NoTime = "none"

// Mapping is what the flags --key, --time and --family say. Once it is in use it does not change, and may be shared.
type Mapping struct {
	key, family string
	times       Times
	template    template
	required    []string // The fields of the key, and the time.
	binary      []bool   // For each of those: any of its bytes may be part of a number.
	time        int      // Among those, or -1.
	untimed     bool     // By NoTime.
	stamped     bool     // See SetStamped.
	spellings   spellings
}

// New takes the flags. If timeField is empty, it is the key's field that has a time's format or is named time or timestamp.
// If the key has none, it is each record's field of such a name, if that has one.
func New(key, timeField, family string, times Times) (*Mapping, error) {
	t, err := parseTemplate(key)
	if err != nil {
		return nil, fmt.Errorf("bad --key '%s': %w", key, err)
	}
	m := &Mapping{key: key, family: family, times: times, template: t, time: -1, untimed: timeField == NoTime}
	if timeField != "" && !m.untimed {
		m.time = m.require(timeField)
	}
	for i := range t.parts {
		p := &t.parts[i]
		p.field = m.require(p.name)
		if p.format == "" && (p.field == m.time || namesTime(p.name)) {
			p.timeWidth = timeWidths["time"]
		}
		if p.timeWidth > 0 && timeField == "" {
			if m.time >= 0 && m.time != p.field {
				return nil, errors.New("--key has two times: say with --time which is the cells' timestamp")
			}
			m.time = p.field
		}
	}
	if err := t.delimit(); err != nil {
		return nil, fmt.Errorf("bad --key '%s': %w", key, err)
	}
	return m, nil
}

func namesTime(name string) bool {
	return strings.EqualFold(name, "time") || strings.EqualFold(name, "timestamp")
}

func (m *Mapping) require(name string) int {
	if at := slices.IndexFunc(m.required, func(n string) bool { return strings.EqualFold(n, name) }); at >= 0 {
		return at
	}
	m.required, m.binary = append(m.required, name), append(m.binary, name == "@key") // Kafka's key has no type.
	return len(m.required) - 1
}

// SetBinary says that a field's type is bytes, so a key keeps those that look like spaces. It must come before the first record.
func (m *Mapping) SetBinary(field string) {
	for i, name := range m.required {
		m.binary[i] = m.binary[i] || strings.EqualFold(name, field)
	}
}

// SetStamped says that the user has given --timestamp, so a record must have no time of its own. It must come before the first record.
func (m *Mapping) SetStamped() { m.stamped = true }

// Required returns the names of the fields that every record must have, in any case.
func (m *Mapping) Required() []string { return m.required }

// TimeField returns the name of the field that is the cells' timestamp, if the flags name one.
func (m *Mapping) TimeField() string {
	if m.time < 0 {
		return ""
	}
	return m.required[m.time]
}

func (m *Mapping) String() string {
	timeField := cmp.Or(m.TimeField(), "unnamed")
	if m.untimed {
		timeField = NoTime
	}
	return fmt.Sprintf("key %s, time %s, family %s", m.key, timeField, cmp.Or(m.family, "unnamed"))
}

// CheckHeader says why no record with these names can be mapped, if none can. It returns where their time is, or -1.
func (m *Mapping) CheckHeader(names [][]byte) (timeAt int, _ error) {
	fields := make([]Field, len(names))
	for i := range names {
		fields[i].Name = names[i]
	}
	l := m.layOut(fields, 0)
	return l.time, l.err
}

// Family returns the family of a table that is to have the columns.
func (m *Mapping) Family(table tern.Schema) (tern.Family, error) {
	var names []string
	for _, f := range table.Families {
		if names = append(names, f.Name); f.Name != m.family && (m.family != "" || len(table.Families) > 1) {
			continue
		}
		if f.Aggregate != schema.Plain {
			return f, fmt.Errorf("family %s keeps a %v, and fields are stored as text: name a plain one with --family", f.Name, f.Aggregate)
		}
		return f, nil
	}
	return tern.Family{}, fmt.Errorf("--family must name one of the families of %s: %s", table.Name, cmp.Or(strings.Join(names, ", "), "it has none"))
}

// Mapper applies a Mapping to one record after another. It is not safe for concurrent use.
type Mapper struct {
	*Mapping
	layout layout // Of the last record. The next is likely to have the same.

	keys    []byte // Those that have been returned, and room for more.
	key     []byte
	columns []Field
}

// layout is what follows from the names of a record's fields.
type layout struct {
	names      [][]byte
	required   []int    // Where each required field is.
	columns    []int    // Where the others are.
	qualifiers [][]byte // Of those.
	time       int      // Where the cells' timestamp is, or -1.
	note       string
	repeats    [][2]int // Pairs that have one name.
	err        error
}

// NewMapper returns a Mapper.
func (m *Mapping) NewMapper() *Mapper { return &Mapper{Mapping: m, layout: m.layOut(nil, 0)} }

// Map returns the row of a record. The first so many fields are its envelope, which may serve as key or time, but makes no columns.
// The row's list of columns is valid until the next call, and all else for as long as the fields' bytes are.
func (m *Mapper) Map(fields []Field, envelope int) (Row, error) {
	l := &m.layout
	if !slices.EqualFunc(fields, l.names, func(f Field, name []byte) bool { return bytes.Equal(f.Name, name) }) {
		*l = m.layOut(fields, envelope)
	}
	if err := m.check(fields); err != nil {
		return Row{}, err
	}
	row := Row{Timestamp: tern.ServerTime, Note: l.note}
	if l.time >= 0 {
		micros, err := m.times.ofReading(fields[l.time].Value)
		if err != nil && m.time < 0 {
			err = fmt.Errorf("%w. If '%s' is not the record's time, name that with --time, or give --time %s", err, l.names[l.time], NoTime)
		}
		if row.Timestamp = tern.Timestamp(micros); err != nil {
			return Row{}, err
		}
	}
	if err := m.makeKey(fields, int64(row.Timestamp)); err != nil {
		return Row{}, err
	}
	if cap(m.keys)-len(m.keys) < len(m.key) {
		m.keys = make([]byte, 0, min(2*cap(m.keys), keyArenaBytes)+len(m.key))
	}
	m.keys = append(m.keys, m.key...)
	row.Key = slices.Clip(m.keys[len(m.keys)-len(m.key):])
	err := m.gatherColumns(fields)
	row.Columns = m.columns
	return row, err
}

func (m *Mapping) layOut(fields []Field, envelope int) (l layout) {
	first := make(map[string]int, len(fields))
	for i, f := range fields {
		l.names = append(l.names, f.Name)
		if earlier, repeated := first[string(f.Name)]; repeated {
			l.repeats = append(l.repeats, [2]int{earlier, i})
			continue
		}
		if first[string(f.Name)] = i; i >= envelope {
			l.columns = append(l.columns, i)
		}
		if len(f.Name) > cell.MaxQualifierBytes {
			l.err = fmt.Errorf("the name of field %.64q has over %d bytes", f.Name, cell.MaxQualifierBytes)
		}
	}
	for _, name := range m.required {
		at, exact := first[name]
		if !exact && l.err == nil {
			at, l.err = findInAnyCase(l.names, name)
		}
		l.required = append(l.required, at)
	}
	l.columns = slices.DeleteFunc(l.columns, func(at int) bool { return slices.Contains(l.required, at) })
	l.err = cmp.Or(l.err, m.spellings.nameColumns(&l, first))
	if l.time = -1; l.err == nil {
		l.err = m.findTime(&l)
	}
	return l
}

// findTime completes a layout. A time that no flag names stays a column too.
func (m *Mapping) findTime(l *layout) error {
	if m.time >= 0 {
		l.time = l.required[m.time]
		return nil
	}
	for _, at := range l.columns {
		if m.untimed || !namesTime(string(l.names[at])) {
			continue
		}
		if l.time >= 0 {
			return fmt.Errorf("it has both '%s' and '%s': say with --time which is the cells' timestamp", l.names[l.time], l.names[at])
		}
		l.time = at
	}
	switch {
	case l.time >= 0 && m.stamped:
		return fmt.Errorf("it has the field '%s', and there is a --timestamp: leave that out, or add --time none to give it to all cells", l.names[l.time])
	case l.time >= 0:
	case m.times.Flag() != "" && !slices.ContainsFunc(m.template.parts, func(p part) bool { return p.timeWidth > 0 }):
		return fmt.Errorf("%s has no use, since no field is read as a time: name one with --time", m.times.Flag())
	case !m.untimed && !m.stamped:
		l.note = strings.TrimSuffix("the cells get the time of the import, so a later line wins: if a field has their time, name it with --time; "+l.note, "; ")
	}
	return nil
}

func findInAnyCase(names [][]byte, name string) (found int, _ error) {
	found = -1
	for i := range names {
		switch {
		case !bytes.EqualFold(names[i], []byte(name)):
		case found < 0:
			found = i
		case !bytes.Equal(names[i], names[found]):
			return 0, fmt.Errorf("it has both '%s' and '%s': write one of them in place of '%s'", names[found], names[i], name)
		}
	}
	if found < 0 {
		return 0, fmt.Errorf("it has no field '%s', which --key or --time names. It has: %.200q", name, bytes.Join(names, []byte(", ")))
	}
	return found, nil
}

func (m *Mapper) check(fields []Field) error {
	if m.layout.err != nil {
		return m.layout.err
	}
	for _, pair := range m.layout.repeats {
		if a, b := fields[pair[0]], fields[pair[1]]; !bytes.Equal(a.Value, b.Value) {
			return fmt.Errorf("it has two values for %.64q: %.64q and %.64q", a.Name, a.Value, b.Value)
		}
	}
	for i, at := range m.layout.required {
		if len(trimmed(fields[at].Value, m.binary[i])) == 0 {
			return fmt.Errorf("its %s is empty, and --key or --time needs it", m.required[i])
		}
	}
	return nil
}

func (m *Mapper) makeKey(fields []Field, timestamp int64) (err error) {
	m.key = append(m.key[:0], m.template.prefix...)
	for i := range m.template.parts {
		p := &m.template.parts[i]
		switch value := fields[m.layout.required[p.field]].Value; {
		case p.isText():
			m.key, err = p.appendText(m.key, value, m.binary[p.field])
		case p.digits > 0:
			m.key, err = p.appendNumber(m.key, value)
		case p.field == m.time:
			m.key = p.appendTime(m.key, timestamp)
		default:
			var micros int64
			micros, err = m.times.ofReading(value)
			m.key = p.appendTime(m.key, micros)
		}
		if err != nil {
			return err
		}
		m.key = append(m.key, p.suffix...)
	}
	return schema.CheckRowKey(m.key)
}

// gatherColumns also checks what a server would, so that no record can make a batch fail.
func (m *Mapper) gatherColumns(fields []Field) error {
	m.columns = m.columns[:0]
	size := 0
	for i, at := range m.layout.columns {
		if f := (Field{m.layout.qualifiers[i], fields[at].Value}); f.Value != nil {
			m.columns, size = append(m.columns, f), size+len(m.key)+len(f.Name)+len(f.Value)
		}
	}
	if len(m.columns) == 0 {
		return errors.New("it has no value to store beside its key and time")
	}
	if len(m.columns) > cell.MaxMutations || size > cell.MaxValueBytes {
		return fmt.Errorf("it has over %d fields or %d bytes", cell.MaxMutations, cell.MaxValueBytes)
	}
	return nil
}
